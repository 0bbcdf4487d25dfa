# TensorBoard kept a gap after a kill

**Found by:** a model that tested the connectors (`connectors/tensorboard_keeps_a_gap_after_a_kill`).

**How it showed:** Steps that the writer had been given just before a checkpoint were missing for good.

**Cause:** It held them for up to a second.

**Fix:** It writes each at once, unless another writer has the lock or the folder is failing.

**Test:** `tests/api/test_open_writer.py`.

**Cost:** On a local disk a step took 0.13 ms to write, against 0.14 ms before, in one try each. A network file system wasn't
timed.
