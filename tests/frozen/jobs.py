"""The jobs whose digests are frozen. Between them they use every operation and optimizer rule."""

from functools import partial

import numpy as np
from msgspec.structs import replace

from samebits import DecayGroup, Job, LoRA, Optimizer, ParameterGroup, Schedule, Train, nn
from samebits.arithmetic import random
from samebits.data import Mixture, Zipf
from samebits.models.gpt2 import GPT2, GPT2Config
from samebits.models.llama import Llama, LlamaConfig, RopeScaling, Yarn

STEPS = 300


def llama(precision):
    scaling = RopeScaling(8, 1, 4, 32)
    config = LlamaConfig(36, 2, 12, 60, 67, 3, 6, True, True, rope_scaling=scaling, dropout=0.1)
    train = Train(STEPS, 5, seed=1, precision=precision)
    optimizer = Optimizer(lr=3e-3, clip=0.5, groups=(DecayGroup("embed.*", 0.0),))
    return Job(Llama(config), Zipf(seq=19, vocab=67), train, optimizer, Schedule("cosine", 20))


def gpt2(precision):
    config = GPT2Config(24, 2, 4, 101, 18, dropout=0.1, attention_dropout=0.1)
    train = Train(STEPS, 6, seed=2, precision=precision, leaf_rows=2)
    optimizer = Optimizer("sgd", lr=0.05, weight_decay=0.01)
    return Job(GPT2(config), Zipf(seq=17, vocab=101), train, optimizer, Schedule("linear", 10))


class Everything(nn.Module):
    """The operations that Llama and GPT-2 leave out."""

    def __init__(self):
        self.frozen = nn.Linear(7, 12).requires_grad_(False)
        self.up, self.down = nn.ColumnLinear(12, 24), nn.RowLinear(24, 12)
        self.head_norm, self.gain = nn.RMSNorm(4), nn.Parameter(24, 1.0)
        self.mix = nn.Parameter((12, 12), nn.normal(0.2))
        self.out = nn.Linear(30, 3)

    def forward(self, batch):
        x = nn.tanh(self.frozen(batch["x"]))
        h = self.head_norm(self.up(x).reshape(*x.shape[:2], 6, 4)).flatten(2) * self.gain
        h = nn.gelu(h) / (1 + h.square().mean(-1, keepdim=True)).sqrt()
        x = x + self.down(nn.attention(h, h, h, 6, causal=False) - nn.relu(h))
        x = nn.softmax(x @ x.transpose(1, 2), -1) @ (x @ self.mix)
        a = nn.where(x < 0.1, nn.sigmoid(x), nn.exp(-x.abs())) + nn.sin(x) * nn.cos(x.detach())
        b = nn.log(1.5 + nn.silu(x)).masked_fill(x >= 1, 0.5) - x.amax(1, keepdim=True)
        y = self.out(nn.cat([a, b, nn.gather(h)[..., 3:9]], -1))
        chosen = nn.log_softmax(y, -1) * nn.one_hot(batch["label"], 3)
        error = (y - batch["x"][..., :3]).square().mean(-1)
        return nn.Loss(error - chosen.sum(-1), batch["mask"])


def everything(precision):
    x = random.normal(3, "x", 0, 0, 100 * 5 * 7).reshape(100, 5, 7)
    mask = random.uniform(3, "mask", 0, 0, 500).reshape(100, 5) < 0.7
    data = {"x": x, "label": x[..., 4:].argmax(-1), "mask": mask}
    x[17, 2, 1] = np.nan  # The steps that meet this row are skipped.
    train = Train(STEPS, 9, seed=3, precision=precision, leaf_rows=3, non_finite="skip")
    return Job(Everything(), data, train, Optimizer(lr=2e-3, clip=0), Schedule("constant"))


class Numbers(nn.Module):
    """The operations that came with the second edition of tracing."""

    def __init__(self):
        self.up, self.down = nn.ColumnLinear(7, 24), nn.RowLinear(24, 8)
        self.exponent = nn.Parameter(24, 0.7)

    def forward(self, batch):
        h = nn.softplus(self.up(batch["x"]))
        y = self.down(h**self.exponent + (1 + h) ** -2.5)
        target = nn.one_hot(batch["label"] * 3 + 2 - (batch["label"] + 1), 8)
        return nn.binary_cross_entropy_with_logits(y, target)


def numbers(precision):
    x = random.normal(4, "x", 0, 0, 100 * 7).reshape(100, 7)
    train = Train(STEPS, 8, seed=4, precision=precision, leaf_rows=2)
    return Job(Numbers(), {"x": x, "label": x[:, :3].argmax(-1)}, train, Optimizer(lr=5e-3))


def gradients():
    """bfloat16 sums of dense, sparse and tied gradients, over a tree that isn't full."""
    config = GPT2Config(24, 1, 4, 101, 18, dropout=0.1)
    train = Train(STEPS, 7, seed=5, precision="bf16", gradients="bf16")
    return Job(GPT2(config), Zipf(seq=11, vocab=101), train, Optimizer(lr=3e-3))


class Picking(nn.Module):
    """Indexing, running sums and the largest elements, as in a router."""

    def __init__(self):
        self.up, self.down = nn.ColumnLinear(7, 24), nn.RowLinear(24, 8)
        self.table = nn.Parameter((1, 8), nn.normal(0.5))

    def forward(self, batch):
        y = nn.cumsum(self.down(nn.gelu(self.up(batch["x"]))), 1)
        values, index = nn.topk(y, 3)
        again = nn.cumsum(batch["x"] > 0, 1)[:, :3]  # with equal indices, whose gradients add up
        picked = nn.take_along_dim(y, again, 1) + nn.take_along_dim(self.table, index, 1)
        return nn.cross_entropy(values + picked - nn.topk(y, 3, largest=False)[0], batch["label"])


def picking():
    x = random.normal(6, "x", 0, 0, 100 * 7).reshape(100, 7)
    train = Train(STEPS, 8, seed=6, leaf_rows=2)
    return Job(Picking(), {"x": x, "label": x[:, :3].argmax(-1)}, train, Optimizer(lr=5e-3))


def recipe(schedule):
    """Rates for groups and steps to skip, under the schedules that have keys of their own."""
    data = numbers("fp32").data
    groups = (ParameterGroup("up.*", lr=2e-3), ParameterGroup("*.weight", 0.05))
    train = Train(STEPS, 8, seed=6, leaf_rows=4, skip=(1, 40, 41))
    return Job(Numbers(), data, train, Optimizer(lr=7e-3, groups=groups), schedule)


class Packed(nn.Module):
    """Attention with documents, padding and windows, and the Llama's later options."""

    def __init__(self):
        config = LlamaConfig(16, 2, 4, 24, 31, 2, qk_norm=True, window=9, yarn=Yarn(4, 16))
        self.llama = Llama(replace(config, layers_without_window=(0,), layers_without_rope=(1,)))
        self.places, self.mix = nn.Embedding(40, 16, split=False), nn.ColumnLinear(16, 16)

    def forward(self, batch):
        tokens, documents, real = batch["tokens"], batch["documents"], batch["real"]
        x = self.llama.embed(tokens) + self.places(nn.positions(tokens, documents))
        h, options = self.mix(x), {"causal": False, "window": 3, "dropout": 0.1}
        x = x + nn.gather(nn.attention(h, h, h, 4, documents=documents, mask=real, **options))
        for block in self.llama.blocks:
            x = block(x, documents=documents)
        return nn.cross_entropy(self.llama.head(self.llama.norm(x)), tokens, real)


def packed(precision):
    draws = random.uniform(6, "packed", 0, 0, 3 * 50 * 40).reshape(3, 50, 40)
    data = {"tokens": (draws[0] * 31).astype(np.int32), "real": draws[1] < 0.7}
    data["documents"] = (draws[2] < 0.1).cumsum(1) % 2
    return Job(Packed(), data, Train(STEPS, 3, seed=6, precision=precision), Optimizer(lr=1e-3))


def mixture():
    """Sources that repeat, under weights that change, begin late and end early."""
    x = random.normal(7, "x", 0, 0, 300 * 7).reshape(300, 7)
    a, b, c = ({"x": part, "label": part[:, :3].argmax(-1)} for part in np.split(x, [13, 200]))
    data = Mixture(c=(c, 0.7), a=(a, [(1, 0.1), (200, 0)]), b=(b, [(50, 1 / 3), (120, 2)]))
    job = Job(Numbers(), data, Train(STEPS, 6, seed=7, leaf_rows=2), Optimizer(lr=5e-3))
    earlier = replace(job.spec, carried_shares=False, separate_shuffles=False)  # as up to 0.5.0
    return job.with_spec(earlier)


def muon():
    """Wide and tall matrices beside AdamW's, under a batch that ramps."""
    train = Train(STEPS, 7, seed=8, precision="bf16", ramp=((20, 1), (90, 5), (130, 3)))
    model = Llama(LlamaConfig(20, 1, 4, 36, 53, 2, head_dim=6, dropout=0.1))
    return Job(model, Zipf(seq=9, vocab=53), train, Optimizer("muon", lr=5e-3))


def quantized():
    """Slices of two blocks, ragged ones, short ones in bfloat16, and an output layer."""
    config = LlamaConfig(136, 1, 4, 140, 67, kv_heads=2, head_dim=6, qkv_bias=True)
    train = Train(STEPS, 3, seed=6, precision="int8", max_tp=4)
    return Job(Llama(config), Zipf(seq=33, vocab=67), train, Optimizer(lr=3e-3))


def adapters():
    """Adapters with dropout on column and row layers, beside frozen and fully trained ones."""
    model = Llama(LlamaConfig(16, 1, 4, 24, 37, qkv_bias=True))
    train, lora = Train(STEPS, 5, seed=9, precision="bf16"), LoRA(3, 5.0, 0.1, train=("norm",))
    return Job(model, Zipf(seq=9, vocab=37), train, Optimizer(lr=5e-3), lora=lora)


class Reporting(nn.Module):
    """Metrics of a loss, a split tensor, a masked one and a parameter, and one in two places."""

    def __init__(self):
        self.up, self.down = nn.ColumnLinear(7, 24), nn.RowLinear(24, 3)
        self.scale = nn.Parameter(1, 1.5)

    def forward(self, batch):
        hidden = nn.relu(self.up(batch["x"]))
        logits = self.down(hidden) * self.scale
        entropy = nn.cross_entropy(logits, batch["label"])
        nn.metric("entropy", entropy)
        nn.metric("accuracy", nn.argmax(logits, -1) == batch["label"], batch["x"][:, 6] > 0.5)
        nn.metric("scale", self.scale)
        nn.metric("square", hidden.square())
        nn.metric("square", logits.square())
        return entropy + 0.01 * hidden.mean()


def reporting():
    x = random.normal(10, "x", 0, 0, 140 * 7).reshape(140, 7)
    data, a, b = ({"x": p, "label": p[:, :3].argmax(-1)} for p in np.split(x, [100, 123]))
    train = Train(STEPS, 6, seed=10, leaf_rows=2)
    return Job(Reporting(), data, train, Optimizer(lr=5e-3), held_out=a, held_out_sets={"b": b})


class Patches(nn.Module):
    """Convolutions with and without overlap, before linear layers that are wide enough for int8."""

    def __init__(self):
        self.first, self.bias = nn.Parameter((4, 2, 3, 3), nn.normal(0.3)), nn.Parameter(4)
        self.second = nn.Parameter((8, 4, 2, 2), nn.normal(0.3))
        self.up, self.down = nn.ColumnLinear(32, 128), nn.RowLinear(128, 8)
        self.out = nn.Linear(8, 3)

    def forward(self, batch):
        x = nn.relu(nn.conv2d(batch["x"], self.first, self.bias, padding=2, dilation=2))
        x = nn.conv2d(x, self.second, stride=2).flatten(1)
        return nn.cross_entropy(self.out(self.down(nn.gelu(self.up(x)))), batch["label"])


def patches():
    """int8 with biases and no sequence axis, and with bfloat16 gradients under SGD."""
    x = random.normal(11, "x", 0, 0, 200 * 32).reshape(200, 2, 4, 4)
    train = Train(STEPS, 96, seed=11, precision="int8", gradients="bf16", leaf_rows=32, max_tp=4)
    data = {"x": x, "label": x[:, 0, 0, :3].argmax(-1)}
    return Job(Patches(), data, train, Optimizer("sgd", lr=0.01))


JOBS = {
    f"{job.__name__}-{precision}": partial(job, precision)
    for job in (llama, gpt2, everything, numbers)
    for precision in ("fp32", "bf16")
} | {"picking-fp32": picking, "gradients-bf16": gradients}
JOBS["mixture-fp32"] = mixture
JOBS["muon-bf16"] = muon
JOBS["wsd-fp32"] = partial(recipe, Schedule("wsd", 30, 0.02, decay=70))
JOBS["piecewise-fp32"] = partial(
    recipe, Schedule("piecewise", points=((0, 0), (33, 1), (250, 0.3)))
)
JOBS |= {f"packed-{precision}": partial(packed, precision) for precision in ("fp32", "bf16")}
JOBS["llama-int8"] = quantized
JOBS |= {"lora-bf16": adapters, "metrics-fp32": reporting}
JOBS["patches-int8"] = patches
