"""A score can outweigh a mask that only lowers it."""

import numpy as np
import pytest

import samebits
from samebits import nn
from samebits.compat.old_graphs import by_the_first_rules
from samebits.graph.padding import skippable
from tests.interop.pytorch.modules import torch
from tests.interop.pytorch.peers import agrees, job_of
from tests.nn import harness
from tests.runtime.test_padding import Small, chats


class Attention(torch.nn.Linear):
    def __init__(self, penalty):
        torch.manual_seed(0)
        super().__init__(8, 8)
        self.penalty = penalty

    def forward(self, x):
        keys, mask = x[:, None], torch.full((3, 3), self.penalty).triu(1)
        return ((keys @ keys.mT + mask).softmax(-1) @ super().forward(keys.tanh())).square().mean()


@pytest.mark.parametrize("penalty", [-1e4, -1e9])
def test_a_spike_in_the_data_shows_through(penalty):
    module, x = Attention(penalty), torch.rand(4, 3, 8)
    x[:, 2] *= -10 * penalty
    agrees(module, {"x": x})


def test_a_run_with_the_first_rules_keeps_the_kernel():
    _, job = job_of(Attention(-1e4), {"x": torch.rand(4, 3, 8)})
    assert "attention" not in {node.op for node in job.graph.nodes}
    assert "attention" in {node.op for node in by_the_first_rules(job).graph.nodes}


class OnTokens(torch.nn.Module):
    """Two heads. The second gets a huge key from token 2, and a huge query from token 3."""

    def __init__(self, penalty, way="added"):
        torch.manual_seed(0)
        super().__init__()
        self.penalty, self.way = penalty, way
        self.embed, self.out = torch.nn.Embedding(5, 8), torch.nn.Linear(8, 5)
        self.q, self.k, self.v, self.o = (torch.nn.Linear(8, 8, bias=False) for _ in range(4))
        self.embed.weight.data[:, :2] = 0
        self.embed.weight.data[2, 0] = self.embed.weight.data[3, 1] = 1
        self.k.weight.data[4:, 0] = self.q.weight.data[4:, 1] = 300

    def forward(self, inputs, targets):
        x, length = self.embed(inputs), inputs.shape[1]
        q, k, v = (f(x).unflatten(2, (2, 4)).transpose(1, 2) for f in (self.q, self.k, self.v))
        scores, hidden = q @ k.mT / 2, torch.ones(length, length, dtype=torch.bool).triu(1)
        if self.way == "added":
            scores = scores + torch.zeros(length, length).masked_fill(hidden, self.penalty)
        else:
            scores = scores.masked_fill(hidden, self.penalty)
        y = self.o((scores.softmax(-1) @ v).transpose(1, 2).flatten(2))
        return torch.nn.functional.cross_entropy(self.out(y).flatten(0, 1), targets.flatten())


def rows(*inputs):
    return {"inputs": torch.tensor(inputs), "targets": torch.tensor(inputs).roll(-1, 1)}


SOUND = rows([0, 1, 2, 4], [3, 0, 1, 4])  # No row has both.
SPIKE = rows([0, 1, 2, 4], [3, 0, 2, 4])
STOP = r"scores may reach 1.8\d?e\+05, so a mask of -10000 may no longer hide"


@pytest.mark.parametrize("way", ["added", "filled"])
@pytest.mark.parametrize(("penalty", "data"), [(-1e4, SOUND), (-1e9, SPIKE), (-torch.inf, SPIKE)])
def test_tokens_keep_the_kernel_while_the_mask_holds(penalty, data, way):
    _, job = agrees(OnTokens(penalty, way), data, tolerance=1e-3)
    (node,) = (node for node in job.graph.nodes if node.op == "attention")
    assert node.floats[2:] == (() if penalty == -torch.inf else (-penalty,))
    assert job.graph.degrees == (1, 2)


@pytest.mark.parametrize("way", ["added", "filled"])
@pytest.mark.parametrize("tp", [1, 2])
def test_a_huge_score_stops_the_program(tp, way):
    _, job = job_of(OnTokens(-1e4, way), SPIKE)
    weights = {x.name: job.initial_rows(x, 0, x.shape[0]) for x in job.graph.parameters}
    with pytest.raises(samebits.Refused, match=STOP):
        harness.run(job.graph, weights, job.data.read(np.arange(2)), tp)


@pytest.mark.slow
@pytest.mark.parametrize("plain", [False, True])
def test_and_any_step_of_the_reference(tmp_path, plain):
    data = rows(*[[0, 1, 2, 4]] * 299, [3, 0, 1, 2])
    _, job = job_of(OnTokens(-1e4), data, steps=3, batch=100)
    with pytest.raises(samebits.Refused, match=STOP):
        samebits.train_reference(job, tmp_path, plain=plain)


@pytest.mark.parametrize("penalty", [None, 1e4])
def test_the_padding_is_computed_so_that_every_layout_stops_alike(penalty):
    model = Small(lambda x, _: nn.attention(x, x, x, 2, penalty=penalty))
    assert bool(skippable(harness.trace(model, chats(32, [4, 8])))) == (penalty is None)


@pytest.mark.slow
def test_and_generation_when_a_new_key_meets_an_old_query(tmp_path):
    module = OnTokens(-1e4)
    module.out.bias.data[2] = 1e3  # It always goes on with the huge key.
    samebits.train_reference(job_of(module, SOUND, steps=1)[1], tmp_path)
    model, options = samebits.load(tmp_path, threads=1), {"stop": [], "temperature": 0}
    assert model.generate([[0, 1], [4]], max_tokens=2, **options)[0].tokens == (2, 2)
    assert model.generate([[3, 0]], max_tokens=1, **options)[0].tokens == (2,)
    for prompts, count in (([[3, 2]], 1), ([[0], [3, 0]], 2)):
        with pytest.raises(samebits.Refused, match=STOP):
            model.generate(prompts, max_tokens=count, **options)
