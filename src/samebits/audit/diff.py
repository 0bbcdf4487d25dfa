"""Where two runs part: in their specs, their steps and their tensors."""

import numpy as np
from msgspec import Struct

from samebits.audit.status import Run
from samebits.errors import Damaged
from samebits.graph.nodes import ParameterInfo
from samebits.optim.optimizer import Floats
from samebits.results.record import StepRecord
from samebits.spec import Spec, differences
from samebits.store import Amended, RunLog
from samebits.store.contents import CheckpointReader
from samebits.store.reading import was_retired


class TensorDifference(Struct, frozen=True):
    """Of `size` weights, `weights` differ in their bits, by at most `largest`.

    `moments` counts the optimizer's values that differ. `problem` says why none could be compared.
    """

    name: str
    size: int = 0
    weights: int = 0
    largest: float = 0.0
    moments: int = 0
    problem: str = ""


class Diff(Struct, frozen=True):
    """`first` is both runs' record of the first step that differs, of the `common` that both have.

    `tensors` differ after step `checkpoint`, the first from there on that both runs have kept.
    `spec` compares the specs of the step that differs, or else of the last in common.
    """

    spec: tuple[str, ...]
    steps: tuple[int, int]
    common: int
    first: tuple[StepRecord, StepRecord] | None
    checkpoint: int | None
    tensors: tuple[TensorDifference, ...]
    amendments: tuple[tuple[Amended, ...], tuple[Amended, ...]] = ((), ())

    @property
    def equal(self) -> bool:
        return not self.spec and self.first is None


def diff(a: Run, b: Run) -> Diff:
    """Compares two runs. One that is merely longer doesn't differ."""
    logs = RunLog.open(a), RunLog.open(b)
    right = {record.step: record for record in logs[1].steps()}
    pairs = [(record, right[record.step]) for record in logs[0].steps() if record.step in right]
    first = next((pair for pair in pairs if _bits(pair[0]) != _bits(pair[1])), None)
    compared = first or (pairs[-1] if pairs else None)
    at = [compared[0].step if compared else log.state.step + 1 for log in logs]
    specs = [
        log.spec_after(log.state.amendments_before(n)) for log, n in zip(logs, at, strict=True)
    ]
    step, tensors = _first_kept(logs, specs, first[0].step) if first else (None, [])
    lengths = logs[0].state.step, logs[1].state.step
    amended = logs[0].state.amendments, logs[1].state.amendments
    lines = tuple(differences(specs[0], specs[1]))
    return Diff(lines, lengths, len(pairs), first, step, tuple(tensors), amended)


def _first_kept(
    logs: tuple[RunLog, RunLog], specs: list[Spec], first: int
) -> tuple[int | None, list[TensorDifference]]:
    """Compares the earliest checkpoints, from step `first` on, that both runs keep long enough."""
    kept = set.intersection(*({c.step for c in log.state.checkpoints} for log in logs))
    for step in sorted(step for step in kept if step >= first):
        try:
            a, b = (
                CheckpointReader(log.store, spec, log.checkpoint(step))
                for log, spec in zip(logs, specs, strict=True)
            )
            return step, _tensors(a, b, specs)
        except Damaged:
            if not any(was_retired(log.store, log.checkpoint(step)) for log in logs):
                raise
    return None, []


def _bits(record: StepRecord) -> tuple[object, ...]:
    return record.digest, record.loss, record.grad_norm, record.tokens


def _tensors(a: CheckpointReader, b: CheckpointReader, specs: list[Spec]) -> list[TensorDifference]:
    left, right = ({info.name: info for info in spec.graph.parameters} for spec in specs)
    found = []
    for name in left | right:
        if name not in left or name not in right:
            side = "first" if name in left else "second"
            found.append(TensorDifference(name, problem=f"only in the {side} run"))
        elif difference := _compare(name, _read(a, left[name]), _read(b, right[name])):
            found.append(difference)
    return found


def _read(reader: CheckpointReader, info: ParameterInfo) -> list[Floats]:
    blocks = [block for block in reader.blocks if block.parameter == info.name]
    return [np.concatenate(parts)[: info.rows] for parts in zip(*reader.read(blocks), strict=True)]


def _compare(name: str, a: list[Floats], b: list[Floats]) -> TensorDifference | None:
    if a[0].shape != b[0].shape:
        return TensorDifference(name, problem=f"shape {a[0].shape} against {b[0].shape}")
    weights, *moments = (
        int(np.count_nonzero(x.view(np.uint32) != y.view(np.uint32)))
        for x, y in zip(a, b, strict=False)
        if x.shape == y.shape
    )
    if not weights and not any(moments):
        return None
    return TensorDifference(name, a[0].size, weights, float(abs(a[0] - b[0]).max()), sum(moments))
