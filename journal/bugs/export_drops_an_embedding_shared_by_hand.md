# An export left out an embedding that was shared by hand

**Found by:** a model tester of PyTorch's idioms (`export_drops_an_embedding_shared_by_hand`).

**How it showed:** With one table of positions for BART's encoder and decoder, transformers drew the decoder's at random.

**Cause:** Every shared embedding was taken for one that `tie_word_embeddings` ties again.

**Fix:** Only one that is also an output layer is. Any other is written under each of its names.

**Test:** `test_positions_that_were_shared_by_hand_are_all_there` in `tests/exporting/test_wrapped.py`.

**Cost:** The export of an encoder-decoder with no language head, such as a classifier, holds its words' table under each name.
