# A new mask beside its tokens stranded a run

**Found by:** a model, testing the `connectors` part, with `connectors/new_mask_beside_the_tokens_strands_a_run`.

**How it showed:** `train` and `replay` ended with 2.

**Cause:** The dataset's constructor looked at neighbouring files, and so did `Job`'s.

**Fix:** Those checks are in `data/new_files.py`, and only data that is new to a run gets them.

**Test:** `tests/data/test_new_files.py`: `test_files_that_appear_beside_a_runs_tokens_leave_it_alone`.

**Cost:** Such refusals come from `train`, after hashing, and no longer from `Tokens`, `Job` or `plan`.
