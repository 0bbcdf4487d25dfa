# An amended batch rescaled a summed loss

**Found by:** a model that tested the operator's tools (`operator/amended_batch_rescales_a_summed_loss`).

**How it showed:** After the batch went from 8 to 32, the loss and gradients were a quarter of a fork's. A ramp was
accepted too, which a new run refuses.

**Cause:** A sum is traced as the mean times a constant that has the batch in it, and `amend` rewrote only reshapes.

**Fix:** A new run traces its model at a few other sizes, and records the range in which rewriting the reshapes gives
that graph. `amend` sets a batch, or an imported model's ramp, only within it, or for a built-in model. One other size
would miss a threshold, so both ends are tried. The code is not at hand when `amend` runs, so it can't trace the size
that is asked for.

**Test:** `tests/audit/test_amend_checks.py` and `tests/audit/test_amend_sequences.py`.

**Cost:** A new run or fork traces its model up to three more times, and an imported one is exported once more. The
batch of an own or imported model's run that an earlier release began can only be changed by a fork. Its sources have
the key `batches`.
