# With no config, a source's weight was ignored

**Found by:** a model that tested the operator's tools (`operator/resume_without_a_config_ignores_set_weights`).

**How it showed:** `train --run RUN --set data.sources.toxic.weight=0` went on training on that source.

**Cause:** Every key of `[data]` was taken for a place, and weights are in no fingerprint.

**Fix:** [One finder](../finding-inputs.md) accounts for every key and file that is named, and refuses the rest.

**Test:** `tests/audit/test_moved_inputs.py`.

**Cost:** None.
