# A fork of an old run lost an edit that the old release couldn't trace

**Found by:** a model that tested the fixes to tracing (`tracing/fork_that_adds_lstm_dropout_trains_without`).

**How it showed:** A fork that added dropout to the LSTM of a run of 0.3.0 trained with none, after a general warning. So did
one that added `autocast(enabled=False)`.

**Cause:** A fork keeps its parent's trace if the old release's rules give that, so that adding a metric changes no digest.
Those rules lose some things, so an edit that adds one looks like no edit. The parent doesn't record its code.

**Fix:** A fork keeps the old trace only if that loses nothing: no dropout, field or forced float32, and the two traces give one
loss and one gradient on the first rows. A published Llama that names no `pad_token` has nothing to lose. Always taking the new
trace was tried first, and gave other bits to unedited forks that had been right. A recurrent layer with dropout is now split
as one without, so that the new trace fits.

It still didn't fit if 0.3.0 split a fused layer with a detached part, or chose other layers for LoRA, and such a fork lost the
edit. It now gets a third trace, with every fix but those that change a checkpoint's parameters. If that doesn't fit either,
the fork is refused.

**Test:** the forks in `tests/frozen/test_mended_models.py`.

**Cost:** An unedited fork of a run that 0.3.0 traced wrongly gets the fix, and so other digests. Where the two traces have
other operations, `fork` computes both on up to 256 rows. Where their parameters differ, a fork or a resume traces once more.
