# `diff` exited with 0 for runs with no step in common

**Found by:** a model that tested the audits, as a lead with no script.

**How it showed:** A rewound run and a fork of a later step were `equal`.

**Cause:** No difference was taken for equality.

**Fix:** `Diff.compared` has the step that was compared, and with none the runs are not `equal`. The command then gives 2, unless
the specs differ. A fork's origin still counts.

**Test:** `tests/audit/test_nothing_compared.py`.

**Cost:** A script that compares a run that has no step yet now gets code 2.
