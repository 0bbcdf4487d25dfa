# A generation with no spot checks erases what each machine answers for

**Open.**

**Found by:** a lead from reading the code, confirmed by a fixer, a model, in the simulator only.

**How it showed:** A bad host spoiled its last steps and left. The run went on with `cluster.spot_checks = 0`, and then with
checks again. The host came back and was barred, but its earlier steps stayed. They are listed as not cleared.

**Cause:** `Checks.after_start` forgets every machine's mark at a generation with no checks, which `reference` also is.

**Fix:** None was tried. That rule is part of the fold, which stored logs depend on, so it takes a new key in the
`generation` entry. Retention must then keep a checkpoint for each mark, and let it go though no sweep comes.
Reading the old marks from the log is not enough: with that checkpoint retired, a void could go back to the run's start.

**Test:** `tests/cluster/protocol/test_after_a_void.py`, expected to fail.

**Cost:** none.
