"""Workers on this machine with no log and no protocol, as a replay runs them."""

from collections.abc import Callable
from typing import Any, TypeVar

from msgspec.structs import replace

from samebits.config import Evaluation
from samebits.graph.blocks import Block
from samebits.job import Job
from samebits.layout.layout import Layout
from samebits.optim.optimizer import Floats
from samebits.results import digest
from samebits.results.record import StepRecord
from samebits.store import open_store
from samebits.store.checkpoints.manifests import Manifest
from samebits.training import spawn
from samebits.training.host_memory import HostMemory
from samebits.training.loop import StepPart, is_scored, take_steps
from samebits.training.worker import Worker

Result = TypeVar("Result")
# A store's address and a checkpoint in it. None stands for the initial weights.
Start = tuple[str, Manifest] | None
OnBlock = Callable[[Block, list[Floats]], None]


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

    def work(host: int, rank: int, memory: HostMemory, process: spawn.RankProcess) -> Result:
        worker = Worker(job, layout, memory, process)
        if start is None:
            worker.state.initialize()
        else:
            worker.state.load(open_store(start[0]), start[1])
        result = function(worker)
        worker.close()
        return result

    threads = max(layout.threads)
    return spawn.run_ranks(layout.ranks, prepare, work, threads=threads, on_message=on_message)


def run_steps(
    job: Job,
    layout: Layout,
    until: int,
    start: Start = None,
    on_step: Callable[[StepRecord], None] | None = None,
    on_block: OnBlock | None = None,
    evaluation: Evaluation | None = None,
) -> list[StepRecord]:
    """Run from `start` through step `until`. An exception from `on_step` ends the run at once.

    `on_block` gets each block of the state after that step. `evaluation` says what to measure.
    """
    records: list[StepRecord] = []
    steps = range(start[1].step + 1 if start else 1, until + 1)
    partial_digests: dict[int, list[bytes]] = {}

    wants_state = on_block is not None  # so that the ranks aren't handed the callback

    def train(worker: Worker) -> None:
        def take_step(step: int) -> StepPart:
            if evaluation is None:
                return worker.step(step)
            scored = is_scored(job, evaluation, step)
            return worker.step(step, norms=evaluation.has_norms(step), scored=scored)

        tell = worker.process.tell
        for part in take_steps(job, steps, take_step, worker.evaluate, evaluation):
            tell(part)
        if wants_state:
            for block, arrays in worker.optimizer.blocks():
                tell((block, list(arrays)))

    def collect(part: StepPart | tuple[Block, list[Floats]]) -> None:
        if not isinstance(part, StepPart):
            if on_block:
                on_block(*part)
            return
        step = part.record.step
        partial_digests.setdefault(step, []).append(part.partial_digest)
        if len(partial_digests[step]) == layout.size:
            found = digest.finish(digest.add_encoded(partial_digests.pop(step)))
            records.append(replace(part.record, digest=found))
            if on_step:
                on_step(records[-1])

    with_worker(job, layout, train, start, on_message=collect)
    return records
