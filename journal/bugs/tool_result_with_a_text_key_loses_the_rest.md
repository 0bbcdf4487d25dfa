# A tool's result lost all but its `text`

**Found by** the tester of public reports and data, a model: `reports/tool_result_with_a_text_key_loses_the_rest`. Its empty case, by the tester of connectors: `connectors/empty_list_as_a_tool_result_becomes_no_text`.

**How it showed.** Search hits with a title, a year and a text became their texts alone, and `[]` became nothing.

**Cause.** Any object with a `text` was taken for a text part.

**Fix.** An object is a text part only if its text is all that it says. Otherwise a tool's result is written as JSON, and any other message is refused.

**Test.** `tests/data/test_right_tokens.py`: `test_a_tools_result_is_kept_whole`.

**Cost.** None.
