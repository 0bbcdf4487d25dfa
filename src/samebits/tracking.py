"""TensorBoard scalars from committed steps."""

import time
from os import PathLike
from pathlib import Path
from typing import Any, Self

from samebits.errors import Refused
from samebits.state.record import StepRecord

_FLUSH_SECONDS = 1.0


class TensorBoard:
    """A callback for `on_step`. Close it, or use it in a `with` block.

    When a step comes again, after a recovery, a resume or a rewind, TensorBoard is told to drop
    what it had from that step on. So its curves show one history.
    """

    def __init__(self, folder: str | PathLike[str]) -> None:
        try:
            from tensorboardX.event_file_writer import EventsWriter
            from tensorboardX.proto import event_pb2
        except ImportError:
            raise Refused(
                "TensorBoard scalars need tensorboardX. Run: pip install 'samebits[tensorboard]'"
            ) from None
        self._events = event_pb2
        try:
            Path(folder).mkdir(parents=True, exist_ok=True)
            # Files are read in the order of their names, which otherwise count only seconds.
            self._writer = EventsWriter(
                str(Path(folder).absolute() / "events"), f".{time.time_ns()}"
            )
        except OSError as error:
            raise Refused(f"Can't write scalars to {folder}: {error.strerror}.") from None
        self._next: int | None = None
        self._flushed = -_FLUSH_SECONDS

    def __call__(self, record: StepRecord) -> None:
        if record.step != self._next:
            self._write(record.step, session_log={"status": self._events.SessionLog.START})
        self._next = record.step + 1
        scalars = {
            "train/loss": record.loss,
            "train/grad_norm": record.grad_norm,
            "train/skipped": record.skipped,
            "eval/loss": record.eval_loss,
            "speed/step_seconds": record.seconds,
            "speed/tokens_per_second": record.tokens / record.seconds if record.seconds else None,
        }
        values = [
            {"tag": tag, "simple_value": float(value)}
            for tag, value in scalars.items()
            if value is not None
        ]
        self._write(record.step, summary={"value": values})
        if time.monotonic() >= self._flushed + _FLUSH_SECONDS:
            self._writer.flush()
            self._flushed = time.monotonic()

    def close(self) -> None:
        self._writer.close()

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *exception: object) -> None:
        self.close()

    def _write(self, step: int, **content: Any) -> None:
        self._writer.write_event(self._events.Event(wall_time=time.time(), step=step, **content))
