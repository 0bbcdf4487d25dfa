# An undone rewind got its marks back in a power cut

**Found by:** a model, testing the `faults` part, with `undone_rewind_is_half_lost_in_a_power_cut`.

**How it showed:** The next start gave code 3.

**Cause:** Deletions were never synced.

**Fix:** Those among checkpoints and log entries are. The log now outranks such a mark too.

**Test:** `tests/store/test_files.py`: `test_a_directory_syncs`.

**Cost:** One sync for each deletion.
