# A fork lost amended settings, and went back to held-out data that had been replaced

**Found by:** a model tester.

**How it showed:** Trained with its parent's first config, a fork kept no `keep_every` checkpoints and scored other rows. With no config, it scored the run's first held-out file, and dropped named sets.

**Cause:** The inherited settings were stored only for a start with no config. The held-out data came from the run's sources, and not from its last generation.

**Fix:** `InForce` gives the held-out data. A fork records each value that an amended setting has had, and a start whose config still has one of them takes the fork's.

**Test:** `tests/job/test_in_force.py`: `test_a_fork_keeps_amended_settings_under_the_first_config` and `test_a_fork_scores_the_held_out_data_that_the_hosts_last_had`.

**Cost:** A start with a config opens the log once more. Forks that earlier releases made have no such record, and behave as before.
