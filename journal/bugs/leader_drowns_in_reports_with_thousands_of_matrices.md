# With thousands of matrices, a fleet's leader drowned in reports

**Found by:** a model tester.

**How it showed:** Muon on 3,072 small experts' matrices, three sound hosts, no fault. A step took about 100 s, where lockstep took 7, and sound hosts were left out as silent. With 6,144, no step was committed in 8 minutes.

**Cause:** Each matrix was a shard, with a file and several facts in every step. Each report repeated all facts that the leader had yet to answer, 50 times a second. And a look at the table took longer than the rest between looks, so the leader hardly read its sockets.

**Fix:** Three rules. A host with 2,000 items on their way waits for the leader's answer, or for 1 to 8 s in case they were lost. The leader rests between looks for 0.1 ms for each shard past 500. Matrices of one parameter share a shard, up to 2^20 values.

These are one run each, on four cores of a busy machine, with equal digests.

| With | Steps 1, 2 and 3, in tokens/s |
|---|---|
| the wait for an answer | 1,219, 1,110, 1,208 |
| that and the rest | 1,131, 1,165, 1,416 |
| those and shared shards | 5,683, 6,044, 7,546 |

So the first two only keep the hosts in, and free the leader's core. I had expected more of them. Most of the time was the hosts' own, for each shard: a file, a spot check's piece and a transfer. Real experts have over 2^20 values each, so they still get a shard each, and that cost. It wasn't measured at such a size, or with more than three hosts.

**Test:** `tests/fleet/host/test_reports.py`: `test_a_late_leader_gets_few_copies_of_a_long_report`. `tests/fleet/table/test_table.py`: `test_a_leader_with_thousands_of_shards_rests_between_its_looks`. `tests/optim/test_state_shards.py`: `test_small_matrices_share_a_shard`.

**Cost:** With 2,200 shards, each phase of a step can be noticed 0.17 s later. A small model with experts has fewer shards to spread over its hosts.
