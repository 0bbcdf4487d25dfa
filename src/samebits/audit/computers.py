"""Who computes a replay's or an inspection's steps: this process, its ranks, or several hosts."""

from collections.abc import Callable
from contextlib import suppress
from functools import partial

from msgspec.structs import replace

from samebits import config
from samebits.arithmetic import selftest
from samebits.arithmetic.machine import using_threads
from samebits.audit.inputs import Mismatch
from samebits.audit.scratch import Hosts, are_alike, differs
from samebits.audit.status import Run
from samebits.cluster.events import Notice, Started
from samebits.cluster.host.launch import require_counts, spread
from samebits.errors import NoMemory, Refused
from samebits.graph.blocks import blocks_of
from samebits.job import Job
from samebits.layout.layout import HostShape
from samebits.planning.choose import choose_layout
from samebits.reference.trainer import Reference
from samebits.results.record import StepRecord
from samebits.store import open_store
from samebits.store.checkpoints.contents import CheckpointReader
from samebits.store.log.run_log import RunLog
from samebits.system import machine, processes
from samebits.training.local import OnBlock, Start, run_steps
from samebits.training.loop import StepPart, take_steps
from samebits.transport.addresses import LOOPBACK

OnStep = Callable[[StepRecord], None]


class _Enough(Exception):
    """Ends a try that has shown all that it can."""


class Computers:
    """The arguments are `replay`'s. `overrides` keeps those that say nothing about computing."""

    def __init__(
        self,
        overrides: config.Overrides,
        ranks: int | None,
        tp: int | None,
        threads: int | None,
        hosts: int,
        scratch: Run | None,
        min_hosts: int | None,
        address: str | None,
        on_event: Callable[[Started | Notice], None] | None,
        plain: bool = False,
    ) -> None:
        require_counts(hosts=hosts, min_hosts=min_hosts)
        if scratch is None and (min_hosts or address):
            raise Refused("--min-hosts and --address are for hosts that meet in a --scratch store.")
        if scratch is not None and hosts > 1:
            raise Refused("With --scratch each machine is one host, so leave out --hosts.")
        tables = config.override({}, overrides)
        wishes = config.convert(tables.pop("layout", {}), config.LayoutWishes, "layout")
        self.wishes = wishes = wishes.with_options(tp=tp, threads=threads)
        self.scratch = None if scratch is None else open_store(scratch)
        if plain and (max(ranks or 1, wishes.tp or 1, hosts) > 1 or self.scratch):
            raise Refused(
                "A plain replay runs in one process, so leave out --ranks and --tp, --hosts and "
                "--scratch. It can use --threads."
            )
        if ranks is None:
            ranks = processes.default_ranks(wishes.tp, wishes.threads, hosts)
        processes.require_ranks(ranks)
        self.ranks, self._plain = ranks, plain
        self._on_event = on_event
        self.undecided: set[int] = set()  # the steps on which the halves of the cores disagree
        self.hosts: Hosts | None = None
        if self.scratch or hosts > 1:
            settings = replace(_pop_settings(tables, min_hosts), layout=wishes)
            where = address if self.scratch else LOOPBACK
            self.hosts = Hosts(spread(ranks, hosts), settings, self.scratch, where, on_event)
        self.overrides = config.dotted(tables)

    def compute(
        self,
        job: Job,
        evaluation: config.Evaluation,
        last: int,
        start: Start,
        on_step: OnStep,
        on_block: OnBlock | None = None,
    ) -> None:
        """Reports each step up to `last`. Then `on_block` gets the state."""
        steps = range(start[1].step + 1 if start else 1, last + 1)
        if self.hosts and steps:
            self.hosts.on_done = on_block and partial(_read_state, job, on_block)
            self.hosts.settings = replace(self.hosts.settings, eval=evaluation)
            self.undecided.update(self.hosts.compute(job, last, start, on_step))
        else:
            here = self._in_this_process if self._plain else self._on_ranks
            self._confirmed(
                partial(here, job, evaluation, steps, start, on_block=on_block), on_step
            )

    def _confirmed(self, compute: Callable[[OnStep], None], on_step: OnStep) -> None:
        """Computes steps, and repeats one that differs on each half of the cores.

        A bad core may repeat its own error, or the run's. So a step differs only if neither half
        gets past it, and is `undecided` if only one does. Each step is reported once.
        """
        matched: dict[int, StepRecord] = {}
        last_in_question: int | None = None  # once a half has got to the end

        def report(record: StepRecord) -> None:
            if record.step not in matched:
                on_step(record)
                matched[record.step] = record
            elif not are_alike(record, matched[record.step]):
                self.undecided.add(record.step)
                raise _Enough
            if record.step == last_in_question:
                raise _Enough

        try:
            return compute(report)
        except Mismatch as first:
            mismatch = first
        differed = set()
        for half in machine.halves():
            if self._on_event:
                self._on_event(differs(mismatch.difference.step))
            try:
                with machine.confined_to(half), suppress(_Enough):
                    compute(report)
                    last_in_question = mismatch.difference.step
            except Mismatch as again:
                differed.add(again.difference.step)
                if again.difference.step != mismatch.difference.step:
                    mismatch = again
        self.undecided.update(step for step in matched if step in differed)
        if last_in_question is None:
            raise mismatch
        return None

    def _on_ranks(
        self,
        job: Job,
        evaluation: config.Evaluation,
        steps: range,
        start: Start,
        on_step: OnStep,
        on_block: OnBlock | None,
    ) -> None:
        host = HostShape(self.ranks, machine.core_count(), machine.available_memory())
        try:
            layout = choose_layout(job.spec, [host], self.wishes)
        except NoMemory:
            layout = None
        if layout:
            run_steps(job, layout, steps.stop - 1, start, on_step, on_block, evaluation)
        else:
            self._in_this_process(job, evaluation, steps, start, on_step, on_block)

    def _in_this_process(
        self,
        job: Job,
        evaluation: config.Evaluation,
        steps: range,
        start: Start,
        on_step: OnStep,
        on_block: OnBlock | None,
    ) -> None:
        """Computes steps with the reference trainer, which can keep its state on disk."""
        threads = self.wishes.threads or (1 if self._plain else machine.core_count())
        with using_threads(threads, self.wishes.isa):
            selftest.check()
            reference = Reference(job, self._plain, start and (open_store(start[0]), start[1]))
            if self._on_event and (reference.footprint.disk or not self._plain):
                way = reference.footprint.describe()
                self._on_event(Notice(f"Memory is short, so the steps are computed in {way}."))

            def take_step(step: int) -> StepPart:
                return StepPart(reference.step(evaluation.has_norms(step)))

            for part in take_steps(job, steps, take_step, reference.evaluate, evaluation):
                on_step(part.record)
        if on_block:
            for block, arrays in reference.state():
                on_block(block, arrays)


def undecided(step: int) -> Refused:
    return Refused(
        f"Step {step} is equal on one half of the cores and differs on the other, so some of them "
        "compute wrongly. That neither passes nor accuses the run. Try another machine."
    )


def _read_state(job: Job, on_block: OnBlock, log: RunLog) -> None:
    """Reads the state in a scratch run's last checkpoint, a parameter at a time."""
    reader = CheckpointReader(log.store, job.spec, log.checkpoint())
    for blocks in blocks_of(job.spec.graph).values():
        for block, arrays in zip(blocks, reader.read(blocks), strict=True):
            on_block(block, arrays)


def _pop_settings(tables: config.Table, min_hosts: int | None) -> config.Settings:
    """Takes the scratch runs' settings out of `tables`."""
    given = config.dotted(
        {name: tables.pop(name) for name in ("cluster", "checkpoint") if name in tables}
    )
    if min_hosts:
        given["cluster.min_hosts"] = min_hosts
    defaults = {"checkpoint": {"keep": 2, "keep_every": 0}}
    return config.convert(config.override(defaults, given), config.Settings)
