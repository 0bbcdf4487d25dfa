# Generation dropped masks that the model makes from its tokens

**Found by:** a model that tested models (`models/generation_drops_masks_made_from_tokens`).

**How it showed:** For a prompt with a padding token, `generate` and `predict` gave other logits.

**Cause:** Decoding drops attention's mask and documents, wherever they come from.

**Fix:** Those that come from the tokens are computed for each prompt and completion, and one in which they hide
something is refused. Refusing such models outright would have cost every prompt that has no such token.

**Test:** `tests/inference/test_trained_function.py`.

**Cost:** A completion is refused only after its tokens were streamed.
