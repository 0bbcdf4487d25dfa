# Sweeps over skipped steps cleared the wrong updates before them

**Found by:** the model tester of the clients' record, with `record/skipped_steps_clear_wrong_updates`.

**How it showed:** A core began to spoil AdamW, and the run was amended to skip the next 200 steps. The wrong step was listed as cleared. The host was barred later, but the void stopped among the skipped steps, and the job exited with 0.

**Cause:** A sweep had only the kinds that its generation had computed. One that began at a skipped step had no update. A resize that drops a kind, as from two ranks to one, had the same flaw.

**Fix:** A generation clears nothing until it has applied an update. A kind of the earlier turns that it never computes holds the sweeps back until they pass that kind's last turn. The steps that it held back then stay listed.

**Test:** `tests/training/spot_checks/test_absent_kinds.py`.

**Cost:** After a restart that drops a kind, the last sweeps' steps before it are never cleared.
