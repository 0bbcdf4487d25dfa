# A failed self-test is dropped after a change of `layout.isa`

**Found by:** a model tester, in the last check of the promises under faults (`self_test_failure_after_an_isa_change_is_dropped`).

**How it showed:** A bad host's wrong steps were saved, `layout.isa` was amended, and other hosts saved. The host came back and failed its self-test. Nothing was rechecked, and the job ended with 0 on wrong weights. The steps were listed as not cleared.

**Cause:** A change of `isa` empties the log's record of who saved which steps.

**Open,** with no fix tried. That rule came when a failure in one set of kernels [voided a whole run on another](failed_self_test_voids_nothing.md). A fix would keep the record, and only recheck such steps, which changes a stored format.

**Test:** `test_a_failure_is_logged_though_other_kernels_have_trained_since` in `tests/cluster/protocol/test_failed_self_test.py`, whose second case is expected to fail.
