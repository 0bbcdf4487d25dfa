# A mixture's source without targets passed

**Found by:** a model, testing the clients, with `mixtures_source_without_targets_passes`.

**How it showed:** Half of each batch taught nothing.

**Cause:** One target anywhere in the mixture was enough.

**Fix:** Each source that later steps draw from needs one.

**Test:** `tests/data/test_new_files.py`: `test_each_source_of_a_mixture_needs_a_target`.

**Cost:** An amendment of a stored run's weights must give such a source 0.
