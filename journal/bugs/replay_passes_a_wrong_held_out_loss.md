# A wrong held-out loss got the receipt `equal`

**Found by:** a model tester, who flipped a bit of a kernel's constant during a held-out pass.

**How it showed:** The log had 5.539 where `eval` measured 5.552, and `replay` ended with code 0.

**Cause:** A replay computed no held-out pass and no norms, and ignored `lr`, `skipped`, `tokens_seen` and the worst rows. `report` also took two records with one digest for the same record.

**Fix:** A replay measures all that the log has, on the rows that each step's generation had. A difference there is of the kind `metric`. A receipt counts for a step that was trained again only if the new record claims nothing else. See [the decision](../replaying-held-out-passes.md).

**Test:** `tests/audit/test_measuring.py`.

**Cost:** A replay takes as long for held-out passes as the run did, and longer if a stretch has several choices of rows. That was not timed. All hosts of a replay must find the same held-out data.
