# A fork of an old run lost an edit that the old release couldn't trace

**Open** for one kind of edit.

**Found by:** a model that tested the fixes to tracing (`tracing/fork_that_adds_lstm_dropout_trains_without`).

**How it showed:** A fork that added dropout to the LSTM of a run of 0.3.0 trained with none, after a general warning.

**Cause:** A fork keeps its parent's trace if the old release's rules give that, so that adding a metric changes no digest.
Those rules lose some things, so an edit that adds one looks like no edit.

**Fix:** A fork takes the new trace if the old one lacks a dropout or a field of the data. For that, a recurrent layer with
dropout is now split as one without. Still lost, with the warning, is an edit that only adds `autocast(enabled=False)`, or
another thing that only the new trace shows. Always taking the new trace was tried first, and gave unedited forks other bits.
The parent doesn't record its code, so nothing tells the two apart. A new run from the parent's weights gets the edit.

**Test:** the last two of `tests/frozen/test_mended_models.py`, of which the second is expected to fail.

**Cost:** An unedited fork of a run that lost its dropout or `l1_loss`'s weight gets those, and so other digests.
