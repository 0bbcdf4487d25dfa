# A host that woke from a pause erased TensorBoard's curves

**Found by:** a model that tested the connectors (`connectors/paused_host_erases_tensorboard_curves`).

**How it showed:** The curve lacked every step that the job had taken without that host.

**Cause:** It wrote the records that it had held, and any record that differed from the shown one was taken for a new
history.

**Fix:** A writer replaces steps only if its own steps have gone back, and never brings back a record that was dropped.
One that hears of a void after another has acted on it does nothing. Comparing only the computed values would have left
a rewind's later steps on show.

A first version took every step below the last one shown for a late one, and so lost those that another host still
held when a newcomer wrote. Such a gap is now filled, and the later steps are put back.

**Test:** `tests/api/test_tracking.py`.

**Cost:** A writer keeps a hash of each dropped step.
