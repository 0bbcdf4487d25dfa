"""The memory that a host takes beside its tensors. journal/counting-all-memory.md has the fits."""

from samebits.graph.blocks import BLOCK_ELEMENTS
from samebits.graph.graph import Graph
from samebits.layout.layout import Layout

INTERPRETER_BYTES = 48 << 20  # with NumPy and the job loaded, which all processes inherit
AGENT_BYTES = 64 << 20  # what the launcher and the agent add, with a store's client
# The fork server's partition, the checksums of the host's weights, and the leader's manifest.
BYTES_A_BLOCK = 1200
# What a fork comes to own: its threads' stacks, frames to decode, and part-used huge pages.
RANK_BYTES = 18 << 20
THREAD_BYTES = 6 << 20  # the kernels' scratch space
RANK_BYTES_A_BLOCK = 140  # what the allocator keeps of a manifest, and inherited pages it copies
OWNER_BYTES_A_BLOCK = 2000  # its views of a block's state and gradient
PROGRAM_BYTES_A_NODE = 10_000
CONNECTION_BYTES = 128 << 10  # in the kernel. The send window keeps the average under this.
PAGE_TABLES = 512  # bytes of small pages that one byte of page table maps


def process_bytes(graph: Graph, layout: Layout, host: int, tensors: int) -> int:
    """On a host whose arrays take `tensors` bytes."""
    blocks = sum(info.real_size for info in graph.parameters) // BLOCK_ELEMENTS
    blocks += graph.grain * len(graph.parameters)  # no block crosses a slice of the grain
    rank = (
        RANK_BYTES
        + THREAD_BYTES * layout.threads[host]
        + RANK_BYTES_A_BLOCK * blocks
        + OWNER_BYTES_A_BLOCK * blocks // layout.size
        + PROGRAM_BYTES_A_NODE * len(graph.nodes)
        + CONNECTION_BYTES * len(layout.hosts_after(host))
    )
    once = INTERPRETER_BYTES + AGENT_BYTES + BYTES_A_BLOCK * blocks
    return once + rank * layout.ranks[host] + tensors // PAGE_TABLES
