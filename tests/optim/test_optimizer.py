import math
from fractions import Fraction

import numpy as np
import pytest

from samebits.errors import NonFinite, Refused
from samebits.optim import clipping, optimizer, schedules
from tests.jobs import small_job


@pytest.mark.parametrize(
    ("kind", "rates"),
    [
        ("constant", {1: 0.25, 4: 1, 8: 1, 12: 1}),
        ("linear", {2: 0.5, 6: 0.775, 8: 0.55, 12: 0.1}),
        ("cosine", {4: 1, 6: 0.1 + 0.45 * (1 + math.sqrt(0.5)), 8: 0.55, 12: 0.1}),
    ],
)
def test_schedules(kind, rates):
    spec = small_job(schedule__kind=kind, optimizer__lr=1).spec
    assert {step: schedules.learning_rate(spec, step) for step in rates} == pytest.approx(rates)


def test_blocks_of_any_size_add_exactly():
    parts = [np.array([2.0**power], np.float32) for power in (60, 0, -70)]
    total = clipping.add_squares(map(clipping.squares, parts))
    assert Fraction(total, 2**149) == 2**120 + 1 + Fraction(1, 2**140)


def test_equal_blocks_in_one_call_have_the_squares_of_each_by_itself():
    gradient = np.random.default_rng(0).standard_normal((15, 37), np.float32)
    expected = clipping.add_squares(map(clipping.squares, np.split(gradient, 5)))
    assert clipping.squares_of_blocks(gradient, 5) == expected != clipping.squares(gradient)
    gradient[7, 3] = np.inf
    assert clipping.squares_of_blocks(gradient, 5) is None


@pytest.mark.parametrize("bad", [np.nan, np.inf, 1e30])
def test_one_bad_block_decides_the_step(bad):
    total = clipping.add_squares([1, clipping.squares(np.array([1, bad], np.float32)), 1])
    with pytest.raises(NonFinite, match="gradient of step 3"):
        optimizer.decide(small_job().spec, 3, 1.0, 2, total)
    skipped = optimizer.decide(small_job(train__non_finite="skip").spec, 3, 1.0, 2, total)
    assert (skipped.applies, skipped.loss, skipped.grad_norm) == (False, 0.5, None)


def test_a_batch_with_no_target_is_an_ordinary_step():
    decision = optimizer.decide(small_job().spec, 1, 0.0, 0, 0)
    assert (decision.applies, decision.loss, decision.grad_norm) == (True, None, 0.0)


def test_the_first_matching_group_sets_the_decay():
    groups = [{"match": "embed.*", "weight_decay": 0}, {"match": "*e*d.weight", "weight_decay": 2}]
    spec = small_job(optimizer__groups=groups).spec
    decay = {info.name: optimizer.weight_decay(spec, info) for info in spec.graph.parameters}
    names = ["embed.weight", "head.weight", "norm.weight", "blocks.0.mlp.up.weight"]
    assert [decay[name] for name in names] == [0, 2, 0, 0.1]


def test_a_group_that_matches_nothing_is_refused():
    with pytest.raises(Refused, match="'bais' matches no parameter"):
        small_job(optimizer__groups=[{"match": "bais", "weight_decay": 0}])
