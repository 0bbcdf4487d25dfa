# An amended run could not resume once a named set had moved

**Found by:** a model that tested the operator's tools (`operator/moved_held_out_set_strands_an_amended_run`).

**How it showed:** A config with the new path, or without the set, ended with code 2.

**Cause:** After an amendment of the data, hosts opened the sets that the run first recorded.

**Fix:** Named sets are always the host's own. With no config, `--set held_out.NAME.files` names one.

**Test:** `tests/audit/test_moved_inputs.py`.

**Cost:** None.
