"""Linear layers whose products are simulated in int8. journal/int8-scheme.md has the results.

A scheme is named by words joined with `+`, as in `int8+256+head`:

    fp32, bf16, int8   the products' operands
    64, 256            the longest block (128 unless given)
    plain              no rotation
    short              leaves of 16 (attention) and 43 (MLP), each padded with zeros
    head               the output layer stays in bf16; `headf` keeps only its forward product so
    forward            every forward product stays in bf16
    rounded            operands are rounded to bfloat16 first
    tree               every node of the batch tree is rounded to bfloat16
"""

import torch
from torch.nn.functional import pad

HADAMARD = torch.tensor([[(-1.0) ** (i & j).bit_count() for j in range(32)] for i in range(32)])


def quantized(x, block, leaf, rotate, rounded):
    """What the integers and scales stand for. The last axis is summed, and comes out padded."""
    x = x.bfloat16().float() if rounded else x
    x = pad(x, (0, -x.shape[1] % leaf)).unflatten(1, (-1, leaf))
    x = pad(x, (0, -leaf % block)).reshape(len(x), -1, block)
    if rotate:
        x = (x.reshape(-1, 32) @ (HADAMARD.to(x.device) / 32**0.5)).view(x.shape)
    scale = x.abs().amax(-1, keepdim=True).clamp_min(1e-30) / 127
    return (x / scale).round_().mul_(scale).flatten(1)


def operand(x, scheme, exact, leaf=None):
    if "fp32" in scheme:
        return x
    if exact or "bf16" in scheme:
        return x.bfloat16() if x.is_cuda else x.bfloat16().float()
    block = next((int(word) for word in scheme if word.isdigit()), 128)
    if leaf and "short" in scheme:
        block = -leaf % 32 + leaf
    else:
        leaf = x.shape[1]
    how = quantized
    if x.is_cuda:
        from gpu import quantized as how
    return how(x, block, leaf, "plain" not in scheme, "rounded" in scheme)


def times(a, b):
    return torch.mm(a, b.T, out_dtype=torch.float32) if a.is_cuda else a @ b.T


def tree(leaves):
    """The sum of a power of two of leaves, with every node rounded to bfloat16."""
    leaves = leaves.bfloat16()
    while len(leaves) > 1:
        leaves = leaves[0::2] + leaves[1::2]
    return leaves[0].float()


class Linear(torch.autograd.Function):
    """x is [rows, tokens, width]. `leaves` has the leaf lengths of forward and of dx, or None."""

    @staticmethod
    def forward(ctx, x, w, scheme, head, leaves):
        ctx.save_for_backward(x, w)
        ctx.how = scheme, head and "head" in scheme, leaves[1]
        exact = "forward" in scheme or (head and bool({"head", "headf"} & scheme))
        a, b = (operand(t, scheme, exact, leaves[0]) for t in (x.flatten(0, 1), w))
        return times(a, b).unflatten(0, x.shape[:2])

    @staticmethod
    def backward(ctx, dy):
        (x, w), (scheme, exact, leaf) = ctx.saved_tensors, ctx.how
        dy = dy.flatten(0, 1)
        if dy.is_cuda and (exact or "bf16" in scheme):
            dy = dy.bfloat16()  # once for both products
        dx = times(*(operand(t, scheme, exact, leaf) for t in (dy, w.T))).view(x.shape)
        a, b = (operand(t.T, scheme, exact) for t in (dy, x.flatten(0, 1)))
        if "tree" in scheme:
            a, b = (t.unflatten(1, (len(x), -1)).transpose(0, 1) for t in (a, b))
            return dx, tree(a @ b.mT), None, None, None
        return dx, times(a, b), None, None, None


class EachLeaf(torch.autograd.Function):
    """A parameter once for each leaf, so that its gradient goes through the rounded tree."""

    @staticmethod
    def forward(ctx, w, count):
        return w.expand(count, *w.shape)

    @staticmethod
    def backward(ctx, leaves):
        return tree(leaves), None
