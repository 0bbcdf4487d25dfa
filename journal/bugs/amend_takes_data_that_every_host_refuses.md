# `amend` took data that every host refused

**Found by:** a model that tested the operator's tools (`operator/amend_takes_data_that_every_host_refuses`).

**How it showed:** New training files included a named held-out set. The job ended with code 2, and so did each restart.

**Cause:** Only hosts looked at the named sets.

**Fix:** `amend` checks new files against the held-out files and sets that the hosts last had. A host checks its own
against every amendment's files when it starts.

**Test:** `tests/audit/test_amend_checks.py` and `tests/audit/test_moved_inputs.py`.

**Cost:** None.
