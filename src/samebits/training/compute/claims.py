"""How a replica asks rank 0 for its next leaf. `layout.dispatch` decides the answer.

The group's first rank asks, and hands the answer on to the others.
"""

import math
import struct
import time
from collections.abc import Callable, Container

from samebits.layout.dispatch import Dispatcher
from samebits.layout.layout import Layout
from samebits.spec import Spec
from samebits.system.loop import Callback
from samebits.transport.frames import BadFrame
from samebits.transport.mesh import Mesh

CLAIM = struct.Struct("<2I2d")  # the replica, the step, and `Dispatcher.claim`'s two times
_LEAF = struct.Struct("<q")
_NONE = -1

Answer = Callable[[], int | None]  # waits for the leaf; None ends the replica's step


def read_claim(
    frame: bytearray | memoryview, claimers: Container[int]
) -> tuple[int, int, float, float]:
    replica, step, busy, seconds = CLAIM.unpack(frame)
    if replica not in claimers:
        raise BadFrame(f"it claimed a leaf for replica {replica}, which claims none")
    if not math.isfinite(busy + seconds):
        raise BadFrame(f"it claimed a leaf with times of {busy} and {seconds} s")
    return replica, step, busy, seconds


class Claims:
    def __init__(self, spec: Spec, layout: Layout, mesh: Mesh) -> None:
        self._spec, self._layout, self._mesh = spec, layout, mesh
        self._group = layout.group_of(mesh.rank)
        if mesh.rank == 0:
            self._dispatcher = Dispatcher(layout.replicas)
            mesh.listen("claim", self._room_for)

    def ask(self, step: int, busy: float, leaf_seconds: float) -> Answer:
        """Every rank of the replica must ask."""
        mesh, answer = self._mesh, bytearray(_LEAF.size)
        first, *others = self._group

        def hand_on() -> None:
            for rank in others:
                mesh.send(rank, step, "leaf handed on", [answer])

        if mesh.rank == first:
            transfer = mesh.receive(0, step, "leaf", [answer], hand_on)
            replica = first // self._layout.tp
            mesh.send(0, step, "claim", [CLAIM.pack(replica, step, busy, leaf_seconds)])
        else:
            transfer = mesh.receive(first, step, "leaf handed on", [answer])

        def wait() -> int | None:
            transfer.wait()
            (leaf,) = _LEAF.unpack(answer)
            return None if leaf == _NONE else int(leaf)

        return wait

    def _room_for(self, size: int) -> tuple[list[object], Callback]:
        if size != CLAIM.size:
            raise BadFrame(f"it sent a claim of {size} bytes")
        claim = bytearray(size)

        def answer() -> None:
            replica, step, busy, seconds = read_claim(claim, range(self._layout.replicas))
            leaves, now = self._spec.leaves(step), time.monotonic()
            leaf = self._dispatcher.claim(replica, step, leaves, now, busy, seconds)
            reply = _LEAF.pack(_NONE if leaf is None else leaf)
            self._mesh.send(replica * self._layout.tp, step, "leaf", [reply])

        return [claim], answer
