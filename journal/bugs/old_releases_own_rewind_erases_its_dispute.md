# An old release's own rewind erases its dispute (open)

**Found by:** the operator's tools' tester, a model, as a lead.

**How it shows:** A job of 0.3.0 or 0.4.0 ends on a step with two results. Its user rewinds with that release, but not far enough, and upgrades. `verify` gives 0 on the earlier wrong steps.

**Cause:** Those releases kept the dispute only as the run's ending, which a rewind or a restart drops.

**What failed:** The fold can't keep the ending, since those logs hold states without it, and would read as damaged. So I built the other design, in about 25 lines: readers search an old log for such an ending, and the next start logs it as a dispute.
On a real run of 0.3.0 that was rewound too little, `verify` and `export` then gave 2, and a sound machine found the wrong step.

But a run that was rightly rewound and finished under 0.3.0 got the same verdict. Its export was refused, and the sound machine that had trained it ended with code 4. The log doesn't say whether a user rewound far enough.
Two frozen runs whose disputes were settled became unproven too. That part could be narrowed, but the repaired run's could not, so the change was dropped.

**Test:** `test_an_earlier_releases_own_rewind_keeps_its_dispute` in `tests/frozen/test_undecided.py`, an expected failure.
