# A changed row was forgotten if the leader was lost just then

**Found by:** reading, and then the simulator. It was not shown on real processes.

**How it showed:** A host found a sampled row changed as its leader died. The steps that had read changed rows were never rechecked.

**Cause:** A leader looked only at the troubles of a generation that it had led.

**Fix:** Between generations it reads those of the log's last one.

**Test:** `test_the_next_leader_hears_of_changed_rows` in `tests/cluster/protocol/test_juries.py`.

**Cost:** None.
