"""Where two runs part: in their specs, their steps and their tensors."""

from collections.abc import Iterator, Sequence

import numpy as np
from msgspec import Struct
from msgspec.structs import replace

from samebits.audit.status import Run
from samebits.errors import Damaged
from samebits.graph.blocks import Block
from samebits.graph.nodes import ParameterInfo
from samebits.job.data_finder import Era, era_after
from samebits.job.differences import config_differences
from samebits.optim.optimizer import Floats
from samebits.optim.state_shards import shards_of
from samebits.results.record import StepRecord
from samebits.spec import Spec, differences
from samebits.store import open_store
from samebits.store.checkpoints.contents import CheckpointReader
from samebits.store.checkpoints.reading import was_retired
from samebits.store.log.entries import Amended
from samebits.store.log.run_log import RunLog
from samebits.store.log.settling import open_settled

_Rows = list[Floats]  # the same rows of the master weights, and of each moment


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
    `spec` compares the specs of the step that differs, or else of the last in common. That step
    is the one `compared`, which may be a fork's origin. With none, the runs are not `equal`.
    """

    spec: tuple[str, ...]
    steps: tuple[int, int]
    common: int
    first: tuple[StepRecord, StepRecord] | None
    checkpoint: int | None
    tensors: tuple[TensorDifference, ...]
    amendments: tuple[tuple[Amended, ...], tuple[Amended, ...]] = ((), ())
    compared: int | None = None

    @property
    def equal(self) -> bool:
        return self.compared is not None and not self.spec and self.first is None


def diff(a: Run, b: Run) -> Diff:
    """Compares two runs. One that is merely longer doesn't differ."""
    logs = open_settled(open_store(a)), open_settled(open_store(b))
    left, right = map(_records, logs)
    pairs = [(record, right[step]) for step, record in left.items() if step in right]
    first = next((pair for pair in pairs if _differ(*pair)), None)
    # An origin was computed under its parent's spec, so a fork's own is that of the next step.
    compared = first or (pairs[-1] if pairs else None)
    at = [compared[0].step if compared else log.state.step + 1 for log in logs]
    if compared and any(log.state.first_step == compared[0].step for log in logs):
        at = [step + 1 for step in at]
    eras = [_era_of(log, step) for log, step in zip(logs, at, strict=True)]
    specs = [era.spec for era in eras]
    step, tensors = _first_kept(logs, specs, first[0].step) if first else (None, [])
    lengths = logs[0].state.step, logs[1].state.step
    amended = logs[0].state.amendments, logs[1].state.amendments
    lines = _spec_lines(eras, max(at))
    if compared and not first and not lines:
        lines = _spec_lines_after(logs, compared[0].step)
    common = sum(all(log.state.first_step < pair[0].step for log in logs) for pair in pairs)
    last = compared[0].step if compared else None
    return Diff(lines, lengths, common, first, step, tuple(tensors), amended, last)


def _spec_lines(eras: list[Era], step: int) -> tuple[str, ...]:
    a, b = eras
    placed = _placed_like(a.spec, b.spec, step)
    if not differences(a.spec, placed):  # Then no sources need be read.
        return ()
    return tuple(config_differences((a.spec, a.sources), (placed, b.sources)))


def _spec_lines_after(logs: tuple[RunLog, RunLog], compared: int) -> tuple[str, ...]:
    """The first differences of spec in the steps that both runs reached after `compared`."""
    reached = min(log.state.step for log in logs)
    amended = {(each.after or 0) + 1 for log in logs for each in log.state.all_amendments}
    for step in sorted(step for step in amended if compared < step <= reached):
        if lines := _spec_lines([_era_of(log, step) for log in logs], step):
            return lines
    return ()


def _era_of(log: RunLog, step: int) -> Era:
    """The era of a step. An amendment that only ends the run, as superseding does, is ignored."""
    amendments = log.state.amendments_before(step)
    while amendments and amendments[-1].steps <= (amendments[-1].after or 0):
        amendments = amendments[:-1]
    return era_after(log, amendments)


def _records(log: RunLog) -> dict[int, StepRecord]:
    """A run's records by step.

    A fork's origin, and a checkpoint whose step's entry is lost, give only a digest.
    """
    saved = filter(None, (log.state.origin, *log.state.checkpoints))
    records = {each.step: _of_a_digest(each.step, each.digest) for each in saved}
    records |= {record.step: record for record in log.steps()}
    return dict(sorted(records.items()))


def _of_a_digest(step: int, digest: str) -> StepRecord:
    return StepRecord(step, None, None, 0, 0.0, digest)


def _differ(a: StepRecord, b: StepRecord) -> bool:
    if _of_a_digest(a.step, a.digest) == a or _of_a_digest(b.step, b.digest) == b:
        return a.digest != b.digest
    return _bits(a) != _bits(b)


def _placed_like(a: Spec, b: Spec, step: int) -> Spec:
    """`b`, with `a`'s place in the data if both go on with the same rows from `step`.

    Each amendment and fork states that place anew, from its own step.
    """
    same = b.after(a, step - 1).start == b.after(b, step - 1).start
    return replace(b, start=a.start) if same else b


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
    ours, theirs = map(_groups_by_parameter, specs)
    found = []
    for name in left | right:
        if name not in left or name not in right:
            side = "first" if name in left else "second"
            found.append(TensorDifference(name, problem=f"only in the {side} run"))
        elif left[name].real_shape != right[name].real_shape:
            problem = f"shape {left[name].real_shape} against {right[name].real_shape}"
            found.append(TensorDifference(name, problem=problem))
        else:
            pairs = _same_rows(_read(a, ours[name]), _read(b, theirs[name]), left[name].rows)
            difference = _compare(left[name], pairs)
            if difference.weights or difference.moments:
                found.append(difference)
    return found


def _groups_by_parameter(spec: Spec) -> dict[str, list[Sequence[Block]]]:
    groups: dict[str, list[Sequence[Block]]] = {}
    for shard in shards_of(spec):
        groups.setdefault(shard.info.name, []).append(shard.blocks)
    return groups


def _read(reader: CheckpointReader, groups: list[Sequence[Block]]) -> Iterator[_Rows]:
    """A parameter's state in pieces, since a large one's may not fit in memory."""
    for group in groups:
        yield [np.concatenate(parts) for parts in zip(*reader.read(group), strict=True)]


def _same_rows(a: Iterator[_Rows], b: Iterator[_Rows], rows: int) -> Iterator[tuple[_Rows, _Rows]]:
    """Pairs the first `rows` of two states, whose pieces may end at different rows."""
    left, right = next(a), next(b)
    while count := min(rows, len(left[0]), len(right[0])):
        yield [x[:count] for x in left], [x[:count] for x in right]
        rows -= count
        left = [x[count:] for x in left] if count < len(left[0]) else next(a, left)
        right = [x[count:] for x in right] if count < len(right[0]) else next(b, right)


def _compare(info: ParameterInfo, pairs: Iterator[tuple[_Rows, _Rows]]) -> TensorDifference:
    weights, moments, largest = 0, 0, 0.0
    for a, b in pairs:
        differing = [
            int(np.count_nonzero(x.view(np.uint32) != y.view(np.uint32)))
            for x, y in zip(a, b, strict=False)
            if x.shape == y.shape
        ]
        weights += differing[0]
        moments += sum(differing[1:])
        largest = float(np.maximum(largest, abs(a[0] - b[0]).max()))
    return TensorDifference(info.name, info.real_size, weights, largest, moments)
