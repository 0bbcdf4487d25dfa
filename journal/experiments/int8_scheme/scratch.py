"""Train the 20M Llama of benchmarks/learning/scratch.toml on a GPU, in simulated schemes.

python scratch.py TRAIN.npy HELD_OUT.npy CURVES.jsonl SCHEME,SEED,RATE,STEPS ...
"""

import json
import math
import sys
import time

import gpu
import numpy as np
import products
import torch
from products import EachLeaf, Linear
from torch.nn import functional as F

DIM, LAYERS, HEADS, FFN, VOCAB, SEQ, BATCH = 256, 9, 4, 768, 49152, 512, 128
ANGLES = torch.outer(torch.arange(SEQ), 1e4 ** -(torch.arange(32) / 32)).cuda()[:, None]
COS, SIN = ANGLES.cos(), ANGLES.sin()


@torch.compile(dynamic=False)
def normalized(x, gain):
    return x * torch.rsqrt(x.square().mean(-1, keepdim=True) + 1e-5) * gain


@torch.compile(dynamic=False)
def gated(both):
    return F.silu(both[..., :FFN]) * both[..., FFN:]


@torch.compile(dynamic=False)
def heads_of(qkv):
    q, k, v = qkv.unflatten(-1, (3, HEADS, -1)).unbind(2)
    q, k = (
        torch.cat([a * COS - b * SIN, b * COS + a * SIN], -1)
        for a, b in (q.chunk(2, -1), k.chunk(2, -1))
    )
    return [t.bfloat16().transpose(1, 2) for t in (q, k, v)]


def logits_of(weights, tokens, scheme):
    def norm(x, gain):
        each = EachLeaf.apply(gain, BATCH) if "tree" in scheme else gain.expand(BATCH, -1)
        return normalized(x, each[:, None])

    def linear(x, w, *leaves):
        return Linear.apply(x, w, scheme, False, leaves)

    table, last, *rest = weights
    if "tree" in scheme:
        x = EachLeaf.apply(table, BATCH).gather(1, tokens[..., None].expand(-1, -1, DIM))
    else:
        x = F.embedding(tokens, table)
    for at in range(0, len(rest), 6):
        first, qkv, out, second, up, down = rest[at : at + 6]
        heads = heads_of(linear(norm(x, first), qkv, None, 16))
        mixed = F.scaled_dot_product_attention(*heads, is_causal=True)
        x = x + linear(mixed.transpose(1, 2).flatten(2).float(), out, 16, None)
        x = x + linear(gated(linear(norm(x, second), up, None, 43)), down, 43, None)
    return Linear.apply(norm(x, last), table, scheme, True, (None, None))


def rows_of(path):
    return torch.from_numpy(np.load(path).astype(np.int64)).cuda().unfold(0, SEQ + 1, SEQ)


def train(rows, held_out, scheme, seed, rate, steps):
    torch.manual_seed(seed)
    layer = [(DIM,), (3 * DIM, DIM), (DIM, DIM), (DIM,), (2 * FFN, DIM), (DIM, FFN)]
    shapes = [(VOCAB, DIM), (DIM,), *layer * LAYERS]
    weights = [torch.randn(s) * 0.02 if len(s) == 2 else torch.ones(s) for s in shapes]
    weights = [w.cuda().requires_grad_() for w in weights]
    groups = [
        {"params": [w for w in weights if w.ndim == ndim], "weight_decay": decay}
        for ndim, decay in ((1, 0.0), (2, 0.1))
    ]
    optimizer = torch.optim.AdamW(groups, betas=(0.9, 0.95), fused=True)
    epochs = math.ceil(steps * BATCH / len(rows))
    order = torch.cat([torch.randperm(len(rows)) for _ in range(epochs)]).cuda()
    warmup, losses = steps // 10, []
    for step in range(steps):
        decay = 0.55 + 0.45 * math.cos(math.pi * (step - warmup) / (steps - 1 - warmup))
        for group in optimizer.param_groups:
            group["lr"] = rate * ((step + 1) / warmup if step < warmup else decay)
        batch = rows[order[step * BATCH : (step + 1) * BATCH]]
        logits = logits_of(weights, batch[:, :-1], scheme)
        losses.append(gpu.cross_entropy(logits, batch[:, 1:]))
        logits.backward(logits.detach())
        torch.nn.utils.clip_grad_norm_(weights, 1.0)
        optimizer.step()
        optimizer.zero_grad()
        del logits
    # Scored in bf16 whatever the scheme, as an export would be.
    scores = [
        gpu.cross_entropy(logits_of(weights, batch[:, :-1], {"bf16"}), batch[:, 1:])
        for batch in held_out[: len(held_out) // BATCH * BATCH].split(BATCH)
    ]
    return torch.stack(scores).mean().item(), torch.stack(losses).tolist()


def check_kernels():
    x = torch.randn(768, 768, device="cuda")
    for view, block, leaf in ((x, 128, 768), (x.T, 256, 768), (x, 64, 43), (x, 32, 16)):
        fast, plain = (m.quantized(view, block, leaf, True, False) for m in (gpu, products))
        assert (fast != plain.bfloat16()).float().mean() < 1e-3
    logits = torch.randn(4, VOCAB, device="cuda", requires_grad=True)
    targets, copy = torch.randint(VOCAB, (4,), device="cuda"), logits.detach().clone()
    loss = F.cross_entropy(logits, targets)
    loss.backward()
    torch.testing.assert_close((gpu.cross_entropy(copy, targets), copy), (loss, logits.grad))


if __name__ == "__main__":
    check_kernels()
    data = rows_of(sys.argv[1]), rows_of(sys.argv[2])
    for run in sys.argv[4:]:
        (scheme, seed, rate, steps), start = run.split(","), time.time()
        score, losses = train(*data, set(scheme.split("+")), int(seed), float(rate), int(steps))
        print(f"{run} {score:.4f} ({time.time() - start:.0f} s)", flush=True)
        with open(sys.argv[3], "a") as file:
            print(json.dumps({"run": run, "held_out": score, "losses": losses}), file=file)
