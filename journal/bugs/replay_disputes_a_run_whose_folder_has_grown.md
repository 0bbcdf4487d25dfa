# A replay with the hosts' config disputed a sound run

**Found by:** a model tester.

**How it showed:** After one more shard had come into the data's folder, `replay --config` gave a receipt of "differs". So did a pattern in `--set data.files`.

**Cause:** Only hosts read a pattern as the run's own files.

**Fix:** A replay reads it in the same way, and warns of the files that it leaves out. The fingerprints are still compared.

**Test:** `tests/job/test_in_force.py`: `test_a_replay_reads_a_pattern_as_the_hosts_do`.

**Cost:** None.
