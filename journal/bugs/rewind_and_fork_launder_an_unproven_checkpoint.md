# `fork --step` took an unproven checkpoint after a rewind

**Found by:** a model tester of verdicts, with the script `rewind_and_fork_launder_an_unproven_checkpoint`.

**How it showed:** The same line was refused before the rewind.

**Cause:** The walk through the log forgot all evidence at the next committed step.

**Fix:** `store/departed.py` asks whether the steps were unproven when they were rewound.

**Test:** `test_nor_does_a_rewind_let_a_fork_take_them` in `tests/audit/test_lasting_verdicts.py`.
