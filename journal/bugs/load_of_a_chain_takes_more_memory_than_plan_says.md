# Going forward took three times the planned memory

**Found by:** the tester of `cluster`, a model, with `cluster/load_of_a_chain_takes_more_memory_than_plan_says.py`. It is K35.

**How it showed:** 811 MiB, where `plan` said 271.

**Cause:** Ranks read four increments ahead, each of up to 32 MiB from every rank that had written it.

**Fix:** They read one ahead. Steps share an increment only up to 16 MiB over the whole job, so its size doesn't depend on the writers' layout, and `plan` counts it. A host has at most 32 reads open, and kept leaves stay within what a tight layout leaves. The script's load took 291 MiB, where `plan` said 324.

**Test:** `test_going_forward_reads_one_increment_ahead` in `tests/training/test_going_forward.py`.

**Cost:** A load hides less of the store's latency. A chain of 0.5.0 can still have larger increments, of which a rank holds two.
