# `prune` ended a live `reference`, unsaved

**Found by** the independent check of the promises, a model: `history/prune_ends_a_reference_run_and_loses_its_steps`.

**How it showed.** The reference ended with code 2, and its steps since the last save had to be redone. The guide said to stop it first.

**Cause.** It took the entry for a rival writer's.

**Fix.** It goes on past a prune or a readmission, and retires only what is still kept.

**Test.** `tests/api/test_reference_and_commands.py`.

**Cost.** None.
