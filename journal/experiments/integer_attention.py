"""Simulates attention's backward pass in integers, and prints each variant's gradient error.

    python journal/experiments/integer_attention.py HuggingFaceTB/SmolLM2-135M 1024 VARIANT...

A variant is `chosen`, or fields of `Variant` that are turned off, joined by commas.
Everything else is float32, so the errors are those of attention alone.
"""

import sys
from pydoc_data.topics import topics
from typing import NamedTuple

import torch
import torch.nn.functional as F

BLOCK = 128


class Variant(NamedTuple):
    scores: bool = True  # whether this product is in integers
    d_probs: bool = True
    over_tokens: bool = True  # dq, dk and dv
    centred_keys: bool = True
    centred_values: bool = True
    levelled: bool = True  # whether each token's magnitude moves from dout to its probabilities
    rotated: bool = True


def rounded(x):
    step = x.abs().amax(-1, keepdim=True).clamp_min(2.0**-64) / 127
    return (x / step).round() * step


def over_features(a, b, variant):
    if variant.rotated:
        signs = [[(i & j).bit_count() + (0x7888 >> i % 16) for j in range(32)] for i in range(32)]
        hadamard = (1 - torch.tensor(signs, device=a.device) % 2 * 2) / 32**0.5
        a, b = ((x.unflatten(-1, (-1, 32)) @ hadamard).flatten(-2) for x in (a, b))
    return rounded(a) @ rounded(b).mT


def over_tokens(a, b, variant):
    if not variant.over_tokens:
        return a @ b
    a, b = (rounded(x.unflatten(-1, (-1, BLOCK))).flatten(-2) for x in (a, b.mT))
    return a @ b.mT


def centres(x):
    return x.unflatten(-2, (-1, BLOCK)).mean(-2).repeat_interleave(BLOCK, -2)


def gradients(q, k, v, dout, variant):
    scale, at = q.shape[-1] ** -0.5, torch.arange(q.shape[-2], device=q.device)
    kc, vc = centres(k) * variant.centred_keys, centres(v) * variant.centred_values
    s = q @ kc.mT + over_features(q, k - kc, variant) if variant.scores else q @ k.mT
    dp = dout @ vc.mT + over_features(dout, v - vc, variant) if variant.d_probs else dout @ v.mT
    dp = dp.bfloat16().float()
    p = (s * scale).masked_fill(at[:, None] < at, -torch.inf).softmax(-1)
    ds = p * (dp - (p * dp).sum(-1, keepdim=True)) * scale
    size = dout.abs().amax(-1, keepdim=True).clamp_min(2.0**-64) if variant.levelled else 1
    dq = over_tokens(ds, k - kc, variant) + ds @ kc
    return dq, over_tokens(ds.mT, q, variant), over_tokens((p * size).mT, dout / size, variant)


class Attention(torch.autograd.Function):
    @staticmethod
    def forward(ctx, q, k, v, variant):
        ctx.save_for_backward(q, k, v)
        ctx.variant = variant
        return F.scaled_dot_product_attention(q, k, v, is_causal=True)

    @staticmethod
    def backward(ctx, dout):
        operands = (x.bfloat16().float() for x in (*ctx.saved_tensors, dout))
        return *gradients(*operands, ctx.variant), None


def main(name, length, *variants):
    from transformers import AttentionInterface, AutoModelForCausalLM, AutoTokenizer

    def attention(layer, q, k, v, *unused, **more):
        k, v = (x.repeat_interleave(q.shape[1] // x.shape[1], 1) for x in (k, v))
        if model.variant is None:
            return F.scaled_dot_product_attention(q, k, v, is_causal=True).transpose(1, 2), None
        return Attention.apply(q, k, v, model.variant).transpose(1, 2), None

    def measure(variant):
        model.variant = variant
        model.zero_grad()
        model(tokens, labels=tokens).loss.backward()
        return [w.grad for w in model.parameters() if w.ndim == 2]

    AttentionInterface.register("simulated", attention)
    how = {"dtype": torch.float32, "attn_implementation": "simulated"}
    model = AutoModelForCausalLM.from_pretrained(name, **how).eval()
    text = AutoTokenizer.from_pretrained(name)(topics["types"], return_tensors="pt")
    tokens = text.input_ids[:, : int(length)]
    exact = measure(None)
    for words in variants:
        found = measure(Variant(**{word: False for word in words.split(",") if word != "chosen"}))
        errors = torch.stack([(x - y).norm() / y.norm() for x, y in zip(found, exact, strict=True)])
        print(f"{words}: median {errors.median():.2%}, worst {errors.max():.2%}", flush=True)


if __name__ == "__main__":
    torch.set_flush_denormal(True)
    main(*sys.argv[1:])
