# A replay vouched for a base that a fork never had

**Found by** a model tester of the audits: `replay_vouches_for_a_base_that_a_fork_never_had`. Release 0.3.0 has the false pass.

**How it showed.** A fork's config named another `pretrained` than its parent's. A replay passed that base and gave code 4 for the true one, and `report` listed it.

**Cause.** A fork records its config's starting weights, though it reads none, and they counted like its first ancestor's.

**Fix.** A replay that reaches the first ancestor compares a base with that one's. A replay of forks' steps alone refuses a base that they didn't record, accuses none, and says that the recorded one was never read. The report's page lists no starting weights for a fork, and `fork` says that it has its parent's.
Such a fork isn't refused, since stored ones need the same care, and it is the way on if the first base is gone.
With `--config`, the fork's own config passes (`replay_with_a_config_is_silent_about_an_unread_base`). That is no bug: the option asks whether it is the run's config, and it is.

**Test.** `tests/audit/test_brought.py`: `test_a_base_that_only_a_forks_config_named_is_not_vouched_for`.

**Cost.** None.
