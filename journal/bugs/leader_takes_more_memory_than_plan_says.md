# A leader's host took more memory than `plan` said

**Found by:** the model that [measured hosts through faults](../memory-through-faults.md).

**How it showed:** Up to 8% too much in loads and outages. Three more runs of that job with two stages peaked at 473, 481 and 492 MiB, where `plan` said 442.

**Cause:** Survivors' old state had been blamed, wrongly. Measured by process, the leader's agent grew from 25 to 110 MiB: it reads a sample of the chain at each commit, and the allocator kept those buffers. The signal relays weren't counted either.

**Fix:** An agent gives back freed buffers from 128 KiB up, and stayed under 38 MiB. The same three runs peaked at 404, 415 and 421 MiB, and single samples at 428. All processes but the ranks took up to 137 MiB, so `plan` now counts 144 for them, in place of 112.

**Test:** `tests/cluster/test_memory.py`. No real limit on memory could be set.

**Cost:** A layout has 32 MiB less room on each host.
