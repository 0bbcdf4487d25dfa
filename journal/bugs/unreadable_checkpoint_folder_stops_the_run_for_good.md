# A checkpoint's unreadable folder stopped every start

**Found by:** a model, testing the `faults` part, with `unreadable_checkpoint_folder_stops_the_run_for_good`.

**How it showed:** Code 75 each time, with two whole checkpoints left.

**Cause:** Only a read could find a bad medium, and not a listing.

**Fix:** A checkpoint's folder that alone can't be listed has lost its files. An unreadable note in `cluster/unlinked` is ignored.

**Test:** `tests/store/test_recovery_choice.py`: `test_a_checkpoint_whose_folder_cannot_be_listed_is_only_damaged`.

**Cost:** Each look at that folder still waits out the store's patience.
