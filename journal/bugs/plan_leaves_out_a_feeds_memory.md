# `plan` left out a feed's sampler

**Found by:** the guide to feeds, which stated it. It is the rest of K54, and has no script.

**Cause:** We took all of the function's memory for unknowable. A second model pointed out that the sampler is the library's.

**Fix:** `planning/sampler.py` counts caches, kept prefixes, quantized weights and a pass, for a batch of samples as long as the rows. The layout leaves that room if the same ranks can.
It refuses no job, since a function may never generate. For 64 samples of 256 tokens it gave 394 MiB in fp32 and 213 in int8, and the script grew by 396 and 213.

**No fix:** What the function itself allocates can differ at every step, and shows only when it runs. What the script loads before `train` counts, since a host offers only free memory.
K54 also says that the reference chooses its footprint only once. No choice holds against another program that takes the memory later, and a resume chooses again.

**Test:** `tests/planning/test_sampler.py`.

**Cost:** A fed job's layout is chosen twice, and on a tight host may have smaller passes.
