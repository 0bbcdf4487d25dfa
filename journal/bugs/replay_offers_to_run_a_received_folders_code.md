# `replay` offered to run a received folder's code

**Found by:** a model that tested the connectors (`connectors/replay_offers_to_run_a_received_folders_code`).

**How it showed:** transformers asked whether to run the code that `auto_map` named, and did on "y".

**Cause:** `trust_remote_code=False` was passed for the config, but not for the model.

**Fix:** It is passed for both, and transformers sees a folder with no code in it. A config that names a kernel on the
hub is refused.

**Test:** `tests/models/pytorch/test_published.py`.

**Cost:** None.
