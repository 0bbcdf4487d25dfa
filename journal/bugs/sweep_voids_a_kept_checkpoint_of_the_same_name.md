# The sweep marked a kept checkpoint that had a voided one's name

**Found by:** a model, testing the `store` part, with `sweep_voids_a_kept_checkpoint_of_the_same_name`.

**How it showed:** `verify` advised a `recover` that changed nothing.

**Cause:** Marks went by the folder's name.

**Fix:** A mark names its manifest, and the sweep compares that first. `recover` takes a rewind's marks off all that the run keeps.

**Test:** `tests/store/test_undone_rewinds.py`: `test_a_voided_checkpoint_gets_no_other_of_its_name_marked`.

**Cost:** None.
