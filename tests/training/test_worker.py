"""Real processes in many layouts, each equal to the reference byte for byte."""

import time
from functools import cache

import numpy as np
import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from samebits.arithmetic import oracle
from samebits.config import Optimizer
from samebits.data import as_dataset
from samebits.errors import Refused, SamebitsError
from samebits.models.gpt2 import GPT2, GPT2Config
from samebits.reference.trainer import Reference
from samebits.training import spawn
from samebits.training.host_memory import HostMemory
from samebits.training.local import run_steps
from samebits.training.worker import Worker
from samebits.zero.tree import reduce_scatter
from samebits.zero.tree.reduce_scatter import ReduceScatter
from tests.arithmetic.machine import INSTRUCTION_SETS
from tests.training.harness import (
    gather,
    job_of,
    layout_of,
    llama,
    on_workers,
    reference,
    sharded,
    take_steps,
    tokens,
)

STEPS = 300
MATRIX = {
    "one rank": layout_of([1]),
    "2 replicas, 2 threads": layout_of([2], threads=2, micro_batch=4),
    "3 replicas on 2 hosts": layout_of([2, 1], micro_batch=2),
    "5 replicas": layout_of([5]),
    "7 replicas on 3 hosts": layout_of([3, 2, 2], micro_batch=1),
    "TP 2 x 3 replicas, recomputing": layout_of([6], tp=2, recompute=True),
    "TP 2 across hosts": layout_of([1, 1], tp=2),
    "TP 3 x 2 replicas on 2 hosts": layout_of([3, 3], tp=3, micro_batch=3),
    "TP 4, 3 threads": layout_of([4], tp=4, threads=3),
    "TP 8": layout_of([8], tp=8),
}


@cache
def long_run(precision):
    job = job_of(*llama(), precision=precision)
    return job, reference(job, STEPS)


@pytest.mark.slow
@pytest.mark.parametrize("layout", MATRIX.values(), ids=MATRIX)
@pytest.mark.parametrize("precision", ["fp32", "bf16"])
def test_300_steps_equal_the_reference(precision, layout):
    job, expected = long_run(precision)
    assert all(norm > job.spec.optimizer.clip for _, norm, _, _ in expected.steps)
    assert sharded(job, layout, range(1, STEPS + 1)) == expected


@pytest.mark.slow
@pytest.mark.parametrize("isa", INSTRUCTION_SETS[1:])
@pytest.mark.parametrize("precision", ["fp32", "bf16"])
def test_300_steps_are_equal_on_every_instruction_set(precision, isa):
    job, expected = long_run(precision)
    assert sharded(job, layout_of([2], tp=2, isa=isa), range(1, STEPS + 1)) == expected


@pytest.mark.slow
@pytest.mark.parametrize(
    "layout",
    [
        layout_of([13]),
        layout_of([5, 5, 5]),
        layout_of([1, 0, 2]),
        layout_of([3, 2, 4, 1, 2], tp=4, micro_batch=2),
        layout_of([5, 3], tp=8),
        layout_of([1, 7, 2], tp=2),
    ],
    ids=lambda layout: f"{layout.ranks} TP {layout.tp}",
)
def test_awkward_layouts(layout):
    job = job_of(*llama(layers=2, tied=False, qkv_bias=True), precision="bf16")
    assert sharded(job, layout, range(1, 5)) == reference(job, 4)


@st.composite
def cases(draw):
    tp = draw(st.sampled_from([1, 1, 2, 3, 4]))
    replicas = draw(st.integers(1, 7 // tp + 1))
    cuts = sorted(draw(st.lists(st.integers(0, tp * replicas), max_size=3)))
    layout = layout_of(
        np.diff([0, *cuts, tp * replicas]).tolist(),
        tp,
        micro_batch=draw(st.integers(1, 6)),
        recompute=draw(st.booleans()),
    )
    heads, seq = tp * draw(st.integers(1, 2)), draw(st.integers(1, 9))
    shape = {
        "layers": draw(st.integers(1, 3)),
        "ffn": tp * draw(st.integers(1, 9)),
        "vocab": draw(st.integers(2, 300)),
        "tied": draw(st.booleans()),
        "dropout": draw(st.sampled_from([0.0, 0.2])),
    }
    if draw(st.booleans()):
        kv_heads = draw(st.sampled_from([1, heads]))
        dim = draw(st.integers(3, 40))
        model, data = llama(seq, dim=dim, heads=heads, kv_heads=kv_heads, head_dim=12, **shape)
    else:
        model = GPT2(GPT2Config(dim=3 * heads, heads=heads, positions=seq + 2, **shape))
        data = tokens(50, seq, shape["vocab"])
    leaf_rows = draw(st.integers(1, 2))
    job = job_of(
        model,
        data,
        Optimizer(kind=draw(st.sampled_from(["adamw", "sgd"]))),
        batch=leaf_rows * draw(st.integers(1, 19)),
        leaf_rows=leaf_rows,
        precision=draw(st.sampled_from(["fp32", "bf16"])),
    )
    return job, layout, draw(st.booleans())


@pytest.mark.slow
@pytest.mark.starts_first
@settings(max_examples=40)
@given(cases())
def test_random_shapes_and_layouts(case):
    job, layout, small_buckets = case
    assert sharded(job, layout, range(1, 4), small_buckets=small_buckets) == reference(job, 3)


@pytest.mark.slow
@pytest.mark.parametrize("layout", [layout_of([1, 3]), layout_of([2, 2], tp=2)], ids=str)
def test_frozen_parameters_keep_their_bytes(layout):
    model, data = llama(tied=False)
    for name, parameter in model.named_parameters():
        parameter.requires_grad = "mlp" in name
    job = job_of(model, data, precision="bf16")
    before, after = reference(job, 0).blocks, sharded(job, layout, range(1, 4))
    assert after == reference(job, 3)
    assert 0 < sum(before[id] != after.blocks[id] for id in before) < len(before)


@pytest.mark.slow
@pytest.mark.timeout(120)
def test_an_exception_in_the_gradient_thread_ends_a_backward_pass_that_waits_for_it():
    def break_the_exchange(worker, step):
        if worker.rank == 1:
            worker.compute._reduce_scatter.run = lambda *_: 1 // 0

    with pytest.raises(SamebitsError, match=r"(?s)^Rank 1 raised.*ZeroDivisionError"):
        sharded(job_of(*llama(layers=3), batch=2), layout_of([2]), [1], break_the_exchange)


@pytest.mark.slow
def test_backward_waits_for_a_slow_owner_before_it_reuses_the_ring():
    job = job_of(*llama(layers=3))

    def slow_owner(worker, step):
        if (worker.rank, step) == (1, 1):
            ship = ReduceScatter._ship_dense
            ReduceScatter._ship_dense = lambda *arguments: (time.sleep(0.02), ship(*arguments))

    assert sharded(job, layout_of([3]), range(1, 3), slow_owner) == reference(job, 2)


@pytest.mark.slow
def test_a_sum_in_rank_order_is_caught():
    """The comparison can fail: the same gradients, added from left to right, give other bytes."""
    job, layout = job_of(*llama(), batch=8), layout_of([4])

    def work(host, rank, memory, process):
        reduce_scatter._merges = lambda shipment: oracle.left_to_right(len(shipment.parts))
        worker = Worker(job, layout, memory, process)
        worker.state.initialize()
        return take_steps(worker, range(1, 4))

    planted = gather(spawn.run_ranks([4], lambda host: HostMemory(job.spec, layout, host), work))
    expected = reference(job, 3)
    assert planted.steps[0][0] == expected.steps[0][0]
    assert planted.steps[0][3] != expected.steps[0][3]
    assert planted.blocks != expected.blocks


@pytest.mark.slow
def test_the_norm_counts_every_element_once():
    job = job_of(*llama())
    _, count, gradients = Reference(job).gradients(1)
    norm = np.sqrt(sum(np.sum(each.astype(np.float64) ** 2) for each in gradients.values())) / count
    run = sharded(job, layout_of([4, 4], tp=4), range(1, 2))
    assert run.steps[0][1] == pytest.approx(norm, rel=1e-6)


@pytest.mark.slow
def test_flags_come_back_from_every_rank_to_every_rank():
    job = job_of(*llama())
    flags = on_workers(
        job, layout_of([2, 3]), lambda worker: worker.step(1, lambda: 1 << worker.rank).flags
    )
    assert flags == [0b11111] * 5


@pytest.mark.slow
def test_held_out_loss_is_the_same_in_every_layout_and_changes_no_training_bit():
    job = job_of(*llama())
    held_out = as_dataset(tokens(17, 4, 257, seed=1))

    def train(worker):
        losses = []
        evaluate = lambda worker, step: losses.append(worker.evaluate(held_out, 8)["loss"])  # noqa: E731
        return take_steps(worker, range(1, 4), evaluate), tuple(losses)

    seen = set()
    for layout in layout_of([1]), layout_of([3, 3], tp=2, micro_batch=2), layout_of([13]):
        results = on_workers(job, layout, train)
        assert gather([steps for steps, _ in results]) == reference(job, 3)
        seen |= {losses for _, losses in results}
    (losses,) = seen
    assert len(set(losses)) == 3
    assert losses[0] == pytest.approx(np.log(257), rel=0.02)


@pytest.mark.slow
def test_run_steps_gives_the_reference_digests():
    job, seen = job_of(*llama()), []
    records = run_steps(job, layout_of([2, 2], tp=2), 3, on_step=seen.append)
    assert seen == records
    assert [record.digest for record in records] == [s[3] for s in reference(job, 3).steps]


@pytest.mark.slow
def test_a_rank_with_another_spec_is_refused_on_every_rank():
    jobs, layout = [job_of(*llama(), seed=seed) for seed in (0, 1)], layout_of([2, 2])

    def work(host, rank, memory, process):
        with pytest.raises(Refused) as refusal:
            Worker(jobs[host], layout, memory, process).state.initialize()
        return str(refusal.value)

    (message,) = set(
        spawn.run_ranks(layout.ranks, lambda host: HostMemory(jobs[host].spec, layout, host), work)
    )
    assert all(word in message for word in ("Rank 0", "rank 2", *(j.spec.hash[:16] for j in jobs)))


@pytest.mark.slow
def test_ranks_that_make_different_calls_are_told_both():
    job = job_of(*llama())

    def disagree(worker):
        return worker.close() if worker.rank else worker.evaluate(job.data, 1)

    with pytest.raises(Refused, match="Rank 0 is at the held-out loss, but rank 1 is at the end"):
        on_workers(job, layout_of([2]), disagree)


def test_flags_are_read_after_the_passes():
    def events_of(worker):
        events, passes = [], worker.compute.passes
        worker.compute.passes = lambda step: events.append("passes") or passes(step)
        worker.step(1, lambda: events.append("flags") or 0)
        return events

    assert on_workers(job_of(*llama()), layout_of([1]), events_of) == [["passes", "flags"]]
