# The log's bytes for a step grow over weeks

**Open, after a failed attempt.**

**Found by:** the model that ran [the long soak](../two-weeks-on-one-machine.md). It is K58, and `benchmarks.long_soak.simulated` shows it.

**How it shows:** 15 KiB a step at first, and 122 after two simulated weeks.

**Cause:** Each save's entry has the whole state, with every kept checkpoint, unchecked range and recent author.

**The attempt:** Increments' entries went without a state, as those of steps do. That halved a log of 12 simulated steps, from 47 to 24 kB. But with one entry damaged, `rewind --skip-damaged` then went back to step 10, where it had kept the confirmed save of step 11. A lost save is worse than a larger log, so the change was dropped.

An agent also keeps 32 bytes of key for each host that it has met, so that those need no store to go on. That was under 0.4 MiB after 685 machines.

**Test:** An expected failure in `tests/cluster/test_open_limits.py`.
