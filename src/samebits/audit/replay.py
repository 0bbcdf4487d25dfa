"""Computes a run's steps again, in any layout, and compares each with the log."""

from collections.abc import Callable, Iterator, Mapping, Sequence
from functools import partial
from os import PathLike
from typing import Any, NamedTuple

from msgspec import Struct
from msgspec.structs import replace

from samebits import config
from samebits import data as datasets
from samebits import job as jobs
from samebits.arithmetic import kernels, selftest
from samebits.audit.inputs import Inputs, Kind, Mismatch, compare_specs
from samebits.audit.status import Run
from samebits.errors import Damaged, Diverged, Refused
from samebits.layout.choose import choose_layout
from samebits.layout.layout import HostShape
from samebits.optim.optimizer import Floats
from samebits.reference.trainer import Reference
from samebits.spec import Spec
from samebits.state.record import StepRecord
from samebits.store import Parent, Record, RunLog, open_store, read_manifest
from samebits.store.log import committed
from samebits.store.reading import was_retired
from samebits.system import machine, processes
from samebits.text import printable
from samebits.training.local import Start, run_steps
from samebits.training.loop import StepPart, take_steps

# Computes a job's steps up to the given one, from a start, and reports each.
_Compute = Callable[[jobs.Job, int, Start, Callable[[StepRecord], None]], None]


class Difference(Struct, frozen=True):
    """What differs, and the first step that shows it, unless it was found before any step."""

    kind: Kind
    step: int | None
    detail: str

    def error(self) -> Diverged:
        where = "" if self.step is None else f" at step {self.step}"
        return Diverged(printable(f"The {self.kind} differs{where}. {self.detail}"))


class Replay(Struct, frozen=True):
    """`equal` counts the steps that matched, those between a checkpoint and `first` included."""

    first: int
    last: int
    equal: int
    difference: Difference | None

    @property
    def ok(self) -> bool:
        return self.difference is None


class Stretch(NamedTuple):
    """The part of a replay that lies in one run of a line of forks."""

    log: RunLog
    steps: dict[int, StepRecord]
    first: int
    last: int


def replay(
    run: Run,
    first: int | None = None,
    last: int | None = None,
    *,
    ranks: int | None = None,
    tp: int | None = None,
    threads: int | None = None,
    plain: bool = False,
    job: jobs.Job | str | PathLike[str] | None = None,
    data: Any = None,
    overrides: config.Overrides = (),
    parents: Sequence[Run] = (),
    on_step: Callable[[StepRecord], None] | None = None,
) -> Replay:
    """Recomputes steps `first` to `last`, by default all of the run's own, up to any difference.

    It never writes to the run, and runs no code from it: the model is the spec's graph. Data is
    read from where the run recorded it, with `overrides` such as `data.files=...`, unless `data` or
    a `job` brings it. A job's spec is compared with the run's, which checks its model code.
    Steps before a fork are replayed in its parent; `parents` are their places if they have moved,
    nearest first. `on_step` gets each step that matched. `overrides` may set `layout.*` too.
    With `plain`, this process computes the steps with the plain interpreter, which shares no
    lowering with the run.
    """
    wishes, overrides = split_layout(overrides, tp=tp, threads=threads)
    compute: _Compute
    if plain:
        if (ranks or 1) > 1 or (wishes.tp or 1) > 1:
            raise Refused(
                "A plain replay runs in one process, so leave out --ranks and --tp. It can use "
                "--threads."
            )
        compute = partial(_plainly, wishes)
    else:
        ranks = processes.default_ranks(wishes.tp, wishes.threads) if ranks is None else ranks
        processes.require_ranks(ranks)
        compute = partial(on_ranks, ranks, wishes)
    log = RunLog.open(run)
    first = log.state.first_step + 1 if first is None else first
    last = log.state.step if last is None else last
    if not 1 <= first <= last <= log.state.step:
        raise Refused(f"Can't replay steps {first} to {last}: the run is at step {log.state.step}.")
    stretches = list(_stretches(log, list(log.history()), first, last, parents))
    equal = 0

    def matched(record: StepRecord) -> None:
        nonlocal equal
        equal += 1
        if on_step:
            on_step(record)

    try:
        inputs = brought_inputs(log, job, data, overrides)
        for stretch in stretches:
            if stretch.last not in stretch.steps:
                raise Refused(
                    f"The record of step {stretch.last} was lost. Replay up to a later step."
                )
            recompute(stretch, inputs, stretch.log is not log, compute, matched)
    except Mismatch as found:
        return Replay(first, last, equal, Difference(found.kind, found.step, found.detail))
    return Replay(first, last, equal, None)


def brought_inputs(
    log: RunLog, job: jobs.Job | str | PathLike[str] | None, data: Any, overrides: config.Overrides
) -> Inputs:
    """What the caller brought. Raises `Mismatch` if that is a job with another spec."""
    if job is None:
        return Inputs(None if data is None else datasets.as_dataset(data), None, overrides)
    if data is not None:
        raise Refused("A job brings its own data. Pass `job` or `data`, not both.")
    given, stored = jobs.resolve(job, overrides, log.sources)[0], Spec.decode(log.spec())
    compare_specs(stored, given.resuming(stored, log.sources).spec)
    return Inputs(given.data, given.weights)


def split_layout(
    overrides: config.Overrides, **options: int | None
) -> tuple[config.LayoutWishes, config.Overrides]:
    """The layout that `overrides` and `options` ask for, and the other overrides."""
    tables = config.override({}, overrides)
    wishes = config.convert(tables.pop("layout", {}), config.LayoutWishes, "layout")
    given = {name: value for name, value in options.items() if value is not None}
    return config.convert(replace(wishes, **given), config.LayoutWishes, "layout"), _dotted(tables)


def _dotted(tables: config.Table) -> config.Table:
    """Each value by its whole key, so that setting it leaves its neighbours alone."""
    flat: config.Table = {}
    for name, value in tables.items():
        if isinstance(value, dict):
            flat |= {f"{name}.{key}": inner for key, inner in _dotted(value).items()}
        else:
            flat[name] = value
    return flat


def _stretches(
    log: RunLog, records: list[Record], first: int, last: int, parents: Sequence[Run]
) -> Iterator[Stretch]:
    start, origin = log.state.start, log.state.origin
    if start and start.parent and origin and first <= origin.step:
        parent, history = _open_parent(start.parent, origin.digest, parents)
        yield from _stretches(parent, history, first, min(last, origin.step), parents[1:])
    if last > log.state.first_step:
        steps = {record.step: record for record in committed(records)}
        yield Stretch(log, steps, max(first, log.state.first_step + 1), last)


def _open_parent(parent: Parent, digest: str, moved: Sequence[Run]) -> tuple[RunLog, list[Record]]:
    """A fork's parent, and its history as it was then, whatever was rewound since."""
    try:
        log = RunLog.open(moved[0] if moved else parent.url)
    except Refused:
        raise Refused(
            f"Steps up to {parent.step} are in the parent run, and there is none in "
            f"{moved[0] if moved else parent.url}. Give its place with --parent."
        ) from None
    history = []
    for record in log.history():
        history.append(record)
        if record.hash == parent.head:
            break
    else:
        raise Refused(f"{log.store.url} is not the parent run, or its log has been changed.")
    digests = {record.step: record.digest for record in committed(history)}
    if log.state.origin:
        digests[log.state.origin.step] = log.state.origin.digest
    if digests.get(parent.step) != digest:
        raise Damaged(f"The fork doesn't start from step {parent.step} of {log.store.url}.")
    return log, history


def recompute(
    stretch: Stretch,
    inputs: Inputs,
    ancestor: bool,
    compute: _Compute,
    matched: Callable[[StepRecord], None],
) -> None:
    """Computes from the last checkpoint before the stretch to its end. Raises `Mismatch`."""
    log, steps, first, last = stretch
    state = log.state
    # The user may have deleted a voided checkpoint, which is no damage.
    voided = [c for c in state.voided if log.store.size(f"{c.folder}/manifest.json") is not None]
    usable = [
        checkpoint
        for checkpoint in (*voided, *state.checkpoints)
        if checkpoint.step < first
        and (checkpoint == state.origin or checkpoint.digest == _digest(steps, checkpoint.step))
    ]
    checkpoint = max(reversed(usable), key=lambda c: c.step, default=None)
    if checkpoint is None and state.origin:
        raise Damaged(f"The fork in {log.store.url} has no checkpoint left before step {first}.")
    spec = Spec.decode(log.spec())
    job = inputs.job(log, spec, checkpoint is None, ancestor)

    def compare(found: StepRecord) -> None:
        # A step whose entry was lost has nothing to be compared with, but the next one covers it.
        if logged := steps.get(found.step):
            compare_steps(logged, found)
            matched(found)

    try:
        start = (log.store.url, read_manifest(log.store, checkpoint)) if checkpoint else None
        compute(job, last, start, compare)
    except Damaged as error:
        if not (checkpoint and was_retired(log.store, checkpoint)):
            raise Mismatch("state", f"{error} An earlier --from avoids this checkpoint.") from None
        # The run is live. No step was computed, so begin again from a checkpoint that it still has.
        recompute(stretch._replace(log=RunLog(log.store)), inputs, ancestor, compute, matched)


def on_ranks(
    ranks: int,
    wishes: config.LayoutWishes,
    job: jobs.Job,
    last: int,
    start: Start,
    on_step: Callable[[StepRecord], None],
    masters: Mapping[str, Floats] | None = None,
) -> None:
    host = HostShape(ranks, machine.core_count(), machine.available_memory())
    run_steps(job, choose_layout(job.spec, [host], wishes), last, start, on_step, masters)


def _plainly(
    wishes: config.LayoutWishes,
    job: jobs.Job,
    last: int,
    start: Start,
    on_step: Callable[[StepRecord], None],
) -> None:
    kernels.configure(wishes.isa, wishes.threads or 1)
    selftest.check()
    reference = Reference(job, plain=True)
    if start:
        reference.load(open_store(start[0]), start[1])
    steps = range(reference.steps + 1, last + 1)
    for part in take_steps(job, steps, lambda _: StepPart(reference.step()), reference.evaluate):
        on_step(part.record)


def _digest(steps: dict[int, StepRecord], step: int) -> str | None:
    return steps[step].digest if step in steps else None


def compare_steps(logged: StepRecord, found: StepRecord) -> None:
    """Data and model are known to be the run's by now, so only the computed state can differ."""
    for field, stage in (
        ("tokens", "the batch"),
        ("loss", "the forward pass"),
        ("grad_norm", "the backward pass"),
        ("digest", "the update, or by less than the loss and the norm show"),
    ):
        if (ours := getattr(found, field)) != (theirs := getattr(logged, field)):
            raise Mismatch(
                "state",
                f"Its {field} is {ours} here, and {theirs} in the log, so they part in {stage}. "
                "The data has the run's fingerprint and the model is the run's own, so this "
                "machine or the run's computed wrongly, or the log was edited. A replay on a third "
                "machine shows which. If only a plain replay differs, samebits has a bug.",
                found.step,
            )
    for name, ours in found.metrics.items():
        if (theirs := logged.metrics.get(name)) != ours:
            detail = f"Its {name} is {ours} here, and {theirs} in the log. All else is the same."
            raise Mismatch("state", detail, found.step)
