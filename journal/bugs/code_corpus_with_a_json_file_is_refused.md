# A corpus of source files was refused for one JSON file

**Found by** a tester of the fixes to data, a model: `data/code_corpus_with_a_json_file_is_refused`.

**How it showed.** `prepare --field content`, `score` and `kind = "text"` took a file that held a chat API's request for a chat.

**Cause.** [The fix for objects of messages](object_of_messages_is_trained_as_prose.md) applied to every field but `text`.

**Fix.** It applies only to fields named `messages`, `conversation` or `conversations`.

**Test.** `tests/data/test_easy_mistakes.py`: `test_objects_in_the_json_text_of_other_fields_are_prose`.

**Cost.** None.
