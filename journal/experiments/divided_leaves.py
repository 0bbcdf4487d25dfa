"""Times forward and backward passes of model S on 16 pinned ranks, with no optimizer.

Compares TP 1 with TP groups whose members divide the leaves between split layers, and with groups
whose members all repeat that work. Run it from the repository's root, at commit e09f069: the
design that it times was replaced by the next one.
"""

import statistics
import sys
import time
from functools import partial

import numpy as np

from samebits import nn
from samebits.arithmetic import kernels
from samebits.config import Train
from samebits.models.llama import Llama, LlamaConfig
from samebits.nn import lowering
from samebits.parallel.collectives import GroupMemory, SharedGroup
from samebits.parallel.local import run_ranks
from samebits.transport import shared

RANKS, BATCH, LENGTH, ROUNDS = 16, 64, 256, 7


class Sink:
    def __init__(self, graph, weights):
        self.arrays = [np.zeros(weights[use.parameter].shape, np.float32) for use in graph.uses]

    def dense(self, use):
        return self.arrays[use], ()

    def sparse(self, use, rows, values):
        pass

    def done(self, use):
        pass


def prepare(graph, tp, rows, host):
    nbytes = nn.group_bytes(graph, rows, tp)
    groups = [GroupMemory(tp, nbytes, graph.grain) for _ in range(RANKS // tp) if tp > 1]
    return groups, shared.Barrier(RANKS)


def work(graph, tp, rows, divide, host, rank, memory, mesh):
    groups, barrier = memory
    group = SharedGroup(groups[rank // tp], rank % tp, spin=True) if groups else nn.Alone()
    if not divide:
        lowering.divides = lambda *_: False
    weights = {}
    for info in graph.parameters:
        size = info.shape[0] // (tp if info.split else 1)
        start = group.index * size if info.split else 0
        weight = nn.initial_rows(info, 0, start, start + size)
        weights[info.name] = kernels.to_bf16(weight) if info.downcast else weight
    program, sink = nn.Program(graph, rows, group, weights), Sink(graph, weights)
    tokens = np.random.default_rng(0).integers(0, 4096, (rows, LENGTH), np.int32)
    seconds = []
    for _ in range(ROUNDS + 1):
        barrier.wait(True)
        start = time.perf_counter()
        for _ in range(BATCH * tp // RANKS // rows):
            loss, _ = program.run({"inputs": tokens, "targets": tokens}, 1, 0, sink)
        barrier.wait(True)
        seconds.append(time.perf_counter() - start)
    return statistics.median(seconds[1:]), loss


def main():
    print(kernels.instruction_set())
    fields = dict.fromkeys(("inputs", "targets"), nn.Field((LENGTH,), "int32"))
    cases = [(1, 1), (1, 2), (2, 2), (4, 2), (4, 4), (8, 2), (8, 4), (8, 8)]
    for precision in sys.argv[1:] or ("fp32", "bf16"):
        train = Train(1, BATCH, precision=precision)
        graph = nn.trace(Llama(LlamaConfig(256, 4, 8, 768, 4096)), fields, train)
        losses = {}
        for tp, rows in cases:
            for divide in (True, False) if rows == tp > 1 else (False,):
                setup = partial(prepare, graph, tp, rows)
                seconds, loss = run_ranks([RANKS], setup, partial(work, graph, tp, rows, divide))[0]
                if losses.setdefault(rows, loss) != loss:
                    raise SystemExit("The layout changed the loss.")
                print(
                    f"{precision} tp {tp} rows {rows}{' divided' * divide}: {seconds * 1e3:.0f} ms"
                )


if __name__ == "__main__":
    main()
