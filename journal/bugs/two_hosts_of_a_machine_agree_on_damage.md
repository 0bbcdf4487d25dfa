# Two hosts of one machine counted as two readers

**Found by:** a model tester, on real processes.

**How it showed:** One machine misread one byte. Both of its hosts said so, and 300 saved steps were trained again.

**Cause:** Witnesses were counted by host, and a place goes to the next host, which is often on the same machine.

**Fix:** If the job has two machines, witnesses of damage are counted by machine. A shard that fails its check is also dropped from the page cache before it is read again.

**Test:** `tests/cluster/protocol/fleet/test_damage.py`: `test_hosts_of_one_machine_that_misread_are_one_witness`, and `tests/store/checkpoints/test_second_reads.py`.

**Cost:** Real damage may take more tries to confirm, on machines with many hosts.
