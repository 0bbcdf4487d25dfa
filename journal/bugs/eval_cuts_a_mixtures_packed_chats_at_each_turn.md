# Eval cut a mixture's packed chats at each turn

**Found by** a tester of the connectors, a model: `connectors/eval_cuts_a_mixtures_packed_chats_at_each_turn`.

**How it showed.** With an end token in `[data]` and `documents = true` in a source, `eval RUN FILE` ignored the boundaries beside the file.

**Cause.** The sources' settings were read only if `[data]` had none.

**Fix.** Each source has its own setting, or else the common one.

**Test.** `tests/data/test_scored_rows.py`: `test_a_source_keeps_its_own_way_to_end_documents`.

**Cost.** None.
