"""Single expressions give PyTorch's value and gradient, or are refused with the user's line."""

import tracemalloc

import numpy as np
import pytest

import samebits
from samebits.errors import Refused
from tests import needs
from tests.interop.pytorch.modules import F, nn, torch
from tests.interop.pytorch.peers import agrees, job_of
from tests.nn import harness
from tests.reference import plain

checkpoint = needs.module("torch.utils.checkpoint").checkpoint


class Probe(nn.Module):
    """x is [batch, 4, 8], ids are [batch, 4] and under 8, and m is a mask of that shape."""

    def __init__(self, function):
        super().__init__()
        torch.manual_seed(0)
        self.function, self.first = function, nn.Linear(8, 8)
        self.w, self.scale = nn.Parameter(torch.randn(8, 8)), nn.Parameter(torch.tensor(0.5))

    def forward(self, points, ids, m):
        y = self.function(self.first(points) * self.scale + self.w[0], ids, m, self.w)
        if y.ndim:
            y = (y * torch.arange(y.shape[1:].numel()).cos().view(y.shape[1:])).mean()
        return y


def data():
    seeded = {"generator": torch.Generator().manual_seed(1)}
    ids = torch.randint(8, (6, 4), **seeded)
    return {"points": torch.randn(6, 4, 8, **seeded), "ids": ids, "m": ids < 6}


def in_place(x, ids, m, w):
    y = torch.zeros_like(x)
    earlier = y.transpose(1, 2)
    y[:, 1:] = x[:, :-1]
    y[:, 0, ::2] += 2
    y.view(len(y), -1).mul_(x.flatten(1))
    copy = earlier.reshape(len(y), -1)
    copy += 1
    return F.relu(y, inplace=True) + earlier.mT + copy.view(y.shape)


def without_gradient(x, ids, m, w):
    with torch.no_grad():
        fixed, part = (x @ w).tanh(), x[:, :1]
        fixed[:, 0] = 1
    return x * fixed + x.detach() + part + w.clone().mul_(2)[0]


def routed(x, ids, m, w):
    values, index = (x @ w).topk(2)
    return torch.zeros_like(x).scatter(-1, index, values.softmax(-1)) * x


def time_first(x, ids, m, w):
    y = x.transpose(0, 1).reshape(-1, 8) @ w
    return torch.cat([y, y.tanh()], -1).view(4, len(x), 16).cumsum(0).permute(1, 2, 0)


def attention(x, m=None, **options):
    heads = x.view(len(x), 4, 2, 4).transpose(1, 2)
    return F.scaled_dot_product_attention(heads, heads.cos(), heads * 2, m, **options)


class Rounded(torch.autograd.Function):
    @staticmethod
    def forward(context, x):
        return x.sign()

    @staticmethod
    def backward(context, gradient):
        return gradient


def changed_behind_the_gradient(x, ids, m, w):
    x.detach().mul_(2)
    return x


def switched_off_and_on(x, ids, m, w):
    with torch.inference_mode():
        taught = F.linear(x, w.T).relu_()
    torch.set_grad_enabled(False)
    same, (largest, _), (low, high) = x.float(), x.max(-1, keepdim=True), x.chunk(2, -1)
    with torch.enable_grad():
        learning = x @ w
    torch.set_grad_enabled(True)
    return (taught.clone() + largest + torch.cat([high, low], -1).clone()) * same + learning * x


def checkpointed(x, ids, m, w):
    def block(h):
        with torch.no_grad():
            size = h.abs().mean(-1, keepdim=True)
        return (h @ w).tanh() / size

    return sum(checkpoint(block, x, use_reentrant=each) for each in (True, False))


def aliased(x, ids, m, w):
    y, result = x * 2, torch.empty_like(x)
    seen, spread = y.detach(), y[:, :1].expand(-1, 4, -1)
    F.dropout(y, 0.5, training=False).add_(1)
    torch.add(seen, 1, out=result)
    return y * result + spread


def stale_alias(x, ids, m, w):
    windows = x.unfold(2, 2, 2)
    x.mul_(2)
    return windows


def labelled(loss):
    """Gives it the cross-entropy, each token's, a z-loss, the mask, and weights."""

    def function(x, ids, m, w):
        flat = x.flatten(0, 1), ids.masked_fill(~m, -100).flatten()
        each = F.cross_entropy(*flat, reduction="none").view_as(m)
        kept = (flat[1] != -100).view_as(m)
        return loss(F.cross_entropy(*flat), each, x.logsumexp(-1) ** 2, kept, ids * 0.01)

    return function


def finite_penalty(x, ids, m, w):
    heads = x.view(len(x), 4, 2, 4).transpose(1, 2)
    hidden = (ids < 5)[:, None, None] | torch.ones(4, 4).triu(1).bool()
    return (heads @ heads.mT).masked_fill(hidden, -1e9).softmax(-1) @ heads.cos()


def recurrent(x, ids, m, w):
    weights = [w[:6], w[2:, :2], w[0, :6], w[1, :6]]
    return torch.gru(x, x.new_zeros(1, len(x), 2), weights, True, 1, 0.0, True, False, True)[0]


def rotary(x, ids, m, w):
    angles = torch.outer(torch.arange(4.0), 100 ** -(torch.arange(0, 4, 2) / 4))
    q, k, v = (each.view(len(x), 4, 2, 4).transpose(1, 2) for each in (x, x @ w, x.cos()))
    q, k = (
        torch.cat([a * angles.cos() - b * angles.sin(), a * angles.sin() + b * angles.cos()], -1)
        for a, b in (q.chunk(2, -1), k.chunk(2, -1))
    )
    return F.scaled_dot_product_attention(q, k, v, is_causal=True)


AGREE = {
    "recurrent": recurrent,
    "switched_off_and_on": switched_off_and_on,
    "checkpointed": checkpointed,
    "aliased": aliased,
    "finite_penalty": finite_penalty,
    "literals": lambda x, ids, m, w: (
        x.index_select(1, torch.tensor([1, 2, 3, 0])) * torch.tensor([0.5, 2.0] * 4)
    ),
    "arguments": lambda x, ids, m, w: (
        F.softplus(x, threshold=0.5) * torch.rsub(torch.arange(8.0), 1, alpha=2)
        + x.var(-1, correction=0.5, keepdim=True) * m.sum(1, True, dtype=torch.bool)[..., None]
        + x * torch.div(torch.arange(-4.0, 4.0), 3, rounding_mode="trunc")
    ),
    "certain": lambda x, ids, m, w: F.binary_cross_entropy(
        (x[..., 0] + torch.tensor([0.0, 30.0, -200.0, 0.0])).sigmoid(), m.float()
    ),
    "z_loss": labelled(lambda mean, ce, z, m, w: mean + 0.1 * (z * m).sum() / m.float().sum()),
    "mask_twice": lambda x, ids, m, w: (
        F.cross_entropy(x.mT, ids, ignore_index=3)
        + (x.logsumexp(-1) * (ids != 3)).sum() / ((ids != 3).sum() + 1e-8)
    ),
    "sorted": lambda x, ids, m, w: x.gather(2, x.argsort(-1)) * (ids - 3).sign()[..., None],
    "options_of_losses": lambda x, ids, m, w: (
        F.huber_loss(x, x.cos(), delta=0.5)
        + F.binary_cross_entropy_with_logits(x, x.sigmoid(), pos_weight=torch.arange(8.0))
    ),
    "weights": labelled(lambda mean, ce, z, m, w: (ce * w).sum() / w.sum()),
    "weights_by_count": labelled(lambda mean, ce, z, m, w: mean - (ce * w).sum() / m.sum()),
    "weights_clamped": labelled(lambda mean, ce, z, m, w: (z * w).sum() / (w / 9).sum().clamp(1)),
    "two_weighted": labelled(
        lambda mean, ce, z, m, w: ce.sum() / w.sum() + (z * w).sum() / (2 * w.sum()) + 3
    ),
    "decomposed": lambda x, ids, m, w: (
        F.glu(x).repeat(1, 1, 2) + F.hardswish(x) + F.cosine_similarity(x, x.cos(), -1)[..., None]
    ),
    "gelu": lambda x, ids, m, w: x * 0.5 * (1.0 + torch.erf(x / 2**0.5)),
    "soft_targets": lambda x, ids, m, w: F.cross_entropy(x[:, 0], x[:, 1].softmax(-1)),
    "in_place": in_place,
    "no_grad": without_gradient,
    "routed": routed,
    "time_first": time_first,
    "indexing": lambda x, ids, m, w: (
        x[torch.arange(len(x)), m.sum(1) - 3][:, None]
        + w[ids]
        + x[:, [0, 2, 2, -1]]
        + w[ids, ids - 1][..., None]
        + x.gather(2, ids[..., None])
        + x.flip(1).roll(3, 2).index_select(2, torch.arange(8).flip(0))
    ),
    "ranks": lambda x, ids, m, w: (
        x.sort(1).values + x.max(-1, keepdim=True)[0] * x.argmin(1)[:, None] + x.min(w[1])
    ),
    "reductions": lambda x, ids, m, w: (
        F.normalize(x, dim=1).var(1) + x.logsumexp(1) + x.std((1, 2))[:, None] * m.any(1, True)
    ),
    "products": lambda x, ids, m, w: (
        torch.einsum("btc,bsc->bts", x, x @ w).tril() @ x + F.linear(x, w * 2, w[0]) + (w @ x.mT).mT
    ),
    "images": lambda x, ids, m, w: (
        F.max_pool2d(
            F.group_norm(
                F.conv2d(x.view(-1, 2, 4, 4), w[:, :4].reshape(4, 2, 2, 2), w[0, :4], 1, 1), 2
            ),
            2,
        )
        + F.conv1d(x, w.view(4, 4, 4), stride=4)[..., None]
    ),
    "shapes": lambda x, ids, m, w: torch.stack(
        [F.pad(x, (1, -1, 0, 0), value=2.0), x[:, :2].repeat(1, 2, 1), w[:4].expand(len(x), 4, 8)],
        1,
    ),
    "activations": lambda x, ids, m, w: (
        F.elu(x) + F.leaky_relu(x) * F.mish(x) + F.hardtanh(x) + F.one_hot(ids, 8)
    ),
    "masks": lambda x, ids, m, w: (
        attention(x, m[:, None, None])
        + attention(x, (ids[:, None] < ids[..., None])[:, None])
        + attention(x, w[:4, :4], scale=0.3)
        + attention(x, torch.ones(4, 4).triu().bool())
    ),
    "masked_mean": lambda x, ids, m, w: (
        (F.cross_entropy(x.mT, ids, reduction="none") * m).sum() / m.sum().clamp(min=1)
    ),
    "sums": lambda x, ids, m, w: (
        x.square().sum() / len(x) + F.mse_loss(x, x.cos(), reduction="sum") * (1 / len(x))
    ),
    "penalties": lambda x, ids, m, w: (
        F.nll_loss(x.flatten(0, 1).log_softmax(-1), ids.flatten())
        + 0.1 * x.logsumexp(-1).square().mean()
        + F.binary_cross_entropy_with_logits(x[..., 0], m.float())
        + w.square().mean()
    ),
}


@pytest.mark.slow
@pytest.mark.parametrize("name", AGREE)
def test_an_expression_agrees_with_pytorch_and_the_plain_interpreter(name):
    _, job = agrees(Probe(AGREE[name]), data())
    weights, batch = harness.random_weights(job.graph), job.data.read(np.arange(6))
    ours = harness.run(job.graph, weights, batch)
    assert plain.run(job.graph, weights, batch).bits() == ours.bits()


def test_a_rotary_step_by_halves_goes_inside_the_kernel():
    nodes = agrees(Probe(rotary), data())[1].graph.nodes
    assert [len(node.inputs) for node in nodes if node.op == "attention"] == [4]


REFUSED = {
    "Rounded.*backward": lambda x, ids, m, w: Rounded.apply(x),
    "hides it from the gradient": changed_behind_the_gradient,
    "a change of a buffer or parameter": lambda x, ids, m, w: x @ w.detach().mul_(2),
    "lgamma.*no such operation": lambda x, ids, m, w: x.lgamma(),
    "mean.*mixes rows": lambda x, ids, m, w: x - x.mean(0),
    "mixes rows": lambda x, ids, m, w: x[:, 0] @ x[:, 1].T,
    "roll.*mixes rows": lambda x, ids, m, w: x * x.roll(1, 0),
    "mul.*mixes rows": lambda x, ids, m, w: x[:, 0] * torch.arange(len(x))[:, None],
    "depend on the size of the batch": lambda x, ids, m, w: torch.stack([row * 2 for row in x]),
    "depends on the batch's size": lambda x, ids, m, w: x / len(x) ** 0.5,
    "shape that depends on the data": lambda x, ids, m, w: x[m].sum(),
    "can't branch": lambda x, ids, m, w: x if x.sum() > 0 else -x,
    "Only dropout draws": lambda x, ids, m, w: x + torch.randn_like(x),
    "and by nothing else": lambda x, ids, m, w: x.sum() / x.exp().sum(),
    "different masks or weights": labelled(lambda mean, ce, z, m, w: mean + z.sum() / w.sum()),
    "`reduce` is not supported": lambda x, ids, m, w: (
        x * x.detach().scatter(2, ids[..., None], 2.0, reduce="add")
    ),
    "`padding_idx` is not": lambda x, ids, m, w: x * F.embedding(ids, w * 2, padding_idx=2),
    "another type": lambda x, ids, m, w: x * x.detach().view(torch.int32),
    "uint8 wraps around": lambda x, ids, m, w: x[..., 0] * (ids - 3).to(torch.uint8),
    "in place.*shares its memory": lambda x, ids, m, w: x.unfold(2, 2, 2).mul_(3),
    "changed in place later": stale_alias,
}


@pytest.mark.parametrize("reason", REFUSED)
def test_a_refusal_says_why_and_where(reason, capsys):
    with pytest.raises(Refused, match=reason) as refusal:
        job_of(Probe(REFUSED[reason]), data())
    assert "test_operations.py:" in str(refusal.value) and "self.function" not in str(refusal.value)
    assert "def forward" not in capsys.readouterr().err


def test_batch_norm_is_refused_until_its_statistics_are_fixed():
    module = Probe(lambda x, ids, m, w: x)
    module.first = nn.Sequential(nn.Linear(8, 8), nn.BatchNorm1d(4))
    module(**data())
    with pytest.raises(Refused, match=r"first\.1, a BatchNorm1d.*mixes rows"):
        job_of(module, data())
    agrees(module.eval(), data())


def test_splits_and_arguments_can_be_named():
    module, rows = Probe(lambda x, ids, m, w: x @ w), data()
    model, job = agrees(module, rows, splits={"first": "row", "w": "whole"})
    assert (model.splits, job.graph.degrees) == (
        {"first.weight": "row", "w": "whole"},
        (1, 2, 4, 8),
    )
    with pytest.raises(Refused, match="'second' matches no linear layer"):
        job_of(module, rows, splits={"second": "row"})
    rows["x"] = rows.pop("points")
    with pytest.raises(Refused, match="takes points, but the data has"):
        job_of(module, rows)
    assert "x" in job_of(module, rows, arguments={"points": "x"})[1].graph.fields
    with pytest.raises(Refused, match="no starting values"):
        samebits.Job(model, {k: np.asarray(v) for k, v in data().items()}, samebits.Train(1, 6))


def test_a_long_causal_mask_takes_no_memory_for_each_pair_of_positions():
    class Long(nn.Linear):
        def forward(self, x):
            heads, places = super().forward(x)[:, None], torch.arange(x.shape[1])
            mask = (places <= places[:, None]) & torch.ones(len(places), len(places)).triu(
                -9
            ).bool()
            return F.scaled_dot_product_attention(heads, heads, heads, mask).mean()

    agrees(Long(4, 4), {"x": torch.randn(2, 300, 4, generator=torch.Generator().manual_seed(0))})
    length = 8192
    tracemalloc.start()
    try:
        job_of(Long(4, 4), {"x": torch.zeros(2, length, 4)})
        assert tracemalloc.get_traced_memory()[1] < length**2 / 4
    finally:
        tracemalloc.stop()
