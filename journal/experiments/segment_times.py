"""The CPU time of each segment between a model's cuts, on one core, beside the planner's cost.

    python journal/experiments/segment_times.py CONFIG [KEY=VALUE ...]

Segments take turns, so that a busy machine slows all alike. Give the model few layers.
"""

import sys
import time
from collections import Counter, defaultdict
from itertools import pairwise
from statistics import median

import numpy as np

from samebits.arithmetic import kernels
from samebits.arithmetic.tree import Span
from samebits.calls.builder import Crossing
from samebits.calls.group import Alone
from samebits.graph.cuts import Cuts
from samebits.interop.hf.tensors import downcast
from samebits.job import load
from samebits.layout.layout import Layout
from samebits.planning.segment_costs import SegmentCosts, node_flops
from samebits.runtime.crossing import frame_bytes
from samebits.runtime.program import Program
from samebits.runtime.recomputed_blocks import product_flops
from samebits.system.stopwatch import Stopwatch
from samebits.system.timeline import Timeline
from samebits.training.host_memory import HostMemory
from samebits.zero.integer.accumulator import IntegerAccumulator

ROUNDS = 3

job, layout = load(sys.argv[1], sys.argv[2:])[0], Layout((1,), 1, (1,), 1)
graph, memory = job.graph, HostMemory(job.spec, layout, 0)
kernels.configure(None, 1)
copy, drawn = memory.copies[0], 0.02 * np.random.default_rng(0).standard_normal(1_000_003, "f4")
for each in copy.weights.values():
    each[...] = np.resize(drawn if each.dtype == "f4" else downcast(drawn, "bfloat16"), each.shape)
for each in copy.quanta.values():
    each.fill(2.0**-4)
sums = IntegerAccumulator(job.spec, layout, 0, memory, memory.integers, Stopwatch(Timeline()))
sums.begin_step(1, copy.quanta)
segments = [Cuts(graph).between(*pair) for pair in pairwise(SegmentCosts(job.spec, 1).cuts)]
arena = np.zeros(6 << 30, "u1")
arena = arena[-arena.ctypes.data % 4096 :]
programs = [Program(graph, 1, Alone(), copy.weights, arena=arena, segment=x) for x in segments]


def crossing(nodes):
    return Crossing(np.resize(drawn, frame_bytes(graph, nodes) // 4).tobytes(), lambda _: None)


times = defaultdict(list)
for _ in range(ROUNDS):
    for segment, program in zip(segments, programs, strict=True):
        values, gradients = crossing(segment.start.values), crossing(segment.end.gradients)
        batch, began = job.batch(1, Span(0, 1)), time.thread_time()
        program.forward(batch, 1, 0, None, values)
        sums.begin_leaf(0, bool, 0)
        program.backward(sums, gradients)
        times[program].append(time.thread_time() - began)
for segment, program in zip(segments, programs, strict=True):
    work = Counter()
    for index in segment.nodes:
        work[graph.nodes[index].op] += round(product_flops(graph, index) / graph.leaves / 1e9)
    sizes = sum(graph.types[x].size for x in segment.nodes if graph.types[x].batch) / graph.leaves
    seconds, cost = median(times[program][1:]), sum(node_flops(graph, x) for x in segment.nodes)
    print(
        f"{graph.nodes[segment.start.node].layer[-28:]:30} {seconds:6.3f} s, "
        f"{cost / seconds / 1e9:4.0f} G of the planner's a second; "
        f"GFLOP {dict(+work)}, {sizes / 1e6:.0f}M elements"
    )
