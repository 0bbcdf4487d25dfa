# A refused `recover` had already skipped an entry

**Found by:** a model, testing the `operator` part, with `refused_recover_gives_up_a_log_entry_for_good`.

**How it showed:** It ended with code 2 and named no change, but the restored entry no longer counted.

**Cause:** It repairs the log before it can choose, and a refusal dropped its list of changes.

**Fix:** A step with no folder is refused before any skip. Any later refusal lists the repairs.

**Test:** `tests/store/test_recovery_choice.py`: `test_a_refusal_skips_no_entry_or_says_that_it_has`.

**Cost:** None.
