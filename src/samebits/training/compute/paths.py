"""The messages that move leaves along their paths through the pipeline stages.

Rank 0 routes the leaves, by `layout.routing`. A replica's first rank hears of them, picks each pass
by `layout.pass_order`, and tells its other ranks. Every rank exchanges its own part of the values
and gradients with the rank in its place in the neighbouring replicas.

None of these frames is a bulk one, so they pass any sums and weights that wait for the link.
"""

import math
import struct
import threading
import time
from collections.abc import Callable, Sequence
from functools import partial

import msgspec
import numpy as np

from samebits.arithmetic.kernels import Array
from samebits.layout.layout import Layout
from samebits.layout.pass_order import Pass, PassOrder
from samebits.layout.routing import Closed, Given, Router
from samebits.layout.stages import Stage
from samebits.runtime.crossing import frame_bytes
from samebits.spec import Spec
from samebits.system.loop import Callback
from samebits.training.compute.claims import CLAIM, read_claim
from samebits.transport.frames import BadFrame
from samebits.transport.mesh import Mesh, sent_by

_PACE = struct.Struct("<Id")  # the replica, and its seconds for a leaf
_CLOSED = struct.Struct("<2I")
_SENT = {"forward": "activations", "backward": "activation gradients"}

Claim = Callable[[int, Pass | None], None]  # asks for a leaf of a step, as that pass begins


class Paths:
    """One rank's part. The thread of its passes calls all of this but `allow` and `halt`."""

    def __init__(self, spec: Spec, layout: Layout, stage: Stage, mesh: Mesh) -> None:
        self._spec, self._tp, self._stage, self._mesh = spec, layout.tp, stage, mesh
        self._replica, self._tp_rank = divmod(mesh.rank, layout.tp)
        self._group = layout.group_of(mesh.rank)
        self._replicas = [layout.replicas_in(number) for number in range(len(layout.stages))]
        self._label = struct.Struct(f"<{2 + len(layout.stages)}I")  # the step, leaf and path
        self._changed = threading.Condition()  # Hold it to touch any of the next three.
        self._order = PassOrder(stage.slots)
        self._frames: dict[tuple[str, int, int], memoryview] = {}  # by kind of pass, step and leaf
        self._halted = False

        size = partial(frame_bytes, spec.graph, tp_size=layout.tp, tp_rank=self._tp_rank)
        start, end = stage.segment.start, stage.segment.end
        if stage.number:
            self._listen(_SENT["forward"], self._label.size + size(start.values), self._take_values)
        else:
            self._listen("path", self._label.size, self._take_values)
        if not stage.segment.is_last:
            nbytes = self._label.size + size(end.gradients)
            self._listen(_SENT["backward"], nbytes, self._take_gradients)
        self._listen("closed", _CLOSED.size, self._take_closed)
        if mesh.rank == 0:
            self._router = Router(self._replicas, [each.slots for each in layout.stages])
            self._listen("claim", CLAIM.size, self._answer_claim)
            self._listen("pace", _PACE.size, self._take_pace)

    def allow(self, step: int) -> None:
        with self._changed:
            self._order.allowed = step
            self._changed.notify()

    def halt(self) -> None:
        with self._changed:
            self._halted = True
            self._changed.notify()

    def next_pass(self, step: int, claim: Claim) -> tuple[Pass, memoryview]:
        """Waits for the replica's next pass, and this rank's part of what that receives."""
        first, *others = self._group
        if self._mesh.rank == first:
            chosen = self._choose(step, claim)
            for rank in others:
                self._mesh.send(rank, step, "next pass", [msgspec.msgpack.encode(chosen)])
        else:
            told = self._mesh.receive(first, step, "next pass").wait()
            with sent_by(first, "passes"):
                chosen = msgspec.msgpack.decode(told, type=Pass)
        key = chosen.kind, chosen.step, chosen.leaf
        sender = self._neighbour(chosen, 1 if chosen.kind == "backward" else -1)
        with self._changed:
            while self._order.allowed < chosen.step or not (sender is None or key in self._frames):
                self._wait()
            return chosen, self._frames.pop(key, memoryview(b""))

    def send(self, each: Pass, parts: Sequence[Array]) -> None:
        """What a pass has made, to the next replica on its way."""
        peer = self._neighbour(each, 1 if each.kind == "forward" else -1)
        if peer is not None:
            label = self._label.pack(each.step, each.leaf, *each.path)
            self._mesh.send(peer, each.step, _SENT[each.kind], [label, *parts])

    def claim(self, step: int, busy: float, leaf_seconds: float) -> None:
        self._mesh.send(0, step, "claim", [CLAIM.pack(self._replica, step, busy, leaf_seconds)])

    def report(self, step: int, leaf_seconds: float) -> None:
        """A later stage's pace. The first stage's goes with its claims."""
        if self._tp_rank == 0:
            self._mesh.send(0, step, "pace", [_PACE.pack(self._replica, leaf_seconds)])

    @property
    def open_leaves(self) -> int:
        return len(self._order.open)

    def _choose(self, step: int, claim: Claim) -> Pass:
        order = self._order
        with self._changed:
            while True:
                self._stop_if_halted()
                chosen = order.next(step)
                if chosen and chosen.kind == "end":
                    return chosen
                if self._stage.number == 0 and (wanted := order.claim(step)):
                    claim(wanted, chosen)
                if chosen:
                    break
                self._wait()
            if chosen.kind == "forward" and self._stage.segment.is_last:
                order.returned(chosen.step, chosen.leaf)
            return chosen

    def _wait(self) -> None:
        self._stop_if_halted()
        self._changed.wait()

    def _stop_if_halted(self) -> None:
        if self._halted:
            raise InterruptedError("nobody will ask for this step")

    def _neighbour(self, each: Pass, direction: int) -> int | None:
        """This rank's peer on a pass's path, one stage on or back."""
        stage = self._stage.number + direction
        return each.path[stage] * self._tp + self._tp_rank if 0 <= stage < len(each.path) else None

    def _listen(self, op: str, nbytes: int, take: Callable[[memoryview], None]) -> None:
        def room_for(size: int) -> tuple[list[object], Callback]:
            if size != nbytes:
                raise BadFrame(f"it sent {size} bytes of {op}, and not {nbytes}")
            frame = np.empty(size, np.uint8).data
            return [frame], partial(take, frame)

        self._mesh.listen(op, room_for)

    def _given(self, frame: memoryview) -> Given:
        step, leaf, *path = self._label.unpack_from(frame)
        exists = all(each in stage for each, stage in zip(path, self._replicas, strict=True))
        if not exists or path[self._stage.number] != self._replica:
            raise BadFrame(f"it sent replica {self._replica} a leaf for the replicas {path}")
        if leaf >= self._spec.leaves(step):
            raise BadFrame(f"it sent leaf {leaf}, which step {step} doesn't have")
        return Given(step, leaf, tuple(path))

    def _take_values(self, frame: memoryview) -> None:
        given = self._given(frame)
        with self._changed:
            self._frames["forward", given.step, given.leaf] = frame[self._label.size :]
            if self._tp_rank == 0:
                self._order.take(given)
            self._changed.notify()

    def _take_gradients(self, frame: memoryview) -> None:
        step, leaf, _ = self._given(frame)
        with self._changed:
            if self._tp_rank == 0:
                if (step, leaf) not in self._order.open or ("backward", step, leaf) in self._frames:
                    raise BadFrame(f"it sent gradients of leaf {leaf} of step {step} unasked")
                self._order.returned(step, leaf)
            self._frames["backward", step, leaf] = frame[self._label.size :]
            self._changed.notify()

    def _take_closed(self, frame: memoryview) -> None:
        with self._changed:
            self._order.take(Closed(*_CLOSED.unpack(frame)))
            self._changed.notify()

    def _answer_claim(self, frame: memoryview) -> None:
        replica, step, busy, seconds = read_claim(frame, self._replicas[0])
        leaves, now = self._spec.leaves(step), time.monotonic()
        for told, news in self._router.claim(replica, step, leaves, now, busy, seconds):
            if isinstance(news, Closed):
                self._mesh.send(told * self._tp, step, "closed", [_CLOSED.pack(*news)])
            else:
                label = self._label.pack(step, news.leaf, *news.path)
                self._mesh.send(told * self._tp, step, "path", [label])

    def _take_pace(self, frame: memoryview) -> None:
        replica, seconds = _PACE.unpack(frame)
        if not any(replica in each for each in self._replicas[1:]) or not 0 < seconds < math.inf:
            raise BadFrame(f"it reported {seconds} s a leaf for replica {replica}")
        self._router.report(replica, seconds)
