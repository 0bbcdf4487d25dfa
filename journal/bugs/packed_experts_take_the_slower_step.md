# A packed job with experts took the slower step

**Found by:** a model tester.

**How it showed:** A calm job of 26M parameters, with 32 experts in each of 16 layers, took twice as long as with `checkpoint.sums = false`. Other calm jobs lost 10 to 24%.

**Cause:** The choice of step judged a leaf by its FLOP for whole rows, of which this job computes a thirteenth. It counted nothing for Muon's 1,600 small matrices, which a host of a fleet updates in one process.

**Fix:** The choice [compares both steps' estimates](../choosing-the-step.md), for the work that packing and padding leave. Lockstep still saves every step.

**Test:** `tests/fleet/test_choice.py`: `test_many_small_experts_on_packed_rows_are_faster_in_lockstep`, and those after it.

**Cost:** A leader reads 64 rows and lays out lockstep before it starts a fleet. The layout took 0.1 to 5 s for the 2B job.
