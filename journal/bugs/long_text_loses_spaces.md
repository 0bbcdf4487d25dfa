# Long text lost a space at each cut

**Found by** the tester of public reports and data, a model: `reports/long_text_loses_spaces`.

**How it showed.** With a tokenizer whose tokens span spaces, words were glued together every 16 Ki characters.

**Cause.** One probe decided that the tokenizer adds a space of its own, and cuts were assumed to lie between tokens.

**Fix.** Tokenizer rules 4 assume nothing. `data/cuts.py` moves each cut to where the tokenizer, shown both sides, begins a token, and the next part is tokenized after that context. This also mends cuts in text with no spaces. A better probe was rejected: tokens at the cut would still differ.

**Test.** `tests/data/test_right_tokens.py`: `test_a_long_text_gets_the_tokens_of_the_whole`.

**Cost.** A new value of `tokenizer_rules`. About 1,300 more characters are tokenized for each 16 Ki of a text file; not timed.
