# A rotten block kept an older log from going forward

**Found by:** a model tester of the operator's tools, as a lead with no script.

**How it showed:** `train` gave code 3, though a later checkpoint was whole.

**Cause:** The log's own checkpoint was taken for whole if its files had the right lengths and headers.

**Fix:** If there are later ones, every byte of it is read.

**Test:** `tests/store/test_catching_up.py`: `test_a_rotten_block_in_an_older_logs_checkpoint_lets_it_go_forward`.

**Cost:** Each host reads that checkpoint at the first start after such a restore.
