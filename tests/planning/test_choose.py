from functools import cache
from pathlib import Path

import pytest
from hypothesis import given, settings
from hypothesis import strategies as st
from msgspec.structs import replace

from samebits.config import LayoutWishes
from samebits.errors import Refused
from samebits.job import resolve
from samebits.layout.layout import HostShape
from samebits.planning.choose import choose_layout
from samebits.planning.costs import CostModel
from tests.training.harness import job_of, llama

GIB = 1 << 30
ANYTHING = LayoutWishes()


@cache
def small():
    return job_of(*llama()).spec


@cache
def two_billion():
    shape = {"dim": 2560, "layers": 26, "heads": 32, "kv_heads": 8, "head_dim": 80, "ffn": 6912}
    model = llama(seq=2048, rows=2, vocab=49152, tied=False, dropout=0.0, **shape)
    return job_of(*model, batch=192, max_tp=16).spec


def hosts_of(*ranks, memory=8 * GIB):
    return [HostShape(count, count, memory) for count in ranks]


def test_wishes_are_granted():
    wishes = LayoutWishes(tp=3, threads=2, micro_batch=2, recompute=True, isa="plain")
    layout = choose_layout(small(), hosts_of(4, 2), wishes)
    assert (layout.ranks, layout.tp, layout.threads) == ((4, 2), 3, (2, 2))
    assert (layout.micro_batch, layout.recompute, layout.isa) == (2, True, "plain")


def test_a_degree_that_the_model_does_not_allow_is_refused():
    with pytest.raises(Refused, match="1, 2, 3, 4, 6, 8"):
        choose_layout(small(), hosts_of(5), LayoutWishes(tp=5))


def test_a_degree_that_the_ranks_do_not_allow_is_refused():
    with pytest.raises(Refused, match=r"6 ranks can't form groups of 4.*works here: 1, 2, 3, 6"):
        choose_layout(small(), hosts_of(3, 3), LayoutWishes(tp=4))


@pytest.mark.slow
@settings(max_examples=40)
@given(st.lists(st.integers(1, 9), min_size=1, max_size=5), st.sampled_from([None, 1, 3, 8]))
def test_a_resize_always_finds_a_layout(ranks, tp):
    layout = choose_layout(small(), hosts_of(*ranks), LayoutWishes(tp=tp), resizing=True)
    assert layout.size and layout.size % layout.tp == 0
    assert all(used <= offered for used, offered in zip(layout.ranks, ranks, strict=True))
    assert tp is None or tp > sum(ranks) or layout.tp == tp


@given(st.lists(st.integers(1, 9), min_size=1, max_size=3))
@settings(max_examples=20)
def test_a_job_starts_on_all_the_ranks_that_it_was_given(ranks):
    assert choose_layout(small(), hosts_of(*ranks), ANYTHING).ranks == tuple(ranks)


def test_one_host_saves_memory_with_small_passes_and_several_hide_transfers_behind_one():
    shape = {"dim": 256, "layers": 4, "heads": 8, "kv_heads": 8, "head_dim": 32, "ffn": 768}
    spec = job_of(*llama(seq=256, vocab=4096, **shape), batch=32).spec
    together, apart = (choose_layout(spec, hosts_of(*r), ANYTHING) for r in ([2], [1, 1]))
    assert together.tp == 1 and together.micro_batch <= 4
    assert apart.micro_batch == 16


def test_short_rows_share_a_pass_over_frozen_weights():
    config = Path(__file__).parents[2] / "benchmarks/shapes/layers.toml"
    changes = ["train.precision=int8-full", "lora.rank=8", "data.seq=512", "train.batch=4"]
    spec = resolve(config, changes)[0].draft
    assert choose_layout(spec, hosts_of(1, memory=64 * GIB), ANYTHING).micro_batch > 1


@pytest.mark.parametrize("precision", ["bf16", "int8"])
def test_one_host_takes_the_larger_group_that_is_as_fast_and_smaller(precision):
    config = Path(__file__).parents[2] / "benchmarks/shapes/gpt2.toml"
    spec = resolve(config, [f"train.precision={precision}"])[0].draft
    layout = choose_layout(spec, hosts_of(16, memory=64 * GIB), ANYTHING)
    assert (layout.tp, layout.micro_batch) == (4, 8)


@pytest.mark.slow
def test_the_target_cluster_fits_and_keeps_its_groups_inside_hosts():
    spec = two_billion()
    for hosts in 64, 63:
        layout = choose_layout(spec, hosts_of(*[16] * hosts, memory=64 * 10**9), ANYTHING)
        assert layout.ranks == (16,) * hosts and layout.tp > 1
        assert CostModel(spec, layout).memory(0).total < 64 * 10**9


@pytest.mark.slow
def test_less_memory_gives_a_leaner_layout_and_then_a_refusal():
    spec = two_billion()
    roomy = choose_layout(spec, hosts_of(16, memory=1024 * GIB), ANYTHING)
    needed = CostModel(spec, roomy).memory(0).total
    tight = choose_layout(spec, hosts_of(16, memory=int(needed / 0.95) - 2), ANYTHING)
    assert CostModel(spec, tight).memory(0).total < needed
    with pytest.raises(
        Refused, match=r"doesn't fit in memory.*host 1 needs .* and can use 7\.60 GiB"
    ):
        choose_layout(spec, [*hosts_of(16, memory=1024 * GIB), *hosts_of(16)], ANYTHING)


def test_between_hosts_the_largest_pass_is_taken_unless_it_fills_memory_to_the_brim():
    shape = {"dim": 256, "heads": 8, "kv_heads": 8, "head_dim": 32, "ffn": 704, "layers": 4}
    spec, wishes = job_of(*llama(seq=256, **shape), batch=32).spec, LayoutWishes(tp=1)
    roomy = choose_layout(spec, hosts_of(1, 1), wishes)
    assert roomy.micro_batch == 16
    needed = CostModel(spec, roomy).memory(0).total
    assert choose_layout(spec, hosts_of(1, 1, memory=needed + 1), wishes).micro_batch == 8


@cache
def target(batch, *more):
    settings = [f"train.batch={batch}", "train.precision=int8", "train.gradients=bf16", *more]
    return resolve(Path(__file__).parents[2] / "benchmarks/target.toml", settings)[0].draft


@pytest.mark.parametrize(("hosts", "ranks"), [(16, 8), (64, 16)])
def test_with_integer_sums_and_a_delay_the_target_fits_with_a_replica_on_each_host(hosts, ranks):
    spec = target(45, "train.gradients=integer", "train.delay=1", "optimizer.kind=muon")
    layout = choose_layout(spec, [HostShape(ranks, 8, 30 * GIB)] * hosts, ANYTHING)
    assert (layout.tp, layout.micro_batch, layout.recompute) == (ranks, 1, False)


@pytest.mark.parametrize(("gib", "ranks"), [(30, 8), (24, 0), (16, 0), (8, 0)])
def test_a_small_joiner_gets_ranks_only_if_that_slows_nobody(gib, ranks):
    spec, usual = target(48, "train.gradients=integer"), hosts_of(*[8] * 6, memory=40 * GIB)
    hosts = [*usual[:2], *hosts_of(8, memory=gib * GIB), *usual[2:]]
    layout = choose_layout(spec, hosts, ANYTHING, resizing=True)
    assert layout.ranks == (8, 8, ranks, 8, 8, 8, 8)
    assert (layout.tp, layout.recompute, layout.stages) == (8, False, ())


def test_one_whose_memory_is_ample_gets_its_ranks():
    hosts = [*hosts_of(2, memory=16 * GIB), *hosts_of(1, memory=8 * GIB)]
    assert choose_layout(small(), hosts, ANYTHING, resizing=True).ranks == (2, 1)


@pytest.mark.slow
def test_a_little_more_memory_does_not_buy_a_much_larger_layout_that_is_no_faster():
    for gib in 29, 33:
        hosts = hosts_of(*[8] * 15, memory=gib * GIB)
        layout = choose_layout(target(48), hosts, ANYTHING, resizing=True)
        assert (layout.tp, layout.micro_batch) == (8, 3)


@pytest.mark.parametrize("gib", [15.3, 15.4, 15.6, 17.6])
def test_all_that_a_host_may_take_fits_in_it(gib):
    layout = choose_layout(target(60), hosts_of(*[16] * 64, memory=int(gib * GIB)), ANYTHING)
    costs = CostModel(target(60), layout)
    assert costs.memory(0).total < 14.6 * GIB
    assert bool(layout.recompute) == (gib < 15.4)  # All activations fit from 15.32 GiB on.
    assert max(map(costs.most_memory, costs.hosts)) <= 0.95 * gib * GIB


def test_a_lone_hosts_replicas_work_in_waves_where_their_stacks_would_be_large():
    config = Path(__file__).parents[2] / "benchmarks/medium.toml"
    spec, wishes = resolve(config)[0].draft, LayoutWishes(tp=1, micro_batch=1)
    alone = choose_layout(spec, hosts_of(16, memory=64 * GIB), wishes)
    stacked = CostModel(spec, replace(alone, waves=False)).memory(0).total
    assert alone.waves and CostModel(spec, alone).memory(0).total < 0.75 * stacked
    assert not choose_layout(spec, hosts_of(4, 4, memory=64 * GIB), wishes).waves
    assert not choose_layout(small(), hosts_of(2), wishes).waves
