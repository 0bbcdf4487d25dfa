"""A host's compute ranks with no fleet around them, and the reference's terms to compare with."""

from contextlib import closing, contextmanager
from functools import partial
from typing import NamedTuple

import numpy as np

from samebits.arithmetic import kernels
from samebits.arithmetic.tree import Span
from samebits.config import Optimizer, Train
from samebits.fleet import coding, hashes
from samebits.fleet.compute.memory import ComputeMemory
from samebits.fleet.compute.orders import NO_LEAF
from samebits.fleet.compute.rank import fork_ranks
from samebits.fleet.compute.replicas import Replicas
from samebits.fleet.messages import TryId
from samebits.job import Job
from samebits.optim import quanta
from samebits.optim.state_shards import shards_of
from samebits.reference.integer_sums import IntegerSums
from samebits.reference.trainer import Reference
from samebits.system import processes
from samebits.system.disk_arrays import in_memory
from samebits.system.loop import Loop
from samebits.transport.pipes import Pipe, run_clean


def job_of(model, data, precision="int8-full", lora=None, **train):
    train = {"steps": 9, "batch": 3, "max_tp": 4, "gradients": "integer", "delay": 1, **train}
    return Job(
        model, data, Train(precision=precision, **train), Optimizer(kind="muon", lr=3e-3), lora=lora
    )


class Sums(NamedTuple):
    """A try's sums and flags by parameter, and each leaf's loss and count of targets."""

    sums: dict
    flags: dict
    losses: dict


class LoneHost:
    def __init__(self, job, memory, loop):
        self.job, self.memory, self.loop = job, memory, loop
        self.replicas = Replicas(loop, memory, loop.throw)
        self.shards = shards_of(job.spec)

    def load(self, reference, copy=0):
        """Fills a working copy with what the reference's next step reads."""
        for name, weights in self.memory.copies[copy].weights.items():
            kernels.convert(weights.reshape(-1), reference.weights_read[name].reshape(-1))
        for name, sizes in self.memory.copies[copy].quanta.items():
            sizes[:] = reference.arrays[name][-1][:, 0]

    def run(self, step, attempt=quanta.FIRST_TRY, copy=0, parcels=None):
        """All frames with their payloads, and each leaf's result. By default each is alone."""
        frames, results = [], {}

        def go_on(parcel, at):
            def on_result(result):
                results[parcel[at]] = result
                if at + 1 < len(parcel):
                    go_on(parcel, at + 1)

            leaf = TryId(step, b""), attempt, parcel[at], copy
            place = {"earlier": parcel[:at], "is_last": at + 1 == len(parcel)}
            self.replicas.run(*leaf, lambda *frame: frames.append(frame), on_result, **place)

        for parcel in parcels or [(leaf,) for leaf in range(self.job.spec.leaves(step))]:
            self.loop.run(self.replicas.free)
            go_on(parcel, 0)
        self.loop.run(lambda: self.replicas.free() == self.memory.shape.replicas)
        results.pop(NO_LEAF, None)
        return frames, results

    def sums(self, step, attempt=quanta.FIRST_TRY, copy=0, parcels=None):
        frames, results = self.run(step, attempt, copy, parcels)
        awaited = [
            (x.number, (leaf, use)) for x in self.shards for use in x.uses for leaf in results
        ]
        assert sorted((x.shard, term) for x, _ in frames for term in x.terms) == sorted(awaited)
        sums = {x.info.name: np.zeros(x.info.shape, np.int32) for x in self.shards if x.uses}
        flags = dict.fromkeys(sums, 0)
        for frame, payload in frames:
            shard = self.shards[frame.shard]
            name, term = shard.info.name, np.zeros(shard.shape, np.int32)
            coding.add(term, shard.rows.start, frame.parts, payload)
            assert frame.checksum == coding.checksum(payload)
            checked = sum(part.sum for part in frame.parts) % 2**32
            assert hashes.of_sums(term, shard.rows.start) == checked
            sums[name][shard.rows] += term
            flags[name] = quanta.merged([flags[name], frame.flags])
        losses = {leaf: (np.float32(x.loss).tobytes(), x.targets) for leaf, x in results.items()}
        return Sums({name: each.tobytes() for name, each in sums.items()}, flags, losses)


@contextmanager
def _started(job, shape, **options):
    memory = ComputeMemory(job.spec, shape)
    children = fork_ranks(job, memory, None, processes.portable, **options)
    try:
        with closing(Loop()) as loop:
            for child in children:
                Pipe(loop, child.sock, loop.throw, partial(loop.throw, EOFError("a rank died")))
            yield LoneHost(job, memory, loop)
    finally:
        processes.end_all(children)


def on_a_host(job, shape, work, before=lambda: None, **options):
    """What `work(host)` returns, in a new process that calls `before` before it forks."""

    def main(tell):
        before()
        with _started(job, shape, **options) as host:
            return work(host)

    return run_clean(main, print, here=lambda tell: _in_a_child(main))


def _in_a_child(main):
    ends = []

    def child_main(sock):
        pipe = Pipe(Loop(), sock)
        try:
            pipe.send((main(None), None))
        except Exception as error:
            pipe.send((None, processes.portable(error)))
        pipe.flush()

    child = processes.fork("host", child_main)
    with closing(Loop()) as loop, child.sock:
        Pipe(loop, child.sock, ends.append, lambda: ends.append((None, EOFError("the host died"))))
        try:
            loop.run(lambda: ends)
        finally:
            child.end()
    result, error = ends[0]
    if error:
        raise error
    return result


def after(job, steps):
    reference = Reference(job)
    for _ in range(steps):
        reference.step()
    return reference


@np.errstate(all="ignore")
def reference_sums(reference, attempt=quanta.FIRST_TRY):
    """Of the reference's next step, and their summary."""
    spec, step = reference.spec, reference.steps + 1
    sizes = {use.parameter: reference.arrays[use.parameter][-1][:, 0] for use in spec.graph.uses}
    sums, losses = IntegerSums(spec, sizes, step, attempt, in_memory), {}
    reference._passes.read_weights()
    for leaf in range(spec.leaves(step)):
        loss, targets = reference._pass(step, Span(leaf, leaf + 1), partial(sums.add, leaf))
        losses[leaf] = loss.tobytes(), targets
    flags = {name: quanta.merged(each) for name, each in sums._flags.items()}
    return Sums(
        {name: x.tobytes() for name, x in sums._sums.items()}, flags, losses
    ), sums.summary()
