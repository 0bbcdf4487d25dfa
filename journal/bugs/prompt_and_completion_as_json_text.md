# Messages in JSON text were trained on raw

**Found by** the tester of public reports and data, a model: `reports/prompt_and_completion_as_json_text`.

**How it showed.** A prompt and a completion that each held JSON text, or messages encoded twice, went through with no template.

**Cause.** JSON text was looked for only without a prompt field, and only once encoded.

**Fix.** One test of whether a value is messages serves both fields, at any depth of encoding. Messages in only one of the two are a bad line.

**Test.** `tests/data/test_right_tokens.py`: `test_messages_give_the_same_tokens_however_they_were_encoded`.

**Cost.** None.
