# Ctrl-C was ignored while a bucket was silent

**Found by:** a model, testing the `history` part, with `history/ctrl_c_is_ignored_while_the_bucket_is_silent`.

**How it showed:** A starting host went on for a minute.

**Cause:** The main thread waited inside the client's native code, where Python runs no handler.

**Fix:** The main thread hands each request to another thread, and waits for that.

**Test:** `tests/store/test_passing_faults.py`: `test_a_signal_is_handled_while_the_bucket_is_silent`.

**Cost:** One thread is started for each request of the main thread.

**K48** is the same bug, met while a host reads stored hashes. We tried it after the fix, with 286 MiB of tokens and a proxy that fell silent at the request for them. In three starts, with a config and without, Ctrl-C ended the host with code 1 within 0.4 s.
