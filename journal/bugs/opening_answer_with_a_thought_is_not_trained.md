# An answer that opened a chat with a thought wasn't trained on

**Found by** a tester of the fixes to data, a model: `data/opening_answer_with_a_thought_is_not_trained`.

**How it showed.** With GLM 4.7's template, only the end token of such an answer was a target.

**Cause.** With no prompt before it, an answer begins at its first mark. The template had dropped that mark with the thought, which left the one at the text's end.

**Fix.** It then begins with the text after `</think>`. A template that shows something else is refused.

**Test.** `tests/data/test_turn_limits.py`: `test_an_opening_answer_whose_thought_is_dropped_keeps_its_text`.

**Cost.** None.
