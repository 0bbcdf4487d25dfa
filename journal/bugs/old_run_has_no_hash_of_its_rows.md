# A run of 0.3.0 or earlier didn't notice other rows under a stated fingerprint

**Found by** the model that fixed [the same for new runs](row_0_is_read_with_the_scripts_threads.md).

**How it showed.** Such a run resumes in silence with a class whose rows have changed, as a mean does with the count of threads. `replay` shows it.

**Cause.** The run recorded nothing of its rows but the stated fingerprint and the results of its steps.

**Fix.** Before such a run goes on, one host computes again the latest committed step that follows a checkpoint, and the job is refused if that differs. A pass is noted under `cluster/rows/`, by
the hash of 16 rows, so it is repeated only when those change. Only recording that hash was rejected: if the first rows that this release saw were the wrong ones, it would refuse the right ones for good.

At first that step could lack a mixture's source (`redone_step_has_no_row_of_the_stated_source`). Now each source gets the nearest step that read it, if that is within 64 of a checkpoint.
A fork that keeps the fingerprint makes the same check, on steps up to its own.
A change that spares the rows of that step isn't seen. If the step can't be computed on one machine, the host says so and goes on.

**Test.** `tests/data/test_stated_rows.py`: `test_so_they_are_in_a_run_of_an_earlier_release`.

**Cost.** One step on one machine, or a few for a rare source, at the first start after the upgrade. If that step was computed wrongly, the run needs a rewind or a fork.
