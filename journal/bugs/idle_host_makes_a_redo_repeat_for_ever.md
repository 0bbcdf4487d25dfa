# With an idle host, a redo that kept differing was repeated for ever

**Found by:** a model that ran the search's simulator over further seeds (432). It was never released.

**How it showed:** A second bad host, which no spot check found, gave each redo another result. The job had more hosts than got ranks, and neither went on nor ended.

**Cause:** Two results ended the job only if the same hosts had ranks in both. The hosts move round between redos, so another was idle each time.

**Fix:** It is enough that both generations had the same hosts.

**Test:** `tests/cluster/protocol/test_search.py`: `test_redos_that_keep_differing_end_though_another_host_is_idle_in_each`.
