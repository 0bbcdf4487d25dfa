# A fork with a damaged first checkpoint could never be backed up

**Found by:** the tester of the operator's tools, a model, with `fork_with_a_damaged_origin_never_backs_up_again`.

**How it showed:** `verify` and `backup` gave 3 for good, and the advised `recover` changed nothing.

**Cause:** `recover` left a fork's origin out of its check.

**Fix:** It is set aside like any other, and taken back once it is mended. A replay computes it from the parent.

**Test:** `tests/store/test_repairs.py`: `test_a_forks_first_checkpoint_is_set_aside_until_it_is_mended`.

**Cost:** None.
