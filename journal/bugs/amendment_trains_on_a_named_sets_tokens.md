# An amendment trained on a named set's tokens

**Found by** a model tester of the audits: `amendment_trains_on_a_named_sets_tokens`. Release 0.3.0 has it.

**How it showed.** `amend` took the prepared tokens of a named held-out text, or a shard whose head was held out. The matching fork was refused.

**Cause.** The sets that the hosts bring were compared only by path and as copies.

**Fix.** `amend` opens those that it can, and compares their tokens with those of all new sources together (`named_set_is_trained_on_as_three_sources`). Comparing old sources too barred a run of 0.3.0 that scores a sample of one (`old_runs_training_sample_bars_a_new_source`).

**Test.** `tests/audit/test_amended_data.py`: `test_new_files_have_none_of_the_tokens_that_the_hosts_hold_out`.

**Cost.** An amendment of the training data reads those sets.
