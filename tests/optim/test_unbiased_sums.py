"""Integer sums against float64, on masked, shared, sparse and badly scaled gradients."""

import numpy as np
import pytest

import samebits
from samebits import nn
from samebits.arithmetic.tree import Span
from samebits.data.dataset import sample_order
from samebits.reference.trainer import Reference

WIDTH, IDS = 16, 200
SETTLED = 14  # the step by which the first quanta have grown to their usual size
OPTIMIZERS = [("adamw", 0), ("sgd", 0), ("muon", 0), ("muon", 1)]


class Bilinear(nn.Module):
    """Its weights hardly move, so its gradients follow from the rows alone. Its loss isn't 0."""

    def __init__(self):
        self.layer = nn.Linear(WIDTH, WIDTH, bias=False)
        self.table = nn.Embedding(IDS, WIDTH, split=False)
        self.head = nn.Linear(WIDTH, WIDTH, bias=False).requires_grad_(False)

    def forward(self, batch):
        uses = zip(batch["x"].unbind(1), batch["y"].unbind(1), strict=True)
        total = sum((self.head(self.layer(x)) * y).sum(-1) for x, y in uses)
        return nn.Loss(1 + total + (self.table(batch["id"]) * batch["y"][:, 0]).sum(-1))


def rows(steps, leaves, uses=1, seed=0):
    random = np.random.default_rng(seed)
    x, y = random.normal(size=(2, steps, leaves, uses, 4, WIDTH)).astype(np.float32)
    return {"x": x, "y": y, "id": random.integers(0, IDS, (steps, leaves, 4))}


def exact(data):
    """Each step's gradients in float64."""
    x, y = np.float64(data["x"]), np.float64(data["y"])
    table = np.zeros((len(x), IDS, WIDTH))
    np.add.at(table, (np.arange(len(x))[:, None, None], data["id"]), y[:, :, 0])
    return {"layer.weight": np.einsum("sluto,sluti->soi", y, x), "table.weight": table}


def summed(data, kind="adamw", delay=0, seed=0):
    """Each step's gradients, as a run with integer sums has them."""
    steps, leaves = data["x"].shape[:2]
    places = np.argsort(sample_order(steps * leaves, seed, Span(0, steps * leaves)))
    in_order = {name: x.reshape(-1, *x.shape[2:])[places] for name, x in data.items()}
    train = samebits.Train(steps, leaves, seed=seed, gradients="integer", delay=delay)
    weights = {name: np.eye(*x.shape) for name, x in Bilinear().named_parameters()}
    optimizer = samebits.Optimizer(kind, lr=1e-6, weight_decay=0)
    found = {"layer.weight": [], "table.weight": []}

    class Watched(Reference):
        def gradients(self, step):
            loss, count, gradients = super().gradients(step)
            for name, gradient in gradients.items():
                found[name].append(gradient.copy())
            return loss, count, gradients

    reference = Watched(samebits.Job(Bilinear(), in_order, train, optimizer, weights=weights))
    for _ in range(steps):
        reference.step()
    return {name: np.stack(each) for name, each in found.items()}


def norms(x):
    return np.linalg.norm(x, axis=(1, 2))


@pytest.mark.parametrize("seed", range(12))
def test_the_error_is_small_and_leans_no_way_whichever_terms_are_zero(seed):
    random = np.random.default_rng(seed)
    leaves, uses = [(4, 2), (64, 1), (3, 5), (16, 2)][seed % 4]
    data = rows(SETTLED + 40, leaves, uses, seed)
    every = np.arange(leaves)
    masked = [every < 0, every >= leaves // 2, random.permutation(leaves) < leaves // 2][seed % 3]
    data["y"][:, masked] = 0
    wanted = exact(data)["layer.weight"][SETTLED:]
    kind, delay = OPTIMIZERS[seed // 3]
    error = summed(data, kind, delay, seed)["layer.weight"][SETTLED:] - wanted
    shares = norms(error) / norms(wanted)
    assert shares.mean() < 0.08 and shares.max() < 0.15
    leanings = error.mean((1, 2))
    assert abs(leanings.mean()) < 4 * leanings.std() / np.sqrt(len(leanings))


@pytest.mark.parametrize(("kind", "delay"), OPTIMIZERS)
@pytest.mark.parametrize("penalty", [0, 1e-4, 1e-9])
def test_a_rare_large_gradient_arrives_whole(penalty, kind, delay):
    data = rows(60, 8)
    rewarded = np.arange(60) % 12 == 0
    data["y"][~rewarded] *= penalty
    found, wanted = summed(data, kind, delay), exact(data)
    for name in found:
        shares = norms((found[name] - wanted[name])[rewarded]) / norms(wanted[name][rewarded])
        assert shares.max() < 0.1, name


@pytest.mark.parametrize("size", [1e-2, 1e-3, 1e-4, 1e-5])
def test_adamw_gets_the_gradient_of_a_small_input(size):
    data = rows(SETTLED + 20, 4)
    data["x"][..., -1] *= size
    found, wanted = (each(data)["layer.weight"][SETTLED:, :, -1] for each in (summed, exact))
    assert np.corrcoef(found.ravel(), wanted.ravel())[0, 1] > 0.75


@pytest.mark.parametrize(("kind", "delay"), OPTIMIZERS)
def test_the_quanta_follow_a_gradient_that_shrinks_for_good(kind, delay):
    data = rows(SETTLED + 30, 16)
    data["y"][SETTLED:] *= 1e-3
    found, wanted = summed(data, kind, delay), exact(data)
    for name in found:
        assert (norms(found[name] - wanted[name]) / norms(wanted[name]))[-8:].max() < 0.15, name


def test_the_quanta_find_a_gradient_that_drops_far_under_them():
    data = rows(600, 4)
    data["y"][SETTLED:] *= 1e-7
    found, wanted = (each(data)["layer.weight"][-10:] for each in (summed, exact))
    assert (norms(found - wanted) / norms(wanted)).max() < 0.15


def test_a_gradient_arrives_whole_after_a_long_time_without_any():
    data = rows(1200, 2)
    data["y"][SETTLED:-1] = 0
    found, wanted = (each(data)["layer.weight"][-1:] for each in (summed, exact))
    assert norms(found - wanted) < 0.15 * norms(wanted)


def test_the_quanta_find_one_parameters_gradient_that_drops_far_under_the_others():
    data = rows(600, 4)
    data["x"][SETTLED:] *= 1e-7
    found, wanted = (each(data)["layer.weight"][-10:] for each in (summed, exact))
    assert (norms(found - wanted) / norms(wanted)).max() < 0.15


@pytest.mark.parametrize(("kind", "delay"), OPTIMIZERS)
@pytest.mark.parametrize("drop", [1e-3, 1e-5, 1e-12])
def test_a_sudden_drop_is_followed_at_once(drop, kind, delay):
    data = rows(SETTLED + 10, 4)
    data["y"][SETTLED:] *= drop
    found, wanted = summed(data, kind, delay), exact(data)
    for name in found:
        shares = norms(found[name] - wanted[name]) / norms(wanted[name])
        assert shares[SETTLED:].max() < 0.15, name


@pytest.mark.parametrize(("kind", "delay"), OPTIMIZERS)
def test_only_the_first_step_of_one_parameters_drop_is_noisy(kind, delay):
    data = rows(SETTLED + 10, 4)
    data["x"][SETTLED:] *= 1e-5
    found, wanted = summed(data, kind, delay)["layer.weight"], exact(data)["layer.weight"]
    assert (norms(found - wanted) / norms(wanted))[SETTLED + 1 + delay :].max() < 0.15


def test_a_burst_without_precedent_arrives_whole():
    data = rows(SETTLED + 1, 64)
    data["y"][-1] *= 1e8
    found, wanted = (each(data)["layer.weight"][-1:] for each in (summed, exact))
    assert norms(found - wanted) < 0.15 * norms(wanted)


@pytest.mark.parametrize(("kind", "delay"), OPTIMIZERS)
def test_uses_that_have_long_cancelled_still_have_room(kind, delay):
    data = rows(80, 4, uses=2)
    data["x"][:, :, 1], data["y"][:-1, :, 1] = data["x"][:, :, 0], -data["y"][:-1, :, 0]
    found, wanted = (each["layer.weight"][-1:] for each in (summed(data, kind, delay), exact(data)))
    assert norms(found - wanted) < 0.07 * norms(wanted)
