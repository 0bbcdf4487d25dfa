# An amendment a few steps ahead ended the search for wrong steps

**Found by:** a fixer, a model, in the simulator, with a test for [another bug](amendment_after_a_void_is_taken_for_a_wrong_step.md).

**How it showed:** A barred host's fault had escaped some checks, and a redo differed. The job voided two steps and trained
on from a wrong checkpoint.

**Cause:** A second try must pass three sweeps before the first is blamed. An amendment ended its generation sooner. The
rule for any other differing redo then went back exactly to a checkpoint, which leaves nothing to compare.

**Fix:** The search goes back all the same. Each void adds to the steps before the amendment, so the sweeps soon have room,
and a second bad host can't walk the run back to its start.

**Test:** `tests/cluster/protocol/test_after_a_void.py`.

**Cost:** A second bad host just before an amendment can have sound steps voided, until the spot checks have room to name it.
