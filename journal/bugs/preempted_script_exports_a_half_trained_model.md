# A preempted script went on with a half-trained model

**Found by:** a model that reviewed the release (`earlier/preempted_script_exports_a_half_trained_model`).

**How it showed:** A script called `train` and then wrote the weights. After SIGTERM it wrote those of an early step,
and ended with 0, so no scheduler started it again.

**Cause:** `train` and `join` returned normally after SIGTERM or SIGHUP, and only `reason` told. So did
`train_reference`, in a script with a handler of its own.

**Fix:** They save, and raise `Stopped`. It is a `SystemExit` with code 75, so that `except Exception` doesn't swallow
it, and an unchanged script ends as the commands do.

**Test:** `test_the_api_saves_and_then_raises_after_a_signal` in `tests/cluster/test_hosts.py`, and
`tests/api/test_stopped.py`.

**Cost:** A script that read `reason` must catch `Stopped` instead.
