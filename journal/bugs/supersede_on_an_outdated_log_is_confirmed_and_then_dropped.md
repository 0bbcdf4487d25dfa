# `fork --supersede` wrote to an outdated log

**Found by:** the tester of the operator's tools, a model, with `supersede_on_an_outdated_log_is_confirmed_and_then_dropped`.

**How it showed:** It forked an older step, and the advised `recover` then let the parent train on.

**Cause:** It amended the parent without the check that `amend` makes.

**Fix:** It makes that check first.

**Test:** `tests/store/test_repairs.py`: `test_an_outdated_log_is_not_superseded`.

**Cost:** None.
