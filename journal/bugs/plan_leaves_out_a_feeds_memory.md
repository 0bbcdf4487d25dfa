# `plan` leaves out a feed's memory

**Open.** The function's own memory can't be known. A second model pointed out that the usual size of the sampler's cache could be estimated. That wasn't tried.

**Found by:** the guide to feeds, which states it. It is the rest of K54, and has no script.

**Cause:** The function is the user's code. Its memory, and the rows and tokens that it samples at once, can differ at every step, and show only when it runs on trained weights. What the script has loaded before `train` does count in a real job, since a host offers only the memory that is free.

K54 also says that the reference chooses its footprint only once. No choice holds against another program that takes the memory later, and a resume chooses again.

**Test:** An expected failure in `tests/cluster/test_open_limits.py`.
