# A start token that is also the end token was cut off from its text

**Found by** a tester of the fixes to data, a model, as a lead with no script.

**How it showed.** With a tokenizer that writes one token both before and after each text, and `data.documents` set to it, each start token was a document of its own.
The text didn't attend to it, and its first token was no target.

**Cause.** A document ended after every such token.

**Fix.** If most texts among the data's first tokens are parted by two of them, one that follows another and comes before a text starts it. Only such data has other rows, and another fingerprint.
That rule for all data was rejected: an empty document or padding would have changed the rows of ordinary files. A stored run keeps its rule, by its table or by its fingerprint.

**Test.** `tests/data/test_equal_start_and_end.py` and `tests/frozen/test_start_tokens.py`.

**Cost.** A new run's table has `tokenizer_starts`. Opening token files with such `documents` reads up to 262,144 tokens.
