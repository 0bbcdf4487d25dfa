"""The plain interpreter has every operation, and gives the bits of the runtime and of old runs."""

import random

import numpy as np
import pytest

from samebits import Job, Refused, Train, nn
from samebits.arithmetic import kernels
from samebits.arithmetic.tree import Span
from samebits.graph.ops import OPS
from samebits.reference.plain.interpreter import RULES, Interpreter
from samebits.reference.trainer import Reference
from tests.frozen.jobs import JOBS, STEPS
from tests.frozen.test_arithmetic1 import line, stored_lines, stored_spec
from tests.jobs import small_job
from tests.nn import harness
from tests.nn.test_random_models import LENGTH, VOCAB, Random
from tests.reference import plain


def test_every_operation_has_a_rule():
    assert set(RULES) == set(OPS)


@pytest.mark.slow
@pytest.mark.parametrize("name", JOBS)
def test_a_stored_spec_gives_its_stored_steps(name):
    reference = Reference(Job.stored(stored_spec(name), JOBS[name]().data), plain=True)
    assert [line(reference.step()) for _ in range(STEPS)] == stored_lines(name)


@pytest.mark.slow
@pytest.mark.parametrize("name", JOBS)
def test_it_gives_them_with_no_kernel_at_all(name):
    kernels.configure("numpy")
    try:
        reference = Reference(Job.stored(stored_spec(name), JOBS[name]().data), plain=True)
        assert [line(reference.step()) for _ in range(2)] == stored_lines(name)[:2]
    finally:
        kernels.configure()


@pytest.mark.slow
@pytest.mark.parametrize("seed", range(100, 200))
def test_random_models_equal_it_in_a_random_layout(seed):
    rng = random.Random(seed)
    leaf_rows, precision = rng.choice([1, 2]), rng.choice(["fp32", "bf16"])
    batch = harness.token_batch(rng.randint(1, 7) * leaf_rows, LENGTH, VOCAB, seed)
    graph = harness.trace(Random(seed), batch, leaf_rows=leaf_rows, precision=precision, max_tp=4)
    weights = harness.random_weights(graph, scale=0.1)
    expected = plain.run(graph, weights, batch)
    assert np.isfinite(expected.loss)
    assert harness.run(graph, weights, batch, rng.choice(graph.degrees)).bits() == expected.bits()


@pytest.mark.parametrize("name", ["gpt2-bf16", "llama-fp32", "numbers-fp32"])
def test_the_held_out_loss_is_the_same(name):
    job = JOBS[name]()
    assert Reference(job, plain=True).evaluate(job.data, 2) == Reference(job).evaluate(job.data, 2)


@pytest.mark.parametrize("name", JOBS)
def test_a_leaf_shows_every_nodes_value_and_gradient(name):
    job = JOBS[name]()
    graph, masters = job.graph, harness.random_weights(job.graph, scale=0.1)
    leaf = Interpreter(graph, masters, 0).leaf(job.batch(1, Span(0, 1)), step=1)
    leaf.backward()
    for index, (kind, value) in enumerate(zip(graph.types, leaf.values, strict=True)):
        shape = (kind.shape[0] // graph.leaves, *kind.shape[1:]) if kind.batch else kind.shape
        assert (value.shape, value.dtype) == (shape, kind.dtype), graph.nodes[index]
        if index in leaf.gradients:
            assert (leaf.gradients[index].shape, leaf.gradients[index].dtype) == (shape, "float32")
    reached = {graph.types[index].parameter for index in leaf.gradients} - {""}
    assert reached == {info.name for info in graph.parameters if info.trainable}


def test_a_model_whose_weights_share_one_gradient():
    class Twice(nn.Module):
        def __init__(self):
            self.a, self.b = nn.Parameter(3), nn.Parameter(3)

        def forward(self, batch):
            return (batch["x"] * (self.a + self.b) + self.a.sum()).square().mean()

    job = Job(Twice(), {"x": np.arange(24, dtype=np.float32).reshape(8, 3)}, Train(2, 4))
    assert Reference(job, plain=True).step().digest == Reference(job).step().digest


@pytest.mark.parametrize(
    ("compute", "message"),
    [
        (lambda model, ids: model.embed(ids - 1), "from 0 to 3, but the batch gives it -1"),
        (lambda model, ids: model.embed(ids) * nn.one_hot(ids, 2), "from 0 to 1"),
        (lambda model, ids: model.embed(ids * 2**30 * 4), "doesn't fit in 32 bits"),
    ],
)
def test_it_refuses_the_numbers_that_the_runtime_refuses(compute, message):
    class Model(nn.Module):
        def __init__(self):
            self.embed = nn.Embedding(4, 2)

        def forward(self, batch):
            return compute(self, batch["ids"]).mean()

    job = Job(Model(), {"ids": np.arange(4)}, Train(1, 4))
    with pytest.raises(Refused):
        Reference(job).step()
    with pytest.raises(Refused, match=message):
        Reference(job, plain=True).step()


def test_a_llama_with_a_padded_vocabulary_and_a_separate_head():
    job = small_job(model__tied=False, model__vocab=257, train__precision="bf16")
    ours, usual = Reference(job, plain=True), Reference(job)
    assert [ours.step().digest for _ in range(3)] == [usual.step().digest for _ in range(3)]
