# A late deletion took the checkpoint that had just been restored

**Found by:** model testers, with a paused leader and with a request that a gateway held up.

**How it showed:** `restore` ended with 0. The next start ended with 3, with no whole checkpoint.

**Cause:** `restore` wrote under names that the log had retired. No check before a deletion can help, since the request may be on its way.

**Fix:** A retired checkpoint comes back as one of a new generation, with new shard headers and a new manifest. See [restoring](../restoring.md).

**Test:** `tests/history/test_restored_history.py`: `test_no_late_deletion_reaches_a_restored_chain`. The random histories repeat every deletion after every command.

**Cost:** The next `backup` copies those checkpoints once more. A restore that is cut off copies them again. A run that has lost its log gets the old names, since nothing then says what was retired.
