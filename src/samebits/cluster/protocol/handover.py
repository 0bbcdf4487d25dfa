"""Leavers stay for one more generation, in which their state moves to the hosts that go on.

Otherwise it is rebuilt from the store, and if that takes longer than the time between two leaves,
the job never trains. In that generation these donors own no state, so the next one moves none.
"""

from collections.abc import Collection, Sequence
from contextlib import suppress
from itertools import compress
from typing import Any

from msgspec.structs import replace

from samebits.cluster.protocol import messages as m
from samebits.cluster.protocol.colocation import host_shapes
from samebits.cluster.protocol.context import Setup
from samebits.cluster.protocol.placement import Placement, resize_of
from samebits.cluster.protocol.plans import Peer
from samebits.errors import Refused
from samebits.layout.layout import NO_SEAT
from samebits.store.log.entries import RunState

_SHAPE = "tp", "recompute", "stages"


def with_donors(
    setup: Setup,
    state: RunState,
    placed: Placement | m.Failure,
    offered: Sequence[Peer],
    donors: Collection[str],
) -> Placement | None:
    """Adds the `donors` to the hosts that are `placed`, if no other host then needs more memory."""
    if isinstance(placed, m.Failure) or placed.fleet:  # A new fleet loads from the store.
        return None
    hosts = tuple(host for host in offered if host in placed.hosts or host.name in donors)
    stays = [host.name not in donors for host in hosts]
    with suppress(Refused):
        if placed.layout.get("stages"):
            return _in_stages(setup, state, placed, [x for x in hosts if x.name in donors])
        layout, ranks = setup.place(hosts, resize_of(state.current, hosts))
        others = tuple(compress(hosts, stays)), tuple(compress(ranks, stays))
        is_alike = all(layout.get(key) == placed.layout.get(key) for key in _SHAPE)
        is_alike &= layout.get("micro_batch", 0) <= placed.layout.get("micro_batch", 0)
        spans_hosts = any(used % layout.get("tp", 1) for used in ranks)
        if others == (placed.hosts, placed.ranks) and is_alike and not spans_hosts:
            own = iter(placed.layout["seats"])
            seats = [next(own) if is_owner else NO_SEAT for is_owner in stays]
            kept = {"seats": seats, "save_bytes": placed.layout.get("save_bytes")}
            return Placement(hosts, layout | kept, ranks)
    return None


def _in_stages(
    setup: Setup, state: RunState, placed: Placement, donors: Sequence[Peer]
) -> Placement | None:
    """Each donor gets the same work as another host. A choice with them would move the cuts."""
    count, hosts = len(placed.hosts), (*placed.hosts, *donors)
    shapes = host_shapes(hosts)
    least = min(shape.memory for shape in shapes[count:])
    as_small = [
        replace(host, computer=host.name, cores=shape.cores, memory=min(shape.memory, least))
        for host, shape in zip(placed.hosts, shapes, strict=False)
    ]
    layout, ranks = setup.place(as_small, resize_of(state.current, as_small))
    if ranks != placed.ranks or _cuts(layout) != _cuts(placed.layout):
        return None
    layout["seats"] = [*placed.layout["seats"], *[NO_SEAT] * len(donors)]
    stages = {host: stage for stage in layout["stages"] for host in stage["hosts"]}
    for place, donor in enumerate(donors, count):
        twin = next((host for host in stages if ranks[host] <= len(donor.ports)), None)
        if twin is None:
            return None
        for key in "ranks", "threads":
            layout[key] = (*layout[key], layout[key][twin])
        stages[twin]["hosts"] = (*stages[twin]["hosts"], place)
    return Placement(hosts, layout, layout["ranks"])


def _cuts(layout: dict[str, Any]) -> object:
    return layout["tp"], [(stage["first_node"], stage["hosts"]) for stage in layout["stages"]]
