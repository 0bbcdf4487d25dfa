"""Continue the packed distilgpt2 in PyTorch on a GPU, with samebits' rules for each optimizer.

    probe.py FOLDER TASK RUN...       a RUN is KIND,DELAY,LR,SEED[,MOMENTUM]

FOLDER is `pack.py`'s. The task "code" reads the Python files of the installed packages. Products
are in bfloat16, and sums are floats. Each run prints a line with its held-out loss.
"""

import json
import lzma
import math
import random
import sys
import time
import zlib
from pathlib import Path

import numpy as np
import torch
import torch.nn.functional as F
from tokenizers import Tokenizer

TASKS = {"prose": (200, 16, 256), "code": (1000, 16, 512)}  # steps, rows and tokens in a row
LAYERS, HEAD, HELD_OUT_ROWS, END = 6, 64, 256, 50256
HIDDEN = ["attn.c_attn", "attn.c_proj", "mlp.c_fc", "mlp.c_proj"]
VECTORS = [f"{x}.bias" for x in HIDDEN] + [f"ln_{n}.{x}" for n in "12" for x in ("weight", "bias")]


def load(folder):
    """The layers' weights in stacks, then the last norm and the two embeddings."""
    packed = np.load(folder / "weights.npz")

    def weight(name):
        if name in packed:
            return torch.tensor(packed[name]).float()
        steps = packed[f"{name}.steps"]
        levels = np.frombuffer(zlib.decompress(packed[f"{name}.levels"].tobytes()), np.int8)
        return torch.tensor(levels.reshape(len(steps), -1).T * steps)

    fused, *stacks = (
        torch.stack([weight(f"transformer.h.{i}.{x}") for i in range(LAYERS)])
        for x in HIDDEN + VECTORS
    )
    rest = "transformer.ln_f.weight", "transformer.ln_f.bias", "transformer.wpe.weight", "lm_head"
    return [x.contiguous().cuda() for x in (*fused.chunk(3, 1), *stacks, *map(weight, rest))]


def rows_of(folder, task):
    parts = json.loads(lzma.decompress((folder / "prose.xz").read_bytes()))
    if task == "code":
        files = sorted(Path(torch.__file__).parents[1].rglob("*.py"))
        random.Random(0).shuffle(files)
        texts = [x.read_text(errors="ignore")[:8000] for x in files[:9000]]
        parts |= {"held-out": texts[:400], "train": texts[400:]}
    tokenizer, length = Tokenizer.from_str(parts["tokenizer"]), TASKS[task][2] + 1
    new_ids = {old: new for new, old in enumerate(parts["kept"])}
    for part in ("train", "held-out"):
        tokens = [x for text in tokenizer.encode_batch(parts[part]) for x in [*text.ids, END]]
        tokens = [new_ids[x] for x in tokens if x in new_ids]
        yield torch.tensor(tokens[: len(tokens) // length * length]).view(-1, length).cuda()


def linear(x, weight):
    return F.linear(x.bfloat16(), weight.bfloat16())


def block(x, q, k, v, o, up, down, qkv_bias, o_bias, up_bias, down_bias, *norms):
    y = linear(F.layer_norm(x, x.shape[-1:], *norms[:2]), torch.cat([q, k, v])) + qkv_bias
    q, k, v = (z.unflatten(-1, (-1, HEAD)).transpose(1, 2) for z in y.bfloat16().chunk(3, -1))
    mixed = F.scaled_dot_product_attention(q, k, v, is_causal=True)
    x = x + linear(mixed.transpose(1, 2).flatten(2), o) + o_bias
    y = linear(F.layer_norm(x, x.shape[-1:], *norms[2:]), up) + up_bias
    return x + linear(F.gelu(y, approximate="tanh"), down) + down_bias


def loss_of(weights, rows):
    *stacks, scale, shift, positions, table = weights
    x = F.embedding(rows[:, :-1], table) + positions[: rows.shape[1] - 1]
    for layer in zip(*(stack.unbind() for stack in stacks), strict=True):
        x = block(x, *layer)
    # These logits are near -100, where bfloat16 is too coarse.
    logits = F.linear(F.layer_norm(x, x.shape[-1:], scale, shift), table)
    return F.cross_entropy(logits.flatten(0, 1), rows[:, 1:].flatten())


def orthogonal(stack):
    is_tall = stack.shape[1] > stack.shape[2]
    x = (stack.mT if is_tall else stack).bfloat16()
    x = x / x.norm(dim=(1, 2), keepdim=True).clamp(min=1e-7)
    for _ in range(5):
        gram = x @ x.mT
        x = torch.baddbmm(
            x, torch.baddbmm(gram, gram, gram, beta=-4.775, alpha=2.0315), x, beta=3.4445
        )
    return (x.mT if is_tall else x) * (0.2 * math.sqrt(max(stack.shape[1:])))


class Probe:
    def __init__(self, folder, task):
        self.steps, self.batch, _ = TASKS[task]
        self.start, (self.train, self.held_out) = load(folder), rows_of(folder, task)
        assert len(self.train) >= self.steps * self.batch, "too little text"
        self.read = [x.clone().requires_grad_() for x in self.start]
        self.rows = self.train[: self.batch].clone()
        with torch.cuda.stream(torch.cuda.Stream()):
            torch.cuda.synchronize()
            for _ in range(2):
                torch.autograd.grad(loss_of(self.read, self.rows), self.read)
            torch.cuda.synchronize()
        self.graph = torch.cuda.CUDAGraph()
        with torch.cuda.graph(self.graph):
            loss = loss_of(self.read, self.rows)
            self.gradients, self.loss = torch.autograd.grad(loss, self.read), loss.detach()

    @torch.no_grad()
    def passes(self, weights, rows):
        torch._foreach_copy_([*self.read, self.rows], [*weights, rows])
        self.graph.replay()
        return self.loss.clone()

    def held_out_loss(self, weights):
        batches = self.held_out[:HELD_OUT_ROWS].split(self.batch)
        return torch.stack([self.passes(weights, x) for x in batches]).mean().item()

    @torch.no_grad()
    def run(self, kind, delay, peak, seed, momentum=0.95):
        weights = [x.clone() for x in self.start]
        first, second = ([torch.zeros_like(x) for x in weights] for _ in range(2))
        order = torch.randperm(len(self.train), generator=torch.Generator().manual_seed(int(seed)))
        batches, warmup = order.cuda().split(self.batch), self.steps // 10
        ahead = [weights] * (1 + int(delay))
        for step in range(1, self.steps + 1):
            self.passes(ahead.pop(0), self.train[batches[step - 1]])
            cosine = (1 + math.cos(math.pi * (step - warmup) / (self.steps - warmup))) / 2
            lr = peak * (step / warmup if step <= warmup else 0.1 + 0.9 * cosine)
            scale = (1 / torch.stack([x.norm() for x in self.gradients]).norm()).clamp(max=1)
            before, weights = weights, []
            for w, gradient, m, v in zip(before, self.gradients, first, second, strict=True):
                g = gradient * scale
                if kind == "muon" and w.ndim == 3:
                    update = orthogonal(g.lerp(m.lerp_(g, 1 - momentum), momentum))
                else:
                    v.mul_(0.95).addcmul_(g, g, value=0.05)
                    root = (v / (1 - 0.95**step)).sqrt_().add_(1e-8).mul_(1 - 0.9**step)
                    update = m.lerp_(g, 0.1) / root
                decay = 0.1 if w.ndim == 3 or any(w is x for x in before[-2:]) else 0
                weights.append((w * (1 - lr * decay)).sub_(update, alpha=lr))
            ahead.append(
                [a.lerp(b, 2) for a, b in zip(before, weights, strict=True)] if delay else weights
            )
        return self.held_out_loss(weights)


if __name__ == "__main__":
    torch.set_float32_matmul_precision("high")
    folder, task, *runs = sys.argv[1:]
    probe, began = Probe(Path(folder), task), time.time()
    print(task, len(probe.train), "rows, from", probe.held_out_loss(probe.start), flush=True)
    for run in runs:
        kind, *numbers = run.split(",")
        loss = probe.run(kind, *map(float, numbers))
        print(task, run, f"{loss:.5f}", f"{time.time() - began:.0f} s", flush=True)
