# A checkpoint that `restore` had mended was called damaged again

**Found by:** a model tester, on real processes.

**How it showed:** Hosts had found a run's last checkpoint damaged, and were training it anew. After `restore`, they logged it as damaged again without reading it.

**Cause:** What a host found as it started held for its whole life. My first fix read again after a `rewound` entry, but a restore that only mends files logs none.

**Fix:** Each new leader reads the shards that its host had found damaged. If those are whole now, it reads the whole checkpoint.

**Test:** `tests/store/checkpoints/test_second_reads.py`: `test_a_verdict_on_the_last_checkpoint_ends_when_that_is_restored`.

**Cost:** One more read of that checkpoint after such a restore.
