# A run from someone else could bring their key

**Found by:** the project's own list of known issues (K69).

**How it showed:** With the secret and a key that they had left in `cluster/`, the giver was taken for one of the run's writers.

**Cause:** A key's file proved a write to some copy of the run, not to this one.

**Fix:** `cluster/home` records when this store got the secret: a file's change time, or an object's. No copy keeps that. A starting host that finds another time deletes the keys that came along.
The first version also silenced the leader of a live original, so `join` on a copy trained it unasked. Until its first generation, a host now takes just `OtherStore` from such a key, on a link that it dialed.

**Test:** `tests/cluster/test_readers_secret.py`: `test_a_key_that_came_with_a_copy_of_the_run_is_no_way_in`, and `tests/cluster/test_same_store.py`.

**Cost:** Three more requests at a host's start. A run that is merged into a folder that keeps its own secret isn't seen as a copy.
