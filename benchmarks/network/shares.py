"""A job's share, where each stage's time went, and what each fault cost.

FILES are the outputs of `benchmarks.network.target`: each host's of `solo` and `join`, and one of
`log`. With those of `benchmarks.spot.machine`, it gives the delivered share too.
It fails if a step that was computed twice has two digests.
"""

import json
from collections import Counter, defaultdict
from collections.abc import Iterator, Sequence
from itertools import pairwise
from pathlib import Path
from statistics import fmean, median
from typing import Any

import click
import msgspec

from benchmarks.spot.account import Account, Machine
from benchmarks.spot.schedule import Life
from samebits.layout.layout import Layout, StageLayout
from samebits.results.record import StepRecord
from samebits.store.log.entries import Entry, Generation, Members, Saved, Steps
from samebits.store.log.loading import Loading

Event = dict[str, Any]
CPU = ("passes", "owner", "transfers", "outside", "stolen", "disk", "idle")
SETTLING_STEPS = 2  # after a fault, which count towards its cost
FILE = click.Path(exists=True, dir_okay=False, path_type=Path)


def events_in(path: Path) -> Iterator[Event]:
    lines = path.read_text(errors="replace").splitlines()
    return (json.loads(x) for x in lines if x.startswith('{"event"') and x.endswith("}"))


class LoggedGeneration:
    """`ends` has when each of its steps was committed, and `saves` each of its full saves.

    On the fleet's step, `changes` has the times and entries of those that changed its hosts.
    """

    def __init__(self, entry: Generation, began: float) -> None:
        self.entry, self.began = entry, began
        self.layout = msgspec.convert(entry.layout, Layout)
        self.changes: list[tuple[float, Members]] = []
        self.records: list[StepRecord] = []
        self.ends: dict[int, float] = {}
        if entry.checkpoint and entry.cause == "resumed":  # No fault is to blame for the pause.
            self.ends[entry.checkpoint.step] = began
        self.saves: dict[int, float] = {}
        self.loading: Loading | None = None

    def add(self, steps: Steps, time: float) -> None:
        self.records += steps.records
        self.loading = self.loading or steps.loading
        for record in reversed(steps.records):
            self.ends[record.step] = time
            time -= record.seconds


class Measurements:
    def __init__(self, paths: Sequence[Path]) -> None:
        self.generations: dict[int, LoggedGeneration] = {}
        self.row_seconds: dict[str, list[float]] = defaultdict(list)  # by machine
        self.steps: dict[tuple[int, str], list[Event]] = defaultdict(list)  # by generation and host
        self.notices = Counter[str]()
        self.kills: list[float] = []
        self.entries: list[tuple[float, Entry]] = []
        self.lives: list[tuple[str, Life]] = []
        self.events: list[list[Event]] = []  # of the steps, for each life of a machine
        self.batch = 0
        for path in paths:
            self._read(path)
        if not self.generations:
            raise click.UsageError("No file has the output of `benchmarks.network.target log`.")

    def _read(self, path: Path) -> None:
        steps: list[Event] = []
        events: list[Event] = []
        peak = 0.0
        for event in events_in(path):
            peak = max(peak, event.get("gib", 0.0))
            match event["event"]:
                case "Solo":
                    self.row_seconds[event["host"]].append(event["row_seconds"])
                case "Started":
                    steps, peak = self.steps[event["generation"], event["name"]], 0.0
                case "StepRecord":
                    steps.append(event | {"gib": peak})
                    events.append(steps[-1])
                case "Life":
                    self.lives.append((event["host"], Life(**event["life"])))
                    self.events.append(events)
                    events = []
                case "Batch":
                    self.batch = event["rows"]
                case "Killed":
                    self.kills.append(event["time"])
                case "Notice":
                    self.notices[event["text"].partition("\n")[0]] += 1
                case "Entry":
                    self._add_entry(msgspec.convert(event["entry"], Entry), event["time"])
        self.events.append(events)

    def _add_entry(self, entry: Entry, time: float) -> None:
        self.entries.append((time, entry))
        if isinstance(entry, Generation):
            self.generations[entry.number] = LoggedGeneration(entry, time)
        elif isinstance(entry, Members):
            self.generations[entry.generation].changes.append((time, entry))
        elif isinstance(entry, Steps):
            self.generations[entry.generation].add(entry, time)
        elif isinstance(entry, Saved) and not entry.checkpoint.is_increment:
            self.generations[entry.checkpoint.generation].saves[entry.checkpoint.step] = time

    def records(self) -> list[StepRecord]:
        return [record for each in self.generations.values() for record in each.records]

    def rate(self, machine: str) -> float:
        """In rows a second. A machine that wasn't timed counts as the median one."""
        rates = {name: fmean(1 / x for x in times) for name, times in self.row_seconds.items()}
        return rates.get(machine, median(rates.values()))

    def account(self) -> Account:
        machines = [Machine(life, self.rate(name)) for name, life in self.lives]
        return Account(self.entries, machines, self.batch)

    def share(self, generation: LoggedGeneration) -> float:
        """Of its steps after the first, if its hosts never changed."""
        solo = sum(self.rate(host.name.rsplit("-", 2)[0]) for host in generation.entry.hosts)
        calm = generation.records[1:]
        rows = sum(sum(record.rows) for record in calm) / len(generation.layout.pipeline)
        return rows / sum(record.seconds for record in calm) / solo


def fault_seconds(before: LoggedGeneration, after: LoggedGeneration, calm: float) -> float:
    """How much later the run got to its next new steps than it would have, at `calm` s a step."""
    reached = max(before.ends)
    step = min(max(after.ends), reached + SETTLING_STEPS)
    return after.ends[step] - before.ends[reached] - (step - reached) * calm


def describe(found: Measurements, generation: LoggedGeneration) -> Iterator[str]:
    entry, records = generation.entry, generation.records
    yield f"\nGeneration {entry.number} ({entry.cause}): {generation.layout.describe()}"
    before = found.generations.get(entry.number - 1, generation)
    if kills := [time for time in found.kills if before.began < time < generation.began]:
        yield f"  began {generation.began - max(kills):.1f} s after a kill"
    if generation.loading:
        yield f"  {generation.loading.describe()}"
    for record in records:
        at = generation.ends[record.step] - generation.began
        yield (
            f"  step {record.step}: {record.seconds:.1f} s, ended {at:.1f} s in, "
            f"{record.digest[:16]}"
        )
    for time, change in generation.changes:
        hosts = sum(bool(host.address) for host in change.hosts)
        yield f"  {hosts} hosts from {time - generation.began:.1f} s in: {change.cause}"
    for step, time in generation.saves.items():
        took = time - generation.ends.get(step, generation.began)
        yield f"  the full save of step {step} took {took:.1f} s"
    if calm := records[1:]:
        has_share = found.row_seconds and not generation.changes
        share = f", a share of {found.share(generation):.1%}" if has_share else ""
        yield f"  After the first step: a mean of {fmean(x.seconds for x in calm):.2f} s{share}"
    if calm and not entry.fleet:
        names = "stage", "hosts", "slots", "recompute", "compute s", "busiest", "GB sent", "GiB"
        yield "".join(f"{name:>10}" for name in (*names, *CPU))
        for number, stage in enumerate(generation.layout.pipeline):
            cells = number, len(stage.hosts), stage.slots, *_stage(found, generation, stage)
            yield "".join(f"{cell:>10}" for cell in cells)


def _stage(found: Measurements, generation: LoggedGeneration, stage: StageLayout) -> Iterator[str]:
    """Means of its hosts and steps, but for memory's peak. The cores' time is in percent."""
    compute = [[each.compute[host] for host in stage.hosts] for each in generation.records[1:]]
    yield f"{stage.recompute:.0%}"
    yield f"{fmean(map(fmean, compute)):.1f}"
    yield f"{fmean(map(max, compute)):.1f}"
    entry = generation.entry
    heard = (found.steps[entry.number, entry.hosts[host].name] for host in stage.hosts)
    if not (hosts := [steps for steps in heard if len(steps) > 1]):
        return
    yield f"{fmean((x[-1]['sent'] - x[0]['sent']) / (len(x) - 1) for x in hosts) / 1e9:.2f}"
    yield f"{max(steps[-1]['gib'] for steps in hosts):.1f}"
    used = _cpu_used(hosts)
    yield from (f"{used[name] / used.total():.0%}" for name in CPU if used.total())


def _cpu_used(hosts: Sequence[Sequence[Event]]) -> Counter[str]:
    used = Counter[str]()
    for before, after in (pair for steps in hosts for pair in pairwise(steps)):
        if after["cpu"]["owner"] >= before["cpu"]["owner"]:  # Otherwise the ranks had ended.
            used.update({name: after["cpu"][name] - before["cpu"][name] for name in CPU})
    return used


def _all_hosts(found: Measurements) -> Iterator[str]:
    """Means for a host's step, through all changes."""
    hosts = [steps for steps in found.events if len(steps) > 1]
    if count := sum(len(steps) - 1 for steps in hosts):
        sent, used = sum(x[-1]["sent"] - x[0]["sent"] for x in hosts), _cpu_used(hosts)
        peak = max(step["gib"] for steps in hosts for step in steps)
        yield f"A host sent {sent / count / 1e9:.2f} GB a step, and took at most {peak:.1f} GiB."
        yield f"Its core-seconds a step: {', '.join(f'{x} {used[x] / count:.2f}' for x in CPU)}"


def compare_digests(records: Sequence[StepRecord]) -> str:
    digests: dict[int, list[str]] = defaultdict(list)
    for record in records:
        digests[record.step].append(record.digest)
    if differing := [step for step, each in digests.items() if len(set(each)) > 1]:
        raise click.ClickException(f"Steps {differing} have different digests.")
    twice = [step for step, each in digests.items() if len(each) > 1]
    return f"Steps that were computed again, all with equal digests: {twice or 'none'}"


def report(found: Measurements, against: Path | None) -> Iterator[str]:
    if times := sorted(map(fmean, found.row_seconds.values())):
        yield (
            f"Alone, {len(times)} machines took a median of {median(times):.2f} s a row "
            f"({times[0]:.2f} to {times[-1]:.2f})."
        )
    for generation in found.generations.values():
        yield from describe(found, generation)
    yield ""
    yield from _all_hosts(found)
    yield from found.account().describe() if found.lives and times else _restarts(found)
    for text, count in found.notices.most_common(20):
        yield f"Printed {count} times: {text}"
    yield compare_digests(found.records())
    if against:
        others = Measurements([against]).records()
        compare_digests(found.records() + others)
        both = {x.step for x in others} & {x.step for x in found.records()}
        yield f"{len(both)} steps are in both runs, all with equal digests."


def _restarts(found: Measurements) -> Iterator[str]:
    trained = [each for each in found.generations.values() if each.ends]
    calm = max((each.records[1:] for each in trained), key=len, default=[])
    for before, after in pairwise(trained):
        if calm and after.entry.cause != "resumed":
            cost = fault_seconds(before, after, fmean(record.seconds for record in calm))
            yield f"Generation {after.entry.number} ({after.entry.cause}) cost {cost:.1f} s."


@click.command(help=__doc__)
@click.argument("files", nargs=-1, required=True, type=FILE)
@click.option("--against", type=FILE, help="The `log` of another run of the same spec.")
def main(files: Sequence[Path], against: Path | None) -> None:
    for line in report(Measurements(files), against):
        print(line)


if __name__ == "__main__":
    main()
