# TensorBoard kept steps that were rewound

**Found by:** a model, testing the `connectors` part, with `connectors/tensorboard_keeps_steps_that_were_rewound`.

**How it showed:** A curve had eight losses that were not the run's.

**Cause:** A writer that was away at the rewind never compared the folder with the log.

**Fix:** After any gap in its steps, a writer compares the last ones shown with the log, and drops those that differ.

**Test:** `tests/api/test_tracking.py`: `test_a_writer_that_was_away_at_a_rewind_drops_the_rewound_steps`.

**Cost:** A read of the log's end at each start with TensorBoard.
