# A TensorBoard folder that couldn't be written refused a host

**Found by:** a model, testing the `connectors` part, with `connectors/unwritable_tensorboard_folder_refuses_a_host`.

**How it showed:** Each restarted host ended with 2.

**Cause:** The constructor refused what later writes only warn of.

**Fix:** It warns and catches up, as they do.

**Test:** `tests/api/test_tracking.py`: `test_a_folder_that_fails_from_the_start_is_only_a_warning`.

**Cost:** None.
