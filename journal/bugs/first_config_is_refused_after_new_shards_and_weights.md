# After new shards and a new weight, the first config was refused

**Found by:** a model tester.

**How it showed:** An amendment added a shard to a source and changed a weight. Every replacement host with the job's own line then ended with code 2.

**Cause:** A config's patterns were given the files of the last era with its recipe. Nothing compared the rest of `[data]`, so the host got new files with old weights, which no era had.

**Fix:** The eras are tried in the order of how many other keys of `[data]` differ from the config's. A fork's first era also counts for the config from before its parent's amendments.

**Test:** `tests/job/test_in_force.py`: `test_the_first_config_is_known_after_new_shards_and_another_change_of_the_data` and `test_a_fork_knows_its_parents_first_config_after_a_new_shard`.

**Cost:** None.
