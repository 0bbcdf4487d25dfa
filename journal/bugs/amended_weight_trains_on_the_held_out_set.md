# An amended weight trained on a script's held-out set

**Found by** a model tester of the audits: `amended_weight_trains_on_the_held_out_set`. Release 0.3.0 has it.

**How it showed.** A source with no weight was also `held_out`. After an amendment gave it a weight, the run trained on it and still reported its loss.

**Cause.** Such a source may be scored, and nothing checked that again when its weight changed.

**Fix.** `amend` refuses a first weight for a source with the held-out set's fingerprint. It has no script's data, so it can't see that a set is part of a source. Hosts check that before the amendment's first step.
A model tester of the fix found the reverse (`trained_source_is_held_out_once_its_weight_is_zero`), which a restart now refuses too.

**Test.** `tests/audit/test_amended_data.py`: `test_the_held_out_set_gets_no_weight`, and the next.

**Cost.** A run records only its script's first held-out set, so that source gets its weight by a fork even if a restart has dropped the set. A live job that holds out a part of the source ends with code 2, and goes on without that set.
