# A search that stopped in a gap left the earlier steps cleared

**Found by:** a model that read the search for older wrong steps, as a lead with no script.

**How it showed:** In the simulator, a host left, another was barred, and the void landed among the first one's unchecked steps. The next step differed on one machine. The job said that all steps up to there may be wrong, but 70 of the 81 stayed listed as cleared.

**Cause:** The log doubts the earlier steps only if the step that differed was cleared.

**Fix:** In a search, the entry names the last cleared step up to that one. The fold is unchanged, as stored states depend on it.

**Test:** `tests/cluster/protocol/test_one_machine.py`: `test_a_search_that_stops_just_after_a_gap_leaves_no_step_cleared`.
