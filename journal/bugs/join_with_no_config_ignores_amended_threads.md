# `join` with no config counted its ranks without the amendments

**Found by:** a model that tried the fix of withdrawn settings, with `join_with_no_config_ignores_amended_threads`.

**How it showed:** Hosts began with 4 threads a rank, and that was amended to 1. Each restart with no config had one rank of one thread on 4 cores.

**Cause:** A regression, never released. Generations had just stopped recording amended settings, and the number of ranks is chosen before a host meets the job.

**Fix:** `join` lays the amendments in force over what it inherits, to count its ranks.

**Test:** `tests/audit/test_withdrawn_settings.py`: `test_join_counts_its_ranks_by_the_amended_layout`.
