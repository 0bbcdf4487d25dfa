"""Small jobs, and runs of them on real processes and on the reference."""

from typing import NamedTuple
from unittest.mock import patch

import numpy as np

from samebits.config import Optimizer, Schedule, Train
from samebits.graph.cuts import Cuts
from samebits.job import Job
from samebits.layout.layout import Layout, StageLayout
from samebits.models.llama import Llama, LlamaConfig
from samebits.reference.trainer import Reference
from samebits.results import digest
from samebits.store import open_store
from samebits.store.checkpoints.commit import write_manifest
from samebits.store.checkpoints.manifests import Manifest, read_manifest
from samebits.training import spawn
from samebits.training.host_memory import HostMemory
from samebits.training.worker import Worker
from samebits.zero import buckets
from samebits.zero.tree import space


def tokens(rows, seq, vocab, seed=0):
    """Skewed tokens with ragged masks. Every seventh row is wholly masked."""
    random = np.random.default_rng(seed)
    text = (random.random((rows, seq + 1)) ** 3 * vocab).astype(np.int32)
    lengths = random.integers(1, seq + 1, rows) * (np.arange(rows) % 7 > 0)
    mask = np.arange(seq) < lengths[:, None]
    return {"inputs": text[:, :-1], "targets": text[:, 1:], "mask": mask}


def llama(seq=4, rows=100, **changes):
    """By default, one that 1, 2, 3, 4, 6 and 8 ranks can split, and data for it."""
    shape = {"dim": 16, "layers": 1, "heads": 24, "kv_heads": 6, "head_dim": 4, "ffn": 48}
    config = LlamaConfig(**{**shape, "vocab": 257, "tied": True, "dropout": 0.1, **changes})
    return Llama(config), tokens(rows, seq, config.vocab)


def job_of(model, data, optimizer=None, **train):
    """A job that warms up for 20 steps, and clips on every one."""
    train = Train(**{"steps": 300, "batch": 11, "max_tp": 8, **train})
    return Job(model, data, train, optimizer or Optimizer(lr=3e-3, clip=0.01), Schedule(warmup=20))


def layout_of(ranks, tp=1, micro_batch=64, threads=1, **rest):
    return Layout(tuple(ranks), tp, (threads,) * len(ranks), micro_batch, **rest)


def staged(job, ranks, hosts, tp=1, nodes=None, slots=None, recompute=0.0):
    """By default the cuts are evenly spread, and the stages have as many slots as a chain needs."""
    legal, count = list(Cuts(job.spec.graph).legal), len(hosts)
    nodes = nodes or [legal[len(legal) * stage // count] for stage in range(1, count)]
    slots = slots or range(count, 0, -1)
    stages = tuple(
        StageLayout(node, tuple(own), kept, recompute)
        for node, own, kept in zip([0, *nodes], hosts, slots, strict=True)
    )
    return layout_of(ranks, tp, micro_batch=1, stages=stages)


def on_workers(job, layout, function, checkpoint=None, small_buckets=True, spot_checks=0.0):
    """`function(worker)` on every rank. `checkpoint` is a store's folder and a Checkpoint in it.

    Small buckets give a small model many of them, and so a ring that wraps, as a large one has.
    """

    def prepare(host):
        small = {"OWNER_ELEMENTS": 256, "FLOPS_A_MESSAGE": 0}
        with (
            patch.dict(vars(buckets), small if small_buckets else {}),
            patch.dict(vars(space), {"RING_ELEMENTS": 0} if small_buckets else {}),
        ):
            return HostMemory(job.spec, layout, host)

    def work(host, rank, memory, process):
        worker = Worker(job, layout, memory, process, spot_checks)
        if checkpoint:
            store = open_store(checkpoint[0])
            worker.state.load(store, read_manifest(store, checkpoint[1]))
        else:
            worker.state.initialize()
        result = function(worker)
        worker.close()
        return result

    return spawn.run_ranks(layout.ranks, prepare, work, threads=max(layout.threads))


class Run(NamedTuple):
    steps: list  # (loss, gradient norm, tokens, digest) for each
    blocks: dict  # the bytes of every block's weights and moments at the end, by id


def take_steps(worker, steps, before=lambda worker, step: None):
    parts = []
    for step in steps:
        before(worker, step)
        parts.append(worker.step(step))
    return parts, _bytes(worker.optimizer.blocks())


def gather(results):
    """One Run from every rank's `take_steps`. All ranks must have seen the same numbers."""
    steps = []
    for parts in zip(*(parts for parts, _ in results), strict=True):
        (numbers,) = {
            (part.record.loss, part.record.grad_norm, part.record.tokens) for part in parts
        }
        total = digest.add_encoded(part.partial_digest for part in parts)
        steps.append((*numbers, digest.finish(total)))
    blocks = {id: data for _, owned in results for id, data in owned.items()}
    assert len(blocks) == sum(len(owned) for _, owned in results)
    return Run(steps, blocks)


def sharded(job, layout, steps, before=lambda worker, step: None, **options):
    """`steps` is a range of them. `before(worker, step)` may inject a fault."""
    return gather(on_workers(job, layout, lambda w: take_steps(w, steps, before), **options))


def reference(job, steps):
    trainer = Reference(job)
    records = [trainer.step() for _ in range(steps)]
    numbers = [(each.loss, each.grad_norm, each.tokens, each.digest) for each in records]
    return Run(numbers, _bytes(trainer.state()))


def commit(job, folder, step, step_digest, shards_by_rank, generation=1):
    shards = [shard for shards in shards_by_rank for shard in shards]
    store = open_store(folder)
    return folder, write_manifest(
        store, Manifest(job.spec.hash, step, generation, step_digest, shards)
    )


def _bytes(blocks):
    return {block.id: b"".join(array.tobytes() for array in arrays) for block, arrays in blocks}
