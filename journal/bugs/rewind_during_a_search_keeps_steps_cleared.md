# A rewind during the search for older wrong steps left them cleared

**Found by:** the model tester of the clients' record, in two storms with a planted bad core.

**How it showed:** A user rewound while the job was redoing the steps before a void. The search ended, and an older wrong step stayed listed as cleared.

**Cause:** A rewind past a void gives up the tries that the search compares. It has to, since that is how a person settles one. But it left the cleared steps as they were.

**Fix:** Such a rewind leaves no step cleared, like any search that stops unsettled. Those of earlier releases fold as before.
The search itself still ends there. Logging the rewind as one of its voids would keep it going, but then no `fork --step` could undo that rewind.

**Open:** The run can still finish on wrong weights after such a rewind. No fix that keeps the search going was coded: the one above was only reasoned about.
`test_the_search_goes_on_after_a_users_rewind` is expected to fail, and passes without its rewind.

**Test:** `tests/cluster/protocol/test_search.py`: `test_a_rewind_that_ends_the_search_leaves_no_step_cleared`.

**Cost:** Sound steps may then be listed as not cleared. `replay` checks them.
