"""Snapshots, resuming from them in other layouts, and bits that flip in owned state."""

import msgspec
import numpy as np
import pytest

from samebits.config import Optimizer
from samebits.errors import Damaged, Diverged
from samebits.reference.trainer import Reference
from samebits.store import open_store
from samebits.store.checkpoints.manifests import read_manifest
from samebits.training.local import run_steps
from tests.training.harness import (
    commit,
    gather,
    job_of,
    layout_of,
    llama,
    on_workers,
    reference,
    sharded,
    take_steps,
)


def train_and_save(job, layout, folder, steps, checkpoint=None, generation=1, delay=0):
    """Snapshot after `steps`, and write it only after `delay` more steps."""
    last = steps[-1]

    def work(worker):
        result, snapshot = take_steps(worker, steps), worker.state.snapshot()
        take_steps(worker, range(last + 1, last + 1 + delay))
        return result, snapshot.write(open_store(folder), last, generation)

    results, shards = zip(*on_workers(job, layout, work, checkpoint), strict=True)
    run = gather(results)
    return run, commit(job, folder, last, run.steps[-1][3], shards, generation)


@pytest.mark.slow
@pytest.mark.parametrize("precision", ["fp32", "bf16"])
def test_every_resume_is_in_another_layout(tmp_path, precision):
    """With tied weights, through the warm-up and past the end of an epoch."""
    job = job_of(*llama(), precision=precision)
    layouts = [
        layout_of([4], tp=4),
        layout_of([3, 2], micro_batch=1),
        layout_of([2, 4], tp=3),
        layout_of([1]),
        layout_of([13]),
        layout_of([8], tp=8),
    ]
    steps, checkpoint = [], None
    for generation, layout in enumerate(layouts, 1):
        these = range(len(steps) + 1, len(steps) + 5)
        run, checkpoint = train_and_save(job, layout, str(tmp_path), these, checkpoint, generation)
        steps += run.steps
    assert (steps, run.blocks) == reference(job, 24)


@pytest.mark.slow
@pytest.mark.parametrize("precision", ["fp32", "bf16"])
def test_a_writer_held_up_for_three_steps_saves_the_step_asked_for(tmp_path, precision):
    job = job_of(*llama(), precision=precision)
    _, checkpoint = train_and_save(job, layout_of([2, 1]), str(tmp_path), range(1, 3), delay=3)
    loaded = on_workers(job, layout_of([2], tp=2), lambda w: take_steps(w, []), checkpoint)
    assert gather(loaded).blocks == reference(job, 2).blocks


@pytest.mark.slow
def test_replay_from_a_checkpoint_checks_the_step_digest(tmp_path):
    job, folder = job_of(*llama()), str(tmp_path)
    _, (_, checkpoint) = train_and_save(job, layout_of([3]), folder, range(1, 3))
    manifest = read_manifest(open_store(folder), checkpoint)
    expected = [numbers[3] for numbers in reference(job, 4).steps]
    records = run_steps(job, layout_of([1, 1]), 4, (folder, manifest))
    assert [(each.step, each.digest) for each in records] == [(3, expected[2]), (4, expected[3])]

    of_another_step = msgspec.structs.replace(manifest, digest=expected[0])
    with pytest.raises(Damaged, match=f"step 2 holds state with the digest {expected[1][:16]}"):
        run_steps(job, layout_of([1, 1]), 4, (folder, of_another_step))


def flip_state(worker, name, slot):
    """The lowest bit of one element, which a bfloat16 copy would not show."""
    arrays = next(arrays for block, arrays in worker.optimizer.blocks() if block.parameter == name)
    arrays[slot].reshape(-1).view(np.uint32)[-1] ^= 1


AT_REST = [
    ("bf16", "adamw", 0, "master weights"),
    ("bf16", "adamw", 1, "moments"),
    ("fp32", "adamw", 1, "moments"),
    ("fp32", "adamw", 2, "moments"),
    ("fp32", "sgd", 1, "moments"),
]
UP = "blocks.0.mlp.up.weight"


@pytest.mark.slow
@pytest.mark.parametrize(("precision", "kind", "slot", "what"), AT_REST)
@pytest.mark.parametrize("step", [1, 3])
def test_a_flip_in_state_at_rest_stops_the_next_step(precision, kind, slot, what, step):
    def fault(worker, now):
        if (worker.rank, now) == (1, step):
            flip_state(worker, UP, slot)

    job = job_of(*llama(), Optimizer(kind), precision=precision)
    with pytest.raises(Diverged, match=f"Rank 1's {what} of {UP} changed"):
        sharded(job, layout_of([2], tp=2), range(1, step + 1), fault)


@pytest.mark.parametrize(("precision", "kind", "slot", "what"), AT_REST)
def test_a_flip_in_state_at_rest_is_not_saved(tmp_path, precision, kind, slot, what):
    def work(worker):
        worker.step(1)
        snapshot = worker.state.snapshot()
        flip_state(worker, UP, slot)
        snapshot.write(open_store(tmp_path), 1, 1)

    with pytest.raises(Diverged, match=f"{what} of {UP} changed"):
        on_workers(job_of(*llama(), Optimizer(kind), precision=precision), layout_of([1]), work)
    assert not list(tmp_path.rglob("*.shard"))


def test_a_flip_in_a_frozen_master_weight_stops_the_next_step():
    model, data = llama(tied=False)
    dict(model.named_parameters())[UP].requires_grad = False
    job = job_of(model, data, precision="bf16")
    with pytest.raises(Diverged, match=f"master weights of {UP} changed"):
        sharded(job, layout_of([1]), [1], lambda worker, _: flip_state(worker, UP, 0))


def test_the_reference_finds_a_flip_too():
    trainer = Reference(job_of(*llama()))
    trainer.step()
    trainer.arrays[UP][1].view(np.uint32)[0, 0] ^= 1
    with pytest.raises(Diverged, match="changed in memory after step 1"):
        trainer.step()


@pytest.mark.slow
def test_a_checkpoint_of_another_spec_is_not_loaded(tmp_path):
    _, checkpoint = train_and_save(job_of(*llama()), layout_of([1]), str(tmp_path), range(1, 2))
    with pytest.raises(Damaged, match="another spec"):
        on_workers(job_of(*llama(), seed=1), layout_of([1]), lambda worker: None, checkpoint)
