# An older log advised a fork of a partial checkpoint

**Found by:** a model that tested the operator's tools (`operator/older_log_advises_a_fork_of_a_partial_checkpoint`). No release
had it.

**How it showed:** A backup was whole at a lost amendment, and partial after it. `train` gave 3, and so did the fork that it
advised.

**Cause:** It judged by the newest manifest.

**Fix:** It judges by the newest checkpoint that has all its files. If that has the log's amendments, the run goes on from it, and
says that it lacks a later one.

**Test:** `tests/store/test_after_repairs.py`.

**Cost:** None.
