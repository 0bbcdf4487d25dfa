# A rewind to the step of an earlier void voided its checkpoint

**Found by:** a tester of the fixes to ranks, a model (`ranks/rewind_to_an_earlier_void_voids_its_checkpoint`).

**How it showed:** A bad newcomer was barred and the job trained on. After a rewind to the checkpoint at which it had
joined, the next start voided that checkpoint. No release had this bug.

**Cause:** Such a rewind takes the search for wrong steps up again, and the state had [forgotten where the barred host
began](crash_after_barring_a_newcomer_voids_sound_steps.md).

**Fix:** That bug's. The search then only repeats its last comparison, or makes none.

**Test:** `tests/cluster/protocol/test_after_a_void.py`.

**Cost:** none.
