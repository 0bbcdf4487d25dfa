# A rewind during the search for older wrong steps left them cleared

**Found by:** the model tester of the clients' record, in two storms with a planted bad core.

**How it showed:** A user rewound while the job was redoing the steps before a void. The search ended, and an older wrong step stayed listed as cleared. The run finished on wrong weights.

**Cause:** The search was on only while the run stood exactly at the last void's step.

**Fix:** It is on until the run is past that step. If a rewind lands on a checkpoint, the next step is compared with its first try, unless the log shows that the search had ended before.

**What failed:** The first fix only left no step cleared after such a rewind, and the wrong weights stayed. It also made a later differing redo void only to its own checkpoint. It is gone.

**Test:** `tests/cluster/protocol/test_search.py`: `test_the_search_goes_on_after_a_users_rewind`, and 50 random schedules with rewinds.

**Cost:** A rewind to a checkpoint just before the first wrong step meets that step's first try. The job then goes further back, or on one machine ends with code 4. So the advice now names two steps before.
