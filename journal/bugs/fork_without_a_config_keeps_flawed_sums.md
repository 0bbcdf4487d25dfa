# A fork with no config kept an earlier release's flawed sums

**Found by:** a model tester.

**How it showed:** The remedy for capped or biased integer sums is to fork. With the guide's line, which gives no config, the fork had its parent's bits, and its start advised forking again.

**Cause:** Only a job that was traced anew got the newest rules. A fork with no config, or with `stored_job`, copied the stored spec's.

**Fix:** `forking` gives every fork the newest sums, order of a mixture and graph rules, by the methods that a new job uses. Routers and imported losses can be mended only by a new trace, so a fork with no config asks for the config if an earlier release traced those.

**Test:** `tests/job/test_in_force.py`: `test_every_fork_has_the_newest_sums`, and `test_a_fork_with_no_config_asks_for_one_to_trace_earlier_routers`.

**Cost:** Such a fork of an earlier run no longer has its parent's later bits. A fork with `stored_job` can't be traced again, so it keeps earlier routers and an imported loss as they were.
