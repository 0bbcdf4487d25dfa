# A link to prepared tokens lost their mask

**Found by:** a model, testing the `connectors` part, with `connectors/link_to_prepared_tokens_loses_their_mask`.

**How it showed:** Prompts and padding were targets.

**Cause:** Only a neighbour of the link could show that there was a mask.

**Fix:** A comment in the token file's header says so. For earlier files, the link's target is searched too.

**Test:** `tests/data/test_new_files.py`: `test_a_copy_or_a_link_does_not_lose_the_mask`.

**Cost:** To count every token, save the tokens anew. A lone copy of an earlier release's file still can't tell.
