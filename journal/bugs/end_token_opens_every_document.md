# The end token opened every document

**Found by** the tester of public reports and data, a model: `reports/end_token_opens_every_document`.

**How it showed.** With a tokenizer for DNA, each document began with both special tokens.

**Cause.** The start was what preceded the tokens of "a", and this tokenizer drops that letter.

**Fix.** Under tokenizer rules 4, the probe is a text that has tokens, from the vocabulary if need be.

**Test.** `tests/data/test_right_tokens.py`: `test_a_tokenizer_without_an_a_has_one_start_and_one_end`.

**Cost.** None.
