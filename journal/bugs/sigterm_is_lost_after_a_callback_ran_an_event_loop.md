# SIGTERM was lost after a callback ran an event loop

**Found by:** the tester of the cluster's fixes, a model, with `sigterm_is_lost_after_a_callback_ran_an_event_loop.py`.

**How it showed:** The job trained on until it was killed. No release had this.

**Cause:** asyncio unsets Python's wake-up socket, and the handler left all signals to the relay that reads it.

**Fix:** The handler passes them on too. It leaves Ctrl-C to the relay only while that has the socket.

**Test:** `test_a_signal_saves_after_a_callback_has_unset_the_wakeup_socket` in `tests/cli/test_output.py`.

**Cost:** After such a callback, a signal again waits for any later callback's native call.
