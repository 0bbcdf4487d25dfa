"""Leavers stay for one more generation, in which their state moves to the hosts that go on.

Otherwise it is rebuilt from the store, and if that takes longer than the time between two leaves,
the job never trains. In that generation these donors own no state, so the next one moves none.
"""

from collections.abc import Collection, Sequence
from contextlib import suppress
from copy import deepcopy
from itertools import compress

from samebits.cluster.protocol import messages as m
from samebits.cluster.protocol.context import Setup
from samebits.cluster.protocol.placement import Placement, resize_of
from samebits.errors import Refused
from samebits.layout.layout import NO_SEAT
from samebits.planning.overhead import HEADROOM
from samebits.store.entries import RunState

_SHAPE = "tp", "recompute", "stages"


def with_donors(
    setup: Setup,
    state: RunState,
    placed: Placement | m.Failure,
    offered: Sequence[m.Peer],
    donors: Collection[str],
) -> Placement | None:
    """Adds the `donors` to the hosts that are `placed`, if no other host then needs more memory."""
    if isinstance(placed, m.Failure):
        return None
    if placed.layout.get("stages"):
        return _in_stages(placed, [host for host in offered if host.name in donors])
    hosts = tuple(host for host in offered if host in placed.hosts or host.name in donors)
    stays = [host.name not in donors for host in hosts]
    with suppress(Refused):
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


def _in_stages(placed: Placement, donors: Sequence[m.Peer]) -> Placement | None:
    """Each donor gets the work of a host of its size. A new choice would move others' stages."""
    layout = deepcopy(placed.layout)
    stages = {host: stage for stage in layout["stages"] for host in stage["hosts"]}
    for place, donor in enumerate(donors, len(placed.hosts)):
        alike = [
            host
            for host in stages
            if placed.ranks[host] <= len(donor.ports)
            and placed.hosts[host].memory * (1 - HEADROOM) <= donor.memory
        ]
        if not alike:
            return None
        for key in "ranks", "threads":
            layout[key] = (*layout[key], layout[key][alike[0]])
        layout["seats"].append(NO_SEAT)
        stages[alike[0]]["hosts"] = (*stages[alike[0]]["hosts"], place)
    return Placement((*placed.hosts, *donors), layout, layout["ranks"])
