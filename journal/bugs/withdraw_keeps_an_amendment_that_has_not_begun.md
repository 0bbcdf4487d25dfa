# `--withdraw` left the next step's amendment in force

**Found by:** a model that checked the record under faults (`history/withdraw_keeps_an_amendment_that_has_not_begun`),
and a model that tested the operator's tools (`operator/withdraw_leaves_the_next_amendment_in_force`).

**How it showed:** It ended with 0, and the next step had the withdrawn rate.

**Cause:** The command and the fold dropped only amendments with a later step than their own.

**Fix:** The entry says how many amendments are `kept`, and a withdrawal drops all that no committed step has. It lists
them. If a live generation already follows one, the entry has a fixed step, so that this generation commits nothing
more.

**Test:** `tests/audit/test_amend_checks.py` and `tests/audit/test_amend_sequences.py`.

**Cost:** A new key in format 3. `--withdraw --step N` now also drops an amendment that begins at N.
