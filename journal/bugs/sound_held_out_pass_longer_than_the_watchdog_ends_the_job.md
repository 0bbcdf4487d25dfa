# A long held-out pass ended the job

**Found by:** the tester of `cluster`, a model, with `cluster/sound_held_out_pass_longer_than_the_watchdog_ends_the_job.py`. It is K53.

**How it showed:** Sound ranks were called stuck, and the code was 1.

**Cause:** Ranks reported nothing during a pass.

**Fix:** [The watchdog counts moves](../counting-moves.md).

**Test:** `test_a_long_held_out_pass_follows_a_save_and_outlasts_the_watchdog_and_ctrl_c` in `tests/cluster/test_moving.py`.

**Cost:** none.
