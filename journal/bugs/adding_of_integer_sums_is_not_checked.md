# No spot check covered the adding of integer sums

**Found by:** the model that built the spot checks, with a planted fault. It has no script.

**How it showed:** With one bit flipped wherever an owner added a host's frame, three hosts finished 200 steps, and 188
were listed as cleared. `replay` differed at step 4.

**Cause:** Only calls of C kernels could be pieces. Adding replicas' sums, coding them, adding a coded frame and scaling
the total to floats were other calls.

**Fix:** Those four go through the kernels' watcher (`zero/integer/operations.py`), and are four more kinds. So a third
host settles who erred, as for any piece. A wrapping sum of each frame would check every call, but can't tell the sender
from the owner. Which rank makes these calls depends on who had rows, so a turn without one is owed, as a pass's is. A
piece that another thread hadn't finished when its step ended used to count as given, and now counts as missed.

**Test:** `tests/training/spot_checks/test_integer_sums.py` plants a fault in each of the four.

**Cost:** The checks keep their budget, so a sweep is longer. Medians and ranges of three runs, alternated with 0.3.0's,
on 32 idle AMD EPYC vCPUs: `benchmarks/small.toml` with integer sums and a batch of 16, on 4 hosts of 2 ranks, took 298
ms a step (277 to 299) against 287 (286 to 301). Of 200 steps, 120 (119 to 123) were cleared at the end, against 138
(138 to 142).
