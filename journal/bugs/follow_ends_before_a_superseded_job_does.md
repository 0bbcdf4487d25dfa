# `log --follow` ended before a superseded job did

**Found by** the independent check of the promises, a model: `history/follow_ends_before_a_superseded_job_does`. The one definition of "finished" caused it.

**How it showed.** After `fork --supersede`, `status` said finished, and `log --follow` missed 46 steps that the job still committed.

**Cause.** The new length was saved already, but the live generation hadn't seen the amendment.

**Fix.** Such a run is finished only once its job has ended, or has gone silent.

**Test.** `tests/audit/test_true_reports.py`: `test_a_superseded_job_is_not_finished_while_it_still_trains`.

**Cost.** None.
