from functools import cache

import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from samebits.api.plan import plan
from samebits.config import LayoutWishes, Optimizer
from samebits.errors import Refused
from samebits.job import resolve
from samebits.layout.layout import HostShape
from samebits.planning.choose import choose_layout
from samebits.planning.costs import CostModel
from samebits.planning.moves import Earlier
from samebits.planning.overhead import HEADROOM
from samebits.planning.ranking import simulated_seconds
from samebits.planning.slots import fitted, slot_limits
from tests.jobs import ROOT
from tests.planning.test_choose import ANYTHING, GIB, hosts_of
from tests.training.harness import job_of, llama


@cache
def small():
    return job_of(*llama(layers=3), gradients="integer").spec


@cache
def nine_billion(gradients="integer", seq=2048, batch=192, precision="int8"):
    shape = {"dim": 4096, "layers": 36, "heads": 32, "kv_heads": 8, "head_dim": 128, "ffn": 14336}
    model = llama(seq=seq, rows=2, vocab=128256, tied=False, dropout=0.0, **shape)
    delay = int(gradients == "integer")
    train = {"batch": batch, "precision": precision, "gradients": gradients, "delay": delay}
    return job_of(*model, Optimizer("muon"), **train)


def test_a_job_that_fits_has_no_stages():
    assert choose_layout(small(), hosts_of(2, 2, 2), ANYTHING).stages == ()


@settings(max_examples=25, deadline=None)
@given(st.lists(st.integers(1, 9), min_size=1, max_size=6), st.integers(2, 5))
def test_a_resize_has_the_wished_stages_if_it_has_the_hosts(ranks, count):
    layout = choose_layout(small(), hosts_of(*ranks), LayoutWishes(stages=count), resizing=True)
    assert len(layout.stages) == (count if len(ranks) >= count else 0)
    if layout.stages:
        in_stages = sorted(host for stage in layout.stages for host in stage.hosts)
        assert in_stages == [host for host, used in enumerate(layout.ranks) if used]
        assert all(stage.hosts for stage in layout.stages)
        assert all(map(layout.groups_fit_on, in_stages)) and layout.size >= 0.9 * sum(ranks)


def test_a_stage_with_more_hosts_gets_more_of_the_model():
    spec = job_of(*llama(layers=9), gradients="integer").spec
    layout = choose_layout(spec, hosts_of(1, 1, 1), LayoutWishes(stages=2))
    by_hosts = {len(each.hosts): len(each.segment.uses) for each in CostModel(spec, layout).stages}
    assert 1.5 < by_hosts[2] / by_hosts[1] < 3


@pytest.mark.slow
def test_nine_billion_parameters_fit_on_hosts_of_32_gib_and_few_stages_recompute():
    found = plan(nine_billion(), hosts=64, cores=8, memory=31, overrides={"checkpoint.sums": False})
    for situation, hosts in (found.now, 64), (found.after_loss, 63):
        layout = situation.layout
        assert layout.tp == 8 and sum(len(stage.hosts) for stage in layout.stages) == hosts
        assert situation.most_memory <= 31 * GIB * (1 - HEADROOM)
        assert sum(stage.recompute for stage in layout.stages) < len(layout.stages) / 4
        assert situation.compute_seconds < situation.step_seconds < 1.5 * situation.compute_seconds
        assert max(stage.parameters for stage in situation.stages) < found.parameters / 3


@pytest.mark.slow
def test_hosts_of_unequal_memory_all_get_a_stage_that_they_can_hold():
    spec = nine_billion().spec
    hosts = [HostShape(8, 8, memory * GIB) for memory in (20, 62, 31) * 12]
    layout = choose_layout(spec, hosts, ANYTHING)
    costs = CostModel(spec, layout)
    assert layout.stages and layout.ranks == (8,) * 36
    assert all(costs.most_memory(at) <= host.memory for at, host in enumerate(hosts))


@pytest.mark.slow
def test_a_refusal_says_that_integer_sums_allow_stages():
    with pytest.raises(Refused, match=r'With train.gradients = "integer", each host can hold only'):
        choose_layout(nine_billion("fp32").spec, hosts_of(*[8] * 8, memory=31 * GIB), ANYTHING)


def test_hosts_keep_their_stages_when_one_is_replaced_by_its_like():
    def stages(*memories):
        hosts = [HostShape(1, 1, int(memory * GIB)) for memory in memories]
        return choose_layout(small(), hosts, LayoutWishes(stages=3), resizing=True).stages

    assert stages(31.2, 31, 30.8, 31.1, 30.9, 31) == stages(30.5, 31, 30.8, 31.1, 30.9, 31)


def test_a_small_host_keeps_its_ranks_if_the_wished_stages_need_it_or_it_speeds_them_up():
    model = llama(seq=256, layers=9, dim=768, head_dim=32, ffn=3072)
    spec, wishes = job_of(*model, gradients="integer", batch=48).spec, LayoutWishes(stages=2, tp=1)
    small_host, large = HostShape(1, 1, 4 * GIB), HostShape(2, 2, 8 * GIB)
    for hosts in [small_host, large], [small_host, large, large]:
        layout = choose_layout(spec, hosts, wishes, resizing=True)
        assert len(layout.stages) == 2 and all(layout.ranks)


@pytest.mark.slow
def test_hosts_that_cannot_hold_a_replica_for_each_tp_group_get_threads_instead():
    hosts = [HostShape(64, 64, 31 * GIB)] * 24
    layout = choose_layout(nine_billion().spec, hosts, LayoutWishes(tp=8, stages=12))
    assert (set(layout.ranks), set(layout.threads)) == ({8}, {8})


@pytest.mark.slow
def test_the_chosen_stages_are_as_fast_by_plan_as_those_that_a_user_would_ask_for():
    spec = nine_billion(seq=8192, batch=128, precision="int8-full").spec
    hosts = [HostShape(8, 8, int(30.5 * GIB))] * 64

    def seconds(stages):
        layout = choose_layout(spec, hosts, LayoutWishes(stages=stages, link_gbit=2.4))
        return simulated_seconds(CostModel(spec, layout), 2.4)

    assert seconds(None) <= seconds(8)


@pytest.mark.slow
def test_a_host_that_stages_would_leave_out_too_is_no_reason_for_slower_stages():
    model = llama(seq=2048, layers=4, dim=1024, heads=8, kv_heads=8, head_dim=128, ffn=4096)
    spec = job_of(*model, gradients="integer", batch=3).spec
    roomy = choose_layout(spec, hosts_of(8, 8, 8, memory=64 * GIB), LayoutWishes(tp=8))
    hosts = hosts_of(8, 8, 8, 1, memory=int(1.1 * CostModel(spec, roomy).memory(0).total))
    layout = choose_layout(spec, hosts, ANYTHING)
    assert (layout.ranks, layout.stages) == ((8, 8, 8, 0), ())


@pytest.mark.slow
def test_long_rows_get_one_replica_a_host_where_two_would_fit_but_be_slower():
    long_rows = {"data.seq": 16384, "train.batch": 128}
    job, _ = resolve(ROOT / "benchmarks" / "nine_billion.toml", long_rows)
    spec, hosts = job.draft, [HostShape(32, 32, 64 * GIB)] * 64
    layout = choose_layout(spec, hosts, ANYTHING)
    assert (set(layout.ranks), set(layout.threads)) == ({16}, {2})
    earlier = Earlier(layout, tuple(range(63)))
    later = choose_layout(spec, hosts[1:], ANYTHING, resizing=True, earlier=earlier)
    assert set(later.ranks) == {16}


def test_a_stage_does_not_recompute_at_a_level_that_keeps_more_than_none():
    model = llama(seq=256, layers=8, dim=256, heads=2, kv_heads=2, head_dim=128, ffn=896, dropout=0)
    spec = job_of(*model, gradients="integer", precision="int8-full").spec
    costs = CostModel(spec, choose_layout(spec, hosts_of(1, 1), LayoutWishes(stages=2)))
    first, last = costs.stages
    needed, _ = slot_limits(spec, [1, 1])
    none, cheap_values, products = (
        costs.with_slots([first._replace(slots=needed, recompute=level), last])
        for level in (0.0, 0.25, 0.5)
    )
    usable = none.memory(0).total + 100
    assert products.memory(0).total < usable < cheap_values.memory(0).total
    chosen = fitted(spec, products.layout, [usable, 99 * GIB], None, products.layout.stages)
    assert chosen.layout.stages[0].recompute == 0
