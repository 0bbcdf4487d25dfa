# A start token that is also the end token is cut off from its text

**Open.**

**Found by** a tester of the fixes to data, a model, as a lead with no script.

**How it shows.** With a tokenizer that writes one token both before and after each text, and `data.documents` set to it, each start token is a document of its own.
The text doesn't attend to it, and its first token is no target.

**Cause.** A document ends after every such token.

**What was considered.** No code was tried. Cutting only after the first of two would change stored runs' rows, so it needs a new name in the fingerprint. It must also look at the
token before a row, and tell a start token from padding with the end token, or from an empty document. `prepare --pack` with `data.documents = true` doesn't cut by tokens.

**Test.** `tests/data/test_equal_start_and_end.py`, an expected failure.
