"""Continue the packed distilgpt2 in PyTorch on a GPU, with samebits' rules for each optimizer.

    probe.py FOLDER TASK SWEEP...     a SWEEP is like delay=0,1/lr=1e-4,3e-4, with `run`'s keywords

FOLDER is `pack.py`'s. The task "code" reads the Python files of the installed packages. Products
are in bfloat16, and sums are floats. Each run prints a line with its held-out loss.
"""

import itertools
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

TASKS = {"tiny": (4, 256), "prose": (16, 256), "code": (16, 512)}  # a leaf's rows, and their tokens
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
        texts = [x.read_text(errors="ignore")[:8000] for x in files[:16000]]
        parts |= {"held-out": texts[:400], "train": texts[400:]}
    tokenizer, length = Tokenizer.from_str(parts["tokenizer"]), TASKS[task][1] + 1
    new_ids = np.full(END + 1, -1)
    new_ids[parts["kept"]] = range(len(parts["kept"]))
    for part in ("train", "held-out"):
        encoded = tokenizer.encode_batch_fast(parts[part])
        tokens = np.concatenate([new_ids[[*text.ids, END]] for text in encoded])
        tokens = tokens[tokens >= 0]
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
        self.batch, _ = TASKS[task]
        self.start, (self.train, self.held_out) = load(folder), rows_of(folder, task)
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

    def gradient(self, weights, batch):
        """The mean over the leaves of `batch`, clipped, and its norm before that."""
        total = [torch.zeros_like(x) for x in weights]
        for leaf in batch.split(self.batch):
            self.passes(weights, self.train[leaf])
            torch._foreach_add_(total, self.gradients, alpha=self.batch / len(batch))
        norm = torch.stack(torch._foreach_norm(total)).norm()
        torch._foreach_mul_(total, (1 / norm).clamp(max=1))
        return total, norm

    @torch.no_grad()
    def run(self, lr, steps, leaves=1, delay=0, seed=0, warmup=0.1, beta1=0.9, muon=0, reach=1):
        """`muon` is its momentum, or 0 for AdamW. A forecast adds `reach` times the last change."""
        weights = [x.clone() for x in self.start]
        first, second = ([torch.zeros_like(x) for x in weights] for _ in range(2))
        order = torch.randperm(len(self.train), generator=torch.Generator().manual_seed(seed))
        assert len(order) >= steps * leaves * self.batch, "too little text"
        batches, warmup = order.cuda().split(leaves * self.batch), round(steps * warmup)
        ahead, norms = [weights] * (1 + delay), []
        for step in range(1, steps + 1):
            gradients, norm = self.gradient(ahead.pop(0), batches[step - 1])
            norms.append(norm)
            cosine = (1 + math.cos(math.pi * (step - warmup) / (steps - warmup))) / 2
            rate = lr * (step / warmup if step <= warmup else 0.1 + 0.9 * cosine)
            before, weights = weights, []
            for w, g, m, v in zip(before, gradients, first, second, strict=True):
                if muon and w.ndim == 3:
                    update = orthogonal(g.lerp(m.lerp_(g, 1 - muon), muon))
                else:
                    v.mul_(0.95).addcmul_(g, g, value=0.05)
                    root = (v / (1 - 0.95**step)).sqrt_().add_(1e-8).mul_(1 - beta1**step)
                    update = m.lerp_(g, 1 - beta1) / root
                decay = 0.1 if w.ndim == 3 or any(w is x for x in before[-2:]) else 0
                weights.append((w * (1 - rate * decay)).sub_(update, alpha=rate))
            ahead.append(torch._foreach_lerp(before, weights, 1.0 + reach) if delay else weights)
        return self.held_out_loss(weights), torch.stack(norms).median().item()


def runs_of(sweep):
    names, values = zip(*(part.split("=") for part in sweep.split("/")), strict=True)
    for chosen in itertools.product(*(json.loads(f"[{x}]") for x in values)):
        yield dict(zip(names, chosen, strict=True))


if __name__ == "__main__":
    torch.set_float32_matmul_precision("high")
    folder, task, *sweeps = sys.argv[1:]
    probe, began = Probe(Path(folder), task), time.time()
    print(task, len(probe.train), "rows, from", probe.held_out_loss(probe.start), flush=True)
    for keys in itertools.chain(*map(runs_of, sweeps)):
        loss, norm = probe.run(**keys)
        run = " ".join(f"{name}={value}" for name, value in keys.items())
        print(task, run, f"{loss:.5f} norm {norm:.2f}, {time.time() - began:.0f} s", flush=True)
