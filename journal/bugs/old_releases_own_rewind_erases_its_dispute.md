# An old release's own rewind erases its dispute (open)

**Found by:** the operator's tools' tester, a model, as a lead.

**How it shows:** A job of 0.3.0 or 0.4.0 ends on a step with two results. Its user rewinds with that release, but not far enough, and upgrades. `verify` gives 0 on the earlier wrong steps.

**Cause:** Those releases kept the dispute only as the run's ending, which a rewind or a restart drops.

**Why it is open:** Two designs were weighed, and neither was built. The fold can't keep the ending, since those logs hold states without it, and would read as damaged.
Every reader could search an old log for such endings. But the ending told the user to replay, and to rewind to before the first wrong step, and the log doesn't say whether they did.
So each run that was rightly repaired then would have its exports refused until other machines had rechecked it.

**Test:** `test_an_earlier_releases_own_rewind_keeps_its_dispute` in `tests/frozen/test_undecided.py`, an expected failure.
