# Tracing one step ended the fleet's step for good

**Found by:** a model tester.

**How it showed:** After `amend --set trace.first=N`, every later generation took lockstep, and no command could unset the key.

**Cause:** The choice of step objected to any `trace.first`.

**Fix:** It sees only what is left to trace after the generation's checkpoint.

**Test:** `tests/fleet/test_choice.py`: `test_a_trace_keeps_a_job_in_lockstep_only_until_it_is_past`.

**Cost:** The job stays in lockstep until its next generation. Nothing restarts it for that alone.
