"""The sizes of a layout's passes, which it carries through the log to the next leader.

Working them out means lowering the graph, which takes seconds for a large model. They bear only on
the choice of a layout: each host works out its own stage's again before it allocates anything.
"""

from itertools import pairwise

import msgspec
from msgspec.structs import replace
from xxhash import xxh3_64_hexdigest

import samebits
from samebits.graph.graph import Graph
from samebits.layout.layout import KnownSizes, Layout
from samebits.runtime.program import SizeKey


def with_known_sizes(graph: Graph, layout: Layout) -> Layout:
    """With all that is known of its stages, and of the segments from the graph's start."""
    edges = [*(stage.first_node for stage in layout.stages), len(graph.nodes)]
    segments = set(pairwise(edges))
    keys = (SizeKey(*key) for key in sorted(graph.known_sizes))
    wanted = (key for key in keys if not key.start or (key.start, key.end) in segments)
    sizes = tuple((tuple(key), graph.known_sizes[key]) for key in wanted)
    return replace(layout, known_sizes=KnownSizes(_source(graph), sizes))


def recall_sizes(graph: Graph, layout: Layout) -> None:
    """Adds an earlier layout's to the graph's, unless they are of another graph or release."""
    if layout.known_sizes and layout.known_sizes.source == _source(graph):
        for key, sizes in layout.known_sizes.sizes:
            graph.known_sizes.setdefault(key, sizes)


def _source(graph: Graph) -> str:
    return xxh3_64_hexdigest(msgspec.msgpack.encode((samebits.__version__, graph)))
