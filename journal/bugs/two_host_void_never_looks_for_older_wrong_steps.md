# A void that named no host didn't look for older wrong steps

**Found by:** a tester of the record under faults, a model (`record/two_host_void_never_looks_for_older_wrong_steps`), and by the simulator's check of the search's rules.

**How it showed:** Two hosts disagreed, and the job ended with code 4. Other machines went on, and 184 older wrong steps stayed, listed as cleared.
Such a void also ended a search that was under way.

**Cause:** The search ignored any fault that stopped the job.

**Fix:** Every fault with suspects begins a search.

**Test:** `tests/cluster/protocol/test_search.py`.

**Cost:** none.
