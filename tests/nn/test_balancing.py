"""The balancing loss of each row, the routers' biases, and the metrics of the experts' loads."""

import numpy as np
import pytest

import samebits
from samebits import nn
from samebits.config import Optimizer
from samebits.errors import Refused
from samebits.models.llama import ExpertsConfig
from samebits.reference.plain.interpreter import Interpreter
from samebits.reference.trainer import Reference
from tests import needs
from tests.nn import harness
from tests.reference import plain
from tests.training.harness import job_of, layout_of, llama, reference, sharded

DIM, EXPERTS, CHOICES = 8, 6, 2
BIAS = "blocks.0.mlp.router.bias"
MUON = Optimizer("muon", lr=3e-3, clip=0.01)


class Weighted(nn.Module):
    def __init__(self, **options):
        self.first, self.router = nn.Linear(DIM, DIM), nn.Router(DIM, EXPERTS, CHOICES, **options)

    def forward(self, batch):
        routing = self.router(self.first(batch["x"]), batch.get("mask"))
        return nn.Loss(routing.weights[..., 0], batch.get("mask"))


def data(masked):
    rng = np.random.default_rng(0)
    mask = np.arange(30) < np.array([[30], [0], [7], [19]])
    return {"x": rng.standard_normal((4, 30, DIM), np.float32)} | ({"mask": mask} if masked else {})


@pytest.mark.parametrize("masked", [False, True])
def test_the_balancing_loss_has_the_gradient_of_its_formula_and_leaves_the_loss_alone(masked):
    torch = needs.module("torch")
    batch = data(masked)
    graph = harness.trace(Weighted(balancing_loss=0.3), batch, leaf_rows=2)
    weights = harness.random_weights(graph)
    ours = harness.run(graph, weights, batch)
    assert ours.bits() == plain.run(graph, weights, batch).bits()

    w = {k: torch.tensor(v, dtype=torch.float64, requires_grad=True) for k, v in weights.items()}
    x = torch.tensor(batch["x"]).double() @ w["first.weight"].T + w["first.bias"]
    mask, loss, term = torch.tensor(batch.get("mask", np.ones((4, 30), bool))), 0, 0
    for row, counted in zip((x @ w["router.scores.weight"].T).softmax(-1), mask, strict=True):
        if tokens := int(counted.sum()):
            best, chosen = row[counted].topk(CHOICES)
            shares = chosen.flatten().bincount(minlength=EXPERTS) / (CHOICES * tokens)
            loss += (best[:, 0] / best.sum(1)).sum()
            term += tokens * EXPERTS * (shares * row[counted].mean(0)).sum()
    (loss + 0.3 * term).backward()
    np.testing.assert_allclose(ours.loss, loss.item(), rtol=1e-5)
    for name, parameter in w.items():
        np.testing.assert_allclose(ours.gradients[name], parameter.grad, atol=1e-4)
    leaves = [{k: v[at : at + 2] for k, v in batch.items()} for at in (0, 2)]
    logged = [
        dict(Interpreter(graph, weights, 0).leaf(x).metrics)["balancing_loss"] for x in leaves
    ]
    np.testing.assert_allclose(np.sum(logged, (0, 1)), [term.item(), mask.sum()], rtol=1e-5)


def balanced_job(rule=None, seq=16, balancing_loss=0.01, bias_rate=0.01, **train):
    experts = ExpertsConfig(8, 2, 16, balancing_loss=balancing_loss, bias_rate=bias_rate)
    return job_of(*llama(seq, layers=2, heads=8, kv_heads=2, experts=experts), rule, **train)


RECIPES = {
    "tree": {},
    "bf16 tree": {"precision": "bf16", "gradients": "bf16"},
    "integer": {"gradients": "integer", "skip": (2,)},
    "delay": {"rule": MUON, "precision": "int8", "gradients": "integer", "delay": 1},
}


@pytest.mark.slow
@pytest.mark.parametrize("recipe", RECIPES)
def test_balancing_has_the_same_bits_in_every_layout(recipe):
    job = balanced_job(**RECIPES[recipe])
    expected = reference(job, 5)
    for layout in layout_of([3, 0, 1, 2], 2, 2), layout_of([4], 4, recompute=True):
        assert sharded(job, layout, range(1, 6)) == expected
    interpreted = Reference(job, plain=True)
    assert [interpreted.step().digest for _ in range(5)] == [x[-1] for x in expected.steps]


@pytest.mark.parametrize("recipe", ["tree", "integer", "delay"])
def test_a_bias_follows_the_exact_counts_of_the_whole_batch(recipe):
    job = balanced_job(**RECIPES[recipe])
    trainer = Reference(job)
    for step in range(1, 5):
        _, targets, gradients = trainer.gradients(step)
        counts, before = gradients[BIAS], trainer.arrays[BIAS][0].copy()
        assert (counts == counts.round()).all() and counts.sum() == 2 * targets
        record = trainer.step()
        change = 0 if record.skipped else np.sign(counts.mean() - counts) * np.float32(0.01)
        assert (trainer.arrays[BIAS][0] == before + change).all()
        assert record.metrics["busiest_expert/blocks.0"] == counts.max() / counts.mean()


@pytest.mark.parametrize("gradients", ["fp32", "integer"])
def test_counts_reach_neither_the_norm_nor_any_other_weight(gradients):
    """In step 1 the bias is zero, and so chooses as a router without one does."""
    trainers = [Reference(balanced_job(bias_rate=x, gradients=gradients)) for x in (0.0, 0.01)]
    without, biased = (trainer.step(norms=True) for trainer in trainers)
    assert (without.loss, without.grad_norm) == (biased.loss, biased.grad_norm)
    assert without.metrics.items() < biased.metrics.items()
    for name, state in trainers[0].arrays.items():
        assert [x.tobytes() for x in state] == [x.tobytes() for x in trainers[1].arrays[name]]


@pytest.mark.slow
@pytest.mark.parametrize("option", [{"balancing_loss": 0.1}, {"bias_rate": 0.002}])
def test_each_way_evens_out_the_loads(option):
    def busiest(**options):
        options = {"balancing_loss": 0.0, "bias_rate": 0.0} | options
        trainer = Reference(balanced_job(Optimizer(lr=3e-4), seq=64, **options))
        return np.mean([trainer.step().metrics["train/busiest_expert"] for _ in range(100)][-20:])

    assert busiest(**option) < 0.8 * busiest()


@pytest.mark.slow
def test_a_run_with_biases_resumes_at_another_size_replays_and_predicts(tmp_path):
    job = balanced_job(steps=24, **RECIPES["delay"])
    samebits.train(job, tmp_path, ranks=4, tp=2, hosts=2, until=5)
    samebits.train(job, tmp_path, ranks=3, until=9)
    trainer = Reference(job)
    for step in samebits.committed_steps(tmp_path):
        expected = trainer.step()
        assert (step.digest, step.metrics) == (expected.digest, expected.metrics)
    assert samebits.replay(tmp_path, data=job.data, ranks=2).ok
    assert samebits.state_dict(tmp_path)[BIAS].any()
    inputs = job.data.read(np.arange(2))["inputs"]
    assert samebits.predict(tmp_path, {"inputs": inputs}).shape == (2, 16, 257)
    assert len(samebits.score(tmp_path, job.data)) == len(job.data)


def test_a_mask_of_another_shape_is_refused():
    batch = data(masked=True)
    with pytest.raises(Refused, match=r"need a bool mask of shape \(4, 30\)"):
        harness.trace(Weighted(), batch | {"mask": batch["mask"][:, :1]})
