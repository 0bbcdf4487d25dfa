# A clean stop cut the full save of a kept step short

**Found by:** the tester of faults, a model, with `clean_stop_cuts_the_full_save_of_keep_every_short.py`.

**How it showed:** After SIGTERM, a multiple of `checkpoint.keep_every` was only an increment.

**Cause:** The stop's increment ended the generation, whatever was still being written.

**Fix:** The generation stays until a full save of a fixed step is committed, or until the leaver's deadline.

**Test:** `test_a_stop_waits_for_the_full_save_of_a_step_that_is_kept_for_good` in `tests/cluster/protocol/test_spot_fleet.py`.

**Cost:** Such a stop idles the hosts for the rest of that save.
