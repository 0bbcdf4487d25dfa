"""Trains Llamas in PyTorch with a precision's roundings simulated, several seeds at once on a GPU.

    python journal/experiments/next_precision/simulate.py TASK PRECISION...

The text is the bytes of the Python files that are installed beside PyTorch. The task `long` then
continues its bf16 models on PyTorch's C++ headers, in each precision. These are not samebits's
bits: products are in TF32 on what the integers stand for, the output layer has no exact peak, and a
band's P is quantized from the row's last top, which changes only its scale.
"""

import math
import random
import sys
import time
from pathlib import Path
from typing import NamedTuple

import numpy as np
import torch
import torch.nn.functional as F

GPU = torch.cuda.is_available()
torch.set_default_device("cuda" if GPU else "cpu")
torch.set_float32_matmul_precision("high")
torch._dynamo.config.recompile_limit = 200
fused = torch.compile if GPU else lambda function: function
BLOCK, HEAD, CLASSES = 128, 64, 256
SIGNS = [[(i & j).bit_count() + (0x7888 >> i % 16) for j in range(32)] for i in range(32)]
HADAMARD = (1 - torch.tensor(SIGNS) % 2 * 2) / 32**0.5


class Task(NamedTuple):
    seeds: int
    width: int
    layers: int
    rows: int
    seq: int
    steps: int
    rate: float = 3e-3


TASKS = {
    "trial": Task(2, 128, 1, 1, 128, 10),
    "long": Task(4, 256, 3, 8, 256, 10_000),
    "wide": Task(3, 768, 6, 4, 1024, 400, 2e-3),
}


def bf(x):
    return x.bfloat16().float()


@fused
def on_the_grid(x):
    step = x.abs().amax(-1, keepdim=True).clamp_min(2.0**-64) / 127
    return (x / step).round() * step


def rounded(x):
    blocks = x.reshape(-1, min(BLOCK, x.shape[-1])).detach()
    torch._dynamo.maybe_mark_dynamic(blocks, 0)
    torch._dynamo.mark_static(blocks, 1)
    return on_the_grid(blocks).view(x.shape)


def quantized(x):
    return rounded((bf(x).reshape(-1, 32) @ HADAMARD).view(x.shape))


def product(a, b, in_int8):
    """a @ b.mT"""
    return quantized(a) @ quantized(b).mT if in_int8 else bf(a) @ bf(b).mT


class Linear(torch.autograd.Function):
    @staticmethod
    def forward(ctx, x, weight, in_int8):
        ctx.save_for_backward(x, weight)
        ctx.in_int8 = in_int8
        return product(x, weight, in_int8)

    @staticmethod
    def backward(ctx, dy):
        x, weight = ctx.saved_tensors
        return product(dy, weight.mT, ctx.in_int8), product(dy.mT, x.mT, ctx.in_int8), None


def probabilities(scores):
    at = torch.arange(scores.shape[-1], device=scores.device)
    return (scores * HEAD**-0.5).masked_fill(at[:, None] < at, -torch.inf).softmax(-1)


def sizes(x):
    return x.abs().amax(-1, keepdim=True).clamp_min(2.0**-64)


def centres(x):
    return (
        x.unflatten(-2, (-1, BLOCK))
        .mean(-2, keepdim=True)
        .expand(-1, -1, -1, BLOCK, -1)
        .flatten(2, 3)
    )


class Attention(torch.autograd.Function):
    """Backward is in int8, and forward may be."""

    @staticmethod
    def forward(ctx, q, k, v, in_int8):
        ctx.save_for_backward(q, k, v)
        if not in_int8:
            return bf(probabilities(product(q, k, False))) @ v
        band = torch.arange(q.shape[-2], device=q.device) // BLOCK
        whole, kc, vc = band[:, None] > band, bf(centres(k)), bf(centres(v))
        p = probabilities(torch.where(whole, q @ kc.mT + product(q, k - kc, True), q @ k.mT))
        rest, far = bf(v - vc), p * whole
        units = (rest / sizes(rest) * 127).round() / 127
        return (p - far) @ v + far @ vc + rounded(far * sizes(rest).mT) @ units

    @staticmethod
    def backward(ctx, dout):
        (q, k, v), dout = ctx.saved_tensors, bf(dout)
        kc, vc, size = centres(k), centres(v), sizes(dout)
        p = probabilities(q @ kc.mT + product(q, k - kc, True))
        dp = bf(dout @ vc.mT + product(dout, v - vc, True))
        ds = p * (dp - (p * dp).sum(-1, keepdim=True)) * HEAD**-0.5
        dq = rounded(ds) @ rounded((k - kc).mT).mT + ds @ kc
        dv = rounded((p * size).mT) @ rounded((dout / size).mT).mT
        return dq, rounded(ds.mT) @ rounded(q.mT).mT, dv, None


def initial(task):
    """The table, the output layer, and each kind of hidden matrix. Seeds are the first axis."""
    torch.manual_seed(0)
    shapes = [(CLASSES, task.width)] * 2 + [(task.layers, 4, task.width, task.width)]
    shapes += [(task.layers, 3, 3 * task.width, task.width)]
    return [torch.randn(task.seeds, *shape) * 0.02 for shape in shapes]


def losses(weights, rows, precision):
    table, output, squares, oblongs = weights
    in_int8, seq = precision != "bf16", rows.shape[-1] - 1
    keep = bf if in_int8 else lambda x: x

    def linear(x, weight):
        return Linear.apply(x, weight, in_int8)

    def norm(x):
        return F.rms_norm(keep(x), x.shape[-1:], eps=1e-5)

    rates = torch.pow(1e4, -torch.arange(HEAD // 2) / (HEAD // 2))
    angles = torch.arange(seq)[:, None] * torch.cat([-rates, rates])
    x = (rows[..., :-1].flatten(1)[..., None] == torch.arange(CLASSES)).float() @ table
    for square, oblong in zip(squares.unbind(1), oblongs.unbind(1), strict=True):
        qkv = linear(norm(x), square[:, :3].flatten(1, 2))
        qkv = qkv.view(-1, seq, 3, x.shape[-1] // HEAD, HEAD).permute(2, 0, 3, 1, 4)
        turned = qkv[:2] * angles.cos() + qkv[:2].roll(HEAD // 2, -1) * angles.sin()
        heads = [bf(each).contiguous() for each in (*turned, qkv[2])]
        if in_int8:
            attended = Attention.apply(*heads, precision in ("int8-max", "attention"))
        else:
            attended = F.scaled_dot_product_attention(
                *(y.bfloat16() for y in heads), is_causal=True
            )
        x = x + linear(attended.float().transpose(1, 2).reshape(x.shape), square[:, 3])
        gate, up = keep(linear(norm(x), oblong[:, :2].flatten(1, 2))).chunk(2, -1)
        x = x + linear(F.silu(gate) * up, oblong[:, 2].mT)
    logits = linear(norm(x), output).flatten(0, 1)
    return (
        F.cross_entropy(logits, rows[..., 1:].flatten(), reduction="none").view(len(x), -1).mean(1)
    )


def orthogonalized(x, in_int8):
    """Of matrices that are at least as tall as wide."""
    x = bf(bf(x) / x.norm(dim=(-2, -1), keepdim=True).clamp_min(1e-7)).mT
    for _ in range(5):
        lines = quantized(x) if in_int8 else x
        gram = bf(lines @ lines.mT)
        lines = quantized(gram) if in_int8 else gram
        x = bf(3.4445 * x + product(2.0315 * lines @ lines.mT - 4.775 * gram, x.mT, in_int8))
    return x.mT


def text(folder, pattern, seq):
    files = sorted(folder.rglob(pattern))
    random.Random(0).shuffle(files)
    data = b"".join(x.read_bytes()[:20_000] for x in files[: 8000 if GPU else 20] if x.is_file())
    return torch.tensor(np.frombuffer(data, np.uint8)).unfold(0, seq + 1, seq)


def held_out(task, weights, rows, precision):
    parts = rows[: (1 << 19 if GPU else 256) // task.seq].long().split(task.rows)
    with torch.no_grad():
        found = [losses(weights, x.expand(task.seeds, -1, -1), precision) for x in parts]
    return torch.stack(found).mean(0).cpu().numpy()


def train(task, start, rows, precision):
    weights = [x.clone().requires_grad_() for x in start]
    momenta, squares = ([torch.zeros_like(x) for x in weights] for _ in range(2))
    torch.manual_seed(1)
    first = (1 << 19 if GPU else 256) // task.seq
    picks = torch.randint(first, len(rows), (task.steps, task.seeds, task.rows))
    step, began = torch.zeros(1, dtype=torch.long), time.monotonic()

    def take_step():
        loss = losses(weights, rows[picks[step][0]].long(), precision)
        gradients = torch.autograd.grad(loss.sum(), weights)
        done = step.add_(1) / task.steps
        rate = task.rate * (20 * done).minimum(0.55 + 0.45 * (done * math.pi).cos())
        norms = sum(g.flatten(1).square().sum(1) for g in gradients).sqrt().clamp_min(1)
        for weight, g, momentum, square in zip(weights, gradients, momenta, squares, strict=True):
            g = g / norms.view(-1, *[1] * (g.ndim - 1))
            if g.ndim > 3:
                ahead = g.lerp(momentum.lerp_(g, 0.05), 0.95)
                update = orthogonalized(ahead, precision in ("int8-max", "muon"))
                update = update * 0.2 * math.sqrt(g.shape[-2])
            else:
                root = (square.lerp_(g * g, 0.05) / (1 - torch.pow(0.95, step))).sqrt() + 1e-8
                update = momentum.lerp_(g, 0.1) / (1 - torch.pow(0.9, step)) / root
            weight.data.mul_(1 - 0.1 * rate).sub_(update * rate)

    repeat, warm = take_step, 3 * GPU
    if GPU:
        torch.cuda.synchronize()
        with torch.cuda.stream(torch.cuda.Stream()):
            for _ in range(warm):
                take_step()
        torch.cuda.synchronize()
        with torch.cuda.graph(graph := torch.cuda.CUDAGraph()):
            take_step()
        repeat = graph.replay
    for _ in range(task.steps - warm):
        repeat()
    weights = [x.detach() for x in weights]
    found = held_out(task, weights, rows, precision)
    seconds = time.monotonic() - began
    print(precision, *found.round(4), f"mean {found.mean():.4f}, {seconds:.0f} s", flush=True)
    return weights


if __name__ == "__main__":
    name, *precisions = sys.argv[1:]
    task, packages = TASKS[name], Path(torch.__file__).parents[1]
    rows = text(packages, "*.py", task.seq)
    print(name, task, f"{rows.numel() / 1e6:.0f} MB", flush=True)
    trained = [train(task, initial(task), rows, precision) for precision in precisions]
    if name != "wide":
        rows = text(packages / "torch/include", "*.h", task.seq)
        print("continued from", *held_out(task, trained[0], rows, "bf16").round(4), flush=True)
        for precision in precisions:
            train(task._replace(steps=min(task.steps, 300), rate=3e-4), trained[0], rows, precision)
