# `log --tensorboard` kept rewound steps, and froze a live job's curves

**Found by:** a model tester.

**How it showed:** With `--last 5` after a rewind, one curve had the new steps and 10 that were given up. On a live job's folder, the curves ended at step 359 of 1,279.

**Cause:** The command dropped whatever came after the last step that it had read, and compared nothing before its first. The job then took its own steps for those of a paused host.

**Fix:** Under the folder's lock, `TensorBoard.fill` compares what is shown with a new reading of the log, drops only what the run has given up, and merges the steps in. A job that redoes steps may replace the first tries that this has put back.

**Test:** `tests/cli/test_log_board.py`.

**Cost:** The command opens the log once more.
