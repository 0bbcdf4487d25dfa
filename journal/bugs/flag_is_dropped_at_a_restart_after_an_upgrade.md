# A flag was dropped at a restart after an upgrade

**Found by:** a model that tested models (`models/flag_is_dropped_at_a_restart_after_an_upgrade`).

**How it showed:** A script's flag set a library's variable, and the run kept its stored graph (K22).

**Cause:** Neither the script's hash nor 16 rows showed the change.

**Fix:** A run records a hash of its script's arguments, and a script with others gets no benefit of the doubt. A file or the environment can still hide such a change.

**Test:** `test_a_script_with_other_arguments_is_not_only_upgraded` in `tests/job/test_lineage.py`.

**Cost:** After an upgrade that changes the graph, a script with other arguments needs `stored_job`.
