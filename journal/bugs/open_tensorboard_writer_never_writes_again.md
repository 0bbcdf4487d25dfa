# A TensorBoard writer that stayed open dropped its steps after another's rewind

**Found by:** a model that tested models (`models/open_tensorboard_writer_never_writes_again`). No release had it.

**How it showed:** A notebook kept one writer. Another process rewound the run and redid the writer's last step. The curves then
ended there, though the notebook trained on.

**Cause:** A step that follows a writer's own, once that one is no longer shown, is taken for a paused host's.

**Fix:** The steps look the same in both cases, so the writer is told which call of `train` each comes from. A call's first step
is never late. A context variable carries that, so it also works through a callback of the user's own.

**Test:** `tests/api/test_open_writer.py`, which now trains.

**Cost:** None.
