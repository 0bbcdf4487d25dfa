# A void found no checkpoint for a machine that had been away

**Found by:** the tester of the record under faults, a model
(`history/void_finds_no_checkpoint_for_a_machine_that_came_back`).

**How it showed:** With `keep_every = 0`, a machine came back and erred. All checkpoints were voided, and the job began
again from step 0.

**Cause:** The run kept the checkpoints around the job's cleared step, but a void goes back to the machine's own, which
stays behind while it is away.

**Fix:** The two earliest such marks each keep a checkpoint. Later ones share the second, so that many preemptions can't
fill the disk.

**Test:** `tests/cluster/protocol/test_voiding.py`.

**Cost:** Up to two more checkpoints, for up to 1,000 steps after a machine leaves.
