"""Order-free int32 sums of the leaves' gradients: their error, their bytes, and the step they give.

Each leaf's gradient is rounded to integers, with a scale for each row of a weight that comes from
the last step's sum, as Adam's moments could give it. The sum must fit in `bits`.
Run from the repository's root: python journal/experiments/order_free_sums.py
"""

import heapq
import random

import numpy as np

from samebits.arithmetic import kernels, tree
from samebits.arithmetic.tree import Span
from samebits.job import resolve
from samebits.reference.trainer import Reference
from samebits.runtime.program import Program
from samebits.tensor_parallel.group import Alone

LEAVES, WARM_UP = 32, 20
HEADROOM = 8  # times the largest element of the row's last sum


class Sink(dict):
    def __init__(self, graph):
        shapes = {info.name: info.shape for info in graph.parameters}
        self.shapes = [shapes[use.parameter] for use in graph.uses]

    def dense(self, use, writer):
        self[use] = np.empty(self.shapes[use], np.float32)
        writer(self[use], [])()

    def sparse(self, use, rows, values):
        pass


def leaf_gradients(job, trainer, step):
    graph = job.spec.graph
    masters = {info: trainer.arrays[info.name][0] for info in graph.parameters}
    weights = {info.name: kernels.to_bf16(x) if info.downcast else x for info, x in masters.items()}
    program = Program(graph, graph.leaf_rows, Alone(), weights)
    sinks = [Sink(graph) for _ in range(LEAVES)]
    for leaf, sink in enumerate(sinks):
        program.run(job.batch(step, Span(leaf, leaf + 1)), step, leaf * graph.leaf_rows, sink)
    return [np.stack([sink[use] for sink in sinks]) for use in sinks[0] if sinks[0][use].ndim == 2]


def by_tree(leaves, round_to):
    values = {Span(i, i + 1): round_to(leaf) for i, leaf in enumerate(leaves)}
    return tree.fold(Span(0, LEAVES), values, lambda a, b: round_to(a + b))


def accuracy():
    overrides = [f"train.batch={LEAVES}", "train.leaf_rows=1", "train.precision=bf16"]
    job, _ = resolve("benchmarks/small.toml", overrides)
    trainer = Reference(job)
    for _ in range(WARM_UP):
        trainer.step()
    before = leaf_gradients(job, trainer, WARM_UP + 1)
    trainer.step()
    now = leaf_gradients(job, trainer, WARM_UP + 2)
    exact = [each.sum(0, dtype=np.float64) for each in now]

    def report(name, sums, more=""):
        errors = [
            np.linalg.norm(a - b) / np.linalg.norm(b) for a, b in zip(sums, exact, strict=True)
        ]
        print(f"{name:14} error: median {np.median(errors):.1e}, worst {max(errors):.1e} {more}")

    report("float32 tree", [by_tree(each, lambda x: x) for each in now])
    report(
        "bf16 tree", [by_tree(each, lambda x: kernels.widened(kernels.to_bf16(x))) for each in now]
    )
    for bits in (32, 24, 16, 12):
        sums, clipped, used, count = [], 0, 0.0, 0
        for last, leaves in zip(before, now, strict=True):
            top = np.abs(last.sum(0)).max(1, keepdims=True).astype(np.float64) * HEADROOM + 1e-30
            whole = np.rint(leaves / top * 2 ** (bits - 1))
            total = whole.sum(0)
            clipped += np.count_nonzero(np.abs(total) >= 2 ** (bits - 1))
            # Unbounded here: what overflows is counted, and not added to the error.
            sums.append(total * top / 2 ** (bits - 1))
            widths = np.ceil(np.log2(np.abs(whole[:3].sum(0)).max(1) + 1)) + 1
            used, count = used + widths.sum() * total.shape[1], count + total.size
        more = f"overflows {clipped} of {count}, a host's 3 rows pack to {used / count:.1f} bits"
        report(f"{bits}-bit sums", sums, more)


def step(paces, rows, link_seconds):
    """The host that would finish a row first claims it. Its last backward hides the link."""
    ends = [(pace, pace) for pace in paces]
    heapq.heapify(ends)
    last = {}
    for _ in range(rows):
        end, pace = heapq.heappop(ends)
        last[end, pace] = end + max(link_seconds / 48, link_seconds - pace * 2 / 3)
        heapq.heappush(ends, (end + pace, pace))
    return max(last.values())


def steps():
    chance = random.Random(1)
    spread = [10 + 8 * chance.random() ** 2 for _ in range(16)]
    cases = {
        "one host at half speed": ([24] + [12] * 15, 48),
        "one host lost": ([12] * 15, 48),
        "10 to 18 s a row, 64 rows": (spread, 64),
    }
    for name, (paces, rows) in cases.items():
        ideal = rows / sum(1 / pace for pace in paces)
        times = (f"{step(paces, rows, seconds) / ideal:.2f}" for seconds in (0, 12.7, 25.3))
        print(f"{name}: over the ideal with no link, 16 bits and 32 bits:", *times)


if __name__ == "__main__":
    steps()
    accuracy()
