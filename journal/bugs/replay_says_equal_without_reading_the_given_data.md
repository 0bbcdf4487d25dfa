# `replay --data` said ok of a file that it had not read

**Found by:** a model that tested the operator's tools (`operator/replay_says_equal_without_reading_the_given_data`,
`operator/replay_before_a_fork_misjudges_the_given_data`).

**How it showed:** For an amended run, or steps before a fork, a wrong or missing file passed.

**Cause:** The recorded files were preferred whenever they had the right fingerprint.

**Fix:** [One finder](../finding-inputs.md) first checks each named file against the steps that are replayed. One that
is none of the run's gives code 4, and one of other steps is refused.

**Test:** `tests/audit/test_moved_inputs.py`.

**Cost:** `replay` refuses `--set data.held_out`, which it never read.
