"""Train a Llama from scratch in PyTorch, with samebits's roundings simulated. It wants a GPU.

    python simulate.py TOKENS.npy WIDTH LAYERS STEPS RUN ...

A run is a seed and some of the words below, as in `0,int8,sums,delay`. A seed alone is bf16.

    int8      the hidden layers' three products are in int8
    output    so are the output layer's
    peak      the largest entry in each row of the logits' gradient is exact in the input's gradient
    peak_dw   and in the weight's
    gates     SwiGLU rounds its inputs and its result's gradient to bfloat16
    norms     a norm rounds its input to bfloat16
    backward  attention's backward pass is in int8. It needs ../integer_attention.py on the path.
    sums      integer sums, for every matrix but the embedding. A row of the batch is a leaf.
    delay     the delay of one step

This is no bit-exact copy. Rotated values, and what the integers stand for, are rounded to bfloat16,
which adds a little noise. No sum is cut into the grain's slices.
"""

import argparse
import math
import time

import numpy as np
import torch
import torch.nn.functional as F

GPU = torch.cuda.is_available()
DEVICE = "cuda" if GPU else "cpu"
torch.set_float32_matmul_precision("high")
torch._dynamo.config.recompile_limit = 200
fused = torch.compile(dynamic=False) if GPU else lambda function: function
BLOCK, GROUP, HEAD = 128, 32, 128
PARITIES = [[(i & j).bit_count() + (0x7888 >> i % 16) for j in range(GROUP)] for i in range(GROUP)]
HADAMARD = (1 - torch.tensor(PARITIES) % 2 * 2).to(DEVICE, torch.bfloat16)
ROTATION = torch.block_diag(*[HADAMARD] * (BLOCK // GROUP))


@fused
def on_the_grid(x, axis):
    step = x.float().abs().amax(axis, keepdim=True).clamp_min(2.0**-64) / 127
    return ((x.float() / step).round() * (step / math.sqrt(GROUP))).bfloat16()


def quantized(x, axis):
    """A matrix whose `axis` is summed. It comes out rotated."""
    if axis == 1:
        return on_the_grid(x.view(-1, BLOCK) @ ROTATION, 1).view(x.shape)
    blocks = x.view(-1, BLOCK, x.shape[1])
    return on_the_grid(torch.bmm(ROTATION.T.expand(len(blocks), -1, -1), blocks), 1).view(x.shape)


def unchanged(x, axis):
    return x


def times(a, b):
    return torch.mm(a, b, out_dtype=torch.float32) if GPU else a.float() @ b.float()


@fused
def integer_sum(leaves, quanta):
    count = len(leaves)
    offsets = ((torch.arange(count, device=leaves.device) + 0.5) / count - 0.5)[:, None, None]
    total = (leaves.float() / quanta + offsets).round().sum(0) * quanta
    return total, total.abs().mean(1, keepdim=True) * (0.25 / math.sqrt(count))


def weight_gradient(weight, dy, x, words, rows):
    if "sums" not in words:
        return times(dy.T, x)
    leaves = torch.bmm(dy.view(rows, -1, dy.shape[1]).mT, x.view(rows, -1, x.shape[1]))
    rise = 2 if hasattr(weight, "quanta") else 32
    if rise == 32:
        weight.quanta = (leaves[0].abs().max().float() * 2.0**-13).repeat(len(weight), 1)
    total, wanted = integer_sum(leaves, weight.quanta)
    floor = total.abs().max() * 8 / 2 ** (31 - rows.bit_length())
    weight.quanta = wanted.clamp(weight.quanta / 4, weight.quanta * rise).clamp_min(floor)
    return total


@fused
def peak_columns(dy):
    return dy.abs().argmax(1, keepdim=True)


class Linear(torch.autograd.Function):
    @staticmethod
    def forward(ctx, x, weight, words, rows, word):
        ctx.weight, ctx.words, ctx.rows, ctx.word = weight, words, rows, word
        ctx.convert = quantized if word in words else unchanged
        x, w = x.bfloat16(), weight.bfloat16()
        ctx.save_for_backward(x, w)
        return times(ctx.convert(x, 1), ctx.convert(w, 1).T)

    @staticmethod
    def backward(ctx, dy):
        (x, w), words, convert = ctx.saved_tensors, ctx.words, ctx.convert
        dy = dy.bfloat16().contiguous()
        has_peaks = ctx.word == "output" and "peak" in words
        if has_peaks:
            columns = peak_columns(dy)
            peaks = dy.gather(1, columns)
            dy.scatter_(1, columns, 0)
        dx = times(convert(dy, 1), convert(w, 0))
        if has_peaks:
            dx += peaks.float() * w[columns[:, 0]]
            if "peak_dw" not in words:
                dy.scatter_(1, columns, peaks)
        dw = weight_gradient(ctx.weight, convert(dy, 0), convert(x, 0), words, ctx.rows)
        if has_peaks and "peak_dw" in words:
            dw.index_add_(0, columns[:, 0], peaks.float() * x)
        return dx, dw, None, None, None


@fused
def normed(x, gain):
    x = x.float()
    return x * torch.rsqrt(x.square().mean(-1, keepdim=True) + 1e-5) * gain


@fused
def swiglu(both):
    gate, up = both.float().chunk(2, -1)
    return (F.silu(gate) * up).to(both.dtype)


@fused
def heads_of(qkv, cos, sin):
    q, k, v = qkv.view(-1, len(cos), 3, qkv.shape[1] // 3 // HEAD, HEAD).permute(2, 0, 3, 1, 4)
    q, k = (x * cos + x.roll(HEAD // 2, -1) * sin for x in (q, k))
    return q.bfloat16().contiguous(), k.bfloat16().contiguous(), v.bfloat16().contiguous()


def attend(heads, words):
    if "backward" not in words:
        return F.scaled_dot_product_attention(*heads, is_causal=True)
    from integer_attention import Attention, Variant

    return Attention.apply(*heads, Variant())


@fused
def mean_loss(logits, targets):
    return F.cross_entropy(logits, targets)


class Llama:
    def __init__(self, width, layers, classes):
        def matrix(*shape):
            return (torch.randn(shape, device=DEVICE) * 0.02).requires_grad_()

        ffn = round(width * 8 / 3 / BLOCK) * BLOCK
        shapes = (3 * width, width), (width, width), (2 * ffn, width), (width, ffn)
        self.layers = [[matrix(*shape) for shape in shapes] for _ in range(layers)]
        self.gains = [
            torch.ones(width, device=DEVICE, requires_grad=True) for _ in range(2 * layers + 1)
        ]
        self.table, self.output = matrix(classes, width), matrix(classes, width)
        self.others = [self.table, self.output, *self.gains]
        self.weights = self.others + [weight for layer in self.layers for weight in layer]

    def loss(self, rows, words):
        def linear(x, weight, word="int8"):
            return Linear.apply(x, weight, words, len(rows), word)

        def rounded(x, word):  # autograd then rounds its gradient too
            return x.bfloat16() if word in words else x

        def norm(x):
            if "norms" in words:
                x = x + (x.bfloat16() - x).detach()
            return normed(x, next(gains))

        rates = 1e4 ** (-torch.arange(HEAD // 2, device=DEVICE) / (HEAD // 2))
        positions = torch.arange(rows.shape[1] - 1, device=DEVICE)
        angles = positions[:, None] * torch.cat([-rates, rates])
        x, gains = F.embedding(rows[:, :-1].flatten(), self.table), iter(self.gains)
        cos, sin = angles.cos(), angles.sin()
        for qkv, out, gate_up, down in self.layers:
            heads = heads_of(linear(norm(x), qkv), cos, sin)
            attended = attend(heads, words)
            x = x + linear(attended.transpose(1, 2).reshape(x.shape), out)
            x = x + linear(swiglu(rounded(linear(norm(x), gate_up), "gates")), down)
        return mean_loss(linear(norm(x), self.output, "output"), rows[:, 1:].flatten())


def muon(weights, velocity, parts, rate):
    """For one fused matrix of every layer, which holds `parts` hidden matrices."""
    g = torch.stack([weight.grad for weight in weights])
    velocity.lerp_(g, 0.05)
    x = g.lerp_(velocity, 0.95).view(len(weights) * parts, -1, g.shape[2])
    x = x.div_(x.norm(dim=(1, 2), keepdim=True).clamp_min(1e-12)).bfloat16()
    is_tall = x.shape[1] > x.shape[2]
    x = x.mT if is_tall else x
    for _ in range(5):
        gram = x @ x.mT
        polynomial = torch.baddbmm(gram, gram, gram, beta=-4.775, alpha=2.0315)
        x = torch.baddbmm(x, polynomial, x, beta=3.4445)
    size = 0.2 * math.sqrt(x.shape[2])
    for weight, update in zip(weights, (x.mT if is_tall else x).reshape(g.shape), strict=True):
        weight.mul_(1 - 0.1 * rate).sub_(update, alpha=rate * size)


def train(args, rows, run):
    seed, *words = run.split(",")
    torch.manual_seed(int(seed))
    began, classes = time.monotonic(), -(-(int(rows.max()) + 1) // BLOCK) * BLOCK
    model = Llama(args.width, args.layers, classes)
    held_out, rows = rows[: 16 * args.rows], rows[16 * args.rows :]
    kinds = list(zip(*model.layers, strict=True))
    velocities = [torch.zeros(len(kind), *kind[0].shape, device=DEVICE) for kind in kinds]
    groups = [{"params": model.others[:2], "weight_decay": 0.1}, {"params": model.gains}]
    adamw = torch.optim.AdamW(groups, betas=(0.9, 0.95), weight_decay=0, fused=True)
    masters = [weight.data for weight in model.weights]
    late = [[x.clone() for x in masters] for _ in range(2 if "delay" in words else 0)]

    def read(values):
        for weight, value in zip(model.weights, values, strict=True):
            weight.data = value

    batches = torch.randperm(len(rows), device=DEVICE)[: args.steps * args.rows].view(
        args.steps, -1
    )
    for step, picks in enumerate(batches, 1):
        done = step / args.steps
        cosine = 0.55 + 0.45 * math.cos((done - 0.1) / 0.9 * math.pi)
        rate = args.rate * (10 * done if done < 0.1 else cosine)
        read(late[step % 2] if late else masters)
        loss = model.loss(rows[picks].long(), words)
        loss.backward()
        read(masters)
        with torch.no_grad():
            torch.nn.utils.clip_grad_norm_(model.weights, 1.0)
            if late:
                torch._foreach_copy_(late[step % 2], masters)
            for group in adamw.param_groups:
                group["lr"] = rate
            adamw.step()
            for kind, velocity, parts in zip(kinds, velocities, (3, 1, 2, 1), strict=True):
                muon(kind, velocity, parts, rate)
            if late:
                torch._foreach_lerp_(late[step % 2], masters, 2.0)
        for weight in model.weights:
            weight.grad = None
        if step in (2, args.steps // 2, args.steps):
            print(f"{run}: step {step}, loss {loss.item():.4f}, {time.monotonic() - began:.1f} s")
    parts = held_out.long().split(args.rows)
    plain, own = (np.mean([model.loss(x, how).item() for x in parts]) for how in ([], words))
    count = sum(weight.numel() for weight in model.weights)
    print(f"{run}: {count / 1e6:.0f}M, held out {plain:.4f} in bf16, {own:.4f} as trained")


if __name__ == "__main__":
    parser = argparse.ArgumentParser(usage=__doc__)
    parser.add_argument("tokens")
    for name in ("width", "layers", "steps"):
        parser.add_argument(name, type=int)
    parser.add_argument("runs", nargs="+")
    for name, value in {"rows": 16, "seq": 1024, "rate": 2e-3}.items():
        parser.add_argument(f"--{name}", type=type(value), default=value)
    args = parser.parse_args()
    tokens = torch.tensor(np.load(args.tokens).astype(np.int32), device=DEVICE)
    for run in args.runs:
        train(args, tokens.unfold(0, args.seq + 1, args.seq), run)
