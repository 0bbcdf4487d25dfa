# A 0.1.0 run that trained on its held-out rows couldn't resume

**Found by** a tester of the fixes to data, a model: `data/old_run_of_0_1_0_with_leaky_held_out_rows_cannot_resume`.

**How it showed.** Its script was refused, and so was the advised training data.

**Cause.** That release recorded no fingerprint of held-out data, so every restart's set counted as new.

**Fix.** Such a run's script is taken to bring the set that it began with, as nothing can tell. So is a config that names the recorded files. Named sets are still checked.

**Test.** `tests/audit/test_held_out_later.py`: `test_a_script_of_the_first_release_goes_on_with_rows_that_it_also_trains_on`.

**Cost.** None.
