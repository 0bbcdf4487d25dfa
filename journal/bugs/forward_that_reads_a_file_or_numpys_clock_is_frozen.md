# A `forward` that read a file kept its first value

**Found by:** a model that tested models (`models/forward_that_reads_a_file_or_numpys_clock_is_frozen`).

**How it showed:** So did one that read NumPy's clock (K19).

**Cause:** The watch on `forward` knew only Python's clocks.

**Fix:** It also refuses a file that is opened in a second pass, and code that has both `datetime64` and "now" or "today". Only a new run is refused.

**Open:** State in compiled code or in another process. A mapped file that is edited tomorrow gives today the same calls and values as a mapped table that never changes, which is ordinary. No watch on a trace can tell them apart. The next start traces again, and refuses another value.

**Test:** `test_a_forward_that_asks_the_outside_is_refused` in `tests/models/pytorch/test_given_weights.py`.

**Cost:** A `forward` that reads a constant file at each call must read it in `__init__`.
