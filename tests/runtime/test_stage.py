"""A pass that is cut into stages, each in its own layout, gives the bits of a whole one."""

import random
from itertools import pairwise

import numpy as np
import pytest

from samebits import nn
from samebits.graph import cuts
from samebits.runtime.program import Arena
from samebits.runtime.stage import Pass, Pause, StageProgram
from tests.nn import harness
from tests.nn.test_random_models import LENGTH, VOCAB, WIDTH, Block, Random
from tests.training.harness import job_of, llama


class Mailbox:
    def __init__(self, mail, run, tp_rank):
        self.mail, self.tp_rank = mail, tp_rank
        self.last, self.first = run[0].node, run[-1].node

    def send(self, gradients, slices):
        cut = self.first if gradients else self.last
        self.mail[cut, gradients, self.tp_rank] = np.concatenate(slices)

    def receive(self, gradients):
        return self.mail[self.last if gradients else self.first, gradients, self.tp_rank]


def run_in_stages(graph, batch, tp, edges, rng):
    """The loss, and each rank's gradient for each use. `edges` are indices into the cuts."""
    found, mail, losses = cuts.find(graph), {}, []
    weights = harness.working_copies(graph, harness.random_weights(graph, scale=0.1))
    accumulators = [harness.GradientAccumulator(graph, tp) for _ in range(tp)]

    def run(stage, until):
        recompute = rng.random() < 0.5

        def member(group):
            arena = Arena.private(1 << 22)
            arena.memory[...] = 0xFF
            program = StageProgram(graph, stage, graph.batch, group, weights, 7, recompute, arena)
            given = Pass(batch, 3, 8, accumulators[group.index], Mailbox(mail, stage, group.index))
            if until not in program.start(given) and stage[0] is found[0]:
                losses.append(program.loss())

        harness.on_members(tp, member, rng.choice([harness.SharingGroup, harness.ThreadGroup]))

    stages = [found[last : first + 1] for last, first in pairwise(edges)]
    for stage in stages[:0:-1]:
        run(stage, Pause.FOR_GRADIENTS)
    for stage in stages:
        run(stage, None)
    assert all(accumulator.finished == len(graph.uses) for accumulator in accumulators)
    return losses, [[gradient.tobytes() for gradient in each.gradients] for each in accumulators]


class Chain(nn.Module):
    """Random blocks in a row, beside a frozen branch, and a skip that passes them all."""

    def __init__(self, seed):
        self.seed = seed
        self.embed, self.frozen = nn.Embedding(VOCAB, WIDTH), nn.Embedding(VOCAB, WIDTH)
        self.frozen.weight.requires_grad = False
        self.side = nn.Linear(WIDTH, WIDTH)
        self.blocks = [Block() for _ in range(4)]
        self.head = nn.ColumnLinear(WIDTH, VOCAB, padded=True)
        self.head.weight = self.embed.weight

    def forward(self, batch):
        rng, mask = random.Random(self.seed), batch["targets"] > 1
        frozen = self.frozen(batch["inputs"])
        x, skip = self.embed(batch["inputs"]), self.side(frozen)
        for block in self.blocks:
            block(tensors := [x + frozen], rng)
            x = nn.gather(tensors[-1])
        loss = nn.cross_entropy(self.head(x + skip), batch["targets"], mask)
        return loss + nn.Loss(x.sum(-1) * (self.side.weight**2).sum(), mask)


@pytest.mark.parametrize("seed", range(16))
def test_any_stages_of_a_random_model_give_its_bits(seed):
    rng, batch = random.Random(seed), harness.token_batch(8, LENGTH, VOCAB, seed)
    model = (Chain, Random)[seed % 2](seed)
    graph = harness.trace(model, batch, precision=rng.choice(["fp32", "bf16"]), max_tp=4)
    last, tp = len(cuts.find(graph)) - 1, rng.choice(graph.degrees)
    assert last > 1 or isinstance(model, Random)
    whole = run_in_stages(graph, batch, tp, [0, last], rng)
    some = sorted({0, last, *rng.choices(range(last), k=2)})
    assert run_in_stages(graph, batch, tp, some, rng) == whole
    assert run_in_stages(graph, batch, tp, range(last + 1), rng) == whole


def test_a_llama_is_cut_before_every_norm_and_the_output_layer():
    graph = job_of(*llama(layers=2)).spec.graph
    _, *inner, start = cuts.find(graph)
    assert [graph.uses[cut.use - 1].parameter for cut in inner] == [
        "embed.weight",
        "norm.weight",
        *(f"blocks.{i}.{part}_norm.weight" for i in (1, 0) for part in ("mlp", "attention")),
    ]
    assert {cut.nbytes for cut in inner} == {4 * 4 * 16}
    assert start.flops == graph.flops


def test_a_value_that_both_sides_learn_from_allows_no_cut():
    class Dense(nn.Module):
        def __init__(self):
            self.layers = [nn.Linear(WIDTH, WIDTH) for _ in range(3)]
            self.first = nn.Linear(WIDTH, WIDTH)

        def forward(self, batch):
            x = first = self.first(batch["x"])
            for layer in self.layers:
                x = layer(x) * first
            return nn.mse_loss(x, batch["x"])

    graph = harness.trace(Dense(), {"x": np.ones((4, WIDTH), np.float32)})
    assert [cut.use for cut in cuts.find(graph)] == [0, 6, 8]
