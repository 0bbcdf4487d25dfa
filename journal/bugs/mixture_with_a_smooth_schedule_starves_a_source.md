# A smooth schedule starved a small source

**Found by:** a model, testing the `connectors` part, with `connectors/mixture_with_a_smooth_schedule_starves_a_source`.

**How it showed:** A source that was due 72 rows got none.

**Cause:** Each phase of the weights rounded its rows afresh.

**Fix:** With the spec's `carried_shares`, each source carries what it is owed into the next phase, through forks and amendments too. One remainder for each node of the tree would not do: weights that alternate can still starve a source.

**Test:** `tests/data/test_mixture.py`: `test_each_source_gets_its_share_of_weights_that_change_at_every_step`.

**Cost:** A new run has another order from its second phase on, and every new mixture another spec hash. Stored runs keep theirs.
