# A slow `amend` undid another's confirmed settings

**Found by:** a model, testing the `history` part, with `history/overlapping_amend_undoes_a_confirmed_one`.

**How it showed:** Two commands overlapped, both succeeded, and the job ran with a withdrawn `keep_every`.

**Cause:** A command that lost its slot reused its draft, by a key that lacked the settings.

**Fix:** Each try drafts and checks the amendment afresh, against the state that it is appended to. Only the reading of
new data is reused.

**Test:** `tests/audit/test_amend_races.py`: `test_a_slow_amendment_keeps_the_settings_that_another_has_set_meanwhile`.

**Cost:** A few more requests for each lost slot.
