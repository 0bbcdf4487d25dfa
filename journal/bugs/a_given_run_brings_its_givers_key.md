# A run from someone else could bring their key

**Found by:** the project's own list of known issues (K69).

**How it showed:** With the secret and a key that they had left in `cluster/`, the giver was taken for one of the run's writers.

**Cause:** A key's file proved a write to some copy of the run, not to this one.

**Fix:** `cluster/home` records when this store got the secret: a file's change time, or an object's. No copy keeps that. A starting host that finds another time deletes the keys that came along.
The first version also silenced the leader of a live original, so `join` on a copy trained it unasked. Until its first generation, a host now takes just `OtherStore` from such a key, on a link that it dialed.
A run that was merged into a folder with its own secret still kept its keys. So a key's file now holds that time, and counts only where it is the same. Keys of 0.5.0 hold none, and go at each start.

**Test:** `tests/cluster/test_readers_secret.py`: `test_a_key_that_came_with_a_copy_of_the_run_is_no_way_in` and the next, and `tests/cluster/test_same_store.py`.

**Cost:** Four more requests at a host's start, and one at each look-up. A giver who can read your run, and whose files you then copy into it, can still make a key that counts. You have then written for them.
