"""Ranks say which weights they read, so that a host needn't hash all of them for each frame."""

from collections import Counter

import numpy as np
import pytest

from samebits.fleet.compute.rank import ComputeRank
from samebits.fleet.messages import TryId
from samebits.fleet.shape import Shape
from samebits.optim.quanta import FIRST_TRY
from samebits.runtime.weights import ReadCounts, read_between
from samebits.system.stacks import busy_stacks
from tests.fleet.compute.lone_host import after, on_a_host, reference_sums
from tests.fleet.compute.test_frames import JOBS


def spoil_all_other_weights():
    """A parameter has its values only during a call that is counted as reading it."""
    weights, true = {}, {}

    def run(rank, order, real=ComputeRank._run):
        weights.update(rank._copies[order.copy].weights)
        true.update({name: each.copy() for name, each in weights.items()})
        put(weights, is_true=False)
        result = real(rank, order)
        put(weights, is_true=True)
        return result

    def put(names, is_true):
        for name in names:
            weights[name].view(np.uint8)[...] = true[name].view(np.uint8) if is_true else 0x41

    def around(counts, call, names):
        return (lambda: (put(names, True), call(), put(names, False))) if names else call

    ComputeRank._run, ReadCounts.around = run, around


@pytest.mark.slow
@pytest.mark.parametrize("recompute", [0, 1.5])
@pytest.mark.parametrize("name", JOBS)
def test_no_read_goes_uncounted(name, recompute):
    job = JOBS[name]()

    def work(host):
        host.load(reference := after(job, 2))
        return host.sums(3), reference_sums(reference)[0]

    found, expected = on_a_host(job, Shape(recompute=recompute), work, spoil_all_other_weights)
    assert found == expected


def test_a_call_that_is_under_way_counts_at_each_look():
    counts, looks = np.zeros((2, 3), np.int64), []
    parameters = JOBS["tied"]().spec.graph.parameters[:3]
    look = lambda: looks.append(counts.copy())  # noqa: E731
    look()
    ReadCounts(parameters, counts[1]).around(lambda: (look(), look()), [parameters[2].name])()
    look()
    look()
    read = [np.flatnonzero(x).tolist() for x in map(read_between, looks, looks[1:])]
    assert read == [[2], [2], [2], []]


def test_a_look_at_every_frame_names_each_parameter_only_a_few_times():
    job = JOBS["deep"]()

    def work(host):
        host.load(after(job, 2))
        named, ends = Counter(), []
        on_frame = lambda *_: named.update(newly_read())  # noqa: E731
        newly_read = host.replicas.run(TryId(3, b""), FIRST_TRY, 0, 0, on_frame, ends.append)
        host.loop.run(lambda: ends)
        return named

    named = on_a_host(job, Shape(tp=2, recompute=1.01), work)
    assert named.keys() == {info.name for info in job.spec.graph.parameters}
    assert sum(named.values()) < 6 * len(named)


@pytest.mark.parametrize("rows", [(), (1,)], ids=["training", "held out"])
def test_a_pass_that_gives_no_frame_is_seen_to_move(rows):
    """Or the watchdog would take a long one for a hang."""
    job = JOBS["deep"]()

    def score_the_training_data():
        type(job).scored_sets = property(lambda _: {"eval": job.data})

    def work(host):
        host.load(after(job, 2))
        id, ends, seen = TryId(-3 if rows else 3, b""), [], []
        look = lambda _: seen.append(host.replicas._replicas[0].has_moved())  # noqa: E731
        idle = host.replicas.moving()
        host.replicas.run(id, FIRST_TRY, 0, 0, print, ends.append, None, look, rows, (), False)
        host.loop.run(lambda: ends)
        return idle, seen, "in serve" in busy_stacks()

    shape = Shape(has_sum=True)
    assert on_a_host(job, shape, work, score_the_training_data) == (set(), [True], False)
