# A generation with no spot checks erased what each machine answers for

**Found by:** a lead from reading the code, confirmed by a fixer, a model, in the simulator only.

**How it showed:** A bad host spoiled its last steps and left. The run went on with `cluster.spot_checks = 0`, and then with
checks again. The host came back and was barred, but its earlier steps stayed.

**Cause:** `Checks.after_start` forgets every machine's mark at a generation with no checks, which `reference` also is.

**Fix:** Stored logs depend on that rule, so it stays. Such a generation's entry now lists the marks, and the state keeps them apart, as
`earlier`. One goes when a sweep has followed on its machine, or after 1,000 steps, since no sweep may come. Until then it has a
checkpoint, as any absent machine's does. Reading the old marks from the log would not have kept that checkpoint.

**Test:** `tests/cluster/protocol/test_after_a_void.py`, and `tests/frozen/test_earlier_marks.py`.

**Cost:** A new key in the `generation` entry and in the state. Up to two more checkpoints for 1,000 steps. A void can now take up to 1,000 steps that were trained with no checks.
