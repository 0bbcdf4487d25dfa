"""Which hosts a generation runs on, in what layout, and how its ranks and the log are told."""

from collections.abc import Collection, Iterable, Sequence
from contextlib import suppress
from itertools import compress, count
from typing import Any, NamedTuple

from msgspec.structs import replace

from samebits.cluster.protocol import messages as m
from samebits.cluster.protocol.context import FleetPlanner, Resize, Setup
from samebits.cluster.protocol.fleet.layouts import layout_of
from samebits.cluster.protocol.fleet.takeover import named_hosts
from samebits.cluster.protocol.juries import Jury, Turns, machines_in
from samebits.cluster.protocol.plans import GenerationPlan, Peer
from samebits.cluster.protocol.search import Recheck, require_a_judge
from samebits.cluster.protocol.terms import not_default
from samebits.cluster.protocol.thinning import with_thinning
from samebits.cluster.protocol.wrong_hosts import JUDGES, doubt_among, in_doubt
from samebits.errors import Diverged, NoMemory, Refused
from samebits.fleet.shape import Shape
from samebits.layout.layout import NO_SEAT
from samebits.spec import Spec
from samebits.store.checkpoints.chains import chain_of, shortest_chain
from samebits.store.checkpoints.retention import (
    in_force,
    is_owed_a_full_save,
    retention_for,
    streaks_after,
)
from samebits.store.log.entries import Generation, RunState
from samebits.store.log.parts import Checkpoint, Host, Quarantined
from samebits.trust.authors import with_authors
from samebits.trust.faults import machine_of

_SOON = 20  # steps. A restart of lockstep costs about three.


class Placement(NamedTuple):
    hosts: tuple[Peer, ...]
    layout: dict[str, Any]
    ranks: tuple[int, ...]
    sitting_out: tuple[str, ...] = ()
    fleet: "Fleet | None" = None
    why_no_fleet: str = ""


class Fleet(NamedTuple):
    """For hosts that take the fleet's step. Their processes begin in these `shapes`, or go on."""

    spec: Spec
    held_out_rows: dict[str, int]
    shapes: tuple[Shape, ...] = ()


def choose(
    setup: Setup,
    state: RunState,
    lineups: Sequence[tuple[Peer, ...]],
    resizing: bool,
    checkpoint: Checkpoint | None,
) -> Placement | m.Failure:
    """The first of `lineups` that can hold the job, or why the largest can't.

    Only a lack of memory is a reason to try a part of a lineup, or a doubt to try it without the
    hosts in doubt. Otherwise sound hosts would be left out until the rest happened to suit.
    """
    failures = {}
    undivided: list[set[Peer]] = []
    for hosts in lineups:
        if any(set(hosts) < whole for whole in undivided):
            continue
        try:
            if isinstance(fleet := _as_a_fleet(setup, state, hosts, checkpoint), Placement):
                return fleet
            resize = resize_of(state.current, hosts) if resizing else None
            placed = Placement(hosts, *setup.place(hosts, resize))
            if resize and _lacks_a_third_judge(placed, state):
                placed = _on_every_host(setup, placed)
            _require_judges(placed, state)
            return _seated(placed, resize)._replace(why_no_fleet=fleet)
        except (Refused, Diverged) as error:
            failures[len(hosts)] = m.Failure.of(error)
            if not isinstance(error, NoMemory):
                doubted = in_doubt(hosts, state) if isinstance(error, Diverged) else ()
                undivided.append(set(hosts).difference(doubted))
    return failures[max(failures)]


def _as_a_fleet(
    setup: Setup, state: RunState, hosts: Sequence[Peer], checkpoint: Checkpoint | None
) -> Placement | str:
    """On those hosts that have the memory, or why the job isn't to take the fleet's step."""
    if not (planner := setup.fleet_planner):
        return ""
    saved = checkpoint.step if checkpoint else 0
    if why := planner.why_not(hosts, saved, _expects_changes(state, hosts, saved)):
        return why
    if checkpoint and not chain_of(state, checkpoint):
        return "the log doesn't list all parts of its checkpoint"
    shaped = {
        host: shape for host, shape in zip(hosts, planner.shapes(hosts), strict=True) if shape
    }
    if len(shaped) < setup.settings.cluster.min_hosts:
        return "fewer hosts than cluster.min_hosts have the memory for the whole model"
    shapes = tuple(shaped.values())
    ranks = tuple(shape.ranks for shape in shapes)
    fleet = Fleet(planner.spec(), planner.held_out_rows(), shapes)
    placed = Placement(tuple(shaped), layout_of(shapes), ranks, fleet=fleet)
    _require_judges(placed, state)
    return placed


def _expects_changes(state: RunState, hosts: Sequence[Peer], saved: int) -> bool:
    """Whether the run has the fleet's step, or lockstep has lost some hosts soon after it began."""
    if not (last := state.current):
        return False
    if NO_SEAT in last.layout.get("seats", ()):
        return False  # It only let leavers hand over, and their loss has been judged.
    names = {host.name for host in last.hosts if host.ranks}
    stayed = names & {host.name for host in hosts}
    steps = saved - (last.checkpoint.step if last.checkpoint else 0)
    return bool(last.fleet) or (0 < len(stayed) < len(names) and steps <= _SOON)


def take_over(planner: FleetPlanner, last: Generation, present: Sequence[Peer]) -> Placement:
    """For a generation that goes on with the processes of the hosts that are `present`."""
    ranks = tuple(last.layout["ranks"])
    fleet = Fleet(planner.spec(), planner.held_out_rows())
    return Placement(named_hosts(last, present), last.layout, ranks, fleet=fleet)


def choose_jury(
    setup: Setup,
    state: RunState,
    lineups: Sequence[tuple[Peer, ...]],
    resizing: bool,
    recheck: Recheck,
    turns: Turns,
) -> Placement | m.Failure:
    """`choose` for a recheck: the first jury that can hold the job, or why none can."""
    failures = {}
    undivided: list[set[Peer]] = []
    for hosts in lineups:
        if any(set(hosts) < whole for whole in undivided):
            continue
        hostnames = [host.hostname for host in hosts]
        try:
            juries = recheck.juries(hostnames, state, turns)
        except Diverged as error:
            failures[len(hosts)] = m.Failure.of(error)
            continue
        for jury in juries:
            try:
                return _place_jury(setup, state, hosts, jury, resizing)
            except Refused as error:
                failures[len(hosts)] = m.Failure.of(error)
                if jury != (present := machines_in(hostnames)):
                    lack = recheck.lack_of_a_jury(present, state)
                    text = f"{lack} The job doesn't fit on fewer of these machines. {error}"
                    failures[len(hosts)] = m.Failure(text, Diverged.exit_code)
                elif not isinstance(error, NoMemory):
                    undivided.append(set(hosts))
    return failures[max(failures)]


def _place_jury(
    setup: Setup, state: RunState, hosts: Sequence[Peer], jury: Jury, resizing: bool
) -> Placement:
    """The other hosts stay in the generation with no ranks, so that none is taken for a joiner."""
    jurors = [host for host in hosts if machine_of(host.hostname) in jury]
    others = [host for host in hosts if host not in jurors]
    resize = resize_of(state.current, jurors) if resizing or others else None
    layout, ranks = setup.place(jurors, resize)
    idle = {"ranks": (0,) * len(others), "threads": (1,) * len(others)}
    layout = layout | {key: (*layout[key], *idle[key]) for key in idle if key in layout}
    names = tuple(host.name for host in others)
    return Placement((*jurors, *others), layout, ranks + idle["ranks"], names)


def resize_of(last: Generation | None, hosts: Sequence[Peer]) -> Resize:
    """Survivors go on with their own work, unless they must get each other's.

    The failure policy moves the hosts round to tell a bad host from bad work. So the work then
    stays with the places.
    """
    before = {host.name: place for place, host in enumerate(last.hosts if last else ())}
    places = tuple(before.get(host.name) for host in hosts)
    survivors = [place for place in places if place is not None]
    by_place = survivors != sorted(survivors)
    if by_place:
        places = tuple(place if place < len(before) else None for place in range(len(hosts)))
    return Resize(last.layout if last else {}, places, may_move=not by_place)


def _seated(placed: Placement, resize: Resize | None) -> Placement:
    """Gives each host its earlier place's seat, or else the lowest that was free."""
    before = resize.layout.get("seats", ()) if resize else ()
    kept = [NO_SEAT] * len(placed.hosts)
    if resize and before:
        kept = [NO_SEAT if place is None else before[place] for place in resize.places]
    free = (seat for seat in count() if seat not in before)
    seats = [next(free) if seat == NO_SEAT else seat for seat in kept]
    return placed._replace(layout=placed.layout | {"seats": seats})


def _lacks_a_third_judge(placed: Placement, state: RunState) -> bool:
    """Whether idle hosts could let the spot checks name a machine in doubt."""
    workers = list(compress(placed.hosts, placed.ranks))
    has_doubted = in_doubt(workers, state) or state.rechecks.owed_by([x.hostname for x in workers])
    return bool(has_doubted) and _judges(workers) < _judges(placed.hosts)


def _judges(hosts: Iterable[Peer]) -> int:
    """How many machines could have a say in a spot check, or 0 with too few hosts for one."""
    hostnames = [host.hostname for host in hosts]
    return min(len(machines_in(hostnames)), JUDGES) if len(hostnames) >= JUDGES else 0


def _on_every_host(setup: Setup, placed: Placement) -> Placement:
    """A placement with enough workers to judge each other, or else `placed`."""
    with suppress(Refused):
        anew = Resize({}, (None,) * len(placed.hosts), may_move=False, on_every_host=True)
        layout, ranks = setup.place(placed.hosts, anew)
        if _judges(compress(placed.hosts, ranks)) > _judges(compress(placed.hosts, placed.ranks)):
            return Placement(placed.hosts, layout, ranks)
    return placed


def has_judges(hosts: Sequence[Peer], state: RunState) -> bool:
    """Whether no doubt keeps these hosts from training, if all of them do."""
    try:
        _require_judges(Placement(tuple(hosts), {}, (1,) * len(hosts)), state)
    except Diverged:
        return False
    return True


def _require_judges(placed: Placement, state: RunState) -> None:
    """A host with no ranks checks nothing."""
    workers = list(compress(placed.hosts, placed.ranks))
    if doubt := doubt_among(workers, state):
        lack = "All the hosts that would get ranks are on one machine."
        if len(workers) < JUDGES:
            lack = f"Only {len(workers)} of the {len(placed.hosts)} hosts would get ranks."
        raise Diverged(f"{lack} {doubt.text} {doubt.advice}")
    require_a_judge([host.hostname for host in workers], state)


def next_generation(
    setup: Setup,
    state: RunState,
    placed: Placement,
    checkpoint: Checkpoint | None,
    until: int,
    cause: str,
    quarantined: tuple[Quarantined, ...],
    skipped: int = 0,
    miscomputed: Collection[str] = (),
    damaged: Collection[Checkpoint] = (),
) -> tuple[GenerationPlan, Generation]:
    """The plan for its hosts, and the entry that must be in the log before they hear of it.

    The `miscomputed` hostnames got a known answer wrong as the last generation started.
    """
    hosts, layout, ranks, sitting_out, fleet, why_no_fleet = placed
    settings = setup.settings
    number = state.generation + skipped + 1
    step = checkpoint.step if checkpoint else 0
    until = min(until, state.boundary(step) or until, setup.steps_in(state))
    retention = retention_for(state, (setup.unamended or settings).checkpoint, until)
    saving = in_force(settings.checkpoint, retention)
    workers = [host.hostname for host in compress(hosts, ranks)]
    owed = state.rechecks.owed_by(workers)
    if owed and len(machines_in(workers)) > 1:  # A recheck of those steps then lifts the doubt.
        until = min(until, state.step + owed)
    plan = GenerationPlan(
        number,
        hosts,
        ranks,
        layout,
        checkpoint,
        until,
        saving,
        settings.eval,
        cause,
        settings.trace,
        state.checks.turns_in_use(step),
        amendments=state.amendments_through(step),
        chain=shortest_chain(state, checkpoint, damaged) if checkpoint else (),
        saves_sums=bool(fleet) or setup.saves_sums_in_lockstep,
        saves_at_once=is_owed_a_full_save(state, checkpoint),
        sitting_out=sitting_out,
        spot_checks=not sitting_out or len(machines_in(workers)) >= JUDGES,
        digest_only=setup.digest_only,
        why_no_fleet=why_no_fleet if len(hosts) > 1 else "",
    )
    checked = plan.workers if settings.cluster.spot_checks else []
    named = tuple(logged_host(host, host.name in checked) for host in hosts)
    entry = Generation(
        number,
        setup.me.name,
        named,
        checkpoint,
        layout,
        cause,
        setup.versions,
        retention,
        quarantined,
        streaks_after(state),
        not_default(setup.unamended or settings),
        skipped,
        revived=checkpoint is not None and checkpoint not in state.checkpoints,
        workers=tuple(dict.fromkeys(workers)),
    )
    if fleet and fleet.shapes:
        entry = replace(entry, fleet=number)
    elif fleet and state.current:
        entry = replace(entry, fleet=state.current.fleet, workers=state.current.workers)
    plan = replace(plan, fleet=entry.fleet or 0)
    return plan, with_authors(with_thinning(entry, hosts, state, miscomputed), state)


def logged_host(peer: Peer, is_checked: bool) -> Host:
    hostname = peer.hostname if is_checked else ""
    return Host(peer.name, len(peer.ports), peer.address, peer.machine, hostname)
