# A void on a checkpoint near a run's end stranded the run

**Found by:** a tester of the fixes to voids, a model (`voids/void_on_a_checkpoint_near_the_end_strands_the_run`).

**How it showed:** A barred host had erred from the step just after a sound checkpoint, and three sweeps didn't fit before
the end. Sound hosts ended with code 4 at every start, and advised a replay of a step that the run didn't have.

**Cause:** The step differed from its voided try, and that was treated as any redo that the spot checks can't settle.

**Fix:** Such a difference always sends the search further back, also with spot checks off. That deletes no checkpoint.

**Test:** `tests/cluster/protocol/test_after_a_void.py`.

**Cost:** Sound steps may be redone. If every step has a checkpoint, spot checks are off and a second host is bad, all may be.
