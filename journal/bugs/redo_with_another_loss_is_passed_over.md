# A redone skipped step with another loss was passed over

**Found by:** the model tester of the clients' record, with `redo_with_another_loss_is_passed_over`. Release 0.3.0 has it.

**How it showed:** A machine went wrong during skipped steps, and died. Their redo had other losses and norms, and nothing was said. The weights were right, but the log kept the wrong numbers, and `replay` gave code 4.

**Cause:** A redo compared only digests, and a skipped step's is the same whatever was computed.

**Fix:** The leader and the reference compare the loss and the gradient norm too. A number that wasn't finite in 0.1.0 or 0.2.0 is let pass, as that could depend on the processor.

**Test:** `tests/cluster/test_redone_numbers.py`.
