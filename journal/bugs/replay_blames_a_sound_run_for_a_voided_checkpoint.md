# `replay` accused a sound run for a voided checkpoint

**Found by** the tester of the operator's tools, a model: `operator/replay_blames_a_sound_run_for_a_voided_checkpoint`.

**How it showed.** After the advised `rewind --to 0`, `replay --from`, `--sample` and `inspect` ended with code 4.

**Cause.** A stretch had one start, which could be a voided checkpoint, and its damage was reported as a difference.

**Fix.** `audit/recomputing.py` tries each checkpoint of the history, the nearest first, and then the start. Damage is never a difference. Voided checkpoints still cut a sample's stretches, so a published seed selects the same ones. Two tests that wanted code 4 for a damaged checkpoint now want the way round it.

**Test.** `tests/audit/test_recomputing.py`: `test_a_voided_checkpoint_accuses_no_run`, `test_a_damaged_checkpoint_is_named_and_passed_over`.

**Cost.** A replay past a bad checkpoint computes more steps.
