"""Times a pass in int8 with each change of int8-full by itself, in turns, on one thread.

    python levers.py CONFIG ROWS ROUNDS [KEY=VALUE ...]

It prints each variant's processor time, and the longest kinds of call in the first and the last.
"""

import sys
import time
from collections import Counter, defaultdict
from dataclasses import asdict, replace
from statistics import median

import numpy as np

from samebits import job as jobs
from samebits.arithmetic.precision import PRECISIONS
from samebits.calls.group import Alone
from samebits.runtime import program
from tests.nn import harness

calls = Counter()


def timed(bound):
    for call in bound:
        began = time.thread_time()
        call()
        calls[name_of(call)] += time.thread_time() - began


def name_of(call):
    function = getattr(call, "func", call)
    return getattr(function, "kernel", None) or function.__name__


def named(described, call):
    def run():
        call()

    run.kernel = described.name + f"{described.arrays[0].shape}" * (described.name == "matmul")
    return run


class Overwriting:
    def __init__(self, graph):
        shapes = {info.name: info.shape for info in graph.parameters}
        self.gradients = [np.ones(shapes[use.parameter], np.float32) for use in graph.uses]

    def dense(self, use, writer):
        writer(self.gradients[use], [])()

    def sparse(self, use, rows, values):
        pass


def main(config, rows, rounds, *keys):
    old, new = PRECISIONS["int8"], PRECISIONS["int8-full"]
    changes = {key: value for key, value in asdict(new).items() if value != getattr(old, key)}
    variants = {key: replace(old, **{key: value}) for key, value in changes.items()}
    program._make, programs, arena = timed, {}, None
    harness.kernels.watch(named)
    for name, precision in {"int8": old, **variants, "int8-full": new}.items():
        PRECISIONS["int8"] = precision
        graph = jobs.load(config, [*keys, "train.precision=int8"])[0].spec.graph
        if arena is None:
            weights = harness.working_copies(graph, harness.random_weights(graph, scale=0))
            arena = program.private_arena(2 * program.activation_bytes(graph, rows, 1).own)
        programs[name] = program.Program(graph, rows, Alone(), weights, arena=arena)
    batch = harness.token_batch(rows, *graph.fields["inputs"].shape, graph.parameters[0].rows)
    accumulator, times = Overwriting(graph), defaultdict(list)
    programs["int8"].run(batch, 1, 0, accumulator)
    for name in list(programs) * rounds:
        calls.clear()
        programs[name].run(batch, 1, 0, accumulator)
        times[name].append(calls.copy())
    for name, each in times.items():
        totals = ", ".join(f"{1e3 * x.total():.0f}" for x in each)
        print(f"{name}: {totals} ms, arena {programs[name].arena_bytes >> 20} MiB")
        if name in PRECISIONS:
            longest = (key for key, _ in each[0].most_common(16))
            print("   ", *(f"{key} {1e3 * median(x[key] for x in each):.0f}," for key in longest))


if __name__ == "__main__":
    main(sys.argv[1], *map(int, sys.argv[2:4]), *sys.argv[4:])
