# Frequent held-out passes let increments pile up

**How it showed:** With `eval.every = 2` and a bucket, a stop outlasted 30 s, and the kill lost 155 to 203 committed steps.

**Cause:** An increment that the settings forced never waited for a commit, and began the clock for a full one again. Waiting increments also went before any full save, so the chain never ended. A small `checkpoint.keep_every` piled up full saves in the same way.

**Fix:** A forced cut waits until at most one other increment is uncommitted, and so does any step 5 s after the older one. Saves are committed in the order of their steps. `keep_every` limits the ranks' lead as `every` does. Training at such settings now goes at the pace of the commits.

**Tests:** `test_no_setting_lets_increments_pile_up_behind_a_slow_store`, and two in `tests/cluster/protocol/test_setbacks.py`.
