# A prompt's last blank line was a target

**Found by** the tester of public reports and data, a model: `reports/prompt_tokens_scored_as_the_answer`.

**How it showed.** With GPT-2's way to split, `prepare` and `score` took the line feeds that end a prompt for the answer's.

**Cause.** The prompt's tokens were the common prefix of two tokenizations, and white space splits otherwise at the end of a text.

**Fix.** `encoding.answers` goes by the tokens' offsets, as chats do, for `prepare` and `score` both. Training never tokenizes prompts, so no stored run changes.

**Test.** `tests/data/test_right_tokens.py`: `test_no_token_that_lies_in_the_prompt_is_a_target`.

**Cost.** None.
