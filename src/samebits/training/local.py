"""Workers on this machine with no log and no protocol, as a replay runs them."""

import time
from collections.abc import Callable
from typing import Any, TypeVar, cast

from samebits.job import Job
from samebits.layout.layout import Layout
from samebits.state import digest
from samebits.state.record import StepRecord
from samebits.store import Manifest, open_store
from samebits.training import spawn
from samebits.training.worker import StepPart, Worker
from samebits.transport.mesh import Mesh
from samebits.zero.host_memory import HostMemory

Result = TypeVar("Result")
# A store's address and a checkpoint in it. None stands for the initial weights.
Start = tuple[str, Manifest] | None


def with_worker(
    job: Job,
    layout: Layout,
    function: Callable[[Worker], Result],
    start: Start = None,
    *,
    on_message: Callable[[Any], None] = lambda _: None,
) -> list[Result]:
    """Call `function` on every rank, with a worker whose state is loaded. One result a rank."""
    spec = job.spec

    def prepare(host: int) -> HostMemory:
        return HostMemory(spec, layout, host)

    def work(host: int, rank: int, memory: HostMemory, mesh: Mesh) -> Result:
        worker = Worker(job, layout, rank, memory, mesh)
        if start is None:
            worker.initialize()
        else:
            worker.load(open_store(start[0]), start[1])
        result = function(worker)
        worker.close()
        return result

    threads = max(layout.threads)
    return spawn.run_ranks(layout.ranks, prepare, work, threads=threads, on_message=on_message)


def tell(worker: Worker, message: object) -> None:
    """From inside `with_worker`, pass `message` to its `on_message`."""
    cast(spawn.LocalMesh, worker.mesh).tell(message)


def run_steps(
    job: Job,
    layout: Layout,
    until: int,
    start: Start = None,
    on_step: Callable[[StepRecord], None] | None = None,
) -> list[StepRecord]:
    """Run from `start` through step `until`. An exception from `on_step` ends the run at once."""
    records: list[StepRecord] = []
    lanes: dict[int, list[digest.Lanes]] = {}

    def train(worker: Worker) -> None:
        for step in range(start[1].step + 1 if start else 1, until + 1):
            began = time.perf_counter()
            part = worker.step(step)
            tell(worker, (step, part, time.perf_counter() - began))

    def collect(message: tuple[int, StepPart, float]) -> None:
        step, part, seconds = message
        lanes.setdefault(step, []).append(part.lanes)
        if len(lanes[step]) == layout.size:
            found = digest.finish(digest.add(lanes.pop(step)))
            numbers = part.loss, part.grad_norm, part.tokens, seconds
            records.append(StepRecord(step, *numbers, found, not part.finite))
            if on_step:
                on_step(records[-1])

    with_worker(job, layout, train, start, on_message=collect)
    return records
