# A failed self-test of release 0.3.0 was no evidence

**Found by:** the operator's tools' tester, a model, with the script `failed_self_test_of_0_3_0_is_no_evidence`.

**How it showed:** The log ended with "The self-test got wrong bits". `verify` and `export` gave 0 on that machine's wrong steps, and sound machines trained on from them.

**Cause:** Before 0.4.0 only the ending's text told of it, and the next start dropped the ending.

**Fix:** Such an ending makes suspects of its generation's machines, and the next start logs that, as it does an old dispute.

If the old release went on after that ending, [readers look for it in the log](old_releases_own_rewind_erases_its_dispute.md).

**Test:** `test_a_failed_self_test_that_only_an_old_ending_names_is_evidence` in `tests/frozen/test_undecided.py`.

**Cost:** A sound run in that state needs a recheck on another machine.
