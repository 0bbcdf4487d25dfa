# A stored graph's fork claimed rules that its nodes lacked

**Found by:** a model tester of the fixes to the job in force.

**How it showed:** A fork by `stored_job` of a Llama with biased routers from 0.5.0 was taken for a user's own model, and ran in no other precision. Its start named no flaw.

**Cause:** Every fork's graph got the newest rules' number. Readers know a built-in model by tracing it under that number, which gave other nodes.

**Fix:** A stored graph that needs a new trace keeps its rules. A stored job whose fork changed only that number is no longer warned of another trace.

[Such a fork is now refused](fork_by_a_stored_job_keeps_earlier_routers.md).

**Test:** `tests/job/test_in_force.py`: `test_a_fork_with_earlier_rules_for_its_routers_is_still_its_model`.

**Cost:** Such a fork kept the earlier softmax too, as its start said.
