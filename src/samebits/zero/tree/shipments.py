"""What a host's ranks tell each other about their finished gradients, through shared memory.

A shipment is one bucket of one subtree of the batch. Its parts are the smaller subtrees that the
host's replicas compute. Whoever writes the last part puts the shipment in a queue, which every rank
of the data-parallel group on that host reads. Other hosts need to know none of this.
"""

from collections.abc import Iterator, Sequence
from itertools import groupby
from typing import NamedTuple

import numpy as np

from samebits.arithmetic.tree import Span
from samebits.layout.assignment import MOST_SUBTREES, Part
from samebits.system import shared
from samebits.system.shared import Counters


class Shipment(NamedTuple):
    number: int
    bucket: int
    node: Span
    parts: tuple[Part, ...]  # from left to right
    first_part: int  # how many parts the shipments with lower numbers have


class Shipments:
    """One step's shipments of one host and `tp_rank`."""

    def __init__(self, parts: Sequence[Part], buckets: int, rank: int) -> None:
        self.all: list[Shipment] = []
        # By bucket and leaves, the shipments that `rank` has a part in, and that part's number.
        self.own: dict[tuple[int, Span], tuple[Shipment, int]] = {}
        count = 0
        for bucket in range(buckets):
            for node, inside in groupby(sorted(parts), lambda part: part.node):
                shipment = Shipment(len(self.all), bucket, node, tuple(inside), count)
                self.all.append(shipment)
                for part in shipment.parts:
                    if part.rank == rank:
                        self.own[bucket, part.leaves] = shipment, count
                    count += 1


class ShipmentQueue:
    """Shipments in the order that they were finished. `steps` counts the workers' steps from 1."""

    def __init__(self, ranks: int, buckets: int, leaves: int) -> None:
        room = max(1, buckets) * min(leaves, MOST_SUBTREES)
        self._ranks = ranks
        self._places = shared.array(max(1, buckets) * min(leaves, MOST_SUBTREES * ranks), np.int64)
        self._numbers = shared.array(room, np.int64)
        self._length, self._queued = Counters(1), Counters(room)
        self._writers, self._readers, self._released = (Counters(room) for _ in range(3))

    def written(self, shipment: Shipment, part: int, place: int, count: int, steps: int) -> None:
        """A part lies at `place` in its rank's buffers. The step has `count` shipments."""
        self._places[part] = place
        if _is_last(self._writers, shipment.number, len(shipment.parts)):
            position = self._length.add(0) - 1
            if position == count - 1:
                self._length.set(0, 0)
            self._numbers[position] = shipment.number
            self._queued.set(position, steps)

    def read(self, shipments: Shipments, steps: int) -> Iterator[tuple[Shipment, tuple[int, ...]]]:
        """Each shipment as soon as it is whole, with its parts' places."""
        for position in range(len(shipments.all)):
            self._queued.wait(position, steps)
            shipment = shipments.all[self._numbers[position]]
            places = self._places[shipment.first_part :][: len(shipment.parts)]
            yield shipment, tuple(places.tolist())

    def release(self, shipment: Shipment, steps: int) -> None:
        """This rank no longer needs the shipment's parts."""
        if _is_last(self._readers, shipment.number, self._ranks):
            self._released.set(shipment.number, steps)

    def is_released(self, shipment: Shipment, steps: int) -> bool:
        return self._released.get(shipment.number) == steps

    def wait_for_release(self, shipment: Shipment, steps: int) -> None:
        self._released.wait(shipment.number, steps)


def _is_last(arrivals: Counters, index: int, parties: int) -> bool:
    """Arrive. The last to do so leaves the counter ready for the next step."""
    last = arrivals.add(index) == parties
    if last:
        arrivals.set(index, 0)
    return last
