"""The memory that a host takes beside its tensors. journal/counting-all-memory.md has the fits."""

from collections.abc import Sequence
from statistics import median_high

from samebits.graph.blocks import BLOCK_ELEMENTS
from samebits.graph.graph import Graph
from samebits.graph.nodes import ParameterInfo
from samebits.graph.padding import skippable
from samebits.layout.layout import HostShape, Layout
from samebits.runtime.padding import MOST_SHORTENED

# This fraction of a host's memory is left for the estimate's errors, which would get a rank killed.
HEADROOM = 0.05
# A host with less than this part of the usual memory may force a slower layout on all.
SMALL = 0.8

INTERPRETER_BYTES = 48 << 20  # with NumPy and the job loaded, which all processes inherit
# What the launcher, its signal relays, the agent with its S3 clients and the fork server add.
AGENT_BYTES = 112 << 20
BYTES_A_BLOCK = 200  # of the whole model: the fork server's partition, and the leader's manifest
HELD_BYTES_A_BLOCK = 1000  # the checksums of the host's weights
OWNED_BYTES_A_BLOCK = 2200  # an owner's views of a block's state and gradient
# What a fork comes to own: its threads' stacks, frames to decode, and part-used huge pages.
RANK_BYTES = 18 << 20
CLIENT_BYTES = 10 << 20  # a rank's client of a bucket, with its threads and connections
THREAD_BYTES = 6 << 20  # the kernels' scratch space
RANK_BYTES_A_BLOCK = 50  # what the allocator keeps of a manifest, and inherited pages it copies
SPOT_CHECK_BYTES = 64 << 20  # a rank's copies of its calls' operands, if those are large
PROGRAM_BYTES_A_NODE = 10_000
SHORTENED_BYTES_A_NODE = 5_500  # of a program for shorter rows, and half of one for scoring them
CONNECTION_BYTES = 128 << 10  # in the kernel. The send window keeps the average under this.
PAGE_TABLES = 512  # bytes of small pages that one byte of page table maps


def usable_bytes(host: HostShape) -> int:
    return int(host.memory * (1 - HEADROOM))


def with_usual_memory(memories: Sequence[int]) -> list[int]:
    """The indices of the hosts that are not small beside the others."""
    usual = median_high(memories)
    return [index for index, memory in enumerate(memories) if memory >= SMALL * usual]


def block_count(graph: Graph, info: ParameterInfo) -> int:
    """About how many blocks a parameter has. None crosses a slice of the grain."""
    return info.real_size // BLOCK_ELEMENTS + graph.grain


class Overhead:
    """What a host's processes take, whichever part of the model it has.

    A fleet's compute ranks are no `owners`, and so never read a manifest.
    """

    def __init__(
        self,
        graph: Graph,
        layout: Layout,
        most_shortened: int = MOST_SHORTENED,
        owners: bool = True,
    ) -> None:
        self._layout = layout
        blocks = sum(block_count(graph, info) for info in graph.parameters)
        largest_slice = 4 * max(info.real_size for info in graph.parameters) // layout.tp
        self._once = INTERPRETER_BYTES + AGENT_BYTES + BYTES_A_BLOCK * blocks
        shortened = most_shortened if len(layout.stages) < 2 and skippable(graph) else 0
        self._rank = (
            RANK_BYTES
            + CLIENT_BYTES
            + RANK_BYTES_A_BLOCK * blocks * owners
            + min(SPOT_CHECK_BYTES, largest_slice)
            + (PROGRAM_BYTES_A_NODE + shortened * SHORTENED_BYTES_A_NODE) * len(graph.nodes)
            + CONNECTION_BYTES * (sum(map(bool, layout.ranks)) - 1)
        )

    def on(self, host: int) -> int:
        layout = self._layout
        return self._once + layout.ranks[host] * (self._rank + THREAD_BYTES * layout.threads[host])
