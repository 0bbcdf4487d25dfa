"""Times one sequence's output layer and loss in bf16, whole and in pieces of tokens.

In pieces, only one piece's float32 logits exist at a time, but the weight is packed once a piece.
"""

import time

import numpy as np

from samebits.arithmetic import kernels
from samebits.arithmetic.precision import Format

SHAPES = {"S": (256, 256, 4096, 8), "M": (512, 768, 32000, 4), "GPT-2": (1024, 768, 50268, 12)}


def head(x, weight, targets, grain, logits, dlogits):
    piece = len(logits)
    stats, factors = np.empty((grain, piece, 3), np.float32), np.empty((grain, piece), np.float32)
    losses, ones = np.empty(piece, np.float32), np.ones(piece, np.float32)
    for start in range(0, len(x), piece):
        rows = slice(start, start + piece)
        kernels.matmul(logits, x[rows], weight.T, operands=Format.BF16)
        kernels.cross_entropy_leaves(stats, logits, targets[rows], 0, len(weight))
        kernels.cross_entropy(losses, factors, stats, ones)
        kernels.cross_entropy_backward(dlogits[rows], logits, factors, targets[rows], ones, 0)


def main():
    rng = np.random.default_rng(0)
    for name, (tokens, dim, vocab, grain) in SHAPES.items():
        x = kernels.to_bf16(rng.standard_normal((tokens, dim), np.float32))
        weight = kernels.to_bf16(rng.standard_normal((vocab, dim), np.float32) * 0.02)
        targets, results = rng.integers(0, vocab, tokens, np.int32), set()
        for piece in (tokens, tokens // 2, tokens // 4, tokens // 16):
            logits = np.zeros((piece, vocab), np.float32)
            dlogits, seconds = np.zeros((tokens, vocab), np.uint16), []
            for _ in range(5):
                start = time.perf_counter()
                head(x, weight, targets, grain, logits, dlogits)
                seconds.append(time.perf_counter() - start)
            results.add(dlogits.tobytes())
            size = (logits.nbytes + dlogits.nbytes) / 2**20
            print(f"{name}, pieces of {piece}: {min(seconds) * 1e3:.1f} ms, {size:.0f} MiB")
        if len(results) != 1:
            raise SystemExit("The pieces changed the gradient.")


if __name__ == "__main__":
    main()
