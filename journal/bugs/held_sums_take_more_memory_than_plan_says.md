# Held sums took over three times the planned memory

**Found by:** the tester of `cluster`, a model, with `cluster/held_sums_take_more_memory_than_plan_says.py`.

**How it showed:** 1,002 MiB, where `plan` said 277.

**Cause:** Each rank held three increments of 32 MiB, and the uploads' copies.

**Fix:** A full increment, of 16 MiB over the job, waits for the one before. The host then took 388 MiB where `plan` said 350, and 311 without sums. The rest was taken to be each rank's client of the bucket, for which `plan` now counts 10 MiB.

**Test:** `test_a_full_increment_waits_for_the_one_before` in `tests/cluster/host/test_increment_writer.py`.

**Cost:** Fast steps make more commits, and wait for a slow store sooner.
