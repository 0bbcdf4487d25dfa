# A stopping host called a rewound step saved

**Found by:** the tester of `history`, a model, with `history/stopping_host_calls_a_rewound_step_saved.py`. It is K18.

**How it showed:** A host without the store ended with "Step N is saved" after a rewind.

**Cause:** A failed look at the log left the agents' outcome as it was.

**Fix:** Such an outcome is `unconfirmed`, and the last line says that the host couldn't read the log.

**Test:** `tests/cluster/host/test_last_line.py`.

**Cost:** A store that takes over 2 s for that look gives the same line.
