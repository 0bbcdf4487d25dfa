# A tool call lost arguments under `args` or `input`

**Found by** the tester of clients and connectors, a model: `connectors/tool_call_arguments_are_dropped`.

**How it showed.** Calls as LangChain, Gemini and Anthropic write them were trained on with `{}`.

**Cause.** Only two keys were read, and a call with neither was taken for one with no arguments.

**Fix.** All four keys are read. A call with no arguments but with a key that is unknown is a bad line, so no other spelling is lost in silence.

**Test.** `tests/data/test_right_tokens.py`: `test_a_calls_arguments_are_kept_or_refused`.

**Cost.** None.
