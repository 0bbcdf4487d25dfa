# On an earlier release's run, `amend` and `fork` give other bits

**Found by:** the operator's tools' tester, with `amend_of_an_old_run_lacks_the_bits_of_its_fork`.

**How it shows:** The same change of the learning rate gave other steps as an amendment than as a fork. The run was of 0.5.0, with a mixture whose weights change.

**Cause:** A fork takes mended arithmetic and sample order, as a new run does. An amendment keeps the run's.

**What was done:** Only the docs changed. Both results are right, and `fork` prints the keys that it changes. If an amendment took the mended forms, a change of `checkpoint.keep` would change a stored run's bits.
