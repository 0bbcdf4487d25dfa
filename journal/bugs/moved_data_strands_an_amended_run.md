# An amended run could not resume once its data had moved

**Found by:** a model that tested the operator's tools (`operator/moved_data_strands_an_amended_run`).

**How it showed:** Every way to name the new place was refused, or ended at the old path.

**Cause:** An amendment's data was opened only where it had been recorded.

**Fix:** [One finder](../finding-inputs.md) looks for each source by its fingerprint, first among what the host was
given.

**Test:** `tests/audit/test_moved_inputs.py` and `tests/audit/test_amend_sequences.py`.

**Cost:** None.
