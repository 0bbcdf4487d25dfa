"""What is known about one step."""

import msgspec


class StepRecord(msgspec.Struct, frozen=True):
    """One step. Every field but `seconds` and `eval_loss` follows from the spec alone.

    `loss` and `grad_norm` are None where they were not finite. A `skipped` step changed no state.
    `eval_loss` is the held-out loss after the step, on the steps where it was measured.
    """

    step: int
    loss: float | None
    grad_norm: float | None
    tokens: int
    seconds: float
    digest: str
    skipped: bool = False
    eval_loss: float | None = None
