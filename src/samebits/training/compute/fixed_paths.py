"""Passes through the pipeline stages that are part of no step: held-out rows, and first quanta.

Nothing is claimed for these. Leaf i takes the i-th replica of every stage, counting round, and
each replica runs its leaves in rising order.
"""

from collections import deque
from collections.abc import Iterator, Sequence
from functools import partial

from samebits.arithmetic.kernels import Array
from samebits.calls.builder import Crossing
from samebits.graph.graph import Graph
from samebits.layout.layout import Layout
from samebits.layout.stages import Stage
from samebits.runtime.crossing import frame_bytes
from samebits.transport.mesh import Mesh, PeerLost, Transfer

_MOST_UNREAD = 2  # leaves that a rank has sent on, or a fast stage would fill a slow one's memory


class FixedPaths:
    def __init__(self, graph: Graph, layout: Layout, stage: Stage, mesh: Mesh) -> None:
        self._graph, self._tp, self._stage, self._mesh = graph, layout.tp, stage, mesh
        self._replicas = [layout.replicas_in(number) for number in range(len(layout.stages))]

    def has(self, leaf: int) -> bool:
        return self._rank_for(leaf, self._stage.number) == self._mesh.rank

    def forward(self, leaf: int) -> Crossing:
        """Waits for the leaf's values from the stage before."""
        number = self._stage.number
        received = self._receive(leaf, number - 1, self._stage.segment.start.values)
        return Crossing(received, partial(self._send, leaf, number + 1))

    def backward(self, leaf: int) -> Crossing:
        """Waits for the leaf's gradients from the next stage."""
        number = self._stage.number
        received = self._receive(leaf, number + 1, self._stage.segment.end.gradients)
        return Crossing(received, partial(self._send, leaf, number - 1))

    def forward_only(self, leaves: int) -> Iterator[tuple[int, Crossing]]:
        """This replica's share of so many leaves. Run each before taking the next."""
        mesh, number = self._mesh, self._stage.number
        unread: deque[Transfer] = deque()
        for leaf in filter(self.has, range(leaves)):
            if len(unread) == _MOST_UNREAD:
                unread.popleft().wait()
            crossing = self.forward(leaf)
            if number:
                mesh.send(self._rank_for(leaf, number - 1), leaf, "fixed path read", [])
            if not self._stage.segment.is_last:
                reader = self._rank_for(leaf, number + 1)
                unread.append(mesh.receive(reader, leaf, "fixed path read"))
            yield leaf, crossing

    def _rank_for(self, leaf: int, stage: int) -> int:
        replicas = self._replicas[stage]
        return replicas[leaf % len(replicas)] * self._tp + self._mesh.rank % self._tp

    def _send(self, leaf: int, stage: int, parts: Sequence[Array]) -> None:
        self._mesh.send(self._rank_for(leaf, stage), leaf, "fixed path", parts)

    def _receive(self, leaf: int, stage: int, nodes: Sequence[int]) -> bytearray:
        if not 0 <= stage < len(self._replicas):
            return bytearray()
        peer = self._rank_for(leaf, stage)
        frame = self._mesh.receive(peer, leaf, "fixed path").wait()
        expected = frame_bytes(self._graph, nodes, self._tp, self._mesh.rank % self._tp)
        if len(frame) != expected:
            raise PeerLost(peer, f"it sent {len(frame)} bytes of activations, and not {expected}")
        return frame
