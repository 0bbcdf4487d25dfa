# A late manifest kept a retired chain for ever

**Found by:** a model tester.

**How it showed:** An upload that got a 504 landed after its folder had been deleted. The full checkpoint under it was never deleted.

**Cause:** Only shards counted as late uploads. A lone manifest looked like a folder that was being restored.

**Fix:** A deleted folder that has come back is garbage at any sweep, unless it has all of its manifest's shards or a rank's shard, which only another tool brings.

**Test:** `tests/history/test_restored_history.py`: `test_late_uploads_keep_no_retired_folder`.

**Cost:** None was measured.
