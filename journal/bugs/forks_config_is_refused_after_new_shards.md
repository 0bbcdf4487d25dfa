# A fork's config was refused after new shards and new weights

**Found by:** a model tester of the fixes to the job in force.

**How it showed:** A fork had passed over its config's weight. After one amendment added a shard and changed that weight, a host with the same config ended with code 2.

**Cause:** The config differed from both eras in one key, so it got the later one's files with the first one's weights.

**Fix:** Keys that a fork passed over don't count against its first era.

**Test:** `tests/job/test_in_force.py`: `test_a_forks_first_config_is_known_after_new_shards_and_new_weights`.

**Cost:** None.
