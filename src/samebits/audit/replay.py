"""Computes a run's steps again, in any layout, and compares each with the log."""

import time
from collections.abc import Callable, Sequence
from functools import partial
from os import PathLike
from typing import Any

import msgspec

import samebits
from samebits import config
from samebits import job as jobs
from samebits.arithmetic.machine import ORACLE
from samebits.audit.activity import condition_of
from samebits.audit.computers import Computers
from samebits.audit.given_inputs import brought_inputs, ignore_notice
from samebits.audit.inputs import Difference, Inputs, Mismatch
from samebits.audit.receipts import Replay, spans
from samebits.audit.recomputing import Recomputer, eras_on_the_way
from samebits.audit.scratch import Request, agree_on_head
from samebits.audit.signatures import private_key, signed
from samebits.audit.status import Run
from samebits.audit.stretches import (
    Stretch,
    forget_passing_checkpoints,
    go_back,
    require_parents,
    sample_of,
    stretches_of,
)
from samebits.cluster.events import Notice, Started
from samebits.cluster.host.launch import require_counts
from samebits.compat.old_skips import was_followed
from samebits.data.table import tokenizes
from samebits.errors import Refused
from samebits.job.data_finder import Era, era_after, eras_of
from samebits.results.record import StepRecord
from samebits.store import open_store
from samebits.store.log.lease import read_lease
from samebits.store.log.run_log import RunLog
from samebits.store.log.settling import open_settled, with_lasting_head
from samebits.system import machine
from samebits.text import printable

_STARTS_EARLIER = (
    "The run's job may be alive and delete its latest checkpoints, so this starts from one that "
    "is kept for good. If you have ended the job, wait until `samebits status` says that it is "
    "down, and use a new --scratch."
)


def replay(
    run: Run,
    first: int | None = None,
    last: int | None = None,
    *,
    sample: int | None = None,
    seed: str | int | None = None,
    ranks: int | None = None,
    tp: int | None = None,
    threads: int | None = None,
    hosts: int = 1,
    scratch: Run | None = None,
    min_hosts: int | None = None,
    address: str | None = None,
    plain: bool = False,
    sign: str | PathLike[str] | None = None,
    job: jobs.Job | str | PathLike[str] | None = None,
    data: Any = None,
    overrides: config.Overrides = (),
    parents: Sequence[Run] = (),
    on_step: Callable[[StepRecord], None] | None = None,
    on_event: Callable[[Started | Notice], None] | None = None,
) -> Replay:
    """Recomputes steps `first` to `last`, by default all of the run's own, up to any difference.

    It never writes to the run, and runs no code from it: the model is the spec's graph. Data is
    read from where the run recorded it, with `overrides` such as `data.files=...`, unless `data` or
    a `job` brings it. A job's spec is compared with the run's, which checks its model code.
    Steps before a fork are replayed in its parent; `parents` are their places if they have moved,
    nearest first. `on_step` gets each step that matched. `overrides` may set `layout.*` too.
    With `plain`, this process computes the steps with the plain interpreter, which shares no
    lowering with the run. `sign` is the file of a private key, which signs the result.

    `sample` is how many stretches between kept checkpoints to draw, by `seed`. `hosts` spreads the
    ranks over agents on this machine, as in `train`. Machines that make the same call with one
    `scratch` store work together, with `min_hosts` and `address` as in `join`.
    """
    seed = None if seed is None else printable(str(seed))
    _require_sample(sample, seed)
    key = None if sign is None else private_key(sign)
    computers = Computers(
        overrides, ranks, tp, threads, hosts, scratch, min_hosts, address, on_event, plain
    )
    shared, cluster = computers.scratch, computers.hosts
    log = with_lasting_head(open_settled(open_store(run)))
    require_parents(log, parents)
    _require_tokenizer_used(log, job is None and "data.tokenizer" in computers.overrides)
    records = list(log.history())
    spec = log.state.start.spec if log.state.start else ""
    is_down = False
    if shared:
        _range(log, first, last)  # A mistake must not take up the scratch store.
        condition, _ = condition_of(log, read_lease(log.store), time.time())
        isa = ORACLE if computers.wishes.isa == ORACLE else None
        request = Request(log.head, spec, first, last, sample, seed, condition == "down", isa)
        request = agree_on_head(shared, request, _runs_read(log, parents))
        records = go_back(log, records, request.head, last)
        is_down = request.is_down
    first, last = _range(log, first, last)
    stretches = list(stretches_of(log, records, first, last, parents))
    among, tell = None, on_event or ignore_notice
    eras = [era_after(stretch.log, stretch.amendments) for stretch in stretches]
    in_range = eras
    for stretch in stretches:  # A sample depends only on the log, so that it can be drawn again.
        if sample or (shared and not (is_down and stretch.log is log)):
            starts = stretch.starts()[:1]
            forget_passing_checkpoints(stretch.log)
            if not sample and starts != stretch.starts()[:1]:
                tell(Notice(_STARTS_EARLIER))
    if sample and seed:
        pieces = [piece for stretch in stretches for piece in stretch.between_checkpoints()]
        stretches, among = sample_of(pieces, sample, seed), len(pieces)
        # The auditor can't know which files the draw needs, but a pass must have used a script.
        if job is not None or data is not None:
            drawn = {(stretch.log, len(stretch.amendments)) for stretch in stretches}
            eras = [era for era in eras if (era.log, len(era.amendments)) in drawn]
    equal: dict[int, StepRecord] = {}

    def matched(record: StepRecord) -> None:
        if on_step and record.step not in equal:
            on_step(record)
        equal[record.step] = record

    difference = None
    not_compared: set[str] = set()
    other_rows: list[Refused] = []  # Only computing the steps shows whether they read those.
    bring = partial(
        brought_inputs,
        log,
        job=job,
        data=data,
        overrides=computers.overrides,
        on_event=tell,
        parents=parents,
        on_few_rows=other_rows.append,
    )
    try:
        inputs = _inputs(bring, eras, in_range, stretches)
        recomputer = Recomputer(inputs, computers.compute, matched, tell, shared, not_compared)
        recomputer.recompute_all(stretches)
    except Mismatch as found:
        difference = found.difference
    if other_rows and not difference:
        raise Refused(f"No replayed step comes out otherwise. {other_rows[0]}")
    if other_rows and difference and difference.step:
        difference = Difference("data", difference.step, str(other_rows[0]))
    for step in computers.undecided:
        equal.pop(step, None)
    receipt = Replay(
        run=log.store.url,
        head=log.head,
        spec=spec,
        first=first,
        last=last,
        result="differs" if difference else "undecided" if computers.undecided else "equal",
        equal=len(equal),
        steps=spans(equal[step] for step in sorted(equal)),
        difference=difference,
        sample=len(stretches) if sample else None,
        stretches=among,
        seed=seed,
        processors=tuple(sorted(cluster.processors)) if cluster else (machine.processor(),),
        plain=plain,
        samebits=samebits.__version__,
        time=int(time.time()),
        followed_skips=tuple(step for step in sorted(equal) if was_followed(equal[step])),
        undecided=tuple(sorted(computers.undecided)),
        not_compared=tuple(sorted(not_compared)),
    )
    return msgspec.convert(signed(msgspec.to_builtins(receipt), key), Replay) if key else receipt


def _inputs(
    bring: Callable[[Sequence[Era]], Inputs],
    drawn: Sequence[Era],
    in_range: Sequence[Era],
    stretches: Sequence[Stretch],
) -> Inputs:
    """What the auditor brought for the `drawn` eras, which are some or all of those `in_range`."""
    try:
        return bring(drawn)
    except Refused:
        # The files may be for the way round a bad checkpoint. Only reading it whole can tell.
        if not (earlier := eras_on_the_way(stretches[0])):
            raise
        return bring([*earlier, *drawn])
    except Mismatch:
        if len(drawn) == len(in_range):
            raise
        bring(in_range)  # It differs only if no step of the range had it, a parent's included.
        raise Refused(
            "What you brought is the run's, but not that of the stretches that were drawn. "
            "Leave it out, or narrow the steps with --from and --to."
        ) from None


def _require_sample(sample: int | None, seed: str | None) -> None:
    require_counts(sample=sample)
    if (sample is None) != (seed is None) or seed == "":
        raise Refused(
            "--sample and --seed go together. Choose a seed that the run's owner couldn't guess."
        )


def _require_tokenizer_used(log: RunLog, names_tokenizer: bool) -> None:
    """Refuses a tokenizer for a run that read no text: nothing would be compared with it."""
    if log.state.origin:  # A fork's parent may have read text.
        return
    if names_tokenizer and not any(tokenizes(x.sources.data) for x in eras_of(log)):
        raise Refused("No step of this run read a tokenizer, so leave out data.tokenizer.")


def _runs_read(log: RunLog, parents: Sequence[Run]) -> list[str]:
    recorded = log.state.start and log.state.start.parent
    places = [*parents, recorded.url] if recorded else parents
    return [log.store.url, *(open_store(place).url for place in places)]


def _range(log: RunLog, first: int | None, last: int | None) -> tuple[int, int]:
    first = log.state.first_step + 1 if first is None else first
    last = log.state.step if last is None else last
    if not 1 <= first <= last <= log.state.step:
        raise Refused(f"Can't replay steps {first} to {last}: the run is at step {log.state.step}.")
    return first, last
