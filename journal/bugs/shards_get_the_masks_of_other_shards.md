# Shards got other shards' masks

**Found by:** a model, testing the `connectors` part, with `connectors/shards_get_the_masks_of_other_shards`.

**How it showed:** Parts 2 and 3 trained with the masks of parts 0 and 1.

**Cause:** Masks that names didn't pair were taken in order.

**Fix:** `prepare` writes one id into the headers of tokens and mask. Other files are refused if their numbers or names differ while a neighbour's would agree.

**Test:** `tests/data/test_new_files.py`: `test_shards_never_get_the_masks_of_others`.

**Cost:** One mask that is meant for several numbered shards needs a name without a number.
