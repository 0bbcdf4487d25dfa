# A host whose key was deleted took its store for a copy

**Found by:** a model, testing the key pairs, with `cluster/host_is_refused_for_good_after_keys_were_deleted`. The key pairs had brought it in.

**How it showed:** `cluster/` was deleted while hosts waited, and the leader died. A sound host ended with code 2, "don't share a store".

**Cause:** The new leader missed the host's key and said so. The host put its key back, and believed that answer.

**Fix:** A host looks for its own key before it believes that answer, and ignores it for a time-out after it had to put the key back.

**Test:** `tests/cluster/host/test_gate.py`: `test_a_host_whose_key_was_deleted_doesnt_take_its_store_for_a_copy`. The script was seen to fail first, and this test wasn't.

**Cost:** One more read before `join` on a copy is refused.
