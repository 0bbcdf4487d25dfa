# Nothing swept a finished run

**Found by:** a model that read the code. It has no script.

**How it showed:** A late host's shards, and checkpoints that were retired just before every host died, stayed for ever.

**Cause:** Only a generation swept, and a host with nothing to do starts none.

**Fix:** A command that ends on a finished run sweeps it, if anything is listed that the log doesn't keep. That includes
the late host itself.

**Test:** `tests/store/test_restores.py`: `test_a_finished_run_is_cleared_of_what_came_too_late`.

**Cost:** Each host reads the log's end and lists `checkpoints/` once more as it ends.
