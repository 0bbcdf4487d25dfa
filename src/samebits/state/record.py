"""What is known about one step."""

from collections.abc import Collection

import msgspec

RATE_STEPS = 20  # the last steps that a run's current rate is taken over


class StepRecord(msgspec.Struct, frozen=True):
    """One step. Every field but the times and `eval_loss` follows from the spec alone.

    `loss` and `grad_norm` are None where they were not finite, and `loss` also where the batch
    had no targets. A `skipped` step changed no state.
    `eval_loss` is the held-out loss after the step, on the steps where it was measured.
    `compute` has each host's seconds in forward and backward, without its waits for other hosts.
    """

    step: int
    loss: float | None
    grad_norm: float | None
    tokens: int
    seconds: float
    digest: str
    skipped: bool = False
    eval_loss: float | None = None
    compute: tuple[float, ...] = ()

    def __post_init__(self) -> None:
        if not self.tokens and self.loss == 0:  # as release 0.1.0 logged a step without targets
            msgspec.structs.force_setattr(self, "loss", None)


def tokens_a_second(records: Collection[StepRecord]) -> float | None:
    """The rate of some steps together, or None if they took no time."""
    seconds = sum(record.seconds for record in records)
    return sum(record.tokens for record in records) / seconds if seconds > 0 else None
