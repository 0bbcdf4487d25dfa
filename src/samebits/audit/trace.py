"""Traced steps as one file that Perfetto opens, and a table of where each host's time went."""

import re
from collections import Counter, defaultdict
from collections.abc import Iterator, Sequence
from itertools import groupby
from os import PathLike
from statistics import fmean
from typing import Any

import msgspec

from samebits.audit.status import Run
from samebits.errors import Refused
from samebits.store import RunLog
from samebits.store.traces import RankTrace, read_traces
from samebits.system.timeline import TICK
from samebits.userfiles import expanded, written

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


def trace(
    run: Run, out: str | PathLike[str] | None = None, *, first: int = 0, last: int | None = None
) -> list[HostTime]:
    """Where the time went in the traced steps from `first` to `last`. `out` gets the timeline."""
    store = RunLog.open(run).store
    traces = read_traces(store, first, last)
    if not traces:
        which = f" from step {first}" * bool(first) + f" up to step {last}" * (last is not None)
        raise Refused(
            f"{store.url} has no traced step{which}. To trace steps 3 and 4, train with "
            "--set trace.first=3 --set trace.last=4."
        )
    hosts = [list(ranks) for _, ranks in groupby(traces, lambda t: (t.generation, t.step, t.host))]
    if out is not None:
        with written(expanded(out)) as file:
            file.write(msgspec.json.encode({"traceEvents": list(_events(hosts))}))
    return [_summary(ranks) for ranks in hosts]


def _summary(ranks: Sequence[RankTrace]) -> HostTime:
    first, recordings = ranks[0], [rank.recording for rank in ranks]
    names = dict.fromkeys(name for each in recordings for name in each.seconds)
    seconds = {name: fmean(each.seconds.get(name, 0) for each in recordings) for name in names}
    sent, received = (
        sum(sum(each.traffic.get(direction, {}).values()) for each in recordings)
        for direction in ("send", "receive")
    )
    return HostTime(first.generation, first.step, first.start, first.host, seconds, sent, received)


def clock_offsets(hosts: Sequence[Sequence[RankTrace]]) -> dict[tuple[int, int], float]:
    """What turns each generation's and host's times into Unix time, as its first host has it.

    All hosts learn a step's totals at one moment, but for a message's time on the way. So the
    hosts' own wall clocks needn't agree. The step in which a host heard soonest is used.
    """
    moments: dict[tuple[int, int], float] = {}
    measured: dict[tuple[int, int], float] = {}
    for ranks in hosts:
        t = ranks[0]
        ends = [e.ended for rank in ranks for e in rank.recording.events if e.name == "totals"]
        if ends:
            key = t.generation, t.host
            moment = moments.setdefault((t.generation, t.step), min(ends) + t.epoch)
            measured[key] = max(measured.get(key, -float("inf")), moment - min(ends))
    return {(t.generation, t.host): t.epoch for t, *_ in hosts} | measured


def _events(hosts: Sequence[Sequence[RankTrace]]) -> Iterator[Json]:
    """Chrome's trace format: a process for each host, and in it a track for each rank's thread."""
    offsets = clock_offsets(hosts)
    zero = min(
        (e.began + offsets[t.generation, t.host] for t, *_ in hosts for e in t.recording.events),
        default=0.0,
    )
    processes: dict[str, int] = {}
    threads: dict[tuple[int, int, str], int] = {}
    for ranks in hosts:
        t = ranks[0]
        shift = offsets[t.generation, t.host] - zero
        pid = processes.setdefault(t.host_name, len(processes) + 1)
        yield _name("process", pid, 0, f"host {t.host:3}: {t.host_name}")
        yield from _network(ranks, pid, shift)
        for rank in ranks:
            for e in rank.recording.events:
                if (key := (pid, rank.rank, e.thread)) not in threads:
                    threads[key] = len(threads) + 1
                    yield _name("thread", pid, threads[key], f"rank {rank.rank} {e.thread}".strip())
                began, ended = _micro(e.began + shift), _micro(e.ended + shift)
                where = {"pid": pid, "tid": threads[key], "ts": began, "dur": ended - began}
                yield {"ph": "X", "name": e.name, "args": e.details, **where}


def _network(ranks: Sequence[RankTrace], pid: int, shift: float) -> Iterator[Json]:
    """A span for each operation, over all of the host's ranks, and the link's rate each way."""
    t = ranks[0]
    for direction in ("send", "receive"):
        operations: dict[str, list[tuple[float, float, int]]] = defaultdict(list)
        traffic: Counter[int] = Counter()
        for rank in ranks:
            traffic.update(rank.recording.traffic.get(direction, {}))
            for operation, transfer in rank.recording.transfers.get(direction, {}).items():
                operations[operation].append(transfer)
        for operation, transfers in operations.items():
            begins, ends, sizes = zip(*transfers, strict=True)
            span = {
                "cat": "network",
                "name": f"{direction} {re.sub(r' [0-9 ]+$', '', operation)}",
                "id2": {"local": f"{t.generation} {t.step} {direction} {operation}"},
                "pid": pid,
            }
            details = {"operation": operation, "bytes": sum(sizes)}
            yield {"ph": "b", "ts": _micro(min(begins) + shift), "args": details, **span}
            yield {"ph": "e", "ts": _micro(max(ends) + shift), **span}
        for tick in sorted({*traffic, *(tick + 1 for tick in traffic)}):
            rate = {"Gbit/s": round(8e-9 * traffic[tick] / TICK, 4)}
            at = _micro(tick * TICK + shift)
            yield {"ph": "C", "name": direction, "pid": pid, "ts": at, "args": rate}


def _name(kind: str, pid: int, tid: int, name: str) -> Json:
    return {"ph": "M", "name": f"{kind}_name", "pid": pid, "tid": tid, "args": {"name": name}}


def _micro(seconds: float) -> int:
    """Perfetto drops what lies before zero, so time begins at one second."""
    return round(1e6 * (seconds + 1))
