# A leaver waited out a held-out pass with its steps unsaved

**Found by:** the tester of `history`, a model, with `history/leaver_waits_out_a_held_out_pass_and_loses_steps.py`. It is K49.

**How it showed:** With `checkpoint.every`, SIGTERM in a long pass saved nothing before the kill.

**Cause:** The leader saved before a pass only by default, and its order could come too late for fast steps.

**Fix:** The ranks themselves save before a pass that may take over 5 s and over a step. They estimate a generation's first pass from its batches, and don't trust that once they have trained for 15 s. Saving before every pass would have filled short runs with checkpoints.

**Test:** `test_a_long_held_out_pass_follows_a_save_and_outlasts_the_watchdog_and_ctrl_c` in `tests/cluster/test_moving.py`.

**Cost:** An interim checkpoint for each long pass.
