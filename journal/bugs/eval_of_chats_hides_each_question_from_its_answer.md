# `eval` hid each question from its answer

**Found by:** a model, testing the `connectors` part, with `connectors/eval_of_chats_hides_each_question_from_its_answer`.

**How it showed:** Other questions gave the very same loss.

**Cause:** The run's `documents` token went before the chats' own boundaries, and it ends every turn.

**Fix:** Files with a mask are cut at their own boundaries. New data is refused if a token leaves over a third of its first parts without a target.

**Test:** `tests/data/test_new_files.py`: `test_an_answer_is_scored_with_its_question_by_a_run_that_cuts_at_a_token`.

**Cost:** Chats that were prepared without `--pack` are refused for such a run.
