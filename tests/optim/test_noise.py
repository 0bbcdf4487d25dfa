"""A step whose integer sums are too noisy for any parameter is computed again."""

import pydoc_data.topics
from fractions import Fraction

import numpy as np
import pytest

import samebits
from samebits import nn
from samebits.models import LoRA
from samebits.models.llama import Llama, LlamaConfig
from samebits.optim import clipping, noise
from samebits.reference.trainer import Reference

SHOCK = 14


class Two(nn.Module):
    def __init__(self, width):
        self.steady, self.shaken = (nn.Linear(width, width, bias=False) for _ in range(2))
        self.out = nn.Linear(width, width, bias=False)  # Muon is for the layers before the last.

    def forward(self, batch):
        both = self.steady(batch["x"]) + self.shaken(batch["z"])
        return (both * batch["y"] + self.out(both) * 0.0).mean()


def errors_and_tries(shake, batch=16, width=32, kind="sgd", delay=0):
    """The loss is linear in the weights, so NumPy knows each step's gradient."""
    steps, random = SHOCK + 4, np.random.default_rng(0)
    data = dict(zip("xzy", random.normal(size=(3, steps * batch, width)), strict=True))
    train = samebits.Train(steps, batch, precision="fp32", gradients="integer", delay=delay)
    spec = samebits.Job(Two(width), data, train, samebits.Optimizer(kind)).spec
    rows = [spec.order(data["x"], spec.rows(step)) for step in range(1, steps + 1)]
    shake(data, rows[SHOCK - 1])
    trainer = Reference(samebits.Job(Two(width), data, train, samebits.Optimizer(kind)))
    errors, retried = [], {}
    for step, used in enumerate(rows, 1):
        found = trainer.gradients(step)[2]
        for name, field in {"steady.weight": "x", "shaken.weight": "z"}.items():
            exact = data["y"][used].T @ data[field][used]
            errors.append(np.linalg.norm(found[name] - exact) / np.linalg.norm(exact))
        if names := [key for key in trainer.step().metrics if key.startswith("retried/")]:
            retried[step] = names
    return max(errors), retried


@pytest.mark.parametrize("factor", [1 / 8, 1e-2, 1e-4, 1e-12])
@pytest.mark.parametrize(("kind", "delay"), [("sgd", 0), ("adamw", 0), ("muon", 1)])
def test_one_parameters_drop_leaves_its_gradient_precise(kind, delay, factor):
    def drop(data, rows):
        data["z"][rows] *= factor

    error, retried = errors_and_tries(drop, kind=kind, delay=delay)
    assert error < 0.25 and retried[SHOCK] == ["retried/shaken.weight"]


@pytest.mark.slow
def test_so_does_one_outlying_row_among_thousands_of_leaves():
    def spike(data, rows):
        data["y"][rows[0]] *= 3000

    error, retried = errors_and_tries(spike, batch=4096, width=8)
    assert error < 0.25 and SHOCK + 1 in retried


@pytest.mark.slow
def test_one_large_value_hides_no_drop():
    def drop(data, rows):
        data["z"][rows] *= 0.01
        data["z"][rows[0], 0] = 16.0

    error, retried = errors_and_tries(drop, batch=1024)
    assert error < 0.25 and SHOCK in retried


@pytest.mark.slow
def test_a_deep_models_adapters_seldom_need_a_second_try():
    letters = np.frombuffer(pydoc_data.topics.topics["specialnames"].encode(), np.uint8)
    rows = letters[: 160 * 33].reshape(-1, 33).astype(np.int32)
    data = {"inputs": rows[:, :-1], "targets": rows[:, 1:]}
    model, train = (
        Llama(LlamaConfig(32, 24, 2, 64, 256)),
        samebits.Train(40, 4, gradients="integer"),
    )
    job = samebits.Job(model, data, train, samebits.Optimizer(lr=3e-3), lora=LoRA(rank=4))
    trainer = Reference(job)
    assert sum(bool(trainer.step().metrics) for _ in range(40)) <= 4


@pytest.mark.parametrize("width", [1, 2, 32])
def test_steady_gradients_get_no_second_try_although_a_few_values_cancel(width):
    assert errors_and_tries(lambda data, rows: None, width=width)[1] == {}


def test_any_division_of_the_rows_gives_the_same_noise():
    random = np.random.default_rng(1)
    sizes = np.float32(2.0 ** random.integers(-80, 70, 300))
    gradient = np.float32(random.integers(-9, 9, (300, 1))) * sizes[:, None]
    whole = noise.of_rows(gradient, sizes, 16)
    for cut in 1, 7, 299:
        parts = (noise.of_rows(gradient[x], sizes[x], 16) for x in (np.s_[:cut], np.s_[cut:]))
        assert noise.add(parts) == whole
    with np.errstate(over="ignore"):
        squares = np.minimum(gradient * gradient, np.finfo(np.float32).max)
    assert int(whole.gradient) == sum(map(Fraction, squares.ravel().tolist())) * clipping.UNITS


class Weighed(nn.Module):
    def __init__(self):
        self.layer = nn.Linear(8, 8, bias=False, init=0.0)

    def forward(self, batch):
        error = self.layer(batch["x"]) - batch["y"]
        return nn.Loss(error * error * batch["weight"])


def trained_on(x, weight):
    """A layer that learns to copy its inputs, with AdamW."""
    data = {"x": x, "y": x, "weight": np.tile(weight, (len(x), 1))}
    train = samebits.Train(60, 16, precision="fp32", gradients="integer")
    adamw = samebits.Optimizer("adamw", lr=0.1, eps=1e-30, weight_decay=0.0)
    trainer = Reference(samebits.Job(Weighed(), data, train, adamw))
    for _ in range(60):
        trainer.step()
    return trainer.arrays["layer.weight"]


@pytest.mark.parametrize("weight", [1e-4, 1e-9, 1e-12])
def test_a_row_with_a_far_smaller_gradient_than_the_others_learns(weight):
    x = np.random.default_rng(0).normal(size=(960, 8))
    weights, *_ = trained_on(x, [1.0] * 7 + [weight])
    assert weights[7, 7] == pytest.approx(1, abs=0.2)


@pytest.mark.parametrize(
    ("options", "expected"),
    [({}, False), ({"clip": 0}, True), ({"eps": 1e-12}, True), ({"kind": "sgd", "clip": 0}, False)],
)
def test_rows_get_their_own_floors_only_where_the_optimizer_would_move_them(options, expected):
    data = dict.fromkeys(("x", "y", "weight"), np.ones((16, 8)))
    train = samebits.Train(1, 16, gradients="integer")
    assert (
        samebits.Job(Weighed(), data, train, samebits.Optimizer(**options)).spec.own_floors
        is expected
    )


@pytest.mark.parametrize("tied", [False, True])
def test_tables_and_heads_keep_one_floor(tied):
    """A token that comes for the first time would have its step computed again."""
    data = dict.fromkeys(("inputs", "targets"), np.zeros((4, 8), np.int32))
    job = samebits.Job(Llama(LlamaConfig(16, 1, 2, 16, 32, tied=tied)), data, samebits.Train(1, 4))
    assert job.graph.by_class == {"embed.weight"} | (set() if tied else {"head.weight"})


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="A table's rows share one floor.")
def test_a_token_that_always_weighs_far_less_than_the_others_learns():
    class Table(nn.Module):
        def __init__(self):
            self.embed = nn.Embedding(2, 8)

        def forward(self, batch):
            error = self.embed(batch["ids"]) - 1
            return nn.Loss(error * error * batch["weight"])

    ids = np.tile(np.int32([0, 1]), (160, 1))
    data = {"ids": ids, "weight": np.where(ids, 1e-12, 1.0)[..., None]}
    train = samebits.Train(40, 4, precision="fp32", gradients="integer")
    adamw = samebits.Optimizer("adamw", lr=0.1, eps=1e-30, weight_decay=0.0)
    trainer = Reference(samebits.Job(Table(), data, train, adamw))
    for _ in range(40):
        trainer.step()
    assert trainer.arrays["embed.weight"][0][:, 0] == pytest.approx([1, 1], abs=0.3)


@pytest.mark.xfail(strict=True, reason="A weight with no gradient can't be told from a tiny one.")
def test_an_input_that_is_always_zero_leaves_the_quanta_coarse():
    x = np.random.default_rng(0).normal(size=(960, 8))
    usual, dead = (trained_on(each, [1.0] * 8)[-1] for each in (x, x * ([1] * 7 + [0])))
    assert np.median(dead[:7]) > np.median(usual[:7]) / 8
