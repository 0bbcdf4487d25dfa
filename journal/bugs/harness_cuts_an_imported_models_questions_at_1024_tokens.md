# The harness cut an import's questions at 1,024 tokens

**Found by:** a model that tested as a researcher (`researcher/harness_cuts_an_imported_models_questions_at_1024_tokens`).

**How it showed:** The model had 4,096 positions.

**Cause:** The length at which a folder is captured was taken for its context length.

**Fix:** One function gives the context length. `score` goes as far as `generate`, and captures a folder again for longer items if it can't decode them.

**Test:** `test_a_folder_scores_as_many_tokens_as_it_has_positions` in `tests/inference/test_lengths.py`.
