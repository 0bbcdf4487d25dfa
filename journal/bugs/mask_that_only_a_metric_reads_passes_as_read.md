# A mask that only a metric read passed as read

**Found by:** a model, testing the clients, with `mask_that_only_a_metric_reads_passes_as_read`.

**How it showed:** The loss counted prompts and padding.

**Cause:** The check asked for the graph's fields, which include its metrics'.

**Fix:** It asks for the loss's fields, for an amendment too.

**Test:** `tests/data/test_unread_masks.py`: `test_a_metric_does_not_read_the_mask_for_the_loss`.

**Cost:** None.
