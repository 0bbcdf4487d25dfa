# SIGTERM waited for a callback in native code

**Found by:** the tester of `cluster`, a model, with `cluster/sigterm_is_ignored_while_a_callback_waits_in_native_code.py`. It is K42 and K76.

**How it showed:** While `on_step` waited in SQLite, SIGTERM neither saved nor stopped the job. A signal just before a callback's blocking read did the same, which made `test_sigterm_saves_while_a_callback_is_stuck` fail now and then.

**Cause:** A Python handler passed signals on, and Python runs handlers only between the main thread's bytecodes.

**Fix:** Python's C handler writes each signal's number to a socket, and a small process, `sb-signals`, passes it on. A thread would not do, since a native call may hold the interpreter's lock. The relay ignores what a callback's forks write, and those no longer run the job's handlers: ending a worker of a callback's pool used to stop the job. My first version relied on the relay alone, and a tester of the fix showed that an event loop in a callback unsets the socket. The handler now passes signals on too.

**Test:** `test_a_signal_saves_while_a_callback_holds_the_interpreter` and `test_a_signal_to_a_callbacks_fork_ends_only_that` in `tests/cli/test_output.py`.

**Cost:** One more bare interpreter on each host. `train_reference` has its state in the callback's own process, and still saves only once the callback returns.
