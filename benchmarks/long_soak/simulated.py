"""Plays the long soak in the tests' seeded simulator, where a change of hosts takes no real time.

The agents, the log and the checkpoints are the real code. The ranks, the network and the clock are
made up. Every step is a checkpoint, and the simulator checks each against its own reference.
"""

import gc
import os
import sys
import tempfile
import time
import zlib
from collections import UserDict
from types import FunctionType, ModuleType

import click
import msgspec

from benchmarks.long_soak.churn import LASTING, LOSSES
from benchmarks.long_soak.fleets_step import shrink_llamas
from benchmarks.long_soak.gauges import MIB, PERIODS, Figures, table
from samebits.config import Checkpoints
from samebits.store.log.entries import Saved
from samebits.store.log.run_log import RunLog
from tests.cluster.simulation.chains import with_sums
from tests.cluster.simulation.disk import Mount
from tests.cluster.simulation.fleets import as_a_fleet
from tests.cluster.simulation.world import Host, World

PATIENCE = 600  # simulated seconds for a step or a change


class Files(UserDict[str, bytes]):
    """The simulated disk's files. Those of the log would not fit in memory, so they are spilled."""

    def __init__(self) -> None:
        super().__init__()
        self.log_bytes = 0
        self._spill = tempfile.TemporaryFile()  # noqa: SIM115
        self._places: dict[str, tuple[int, int]] = {}

    def __setitem__(self, name: str, data: bytes) -> None:
        if name.startswith("log"):
            self.log_bytes += len(data) * name.startswith("log/")
            offset = self._spill.seek(0, os.SEEK_END)
            self._places[name] = offset, self._spill.write(zlib.compress(data, level=1))
            data = b""
        self.data[name] = data

    def __getitem__(self, name: str) -> bytes:
        if name not in self._places:
            return self.data[name]
        offset, size = self._places[name]
        self._spill.seek(offset)
        return zlib.decompress(self._spill.read(size))


class Soak:
    """The first leader and one other host last. Each of the others has a new machine."""

    def __init__(self, world: World, hosts: int, on_fleets_step: bool) -> None:
        self.world = (as_a_fleet if on_fleets_step else with_sums)(world)
        world.disk.files = Files()
        world.step_seconds = 0.1 if on_fleets_step else 1.0  # A fleet's ticks are dear.
        world.shortest_increment, world.sweep = 0, 30
        self.changes, self._most = 0, hosts
        self._lasting, self._passing = world.launch(LASTING), []

    @property
    def last_commit(self) -> tuple[int, int]:
        """Its generation and its step."""
        return next(reversed(self.world.promises.logged), (0, 0))

    def play_period(self, last: int, changes: int) -> Figures:
        disk, (generation, first) = self.world.disk, self.last_commit
        began, requests, log_bytes = time.process_time(), disk.calls, disk.files.log_bytes
        seconds = 0.0
        for due in sorted(self.world.rng.choices(range(first, last), k=changes)):
            self._reach(due)
            seconds += self._change()
        self._reach(last)
        steps = self.last_commit[1] - first
        return {
            "generations": self.last_commit[0] - generation,
            "CPU time of a step: ms": 1000 * (time.process_time() - began) / steps,
            "simulated time of a change: s": seconds / changes,
            "requests a step": (disk.calls - requests) / steps,
            "log: new KiB a step": (disk.files.log_bytes - log_bytes) / steps / 1024,
        } | self._sizes()

    def _sizes(self) -> Figures:
        disk = self.world.disk
        files = [len(data) for name, data in disk.files.data.items() if not name.startswith("log")]
        state = msgspec.to_builtins(RunLog(self.world.store).state)
        parts = "checkpoints", "checks", "current", "elections", "self_tests"
        return {
            "store, without the log: files": len(files),
            "store, without the log: MiB": sum(files) / MIB,
            "lasting agents' objects: KiB": reachable_bytes([h.agent for h in self._lasting])
            / 1024,
            **{f"state, {key}: KiB": len(msgspec.json.encode(state[key])) / 1024 for key in parts},
        }

    def _reach(self, step: int) -> None:
        patience = PATIENCE * max(1, step - self.last_commit[1])
        if not self.world.run(patience, lambda: self.last_commit[1] >= step):
            raise SystemExit(f"The job never reached step {step}.")

    def _change(self) -> float:
        """Returns the seconds until the changed fleet had committed a step."""
        world, began = self.world, self.world.now
        joins = world.rng.randrange(self._most - LASTING) >= len(self._passing)
        if joins:
            self._passing.append(host := Host(world, joining=True))
        else:
            host = self._passing.pop(world.rng.randrange(len(self._passing)))
            losses = {"notice": host.terminate, "kill": host.kill}
            losses.get(world.rng.choice(LOSSES), lambda: host.pause(PATIENCE))()

        def has_gone_on() -> bool:
            current = world.promises.generations[-1]
            if current.fleet:
                has_changed = (host.name in world.promises.at_work) == joins
                return has_changed and isinstance(world.promises.entries[-1], Saved)
            has_changed = (host.address in current.workers) == joins
            return has_changed and self.last_commit[0] == current.number

        self._reach(1)
        if not world.run(PATIENCE, has_gone_on):
            raise SystemExit(f"The job didn't go on after change {self.changes + 1}.")
        if not joins:
            host.kill()
        self.changes += 1
        world.generations = dict(list(world.generations.items())[-10:])
        for each in host, *world.listening.values():
            each.shown.clear()
        return world.now - began


def reachable_bytes(roots: list[object]) -> int:
    """Of the objects that these refer to, but for code and the simulated disk."""
    seen, left = {}, list(roots)
    while left:
        each = left.pop()
        if id(each) not in seen and not isinstance(each, type | ModuleType | Mount):
            seen[id(each)] = each
            is_function = isinstance(each, FunctionType)
            left += (each.__closure__ or ()) if is_function else gc.get_referents(each)
    return sum(map(sys.getsizeof, seen.values()))


@click.command(help=__doc__)
@click.option("--steps", default=100_000)
@click.option("--changes", type=click.IntRange(min=PERIODS), default=5000, help="Of hosts.")
@click.option("--hosts", type=click.IntRange(LASTING + 1, 6), default=6, help="The most at once.")
@click.option("--seed", default=0)
@click.option("--fleet", "on_fleets_step", is_flag=True, help="On the fleet's step.")
@click.option("--every", type=int, help="Steps between full saves. One in 1,000 is kept.")
def main(
    steps: int, changes: int, hosts: int, seed: int, on_fleets_step: bool, every: int | None
) -> None:
    if on_fleets_step:
        shrink_llamas()
    saves = Checkpoints(every, keep_every=every and 1000 * every, sums=True)
    soak, periods = Soak(World(seed, 2 * steps, saves), hosts, on_fleets_step), []
    for number in range(1, PERIODS + 1):
        periods.append(soak.play_period(steps * number // PERIODS, changes // PERIODS))
        gc.freeze()  # or the simulator's own records would slow each collection
        leaders = {generation.leader for generation in soak.world.promises.generations}
        print(
            f"{soak.last_commit[1]:,} steps, {soak.changes:,} changes, "
            f"{len(soak.world.hosts):,} machines, of which {len(leaders)} led."
        )
        print(table(periods), "", sep="\n", flush=True)


if __name__ == "__main__":
    main()
