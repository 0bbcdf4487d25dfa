# A flag was dropped at a restart after an upgrade

**Fixed in 0.7.0** by [a rule](../edit-or-upgrade.md): a script that traces to another graph is refused. The rest of this page is from before that.

**Found by:** a model that tested models (`models/flag_is_dropped_at_a_restart_after_an_upgrade`).

**How it showed:** A script's flag set a library's variable, and the run kept its stored graph (K22).

**Cause:** Neither the script's hash nor 16 rows showed the change.

**Fix:** A run records a hash of its script's arguments, and a script with others gets no benefit of the doubt.

**What stayed open:** A file or the environment can still hide such a change. A library's variables differ between its releases anyway, so no hash of them tells the script's change from the upgrade's, and the environment differs at every restart. The only sure rule refuses every script whose graph an upgrade changed, against the promise that it resumes. The run goes on as it began, with its own bits, and says so.

**Test:** `test_a_script_with_other_arguments_is_not_only_upgraded` in `tests/job/test_lineage.py`.

**Cost:** After an upgrade that changes the graph, a script with other arguments needs `stored_job`.
