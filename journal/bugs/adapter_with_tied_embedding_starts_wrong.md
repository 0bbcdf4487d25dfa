# An adapter with its own copy of a tied embedding started wrong

**Found by:** a model that tested as a researcher (`researcher/adapter_with_tied_embedding_starts_wrong`).

**How it showed:** Step 0 had other logits than PEFT gives.

**Cause:** PEFT trains a copy of the embedding, and leaves the output layer. That copy was put in the place of both.

**Fix:** It is refused, with the advice to merge it into an untied model.

**Test:** `tests/models/pytorch/test_published.py`.

**Cost:** None.
