"""Linear layers whose products are simulated in int8. journal/int8-scheme.md has the results.

A scheme is named by words joined with `+`, as in `int8+256+head`:

    fp32, bf16, int8   the products' operands
    64, 256            the longest block (128 unless given)
    plain, h16         no rotation, or one of 16 elements (32 unless given)
    signs, random      fixed sign flips before the rotation: a bent function's, or random ones
    short              leaves of 16 (attention) and 43 (MLP), each padded with zeros
    head               the output layer stays in bf16
    headf, headx, headw  only its forward, input-gradient or weight-gradient product does
    forward            every forward product stays in bf16
    rounded            operands are rounded to bfloat16 first
    tree               every node of a linear layer's batch tree is rounded to bfloat16
"""

import functools

import torch
from torch.nn.functional import pad


@functools.cache
def rotation(scheme):
    """The orthogonal matrix for each 32 elements."""
    size = 1 if "plain" in scheme else 16 if "h16" in scheme else 32
    hadamard = [[(-1.0) ** (i & j).bit_count() for j in range(size)] for i in range(size)]
    matrix = torch.block_diag(*[torch.tensor(hadamard) / size**0.5] * (32 // size))
    if "signs" in scheme:
        matrix *= torch.tensor([[(-1.0) ** (i & i >> 1 & 5).bit_count()] for i in range(32)])
    if "random" in scheme:
        matrix *= torch.randint(2, (32, 1), generator=torch.Generator().manual_seed(0)) * 2 - 1
    return matrix


def quantized(x, block, leaf, matrix, rounded):
    """What the integers and scales stand for. The last axis is summed, and comes out padded."""
    parts = []
    for part in x.split(max(32, 2**17 // x.shape[1])):  # pieces that stay in the cache
        v = part.bfloat16().float() if rounded else part
        v = pad(v, (0, -v.shape[1] % leaf)).unflatten(1, (-1, leaf))
        v = (pad(v, (0, -leaf % block)).reshape(-1, 32) @ matrix).view(len(part), -1, block)
        scale = v.abs().amax(-1, keepdim=True).clamp_min(1e-30) / 127
        parts.append(v.div_(scale).round_().mul_(scale).flatten(1))
    return torch.cat(parts)


def operand(x, scheme, exact, leaf=None):
    if "fp32" in scheme:
        return x
    if exact or "bf16" in scheme:
        return x.bfloat16().float()
    block = next((int(word) for word in scheme if word.isdigit()), 128)
    if leaf and "short" in scheme:
        block = -leaf % 32 + leaf
    else:
        leaf = x.shape[1]
    return quantized(x, block, leaf, rotation(frozenset(scheme)), "rounded" in scheme)


def times(a, b):
    return a @ b.T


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
        ctx.how = scheme, head, leaves[1]
        exact = "forward" in scheme or (head and bool({"head", "headf"} & scheme))
        a, b = (operand(t, scheme, exact, leaves[0]) for t in (x.flatten(0, 1), w))
        return times(a, b).unflatten(0, x.shape[:2])

    @staticmethod
    def backward(ctx, dy):
        (x, w), (scheme, head, leaf) = ctx.saved_tensors, ctx.how
        dy = dy.flatten(0, 1)
        exact = head and bool({"head", "headx"} & scheme)
        dx = times(*(operand(t, scheme, exact, leaf) for t in (dy, w.T))).view(x.shape)
        exact = head and bool({"head", "headw"} & scheme)
        a, b = (operand(t.T, scheme, exact) for t in (dy, x.flatten(0, 1)))
        if "tree" in scheme:
            a, b = (t.unflatten(1, (len(x), -1)).transpose(0, 1) for t in (a, b))
            return dx, tree(a @ b.mT), None, None, None
        return dx, times(a, b), None, None, None
