# A lost entry at an amendment blocked later replays

**Found by** the tester of the operator's tools, a model: `operator/lost_entry_at_an_amendment_blocks_later_replays`.

**How it showed.** After `--skip-damaged`, a whole replay was refused, and one from the next step found no checkpoint.

**Cause.** A checkpoint counted only if its step had a record.

**Fix.** Where a step's record is lost, its kept checkpoint's digest stands for it. The computed state is compared with that, so the next stretch doesn't start from an unchecked one.
If that checkpoint is gone too, the computed state is carried into the next stretch, whose digests cover it.

**Test.** `tests/audit/test_recomputing.py`: `test_a_lost_entry_at_an_amendment_blocks_no_replay`, and in `tests/store/test_catching_up.py`,
`test_a_replay_passes_an_amendment_with_no_record_and_no_checkpoint`.

**Cost.** None.
