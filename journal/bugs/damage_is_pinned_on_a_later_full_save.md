# Damage in an old chain was pinned on the sound full save after it

**Found by:** a model tester, on real processes.

**How it showed:** Two heirs found a file missing, just as a full save made it needless. The full save was called damaged, unread.

**Cause:** A trouble named only a step, and the leader looked for the part after that step in the chain as it was by then.

**Fix:** A fleet's host names the part. Witnesses count for that part alone, and not at all once the chain has left it behind.

**Test:** `tests/cluster/protocol/fleet/test_damage.py`: `test_damage_in_an_old_chain_is_not_pinned_on_the_full_save_after_it`.

**Cost:** Those heirs still restart their processes.
