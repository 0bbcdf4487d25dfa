# A sound run never passed `verify` once its parent was deleted

**Found by:** the model that [fixed K10](unproven_fork_passes_once_its_parent_cannot_be_read.md), as a cost of that fix. It was in no release.

**How it showed:** `verify` of a sound fork, or of a run from `weights=RUN`, gave 2 for good. The other readers only warned, even if the parent had found the step wrong before it went.

**Cause:** The evidence lived only in the parent. So a deleted sound parent looked like a moved one with a dispute.

**Fix:** Evidence goes to every run that it bears on. A child leaves its place in the parent, and the jobs of both keep a note in the child. Once the parent is gone, all readers take the note's verdict.

**Not chosen:** Only going back to code 0. Deleting a disputed parent would then prove its forks. Nor an entry in the child's log, which may belong to a live job of another release.

**Limit:** A parent can't tell a child that it can't find or write to, as [the reference](../../docs/reference/spot-checks.md) lists, nor if its job dies between the entry and the note and never starts again.
Readers then [say that they can't tell](../a-fork-without-its-parent.md), as an expected failure shows. Distrusting every moved or copied note would refuse sound copies. A child that comes to suspect a machine which trained its deleted parent stays unproven, since nothing is left to replay.

**Holes in the first version,** found by a model reviewer with `wrong_fork_passes_when_its_note_cannot_arrive` and `fork_passes_its_own_suspects_wrong_steps`, and mended: backups of either run lost the link, and so did deleting a run between two others.
`rewind` wrote no note. A child's open dispute, or its evidence after the parent had gone, counted for nothing.

**Cost:** A fork writes up to two small files into its parent. A run with evidence reads its log once for each child at each change of that evidence, in the background except under `reference`.

**Test:** `tests/audit/test_parents.py`.

**Seen on the way:** A first version asked for more collections, which changed the simulator's schedules. Seed 1391 of `test_machines.py` then finished on wrong steps: one bad machine proved the steps of another with the very same error (K12).
With fewer collections that seed takes another course and passes. That is no fix of K12, which keeps its expected failure.
