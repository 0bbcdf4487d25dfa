"""Workers that leave out padding get the bits of the reference, which computes all of it."""

import numpy as np
import pytest

from samebits.config import Optimizer, Train
from samebits.job import Job
from samebits.models.gpt2 import GPT2, GPT2Config
from samebits.models.llama import Llama
from samebits.reference.trainer import Reference
from tests.training import harness
from tests.training.harness import job_of, layout_of, llama, reference

STEPS = range(1, 4)


def chats(seq, **changes):
    model, data = llama(seq, rows=24, heads=4, kv_heads=2, dim=32, **changes)
    ends = np.random.default_rng(1).integers(1, seq * 0.6, (24, 1))
    data["mask"] = (np.arange(seq) < ends) & (np.arange(seq) >= ends * 0.7)
    return model, data


def run_and_extents(job, layout, **options):
    def work(worker):
        return harness.take_steps(worker, STEPS), {key[-1] for key in worker._replica.programs.made}

    results, extents = zip(*harness.on_workers(job, layout, work, **options), strict=True)
    return harness.gather(results), set().union(*extents) - {None}


@pytest.mark.parametrize(
    ("train", "layout"),
    [
        ({"precision": "fp32"}, layout_of([2], micro_batch=1)),
        ({"precision": "bf16", "gradients": "bf16"}, layout_of([4], tp=4, micro_batch=2)),
        ({"precision": "int8", "leaf_rows": 2}, layout_of([1, 1], tp=2, micro_batch=1)),
        ({"precision": "int8", "gradients": "integer"}, layout_of([1, 1], micro_batch=1)),
        ({"gradients": "integer", "delay": 1}, layout_of([2, 2], tp=2, micro_batch=1)),
    ],
)
def test_shorter_passes_keep_every_bit(train, layout):
    optimizer = Optimizer(kind="muon") if "delay" in train else None
    job = job_of(*chats(384), optimizer, batch=6, **train)
    run, extents = run_and_extents(job, layout, spot_checks=0.5)
    assert run == reference(job, len(STEPS))
    assert len(extents) > 1


def test_a_rank_makes_few_programs_however_many_lengths_it_meets():
    job = job_of(*chats(384), batch=6)
    run, extents = run_and_extents(job, layout_of([2], tp=2, micro_batch=1))
    assert run == reference(job, len(STEPS)) and len(extents) == 8


class OnPairs(Llama):
    def forward(self, batch):
        return super().forward({name: x.flatten(0, 1) for name, x in batch.items()})


@pytest.mark.parametrize(
    ("precision", "seq", "dropout"), [("fp32", 100, 0), ("int8", 300, 0), ("bf16", 128, 0.2)]
)
def test_rows_of_several_sequences_keep_every_bit(precision, seq, dropout):
    model, data = chats(seq, dropout=dropout)
    pairs = {name: x.reshape(-1, 2, seq) for name, x in data.items()}
    job = job_of(OnPairs(model.config), pairs, batch=2, precision=precision)
    run, _ = run_and_extents(job, layout_of([1], micro_batch=1))
    assert run == reference(job, len(STEPS))


@pytest.mark.parametrize("hosts", [[2], [1, 1]])
def test_a_weight_that_overflows_only_in_the_padding_still_spoils_the_step(hosts):
    model, (_, data) = (
        GPT2(GPT2Config(dim=16, layers=1, heads=2, ffn=16, vocab=257, positions=64)),
        chats(64),
    )
    train = Train(steps=3, batch=4, precision="fp32", non_finite="skip")
    graph = Job(model, data, train).spec.graph
    weights = {info.name: np.full(info.real_shape, 0.1, np.float32) for info in graph.parameters}
    weights["positions.weight"][-1] = 3e38
    job = Job(model, data, train, weights=weights)
    run, extents = run_and_extents(job, layout_of(hosts, tp=2))
    assert (run.blocks, extents) == (reference(job, 0).blocks, set())
    assert run.blocks == reference(job, len(STEPS)).blocks


def test_held_out_losses_are_those_of_whole_rows():
    job = job_of(*chats(128), batch=4)

    def work(worker):
        return worker.evaluate(job.data, 3), len(worker._replica.programs._scorers)

    (scores, programs), _ = harness.on_workers(job, layout_of([2], tp=2, micro_batch=1), work)
    assert scores == Reference(job).evaluate(job.data, 3)
    assert programs > 1


def test_the_balancer_is_told_seconds_for_rows_of_equal_cost():
    model, data = chats(256)
    job = job_of(model, data, batch=4)

    def work(worker):
        batch, told = worker.job.batch, []
        mask = np.arange(256) < (16, 256)[worker.rank]
        worker.job.batch = lambda step, leaves: {**batch(step, leaves), "mask": mask[None]}
        if balancer := worker.compute._rebalancing.balancer:
            balancer.observe = lambda compute, *_: told.append(compute)
        return worker.step(1).record.compute, told

    layout = layout_of([1, 1], micro_batch=1, stack_levels=3)
    (real, (told,)), _ = harness.on_workers(job, layout, work)
    assert told[0] / told[1] > 16 * real[0] / real[1]


def test_pipeline_stages_compute_the_padding():
    job = job_of(*chats(64, layers=2), batch=4, gradients="integer")
    run, extents = run_and_extents(job, harness.staged(job, [1, 1], [[0], [1]]))
    assert (run, extents) == (reference(job, len(STEPS)), set())
