# The script's floating-point mode reached its data

**Found by** a tester of the fixes to ranks, a model: `ranks/callers_flush_mode_reaches_the_data`.

**How it showed.** After `torch.set_flush_denormal(True)`, float64 values under 1e-38 became zeros in the script and not in a rank. A dataset class was refused, and a dict of arrays became other data.

**Cause.** Rows were converted to float32 in the caller's mode.

**Fix.** They are converted in the standard mode. If the caller's gives a dict other values, those are kept too, for [a stored run that has their fingerprint](torch_dataset_is_refused_for_its_thread_count.md).

**Test.** `tests/training/test_inherited.py`: `test_a_classes_rows_are_converted_in_the_standard_mode` and `test_a_dict_is_converted_in_the_standard_mode`.

**Cost.** Such an array is held twice.
