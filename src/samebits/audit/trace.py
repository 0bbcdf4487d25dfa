"""Traced steps as one file that Perfetto opens, and a table of where each host's time went."""

import math
import re
from collections import Counter, defaultdict
from collections.abc import Iterable, Iterator, Sequence
from itertools import groupby
from os import PathLike
from typing import Any, NamedTuple

import msgspec

from samebits.audit.status import Run
from samebits.data.outputs import destination, whole_output
from samebits.errors import Refused
from samebits.store.log.run_log import RunLog
from samebits.store.traces import RankTrace, Traces
from samebits.system.timeline import TICK, Recording

Json = dict[str, Any]


class HostTime(msgspec.Struct, frozen=True):
    """One host's step, or its start from that step. `seconds` is the mean over its ranks.

    A name's seconds leave out what has a name of its own, so they add up to the whole.
    """

    generation: int
    step: int
    start: bool
    host: int
    seconds: dict[str, float]
    sent: int
    received: int
    stage: int | None = None  # in a layout with pipeline stages


class _Clock(NamedTuple):
    """When a host's step began and when it had the totals, by its own clock, or infinity."""

    generation: int
    step: int
    host: int
    epoch: float
    began: float
    totals: float


def trace(
    run: Run, out: str | PathLike[str] | None = None, *, first: int = 0, last: int | None = None
) -> list[HostTime]:
    """Where the time went in the traced steps from `first` to `last`. `out` gets the timeline."""
    path = None if out is None else destination(out)
    store = RunLog.open(run).store
    traces = Traces(store, first, last)
    if not traces:
        which = f" from step {first}" * bool(first) + f" up to step {last}" * (last is not None)
        raise Refused(
            f"{store.url} has no traced step{which}. To trace steps 3 and 4, train with "
            "--set trace.first=3 --set trace.last=4."
        )
    # The first pass keeps a few numbers for each host, and the second writes as it reads.
    times, clocks = zip(*map(_summary, _by_host(traces)), strict=True)
    if path is not None:
        with whole_output(path) as output:
            file = output.open(path)
            file.write(b'{"traceEvents":[')
            for index, event in enumerate(_events(traces, _shifts(clocks))):
                file.write(b"," * bool(index) + msgspec.json.encode(event))
            file.write(b"]}")
    return list(times)


def _by_host(traces: Traces) -> Iterator[Iterator[RankTrace]]:
    return (ranks for _, ranks in groupby(traces, lambda t: (t.generation, t.step, t.host)))


def _summary(ranks: Iterable[RankTrace]) -> tuple[HostTime, _Clock]:
    seconds: dict[str, float] = defaultdict(float)
    moved: Counter[str] = Counter()
    count, began, totals = 0, math.inf, math.inf
    for t in ranks:
        count += 1
        for name, spent in t.recording.seconds.items():
            seconds[name] += spent
        for direction, ticks in t.recording.traffic.items():
            moved[direction] += sum(ticks.values())
        began = min([began, *(e.began for e in t.recording.events)])
        totals = min([totals, *(e.ended for e in t.recording.events if e.name == "totals")])
    means = {name: spent / count for name, spent in seconds.items()}
    traffic = moved["send"], moved["receive"]
    return (
        HostTime(t.generation, t.step, t.start, t.host, means, *traffic, t.stage),
        _Clock(t.generation, t.step, t.host, t.epoch, began, totals),
    )


def _shifts(clocks: Sequence[_Clock]) -> dict[tuple[int, int], float]:
    """What turns each generation's and host's times into seconds since the first event.

    All hosts learn a step's totals at one moment, but for a message's time on the way. So the
    hosts' own wall clocks needn't agree. The step in which a host heard soonest is used.
    """
    moments: dict[tuple[int, int], float] = {}
    measured: dict[tuple[int, int], float] = {}
    for c in clocks:
        if c.totals < math.inf:
            key = c.generation, c.host
            moment = moments.setdefault((c.generation, c.step), c.totals + c.epoch)
            measured[key] = max(measured.get(key, -math.inf), moment - c.totals)
    offsets = {(c.generation, c.host): c.epoch for c in clocks} | measured
    begins = (c.began + offsets[c.generation, c.host] for c in clocks if c.began < math.inf)
    zero = min(begins, default=0.0)
    return {key: offset - zero for key, offset in offsets.items()}


def _events(traces: Traces, shifts: dict[tuple[int, int], float]) -> Iterator[Json]:
    """Chrome's trace format: a process for each host, and in it a track for each rank's thread."""
    processes: dict[str, int] = {}
    threads: dict[tuple[int, int, str], int] = {}
    for ranks in _by_host(traces):
        network = _Network()
        for t in ranks:
            shift = shifts[t.generation, t.host]
            pid = processes.setdefault(t.host_name, len(processes) + 1)
            network.add(t.recording)
            for e in t.recording.events:
                if (key := (pid, t.rank, e.thread)) not in threads:
                    threads[key] = len(threads) + 1
                    yield _name("thread", pid, threads[key], f"rank {t.rank} {e.thread}".strip())
                began, ended = _micro(e.began + shift), _micro(e.ended + shift)
                where = {"pid": pid, "tid": threads[key], "ts": began, "dur": ended - began}
                yield {"ph": "X", "name": e.name, "args": e.details, **where}
        stage = "" if t.stage is None else f", stage {t.stage}"
        yield _name("process", pid, 0, f"host {t.host:3}: {t.host_name}{stage}")
        yield from network.events(f"{t.generation} {t.step}", pid, shift)


class _Network:
    """A span for each operation, over all of a host's ranks, and the link's rate each way."""

    def __init__(self) -> None:
        self._spans: dict[tuple[str, str], tuple[float, float, int]] = {}
        self._traffic: defaultdict[str, Counter[int]] = defaultdict(Counter)

    def add(self, recording: Recording) -> None:
        for direction, ticks in recording.traffic.items():
            self._traffic[direction].update(ticks)
        for direction, transfers in recording.transfers.items():
            for operation, (began, ended, size) in transfers.items():
                first, last, total = self._spans.get((direction, operation), (began, ended, 0))
                self._spans[direction, operation] = (
                    min(first, began),
                    max(last, ended),
                    total + size,
                )

    def events(self, step: str, pid: int, shift: float) -> Iterator[Json]:
        for (direction, operation), (began, ended, size) in self._spans.items():
            span = {
                "cat": "network",
                "name": f"{direction} {re.sub(r' [0-9 ]+$', '', operation)}",
                "id2": {"local": f"{step} {direction} {operation}"},
                "pid": pid,
            }
            details = {"operation": operation, "bytes": size}
            yield {"ph": "b", "ts": _micro(began + shift), "args": details, **span}
            yield {"ph": "e", "ts": _micro(ended + shift), **span}
        for direction, traffic in self._traffic.items():
            for tick in sorted({*traffic, *(tick + 1 for tick in traffic)}):
                rate = {"Gbit/s": round(8e-9 * traffic[tick] / TICK, 4)}
                at = _micro(tick * TICK + shift)
                yield {"ph": "C", "name": direction, "pid": pid, "ts": at, "args": rate}


def _name(kind: str, pid: int, tid: int, name: str) -> Json:
    return {"ph": "M", "name": f"{kind}_name", "pid": pid, "tid": tid, "args": {"name": name}}


def _micro(seconds: float) -> int:
    """A time in microseconds. It begins at one second, as Perfetto drops what is before zero."""
    return round(1e6 * (seconds + 1))
