# `prune` deleted a backup's last whole checkpoint

**Found by:** a model that tested the operator's tools (`operator/prune_deletes_the_last_whole_checkpoint`).

**How it showed:** A backup of a live run had only parts of its newest checkpoints. After a prune of an older one, `train` gave 3.

**Cause:** It took the log's word for the newest.

**Fix:** It is refused unless a later checkpoint is whole. The first try read only headers, and missed a flipped bit
(`store/prune_deletes_the_last_whole_checkpoint_beside_a_rotten_one`).

**Test:** `tests/store/test_after_repairs.py`.

**Cost:** It reads one checkpoint.
