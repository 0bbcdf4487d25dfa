# A dataset that turned flush-to-zero on changed the bits

**Found by:** a model that tested the arithmetic
(`arithmetic/subnormal_flushing_that_a_dataset_turns_on_goes_unnoticed`).

**How it showed:** A dataset called `torch.set_flush_denormal` at its first use in each process. The job finished, with
digests that no sound process gives.

**Cause:** The mode was tested once, before the first read. A callback of `train_reference` could change it in the same
way, and the kernels' threads kept for ever the mode that they were started in.

**Fix:** `arithmetic/float_mode.py`. A dataset and a callback each run in a mode of their own, which is swapped
in and out around every call. Forked processes and the kernels' threads begin by setting the standard mode. A rank's every pass checks it, for code that isn't wrapped. Resetting the mode after each read would have been simpler, but
then a rank's first row would be computed in another mode than its others.

**Test:** `tests/training/test_inherited.py`, which sets the rounding mode, since that shows in any model.

**Cost:** A few calls for each row of a dataset class. Medians and ranges of three runs, alternated with 0.3.0's, on 32
idle AMD EPYC vCPUs: a step of one linear layer on 1,024 such rows, which does little but read them, took 12.3 ms (12.2
to 13.5) against 10.7 (9.7 to 12.9). That is under 2 µs a row.
