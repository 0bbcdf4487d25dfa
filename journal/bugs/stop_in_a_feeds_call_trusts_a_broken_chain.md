# A stop in a feed's call trusted a chain that had lost a file

**Found by:** the reviewer of the store's fixes, a model, with `stop_in_a_feeds_call_trusts_a_broken_chain`.

**How it showed:** The job ended with 75 and called its last step saved. The next start found no whole checkpoint.

**Cause:** Only a commit checked the chain, and such a stop drops the step under way, so it made none.

**Fix:** The leader checks the chain before it lets the ranks go. If a file is lost, the step counts as unsaved again, and the ranks save it in full.

A halt for a leaver whose notice is running out makes no such check, as it has no time for a full save. And nothing can make up for a file that is lost after the ranks have ended.

**Test:** `test_a_stop_in_the_function_saves_in_full_if_the_chain_has_lost_a_file` in `tests/cluster/test_feeds.py`.

**Cost:** Such a stop waits for a listing of the chain, and up to 0.1 s of reads.
