# A named set's loss depended on the host's config after `data.documents` was amended

**Found by** a model tester of the audits: `named_set_ignores_amended_documents`.

**How it showed.** With the first config or none, its documents still ended at the old token, unlike a fork's.

**Cause.** Named sets take that key from their host's own `[data]`.

**Fix.** An amendment from one token to another is refused while a named set has the old one. To make the sets follow would be a guess: the run doesn't record whether a set inherited the token or stated it.

**Test.** `tests/audit/test_moved_inputs.py`: `test_a_named_set_is_not_left_with_the_token_that_ended_the_runs_documents`.

**Cost.** Such an amendment takes a restart first.
