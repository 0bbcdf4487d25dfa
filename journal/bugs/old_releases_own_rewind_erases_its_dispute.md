# An old release's own rewind erased its dispute

**Found by:** the operator's tools' tester, a model, as a lead.

**How it showed:** A job of 0.3.0 or 0.4.0 ends on a step with two results. Its user rewinds with that release, but not far enough, and upgrades. `verify` gives 0 on the earlier wrong steps.

**Cause:** Those releases kept the dispute only as the run's ending, which a rewind or a restart drops.

**What failed:** The fold can't keep the ending, since those logs hold states without it, and would read as damaged. So I built the other design, in about 25 lines: readers search an old log for such an ending, and the next start logs it as a dispute.
On a real run of 0.3.0 that was rewound too little, `verify` and `export` then gave 2, and a sound machine found the wrong step.

But a run that was rightly rewound and finished under 0.3.0 got the same verdict. Its export was refused, and the sound machine that had trained it ended with code 4. The log doesn't say whether a user rewound far enough.
Two frozen runs whose disputes were settled became unproven too. That part could be narrowed, but the repaired run's could not, so the change was dropped.

**Fix:** The same design, with the missing half. `compat/old_endings.py` finds the dropped endings, of disputes and of self-tests, and makes the steps unproven that later rewinds kept. A recheck proves them, or the user says what the log can't, with `samebits vouch`. That lifts no other suspicion.

**Cost:** A run that 0.4.0 or earlier began costs readers about two requests for each generation, until this release has started it. Any other run that it has yet to start costs one.

**Test:** the last five of `tests/frozen/test_undecided.py`. They write the old entries with today's code, onto a frozen run of 0.4.0.
