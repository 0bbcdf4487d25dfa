# Orderly changes restarted the whole fleet

**Found by:** model testers, and a model's design review.

**How it showed:** Every host's processes were ended when a replacement came during a leaver's last step, when a host joined with an earlier `--until`, and when a new machine's rank failed its self-test just after its host process had reported.

**Cause:** A stop that was once wanted stayed wanted, and kept the processes only if too few hosts were left. A host's first report was taken to vouch for its ranks, but didn't wait for them.

**Fix:** The wish to stop is worked out again at every look. A stop leaves the processes to the next generation whenever some host has steps left, unless a joiner bears on a recheck. The host process waits for all its ranks' self-tests.

**Test:** In `tests/cluster/protocol/fleet/test_stays.py`: `test_a_replacement_that_comes_during_the_leavers_last_step_restarts_nothing` and `test_a_joiner_that_is_to_end_sooner_restarts_nothing`. In `tests/fleet/test_changes.py`: `test_a_host_reports_only_once_its_ranks_have_passed_their_self_tests`.

**Cost:** A host begins to fetch weights only after its slowest rank's self-test.
