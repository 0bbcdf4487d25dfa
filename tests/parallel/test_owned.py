"""Snapshots, and resuming from them in other layouts."""

import msgspec
import pytest

from samebits.errors import Damaged
from samebits.parallel.run import run_steps
from samebits.store import open_store, read_manifest
from tests.parallel.harness import (
    commit,
    gather,
    job_of,
    layout_of,
    llama,
    on_workers,
    reference,
    take_steps,
)


def train_and_save(job, layout, folder, steps, checkpoint=None, generation=1, delay=0):
    """Snapshot after `steps`, and write it only after `delay` more steps."""
    last = steps[-1]

    def work(worker):
        result, snapshot = take_steps(worker, steps), worker.snapshot()
        take_steps(worker, range(last + 1, last + 1 + delay))
        return result, snapshot.write(open_store(folder), last, generation)

    results, shards = zip(*on_workers(job, layout, work, checkpoint), strict=True)
    run = gather(results)
    return run, commit(job, folder, last, run.steps[-1][3], shards, generation)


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


@pytest.mark.parametrize("precision", ["fp32", "bf16"])
def test_a_writer_held_up_for_three_steps_saves_the_step_asked_for(tmp_path, precision):
    job = job_of(*llama(), precision=precision)
    _, checkpoint = train_and_save(job, layout_of([2, 1]), str(tmp_path), range(1, 3), delay=3)
    loaded = on_workers(job, layout_of([2], tp=2), lambda w: take_steps(w, []), checkpoint)
    assert gather(loaded).blocks == reference(job, 2).blocks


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
