# A run of 0.1.0 couldn't be amended to hold out no files

**Found by** a model that tried its fixes to data on runs of each release.

**How it showed.** `amend --set data.held_out=0` was refused as changing nothing.

**Cause.** Held-out data was compared by its fingerprint, which 0.1.0 didn't record.

**Fix.** Whether the table names held-out files counts too. A model tester found that a host with the first config then undid any such amendment (`first_releases_config_undoes_amended_held_out`). Its files are now known by their paths.

**Test.** `tests/audit/test_amended_data.py`: `test_held_out_files_are_dropped_though_the_first_release_kept_no_fingerprint`.

**Cost.** None.
