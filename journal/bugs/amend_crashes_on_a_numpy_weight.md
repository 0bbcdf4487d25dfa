# `amend` crashed on a weight that NumPy had computed

**Found by** the model tester of connectors: `connectors/amend_crashes_on_a_numpy_weight`.

**How it showed.** It ended in a `TypeError`, with nothing written.

**Cause.** The keys of `[data]` were recorded as they were given.

**Fix.** They are made plain values first.

**Test.** `tests/audit/test_moved_inputs.py`: `test_an_amendment_takes_numpys_numbers_and_paths`.

**Cost.** None.
