# The search for older wrong steps ended at an amendment among skipped steps

**Found by:** the model that fixed [the search past skipped steps](search_ends_at_skipped_steps.md). It was a known issue.

**How it showed:** The search reached a checkpoint that only skipped steps followed, with an amendment among them. The job trained on from wrong weights.

**Cause:** The first applied step had another spec than the skipped ones before it, and a generation has one spec. So nothing was compared.

**Fix:** What a skipped step leaves depends on neither its rows nor its spec. The trial loads the checkpoint, passes over the steps before the amendment, and goes on under the later spec.
With `train.delay`, the first two skipped steps do move the weights that are read ahead, so `optimizer.pass_over` applies them.
Going further back with no comparison was rejected: once older checkpoints are pruned, it would send a sound run to its start.

**Test:** `tests/cluster/protocol/test_skipped_steps.py`, 50 more schedules of `test_search.py`, and `tests/cluster/test_reference_search.py`, with real ranks too.

**Cost:** One more generation in such a search.

**A lead that is no bug:** each void within a long skipped stretch doubles the search's stride, as each does elsewhere. A test shows that it overshoots by less than it had to go. Those steps are redone to the same bits.
