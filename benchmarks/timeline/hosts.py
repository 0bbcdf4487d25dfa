"""Each host's timeline, read from the outputs of `benchmarks.network.target join`."""

import math
import re
from bisect import insort
from collections import Counter, defaultdict
from collections.abc import Iterator, Sequence
from dataclasses import dataclass, field
from itertools import pairwise
from pathlib import Path
from typing import NamedTuple

from benchmarks.network.shares import Event, events_in
from benchmarks.spot.schedule import Life

Window = tuple[float, float]


class Leaf(NamedTuple):
    step: int
    number: int
    began: float
    ended: float


@dataclass
class Host:
    """One life of a machine. `moments` has the times of each kind and step, in their order.

    A leaf is `dropped` if an heir lacked frames of it that this host had given up.
    """

    machine: str
    life: Life
    moments: dict[tuple[str, int], list[float]] = field(default_factory=lambda: defaultdict(list))
    claims: list[tuple[float, int, int]] = field(default_factory=list)  # time, step and leaf
    leaves: list[Leaf] = field(default_factory=list)
    dropped: set[tuple[int, int]] = field(default_factory=set)  # step and leaf
    samples: list[Event] = field(default_factory=list)
    threads: list[Event] = field(default_factory=list)

    def add(self, event: Event) -> None:
        match event:
            case {"event": "Sample"}:
                self.samples.append(event)
            case {"event": "Threads"}:
                self.threads.append(event)
            case {"event": "Moment", "what": what, "step": step, "time": time}:
                self.moments[what, step].append(time)
                if what == "claimed":
                    self.claims.append((time, step, event["leaf"]))
                elif what == "dropped":
                    self.dropped.add((step, event["leaf"]))
                elif what == "computed":
                    ended = time - event.get("ago", 0)
                    leaf = Leaf(step, event["leaf"], ended - event["seconds"], ended)
                    insort(self.leaves, leaf, key=lambda each: each.ended)

    def first(self, what: str, step: int) -> float:
        return min(self.moments.get((what, step), ()), default=math.inf)

    def counts(self, window: Window) -> Counter[str]:
        """Its cores' seconds by use, its host process's by thread, and its bytes."""
        used = Counter[str]()
        for before, after in pairwise(self.samples):
            cpu = {name: x - before["cpu"][name] for name, x in after["cpu"].items()}
            if window[0] < after["time"] <= window[1] and min(cpu["passes"], cpu["owner"]) >= 0:
                used.update({f"core {name}": x for name, x in cpu.items()})
                read, written = (b - a for a, b in zip(before["disk"], after["disk"], strict=True))
                used.update(sent=after["sent"] - before["sent"], read=read, written=written)
                used["seconds"] += after["time"] - before["time"]
        for each in self.threads:
            if window[0] < each["time"] <= window[1]:
                for name, seconds in each["cpu"].items():
                    used[f"thread {re.sub(r'[-_][0-9]+', '', name)}"] += seconds
        return used


def read_hosts(paths: Sequence[Path]) -> Iterator[Host]:
    """A file without lives is that of one host, which is there throughout."""
    for path in paths:
        host = None
        for event in events_in(path):
            if event["event"] == "Life":
                yield from [host] if host else []
                host = Host(event["host"], Life(**event["life"]))
            elif host or event["event"] == "Sample":
                host = host or Host(event["host"], Life(0, -math.inf))
                host.add(event)
        yield from [host] if host and host.samples else []
