# A loaded model mixed up programs between threads

**Found by:** a model that tested as a researcher (`researcher/loaded_model_gives_wrong_loss_after_threads`,
`researcher/loaded_model_mixes_up_programs_between_threads`).

**How it showed:** After several threads had called it, it gave a wrong loss, or refused a sound request.

**Cause:** Two threads traced one shape, and one graph replaced the other. Programs are found by a graph's identity,
which a later graph then took over.

**Fix:** The graphs are made under a lock, once each, and are never dropped.

**Test:** `tests/inference/test_as_trained.py`.

**Cost:** None.
