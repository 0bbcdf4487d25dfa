"""PyTorch idioms that involve more than one operation: state around forward, and whole jobs."""

import random
import subprocess
import sys

import numpy as np
import pytest

import samebits
from samebits import nn
from samebits.errors import Refused
from samebits.models.llama import Llama, LlamaConfig
from tests import needs
from tests.nn import harness

BATCH = {"x": np.ones((4, 3), np.float32)}
MODULE_GENERATOR = np.random.default_rng(0)


class Distilled(nn.Module):
    def __init__(self, teach):
        self.student, self.teacher, self.teach = nn.Linear(3, 3), nn.Linear(3, 3), teach
        self.python, self.numpy = random.Random(0), np.random.RandomState(0)

    def forward(self, batch):
        return nn.mse_loss(self.student(batch["x"]), self.teach(self, batch["x"]))


def trained(teach):
    graph = harness.trace(Distilled(teach), BATCH)
    return {info.name.split(".")[0] for info in graph.parameters if info.trainable}


@pytest.mark.parametrize("mode", ["no_grad", "inference_mode"])
def test_what_pytorch_keeps_from_the_gradient_is_not_trained(mode):
    off = getattr(needs.module("torch"), mode)
    assert trained(off()(lambda model, x: model.teacher(x))) == {"student"}
    assert trained(off()(lambda model, x: x + model.teacher.bias[:])) == {"student"}


@pytest.mark.parametrize("mode", ["no_grad", "inference_mode"])
def test_a_job_that_is_made_with_gradients_off_still_trains(mode):
    torch = needs.module("torch")
    with getattr(torch, mode)():
        assert trained(lambda model, x: model.teacher(x)) == {"student", "teacher"}
        assert not torch.is_grad_enabled()


def _enclosed(generator):
    return lambda model, x: x * generator.random()


@pytest.mark.parametrize(
    ("teach", "source"),
    [
        (lambda model, x: x if random.random() < 0.5 else -x, "Python's random module"),
        (lambda model, x: x + np.random.randn(3), "np.random"),
        (lambda model, x: x + np.random.default_rng().random(3), "a generator without a seed"),
        (lambda model, x: x * random.SystemRandom().random(), "a generator without a seed"),
        (lambda model, x: x * model.python.gauss(), "python"),
        (lambda model, x: x * model.numpy.rand(), "numpy"),
        (lambda model, x: x * MODULE_GENERATOR.random(), "MODULE_GENERATOR"),
        (_enclosed(np.random.default_rng(0)), "generator"),
    ],
)
def test_a_draw_that_would_be_made_once_for_the_whole_run_is_refused(teach, source):
    with pytest.raises(Refused, match=f"drew random numbers from {source} in forward"):
        trained(teach)
    assert sys.getprofile() is None


def test_pytorchs_draws_are_refused():
    torch = needs.module("torch")
    generator = torch.Generator()
    with pytest.raises(Refused, match="drew random numbers from torch"):
        trained(lambda model, x: x + torch.randn(3))
    with pytest.raises(Refused, match="drew random numbers from generator"):
        trained(lambda model, x: x + torch.rand(3, generator=generator))


def test_a_generator_that_forward_seeds_gives_a_constant_as_it_would_at_every_step():
    assert trained(lambda model, x: x + np.random.default_rng(1).random(3)) == {"student"}


def test_a_counter_in_forward_is_refused_and_a_cache_is_not():
    def counting(model, x):
        model.step = vars(model).get("step", 0) + 1
        return x * min(1, model.step / 100)

    def caching(model, x):
        model.width = x.size(1)
        return x * model.width

    with pytest.raises(Refused, match=r"Distilled\.step changes each time"):
        trained(counting)
    assert trained(caching) == {"student"}


def test_freezing_a_layer_for_one_of_its_uses_is_refused():
    with pytest.raises(Refused, match=r"requires_grad of student\.weight changed"):
        trained(lambda model, x: model.student.requires_grad_(False)(x))


@pytest.mark.slow
def test_importing_pytorch_in_forward_is_no_draw():
    needs.module("torch")
    script = """
import samebits, numpy as np
class Model(samebits.nn.Linear):
    def forward(self, batch):
        import torch
        with torch.no_grad():
            y = batch["x"] @ self.weight
        return (y + self.bias).mean()
graph = samebits.Job(Model(3, 3), {"x": np.ones((4, 3))}, samebits.Train(1, 4)).graph
assert [info.trainable for info in graph.parameters] == [False, True]
"""
    subprocess.run([sys.executable, "-c", script], check=True)


def test_ignored_labels_teach_nothing_through_a_losss_values():
    class BySequence(nn.Embedding):
        def forward(self, batch):
            logits = super().forward(batch["ids"])
            return nn.cross_entropy(logits, batch["labels"], ignore_index=-100).values.sum(1).mean()

    batch = {"ids": np.int32([[0, 1]] * 2), "labels": np.int32([[-100, 3]] * 2)}
    graph = harness.trace(BySequence(2, 5), batch)
    result = harness.run(graph, {"weight": np.zeros((2, 5), np.float32)}, batch)
    assert result.loss / result.count == np.float32(np.log(5))
    assert not result.gradients["weight"][0].any()
    assert result.gradients["weight"][1].argmin() == 3


def test_a_layers_logits_may_have_as_many_classes_as_positions():
    class Shifted(Llama):
        def forward(self, batch):
            logits = self.logits(batch["inputs"]).tanh()[:, 1:] / 2
            return nn.cross_entropy(logits, batch["targets"][:, 1:])

    config = LlamaConfig(dim=8, layers=1, heads=2, ffn=8, vocab=6)
    for model, length in (Llama(config), 6), (Shifted(config), 7):
        graph = harness.trace(model, harness.token_batch(2, length, 6))
        assert graph.types[graph.output].shape == (2, 6, 6)


def test_an_overflow_ends_a_job_on_several_ranks_with_its_numbers(tmp_path):
    class Milliseconds(nn.Linear):
        def forward(self, batch):
            return super().forward(batch["seconds"] * 1000).mean()

    data = {"seconds": np.array([[1]] * 3 + [[1_700_000_000]])}
    job = samebits.Job(Milliseconds(1, 1), data, samebits.Train(2, 4))
    with pytest.raises(Refused, match="multiply gives 1700000000000, which doesn't fit"):
        samebits.train(job, tmp_path, ranks=2)
