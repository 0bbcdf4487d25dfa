"""A host's frames, added up over the leaves, are the reference's integer sums."""

import numpy as np
import pytest
from msgspec.structs import replace

from samebits.fleet.compute import memory
from samebits.fleet.compute.orders import NO_LEAF
from samebits.fleet.shape import Shape
from samebits.models import LoRA
from samebits.models.gpt2 import GPT2, GPT2Config
from samebits.models.llama import ExpertsConfig
from samebits.optim import quanta, state_shards
from tests.fleet.compute.lone_host import after, job_of, on_a_host, reference_sums
from tests.training.harness import llama, tokens

EXPERTS = ExpertsConfig(count=12, choices=2, ffn=16, bias_rate=0.01, balancing_loss=0.01)


def padded_chats():
    model, data = llama(384, rows=24, heads=4, kv_heads=2, dim=32)
    ends = np.random.default_rng(1).integers(1, 230, (24, 1))
    data["mask"] = (np.arange(384) < ends) & (np.arange(384) >= ends * 0.7)
    return job_of(model, data)


def gpt2():
    config = GPT2Config(dim=16, layers=1, heads=4, ffn=16, vocab=257, positions=64)
    return job_of(GPT2(config), tokens(30, 8, 257), "bf16", leaf_rows=2, batch=4)


JOBS = {
    "tied": lambda: job_of(*llama(8)),
    "biases and positions": gpt2,
    "experts": lambda: job_of(*llama(4, experts=EXPERTS)),
    "deep": lambda: job_of(*llama(32, layers=6, experts=EXPERTS), batch=2),
    "lora": lambda: job_of(*llama(8), "bf16", LoRA(rank=4)),
    "padding": padded_chats,
    "a large output layer": lambda: job_of(*llama(8, vocab=70_000, tied=False), batch=2),
}


def cut_finely():
    """So that small matrices are rounded in several blocks, and shards end inside ranks' rows."""
    memory.MOST_ROUNDED, memory.RING_BYTES = 1000, 512
    state_shards.MOST_BLOCKS = 3


@pytest.mark.parametrize(
    ("name", "shape"),
    [
        ("tied", Shape(tp=1, replicas=2)),
        ("tied", Shape(tp=3, copies=1, recompute=1)),
        ("biases and positions", Shape(tp=2, replicas=2)),
        ("experts", Shape(tp=1, threads=2)),
        ("experts", Shape(tp=4, recompute=0.5)),
        ("deep", Shape(tp=2, recompute=1.5, attention_bytes=1 << 20)),
        ("deep", Shape(tp=1, recompute=1.5)),
        ("lora", Shape(tp=2)),
        ("padding", Shape(tp=2)),
        pytest.param("a large output layer", Shape(tp=1), marks=pytest.mark.slow),
        pytest.param("a large output layer", Shape(tp=4, recompute=1.01), marks=pytest.mark.slow),
    ],
)
@pytest.mark.parametrize("before", [dict, cut_finely])
def test_frames_add_up_to_the_sums_of_the_reference(name, shape, before):
    """Each leaf alone, all in one parcel, and a parcel that is cut short beside another."""
    job, shape = JOBS[name](), replace(shape, has_sum=True)
    first, *others = range(job.spec.graph.leaves)
    ways = None, [(first, *others)], [(*others[::-1], NO_LEAF), (first, NO_LEAF)]

    def work(host):
        found, expected, reference = [], [], after(job, 2)
        for copy in 0, shape.copies - 1:
            host.load(reference, copy)
            found += [host.sums(reference.steps + 1, copy=copy, parcels=way) for way in ways]
            expected += len(ways) * [reference_sums(reference)[0]]
            reference.step()
        return found, expected

    found, expected = on_a_host(job, shape, work, before)
    assert found == expected
    assert any(any(each) for each in found[0].sums.values())


@pytest.mark.parametrize("name", ["tied", "experts"])
def test_a_try_that_measures_and_the_second_try_both_give_the_sums_of_the_reference(name):
    job, parcels = JOBS[name](), [(0, 1), (2,)]

    def work(host):
        host.load(reference := after(job, 0))
        first = quanta.first_try(job.spec, 1)
        measured, summary = reference_sums(reference, first)
        second = quanta.next_try(job.spec, 1, summary)
        found = host.sums(1, first, parcels=parcels), host.sums(1, second, parcels=parcels)
        return found, (measured, reference_sums(reference, second)[0])

    found, expected = on_a_host(job, Shape(tp=2, has_sum=True), work)
    assert found == expected
    assert [any(any(x) for x in each.sums.values()) for each in found] == [False, True]


@pytest.mark.parametrize("flag", [quanta.SATURATED, quanta.NOT_FINITE])
def test_a_nan_or_a_term_over_the_cap_is_not_hidden_in_the_sums(flag):
    job = JOBS["tied"]()

    def work(host):
        reference = after(job, 2)
        name = job.spec.graph.uses[-2].parameter
        if flag == quanta.SATURATED:
            reference.arrays[name][-1][-1] = quanta.LEAST
        else:
            reference.weights_read[name][-1] = np.nan
        host.load(reference)
        together = host.sums(3, parcels=[(0, 1, 2)])
        return host.sums(3), together, reference_sums(reference)[0]

    found, together, expected = on_a_host(job, Shape(tp=2, has_sum=True), work)
    assert found[:2] == together[:2] == expected[:2]
    assert any(raised & flag for raised in found.flags.values())


def test_an_embedding_sends_only_its_touched_rows_but_a_frame_for_every_shard():
    job = job_of(*llama(4, vocab=30_000, tied=False), batch=1)
    (use,) = (at for at, use in enumerate(job.spec.graph.uses) if use.sparse)

    def work(host):
        host.load(after(job, 2))
        frames, _ = host.run(3)
        sizes = [len(payload) for frame, payload in frames if frame.terms == ((0, use),)]
        return sizes, sum(use in shard.uses for shard in host.shards)

    sizes, shards = on_a_host(job, Shape(tp=2), work, cut_finely)
    assert len(sizes) == shards > 8
    assert 0 in sizes and 0 < sum(sizes) < 2000


def test_no_rank_has_room_for_a_whole_layer_of_experts(monkeypatch):
    monkeypatch.setattr(memory, "MOST_ROUNDED", 1000)
    graph = job_of(*llama(4, experts=ExpertsConfig(count=96, choices=2, ffn=512))).spec.graph
    assert max(memory.scratch_values(graph, 1)) < 96 * 512 * 16 // 4
