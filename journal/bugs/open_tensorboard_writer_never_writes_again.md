# A TensorBoard writer that stays open drops its steps after another's rewind

**Open.**

**Found by:** a model that tested models (`models/open_tensorboard_writer_never_writes_again`).

**How it showed:** A notebook kept one writer. Another process rewound the run and redid the writer's last step. The
curves then ended there, though the notebook trained on. The run's log is whole.

**Cause:** A step that follows a writer's own, once that one is no longer shown, is taken for a paused host's.

**Fix:** None was tried. The writer sees the same in both cases, so it would have to be told that a new `train` has begun.
A new writer for each call of `train` avoids it.

**Test:** `tests/api/test_open_writer.py`, which is expected to fail.

**Cost:** none.
