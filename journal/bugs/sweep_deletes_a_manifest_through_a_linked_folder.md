# The sweep deleted a manifest through a link

**Found by:** a model, testing the new sweep, with `store/sweep_deletes_a_manifest_through_a_linked_folder`. No release had it.

**How it showed:** If one checkpoint's folder was a link to an archive, retiring it deleted the archive's manifest.

**Cause:** The new sweep deletes a manifest before its folder, and that path led through the link.

**Fix:** Of a link, only the link is deleted.

**Test:** `tests/store/test_sweep.py`: `test_a_checkpoint_that_is_a_link_loses_only_the_link`.

**Cost:** None.
