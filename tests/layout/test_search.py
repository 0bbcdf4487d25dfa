"""The stages that are found for the 2B model on 16 hosts, and the step that they are given."""

import random
from functools import cache
from pathlib import Path

import pytest
from hypothesis import given
from hypothesis import strategies as st
from msgspec.structs import replace

from samebits.arithmetic import tree
from samebits.arithmetic.tree import Span
from samebits.job import resolve
from samebits.layout.assignment import BatchAssignment
from samebits.layout.costs import CostModel
from samebits.layout.search import Room, even_stages, fastest
from samebits.layout.stages import MOST_LANES, SPARE_LEVELS, Stage, by_replica, pipelines
from samebits.layout.timing import Speeds, Workload, predict
from tests.layout.test_assignment import layouts
from tests.training.harness import layout_of

TARGET = Path(__file__).parents[2] / "benchmarks" / "target.toml"
BYTE = 8 / 2.4e9


@cache
def target(batch):
    overrides = [f"train.batch={batch}", "train.precision=bf16", "train.gradients=bf16"]
    return resolve(TARGET, overrides)[0].draft


def workload(layout, leaves, segments=8, gradient=0.0):
    edges = [at / segments for at in range(segments + 1)]
    gradients = [gradient * edge for edge in edges]
    return Workload(layout, leaves, 10, edges, gradients, [0.0] * len(edges), 0, 0, 0, 1 / 3)


@pytest.mark.parametrize(
    ("paces", "batch", "micro_batch"),
    [
        ([24] + [12] * 15, 48, 3),
        ([12] * 15, 48, 3),
        ([12] * 15, 48, 2),
        ([10 + 8 * random.Random(host).random() ** 2 for host in range(16)], 64, 2),
    ],
    ids=["half speed", "a host lost", "a host lost, smaller passes", "all different"],
)
def test_the_target_ends_within_a_tenth_of_the_ideal(paces, batch, micro_batch):
    layout = layout_of([8] * len(paces), 8, micro_batch, replica_bytes=20 << 30)
    costs, speeds = CostModel(target(batch), layout), Speeds(tuple(paces), BYTE)
    work, ideal = costs.workload(), batch / sum(1 / pace for pace in paces)
    stages, seconds = fastest(work, costs.room(), speeds)
    assert ideal < seconds < 1.1 * ideal
    assert predict(work, even_stages(work), speeds).seconds > 1.25 * ideal
    assert all(costs.room().holds(work, own) for own in by_replica(stages).values())


def test_handing_over_layers_adds_no_gradient_bytes():
    costs = CostModel(target(48), layout_of([8] * 16, 8, 3, replica_bytes=20 << 30))
    work, speeds = costs.workload(), Speeds((24,) + (12,) * 15, BYTE)
    stages, _ = fastest(work, costs.room(), speeds)
    whole = work.gradients[-1] * len({stage.leaves for stage in stages}) + 16 * work.weights
    assert pipelines(stages)
    assert sum(predict(work, stages, speeds).sent.values()) == pytest.approx(whole)


def test_a_pipeline_is_timed_by_its_waits():
    work, speeds = workload(layout_of([1, 1]), 2, segments=2), Speeds((6, 12), 0)

    def seconds(lanes):
        stages = [
            Stage(Span(0, 2), Span(1, 2), 0, 1, lanes),
            Stage(Span(0, 2), Span(0, 1), 1, 1, 1),
        ]
        return predict(work, stages, speeds).seconds

    assert seconds(1) == pytest.approx(2 * (1 + 6 + 2), abs=0.01)
    assert seconds(2) == pytest.approx(1 + 6 + 6 + 2, abs=0.01)


def test_only_the_last_backward_pass_hides_the_link():
    def seconds(micro_batch):
        work = workload(layout_of([1, 1], micro_batch=micro_batch), 6, gradient=10)
        return predict(work, even_stages(work), Speeds((6, 6), 1)).seconds

    assert [seconds(size) for size in (1, 2, 3)] == pytest.approx([18 + 6, 18 + 2, 18])


def test_a_giver_s_open_passes_hide_the_link_together():
    work = workload(layout_of([1, 1]), 4, segments=2, gradient=16)

    def exposed(lanes):
        rows = Span(0, 4)
        stages = [Stage(rows, Span(1, 2), 0, 1, lanes), Stage(rows, Span(0, 1), 1, 1, 1)]
        slow, free = (predict(work, stages, Speeds((6, 0), byte)).ends[0] for byte in (1, 0))
        return slow - free

    assert [exposed(lanes) for lanes in (1, 2, 4)] == pytest.approx([6, 4, 0], abs=0.01)


def test_without_cuts_whole_rows_move_and_without_memory_nothing_does():
    layout, speeds = layout_of([1] * 4, replica_bytes=100), Speeds((1, 1, 2, 1), 0)
    stages, seconds = fastest(workload(layout, 32, segments=1), Room(1, 0, 1), speeds)
    assert not pipelines(stages) and seconds == 10
    work = workload(replace(layout, replica_bytes=0), 32)
    assert fastest(work, Room(1, 0, 1), speeds) == (even_stages(work), 16)


@given(
    layouts(),
    st.integers(1, 80),
    st.integers(1, 12),
    st.lists(st.floats(0.1, 10), min_size=6, max_size=6),
    st.sampled_from([0, 0.1, 10]),
    st.integers(1, 30),
)
def test_whatever_is_found_can_run(layout, leaves, segments, paces, byte, memory):
    layout, root = replace(layout, replica_bytes=memory), Span(0, leaves)
    work = workload(layout, leaves, segments, gradient=1)
    stages, _ = fastest(work, Room(1, 0.1, 1), Speeds(tuple(paces[: len(layout.ranks)]), byte))
    for segment in range(segments):
        assert tree.merges(root, sorted(each.leaves for each in stages if each.has(segment)))
    for chain in pipelines(stages).values():
        assert len({each.replica for each in chain}) == len(chain) > 1
        assert len({each.micro_batch for each in chain}) == chain[-1].lanes == 1
    assert all(each.lanes or each.segments == work.segments for each in stages)
    assert all(sum(each.lanes for each in own) <= MOST_LANES for own in by_replica(stages).values())
    depth = BatchAssignment(layout, leaves, stages).depth()
    assert depth <= BatchAssignment.even(layout, leaves).depth() + SPARE_LEVELS
