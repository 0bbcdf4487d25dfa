# Curves that were filled from a log kept rewound steps

**Found by:** a model that tested the connectors (`connectors/tensorboard_filled_from_the_log_keeps_rewound_steps`). No release
had it.

**How it showed:** A second pass over `committed_steps` after a rewind changed nothing.

**Cause:** Its first step that differed was taken for a paused host's.

**Fix:** Only a step that `train` or `join` delivers can be late. A callback that hands its steps to another thread loses that
guard.

**Test:** `tests/api/test_open_writer.py`.

**Cost:** None.
