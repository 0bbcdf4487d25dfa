# The time kept misses a notice that nobody stated

**Open, with no possible fix.**

**Found by:** the model that ran [the long soak](../two-weeks-on-one-machine.md). It is K34, and has no script.

**How it shows:** Three real hosts had four replacements in 148 s, each with a notice of 10 s. One run each, on crowded cores:

| | `status` | New steps over all hosts' seconds |
|---|--:|--:|
| with `cluster.notice = 10` | 63.7% | 60.7% |
| without | 64.5% | 55.8% |

**Cause:** No process of the job runs on a machine before it joins or after it has left. So nothing can see how long that machine is paid for, unless `cluster.notice` says so. The guide defines the figure without those seconds.

**Test:** An expected failure in `tests/cluster/test_open_limits.py`.
