# An older log dropped an amendment in silence

**Found by:** a model, testing the new code, with `data/older_log_drops_an_amendment_in_silence`. No release had it.

**How it showed:** After a log from before an amendment was restored, `train` ended with 0 and other bits.

**Cause:** It passed over the checkpoints with other amendments, and took up the one at which the amendment began.

**Fix:** If the newest has other amendments, the start ends with code 3 and three ways on. If the log's own checkpoint
is whole, which is an ordinary restore, the run goes on and says what it lacks.

**Test:** `tests/store/test_restores.py`: `test_an_older_log_takes_up_no_checkpoint_of_a_lost_amendment`.

**Cost:** None.
