# With no config, moved starting weights could not be named

**Found by:** a model that tested the store (`store/moved_pretrained_folder_blocks_resume_without_config`).

**How it showed:** The refusal advised `--set model.pretrained`, which was refused too.

**Cause:** Only keys of `[data]` were passed on.

**Fix:** That key is taken, and the weights are checked. They are still needed, since a void or a damaged checkpoint can
send a run back to its start.

**Test:** `tests/audit/test_moved_inputs.py`.

**Cost:** None.
