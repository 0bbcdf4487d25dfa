# The leave of a feed's caller is logged with the wrong cause (open)

**Found by:** a model, reviewing the fixes to feeds and the cluster.

**How it showed:** With `cluster.notice`, the log gave the cause "some hosts were to train only until step N".

**Cause:** By reading only: that text is `GenerationMonitor`'s default, which a leave replaces once it can wait no longer. A leaver calls its feed no more, so the generation probably ends before then.

**Fix:** None yet.

**Test:** None yet. The simulator has no feeds. A try in which the caller's ranks voted to stop logged the right cause, and was dropped.
