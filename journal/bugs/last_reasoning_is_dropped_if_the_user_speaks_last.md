# A last "Thanks" dropped a chat's reasoning

**Found by:** a model, testing the `connectors` part, with `connectors/last_reasoning_is_dropped_if_the_user_speaks_last`.

**How it showed:** The only answer was trained without its reasoning.

**Cause:** Any reasoning was excused that a shorter chat would have shown.

**Fix:** Only that of rounds before the last trained one is excused.

**Test:** `tests/data/test_random_chats.py`: `test_a_chat_is_bad_if_the_template_drops_part_of_an_answer`.

**Cost:** Such a chat is a bad line. So is one whose last round has reasoning before a call, under gpt-oss's template, which drops that.

**A later lead, no bug:** gpt-oss's template also drops the text beside a call, once a final answer follows. It writes that text as reasoning, and refuses a message that has both. With TRL's copy of it, we found that such a chat is a bad line if the call is in its last round, and is accepted if it is in an earlier one. That is the rule for reasoning.
