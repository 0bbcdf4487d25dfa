# `eval` and `log --parents` gave no advice that works

**Found by:** a model that tested the audits, as a lead with no script.

**How it showed:** For a held-out file that had moved, `eval` said only that it was missing. For a parent that had moved, `log`
advised `--parent`, which it doesn't have.

**Cause:** Both passed on a message that was written for another command.

**Fix:** `eval` says to name the file, and `log` to list the parent itself.

**Test:** `tests/audit/test_nothing_compared.py`.

**Cost:** None.
