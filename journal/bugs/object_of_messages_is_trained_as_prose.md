# An object of messages in JSON text was trained on as prose

**Found by** a tester of the fixes to data, a model, as a lead with no script.

**How it showed.** A field that held one message, or `{"messages": ...}`, as JSON text was tokenized raw.

**Cause.** Only text that opens a list was taken for messages.

**Fix.** In a field named `messages`, `conversation` or `conversations`, an object with a known role and a content is a chat too, so it is rendered or refused. Other objects stay prose, and stored runs read their text as before.

**Test.** `tests/data/test_easy_mistakes.py`: `test_an_object_of_messages_in_json_text_is_not_prose`.

**Cost.** None.
