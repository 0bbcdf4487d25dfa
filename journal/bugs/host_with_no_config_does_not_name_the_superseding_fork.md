# A host with no config didn't name the fork that superseded its run

**Found by:** a model, in the check of promises under faults, with `history/host_with_no_config_does_not_name_the_superseding_fork`.

**How it showed:** After `fork --supersede`, `join` with no config said only that the run had finished. It trained nothing.

**Cause:** The fork was named only among the amendments since a host's config.

**Fix:** A host whose own job is that of an amendment which ends the run describes that too.

**Test:** `tests/audit/test_superseding.py`: `test_a_host_with_no_config_names_the_fork_that_superseded_its_run`.

**Cost:** None.
