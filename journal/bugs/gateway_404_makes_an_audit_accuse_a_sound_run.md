# A gateway's 404 made an audit accuse a sound run

**Found by:** a model, testing the `connectors` part, with `connectors/gateway_404_makes_an_audit_accuse_a_sound_run`.

**How it showed:** One second of it gave code 4 from `replay` and 3 from `verify`.

**Cause:** One answer made a shard missing.

**Fix:** As well as asking for the store's own word, a reader believes that a run's file is missing only if it still is
just after the run's log or specs were listed. That covers an empty mount point too. The log's next slot, which is
usually empty, is asked for once.

**Test:** `tests/store/test_passing_faults.py`: `test_a_store_that_looks_empty_for_a_while_has_lost_nothing`.

**Cost:** A missing file, or an empty folder, takes at least two more requests.
