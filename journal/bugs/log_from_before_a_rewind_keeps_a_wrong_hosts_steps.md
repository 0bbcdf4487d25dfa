# A log from before a rewind keeps a wrong host's steps

**Found by:** a model tester of the fixes to the store (`log_from_before_a_rewind_keeps_a_wrong_hosts_steps`).

**How it showed:** A host miscomputed unseen, the operator rewound, and spot checks then caught it. With `log/` restored from before the rewind, the run trained on its wrong bits, and didn't bar it.

**Cause:** A log that is past the last step that it shares with [a void's note](older_log_misses_a_void_that_a_later_checkpoint_shows.md) ignores all of it.

**Open.** To let a note reach such a log was tried, and voided sound steps. It may be enough to repeat only the bar and the search, which nobody has tried.

**Test:** `tests/store/test_lost_voids.py`: one case of `test_but_that_of_a_host_of_its_steps_does` is expected to fail.
