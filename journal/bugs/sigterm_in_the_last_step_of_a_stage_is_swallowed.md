# SIGTERM in a stage's last step was swallowed

**Found by** a tester of the fixes to ranks, a model: `ranks/sigterm_in_the_last_step_of_a_stage_is_swallowed`.

**How it showed.** `train(until=N)` returned, and the preempted script began its next stage.

**Cause.** The first fix for preempted scripts went by how the job ended, and not by whether a signal had come.

**Fix.** Any such signal raises `Stopped`, with the true outcome. The commands still exit with 0 if the job reached its end.

**Test.** `tests/api/test_late_signal.py`.

**Cost.** None.
