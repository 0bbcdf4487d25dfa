# Generation guessed an imported model's window

**Found by:** a model that tested models (`models/generation_guesses_the_attention_window`).

**How it showed:** Past the training rows, ModernBERT's decoder had no window, Moshi got one that it lacks, and a user's
module with a config had no limit.

**Cause:** Any transformers config lifted the limit, and its `sliding_window` was believed.

**Fix:** Only families whose generation was compared with PyTorch's go past their rows, and only with no layer of the
user's own.

**Test:** `tests/inference/test_trained_function.py`.

**Cost:** Other families generate only as far as their training rows. Their exports have no such limit.
