# The tool call of a chat's opening answer was no target

**Found by** a tester of the fixes to data, a model, as a lead with no script.

**How it showed.** Of TRL 1.21.1's templates, 60 left such a call out of the targets, in a chat with no user's message before it. Five made the header or their own system text a target.

**Cause.** No mark shows where a call begins, and without a prompt the answer began at its first mark, or at the chat's end.

**Fix.** It begins where the chat parts from one whose opening answer is plain text. None of those templates loses the call now, and none refuses one of eight chats that it took.

**Test.** `tests/data/test_turn_limits.py`: `test_the_call_of_an_opening_answer_is_a_target`.

**Cost.** None.
