# A stored run with an empty shard couldn't be forked

**Found by** a tester of the fixes to data, a model: `data/old_run_with_an_empty_shard_cannot_be_forked`.

**How it showed.** A fork of a 0.3.0 run was refused for a shard of no bytes, and leaving that out needed `--reshuffle`.

**Cause.** [The check for empty shards](empty_bare_shard_is_taken.md) also saw the data that a fork or an amendment keeps.

**Fix.** It spares each source whose fingerprint the run has.

**Test.** `tests/data/test_easy_mistakes.py`: `test_an_empty_bare_shard_is_refused_for_a_new_run_alone`.

**Cost.** None.
