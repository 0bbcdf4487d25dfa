"""Triton kernels that make the simulation fast enough for many runs."""

import functools

import torch
import triton
import triton.language as tl
from products import HADAMARD
from triton.language.extra import libdevice


@triton.jit
def _quantize(
    x, h, out, rows, length, down, along, leaf, blocks, width,
    ROWS: tl.constexpr, BLOCK: tl.constexpr, ROTATE: tl.constexpr, ROUNDED: tl.constexpr,
):  # fmt: skip
    row = (tl.program_id(0) * ROWS + tl.arange(0, ROWS)).to(tl.int64)[:, None]
    block, inside = tl.program_id(1), tl.arange(0, BLOCK)[None, :]
    in_leaf = block % blocks * BLOCK + inside
    column = (block // blocks * leaf + in_leaf).to(tl.int64)
    there = (row < rows) & (in_leaf < leaf) & (column < length)
    v = tl.load(x + row * down + column * along, there, 0.0)
    if ROUNDED:
        v = v.to(tl.bfloat16).to(tl.float32)
    if ROTATE:
        i = tl.arange(0, 32)
        signs = tl.load(h + i[:, None] * 32 + i[None, :])
        v = tl.dot(tl.reshape(v, (ROWS * BLOCK // 32, 32)), signs, input_precision="tf32x3")
        v = tl.reshape(v, (ROWS, BLOCK)) * 0.17677669529663687
    scale = tl.maximum(tl.max(tl.abs(v), 1), 1e-30)[:, None] / 127
    v = libdevice.rint(v * (1 / scale)) * scale
    tl.store(out + row * width + block * BLOCK + inside, v.to(tl.bfloat16), row < rows)


@functools.cache
def _hadamard():
    return HADAMARD.cuda()


def quantized(x, block, leaf, rotate, rounded):
    """As products.quantized, but kept in bfloat16, which adds a little error of its own."""
    (rows, length), blocks = x.shape, triton.cdiv(leaf, block)
    count = triton.cdiv(length, leaf) * blocks
    out = x.new_empty((rows, count * block), dtype=torch.bfloat16)
    _quantize[triton.cdiv(rows, 32), count](
        x, _hadamard(), out, rows, length, *x.stride(), leaf, blocks, count * block,
        32, block, rotate, rounded, num_warps=8 if block > 128 else 4,
    )  # fmt: skip
    return out


@triton.jit
def _cross_entropy(logits, targets, losses, weight, VOCAB: tl.constexpr, PART: tl.constexpr):
    row, i = tl.program_id(0).to(tl.int64), tl.arange(0, PART)
    logits += row * VOCAB
    target, top, total = tl.load(targets + row), -1e30, 0.0
    for start in range(0, VOCAB, PART):
        v = tl.load(logits + start + i)
        higher = tl.maximum(top, tl.max(v))
        total = total * tl.exp(top - higher) + tl.sum(tl.exp(v - higher))
        top = higher
    log_total = top + tl.log(total)
    tl.store(losses + row, log_total - tl.load(logits + target))
    tl.debug_barrier()
    for start in range(0, VOCAB, PART):
        p = tl.exp(tl.load(logits + start + i) - log_total)
        tl.store(logits + start + i, tl.where(start + i == target, p - 1, p) * weight)


def cross_entropy(logits, targets):
    """The mean loss. The logits are replaced by their gradient."""
    losses, count = logits.new_empty(targets.numel()), targets.numel()
    _cross_entropy[(count,)](
        logits, targets.contiguous(), losses, 1 / count, logits.shape[-1], 16384, num_warps=16
    )
    return losses.mean()
