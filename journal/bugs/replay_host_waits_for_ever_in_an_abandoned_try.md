# A replay's host waited for ever in an abandoned try

**Found by:** a model tester of the cluster under faults (`replay_host_waits_for_ever_in_an_abandoned_try`). Release 0.3.0 has it too.

**How it showed:** One of four hosts was paused while the others found a difference and ended. It then waited for `min_hosts`, and gave no result.

**Cause:** A host read the steps that it had missed only at its next step or save, and alone it got none.

**Fix:** It also reads them at each notice, such as that it waits. That includes a repeated notice, which a first try missed (`replay_host_that_waited_first_still_waits_for_ever`).

**Test:** `tests/audit/test_voids.py`: `test_a_host_waits_in_no_try_that_the_others_have_left`.

**Cost:** A read of the scratch log's tail for each notice.
