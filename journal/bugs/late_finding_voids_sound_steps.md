# A paused host's old finding voided sound steps again

**Found by:** a model tester, on real processes.

**How it showed:** A wrong machine was barred, and sound ones redid its steps. A host then woke with its own finding about that machine, and a second void took 25 sound steps and 7 checkpoints.

**Cause:** A finding counted as logged only if a void had its very generation and step. In a fleet, each pair of hosts makes its own. The void then began at the finding's step, whoever had computed that since.

**Fix:** `Checks.answers_for` asks whether a later void has barred or suspected the finding's hosts, for pongs and for the copy on disk alike. A void begins at a step that one of its machines had a part in, and that no recheck has proved.

**Test:** `tests/cluster/protocol/fleet/test_evidence.py`: the two tests of late findings.

**Cost:** None.
