# `plan` counted memory for its own process's instruction set

**Found by:** a model that tested the arithmetic (`arithmetic/plan_counts_memory_for_its_own_instruction_set`).

**How it showed:** One plan had 1,120 or 1,137 MiB of activations, by the set that the process had last used. A test of
the planner, whose hosts only just fitted on `avx512bf16`, failed on an Intel Xeon.

**Cause:** Packed operands got their sizes from the planner's set, and AVX2 left some of them out.

**Fix:** A program no longer depends on the set. Its panels have the size that the most demanding set needs, and the C
loops skip those that AVX2 can't share. Putting the set into the key of the known sizes would have mended only jobs that
name one: a leader plans for hosts of other kinds too.

**Test:** `tests/api/test_instruction_sets.py`.

**Cost:** The 2B model's activations on a host of 16 ranks go from 5.38 to 5.47 GiB on `avx512bf16`.
