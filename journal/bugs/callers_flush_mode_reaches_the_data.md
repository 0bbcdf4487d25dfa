# The script's floating-point mode reached its data

**Open** for a dict of arrays.

**Found by** a tester of the fixes to ranks, a model: `ranks/callers_flush_mode_reaches_the_data`.

**How it showed.** After `torch.set_flush_denormal(True)`, float64 values under 1e-38 became zeros in the script and not in a rank, so a dataset class was refused.

**Cause.** Rows were converted to float32 in the caller's mode.

**Fix.** A class's rows are converted in the standard mode. A dict of arrays is **still** converted in the caller's: that happens once, so every rank has the same values, and stored runs have that fingerprint. The script's case of a dict therefore still differs.

**Test.** `tests/training/test_inherited.py`: `test_a_classes_rows_are_converted_in_the_standard_mode`. `test_a_dict_is_converted_in_the_standard_mode` is an expected failure.

**Cost.** None.
