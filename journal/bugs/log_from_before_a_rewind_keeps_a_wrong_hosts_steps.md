# A log from before a rewind kept a wrong host's steps

**Found by:** a model tester of the fixes to the store (`log_from_before_a_rewind_keeps_a_wrong_hosts_steps`).

**How it showed:** A host miscomputed unseen, the operator rewound, and spot checks then caught it. With `log/` restored from before the rewind, the run trained on its wrong bits, and didn't bar it.

**Cause:** A log that was past the last step that it shares with [a void's note](older_log_misses_a_void_that_a_later_checkpoint_shows.md) ignored all of it.

**Fix:** Such a log takes the finding as its own. It bars the host, and goes back to that host's mark in this log. If the host worked without spot checks, only its last step goes,
so that the search has a redo to compare. If it did no work here, no step goes. The log doesn't jump to the other history's checkpoints while any of its own is whole, which would skip the search.

A model that reviewed the fix found three flaws in it, which are fixed. It knew a host by its pod's name (`older_log_keeps_the_wrong_steps_of_a_replaced_pod`), let a mark hide an earlier
stay without checks (`later_stay_hides_a_wrong_hosts_unchecked_steps`), and jumped if only its last checkpoint was gone (`take_up_skips_the_search_of_a_void_found_apart`).
Another found that a log with a later generation of its own still ignored the note (`newer_log_after_an_older_one_forgets_the_wrong_host`). Any generation in common now counts.

To go back as far as the note did was tried first, and voided sound steps. To repeat only the bar isn't enough: a log that ends at a checkpoint then has nothing to compare.

**Test:** `tests/store/test_lost_voids.py`: `test_but_that_of_a_host_of_its_steps_does`, and the tests on either side.

**Cost:** A key, `apart`. No earlier step of that log counts as cleared, even if the host computed none. A generation of 0.3.0 without spot checks records no machines, so its steps stay. To count it as the host's was tried, and voided a sound stored run's.
