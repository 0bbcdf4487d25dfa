"""The layout as a pure function of the spec, the hosts, the wishes and the last layout."""

from collections.abc import Iterator, Sequence
from contextlib import suppress
from typing import NamedTuple

from msgspec.structs import replace

from samebits.arithmetic import tree
from samebits.config import LayoutWishes
from samebits.errors import NoMemory, Refused
from samebits.graph.graph import Graph
from samebits.layout.assignment import MOST_SUBTREES, BatchAssignment, evenly, leaves_in
from samebits.layout.layout import HostShape, Layout
from samebits.planning.costs import CostModel
from samebits.planning.known_sizes import recall_sizes, with_known_sizes
from samebits.planning.moves import Earlier
from samebits.planning.overhead import HEADROOM, usable_bytes, with_usual_memory
from samebits.planning.pipelines import best_pipeline, check_stages
from samebits.planning.ranking import rough_seconds, simulated_seconds
from samebits.planning.sampler import sampler_bytes
from samebits.spec import Spec
from samebits.zero.summed_gradients import summed_bytes
from samebits.zero.working_copy import bytes_of_copies

# Less work than this for each weight of a pass, and waking a thread costs more than it gains.
FLOPS_A_THREAD = 2e7
# Among layouts this close in speed, the smallest is taken.
TIE = 1.03
# More stack levels than this, above an even assignment's, are of no use in moving rows.
SPARE_LEVELS = 2
# Pipeline stages take the largest TP degree that leaves no more than this part of the ranks idle.
MOST_IDLE = 0.1
# Bisections to find how little a layout without stages can recompute. Each lowers the graph.
RECOMPUTE_TRIES = 4


def choose_layout(
    spec: Spec,
    hosts: Sequence[HostShape],
    wishes: LayoutWishes,
    *,
    resizing: bool = False,
    earlier: Earlier | None = None,
) -> Layout:
    """The smallest layout that is nearly as fast as any that fits in every host's memory.

    A wish for a TP degree or for stages that can't work is refused, unless the job is `resizing`: a
    running job must go on with whichever hosts are left. It also gives no ranks to hosts whose
    little memory would make it slower. Survivors keep their `earlier` stages, unless a move pays.

    It leaves room for a feed's sampler if the same ranks can. The function may never generate, so
    no job is refused for that.
    """
    layout = _for_training(spec, hosts, wishes, resizing, earlier)
    if room := int(sampler_bytes(spec) / (1 - HEADROOM)):
        smaller = [replace(host, memory=max(host.memory - room, 1)) for host in hosts]
        with suppress(Refused):
            lean = _for_training(spec, smaller, wishes, resizing, earlier)
            if lean.ranks == layout.ranks and any(map(lean.holds_whole_model, range(len(hosts)))):
                return lean
    return layout


def _for_training(
    spec: Spec,
    hosts: Sequence[HostShape],
    wishes: LayoutWishes,
    resizing: bool,
    earlier: Earlier | None,
) -> Layout:
    usual = with_usual_memory([host.memory for host in hosts]) if resizing and hosts else []
    if earlier:
        recall_sizes(spec.graph, earlier.layout)
    layout = _choose(spec, hosts, wishes, resizing, earlier)
    if layout.stages and earlier and earlier.layout.stages:  # Each small joiner has been weighed.
        return layout
    if 0 < len(usual) < len(hosts) and _is_cramped(spec, hosts, wishes, layout):
        offers = [replace(host, ranks=host.ranks * (i in usual)) for i, host in enumerate(hosts)]
        with suppress(Refused):
            without = _choose(spec, offers, wishes, resizing)
            loses_stages = len(layout.stages) == wishes.stages != len(without.stages)
            if not loses_stages and not _is_as_fast(spec, hosts, layout, without, wishes.link_gbit):
                layout = without
    if layout.recompute and not wishes.recompute:
        return _recomputing_less(spec, hosts, layout)
    return layout


def _choose(
    spec: Spec,
    hosts: Sequence[HostShape],
    wishes: LayoutWishes,
    resizing: bool,
    earlier: Earlier | None = None,
) -> Layout:
    total = sum(host.ranks for host in hosts)
    if wishes.tp is not None:
        spec.graph.check_degree(wishes.tp)
        if total % wishes.tp and not resizing:
            works = ", ".join(str(tp) for tp in spec.graph.degrees if total % tp == 0)
            raise Refused(
                f"{total} ranks can't form groups of {wishes.tp} for tensor parallelism. "
                f"Use a multiple of {wishes.tp} ranks, or a degree that works here: {works}."
            )
    if not total:
        raise Refused("A job needs at least one rank.")
    if not resizing:
        with_a_group = sum(host.ranks >= (wishes.tp or 1) for host in hosts)
        check_stages(spec.graph, wishes.stages, with_a_group)
    attempts = dict.fromkeys([wishes, unwished(wishes)]) if resizing else [wishes]
    tried: list[_Fit] = []
    for attempt in attempts:
        if layout := _fitting(spec, hosts, attempt, resizing, earlier, tried):
            return layout
    if earlier:  # A search that starts from those stages can miss the few cuts that fit.
        return _choose(spec, hosts, wishes, resizing)
    best = max(tried, key=lambda fit: fit.room)
    has = usable_bytes(hosts[best.host])
    advice = ""
    if len(hosts) > 1 and not spec.graph.integer_sums:
        advice = ' With train.gradients = "integer", each host can hold only a stage of the model.'
    raise NoMemory(
        f"The job doesn't fit in memory. Even as {best.layout.describe()}, host {best.host} needs "
        f"{(has - best.room) / 2**30:.2f} GiB and can use {has / 2**30:.2f} GiB. Add hosts or "
        "memory, use shorter sequences or a smaller model, or leave [layout] to samebits." + advice
    )


def unwished(wishes: LayoutWishes) -> LayoutWishes:
    """Without the wishes that bear on memory."""
    return replace(wishes, tp=None, micro_batch=None, recompute=None, stages=None)


def _is_cramped(
    spec: Spec, hosts: Sequence[HostShape], wishes: LayoutWishes, layout: Layout
) -> bool:
    """Whether the layout would be another if every host had as much memory as the largest."""
    most = max(host.memory for host in hosts)
    roomy = _choose(spec, [replace(host, memory=most) for host in hosts], wishes, resizing=True)
    ours, theirs = (
        (each.ranks, each.tp, each.micro_batch, each.recompute, len(each.stages))
        for each in (layout, roomy)
    )
    return ours != theirs


def _is_as_fast(
    spec: Spec, hosts: Sequence[HostShape], layout: Layout, other: Layout, link_gbit: float | None
) -> bool:
    if bool(layout.stages) != bool(other.stages):  # Stages are only for a job that needs them.
        return not layout.stages

    def seconds(each: Layout) -> float:
        if each.stages:
            return simulated_seconds(CostModel(spec, each), link_gbit)
        busiest = max(evenly(each, spec.graph.leaves), key=leaves_in)
        return rough_seconds(spec, each, hosts, busiest, link_gbit)

    return seconds(layout) <= TIE * seconds(other)


class _Fit(NamedTuple):
    layout: Layout
    host: int  # the one with least room
    room: int  # the bytes that it has left, negative if the layout doesn't fit
    seconds: float
    tensors: int  # the bytes of that host's


def _fitting(
    spec: Spec,
    hosts: Sequence[HostShape],
    wishes: LayoutWishes,
    resizing: bool,
    earlier: Earlier | None,
    tried: list[_Fit],
) -> Layout | None:
    """Adds what doesn't fit to `tried`. Unless they are wished for, stages are for a job that
    would otherwise not fit, or only with TP across hosts, or more slowly with hosts left out."""
    found, misfits = None, len(tried)
    shapes = _shapes_for_stages(spec.graph, hosts, wishes, earlier)
    needs_stages = (wishes.stages or 1) > 1 or (shapes and outgrows_hosts(spec, hosts))
    for ties in () if needs_stages else _ranked(spec, hosts, wishes, resizing):
        fits = [_fit(CostModel(spec, layout), seconds, hosts) for layout, seconds in ties]
        if fitting := [fit for fit in fits if fit.room >= 0]:
            found = _best(fitting)
            break
        tried += fits
    if found:
        is_plain = not _leaves_out(found, hosts) and all(
            map(found.groups_fit_on, range(len(hosts)))
        )
        if is_plain or len(tried) == misfits or wishes.tp is not None:
            return found
    if not shapes:
        return found
    costs = best_pipeline(spec, shapes, hosts, wishes, earlier)
    if (fit := _fit(costs, 0.0, hosts)).room < 0:
        tried.append(fit)
        return found
    if found and _beats_stages(CostModel(spec, found), costs, wishes.link_gbit):
        return found
    return with_known_sizes(spec.graph, fit.layout)


def _beats_stages(whole: CostModel, staged: CostModel, link_gbit: float | None) -> bool:
    """TP across hosts never does: it waits for the network's latency, which isn't simulated."""
    is_local = all(map(whole.layout.groups_fit_on, whole.hosts))
    return is_local and simulated_seconds(whole, link_gbit) < simulated_seconds(staged, link_gbit)


def outgrows_hosts(spec: Spec, hosts: Sequence[HostShape]) -> bool:
    """Whether the weights and their integer sums alone fit on no host, at any TP degree."""
    infos, tp = spec.graph.parameters, max(spec.graph.degrees)
    whole = bytes_of_copies(infos, spec.train.delay) + summed_bytes(infos)
    return all(whole * min(x.ranks, tp) / tp > usable_bytes(x) for x in hosts if x.ranks)


def _shapes_for_stages(
    graph: Graph, hosts: Sequence[HostShape], wishes: LayoutWishes, earlier: Earlier | None
) -> list[Layout]:
    """The ranks, threads and TP degrees to try, the preferred one first.

    A larger degree gives a host fewer accumulators, and a leaf a shorter time in a stage.
    One replica a host, with more threads, takes least memory. A job that has that prefers it.
    """
    shapes = []
    for tp in graph.degrees if wishes.tp is None else (wishes.tp,):
        ranks = _whole_groups(hosts, tp)
        if sum(map(bool, ranks)) >= (wishes.stages or 2) > 1:
            shapes.append(Layout(ranks, tp, (), 1, isa=wishes.isa))
    try:
        check_stages(graph, wishes.stages or 2)
    except Refused:
        return []
    most = max((shape.size for shape in shapes), default=0)
    shapes.sort(key=lambda shape: (-min(shape.size, (1 - MOST_IDLE) * most), -shape.tp))
    rising: list[Layout] = []  # A smaller degree needs more memory than one that didn't fit.
    for shape in shapes:
        if not rising or shape.tp > rising[-1].tp:
            rising.append(shape)
    if rising and max((last := rising[-1]).ranks) > last.tp:
        lean = replace(last, ranks=tuple(min(ranks, last.tp) for ranks in last.ranks))
        rising.insert(0 if earlier and _had_fewer_ranks(earlier, last) else len(rising), lean)
    return [replace(x, threads=_threads_on(graph, hosts, x.ranks, x.tp, 1, wishes)) for x in rising]


def _had_fewer_ranks(earlier: Earlier, shape: Layout) -> bool:
    """Whether all hosts had one replica, though some survivor could have had more."""
    before = (0 if place is None else earlier.layout.ranks[place] for place in earlier.places)
    has_grown = any(0 < old < new for old, new in zip(before, shape.ranks, strict=True))
    return has_grown and max(earlier.layout.ranks) == earlier.layout.tp == shape.tp


def _best(fitting: Sequence[_Fit]) -> Layout:
    """Between hosts the pass isn't cut to save memory: it would hide less of the link."""
    fastest: dict[object, _Fit] = {}
    for fit in sorted(fitting, key=lambda fit: fit.seconds):
        layout = fit.layout
        fastest.setdefault(layout if layout.on_one_host else (layout.ranks, layout.tp), fit)
    return min(fastest.values(), key=lambda fit: fit.tensors).layout


def _recomputing_less(spec: Spec, hosts: Sequence[HostShape], layout: Layout) -> Layout:
    """The layout recomputing as little as leaves it the same room for saves and for moving rows."""
    too_little = 0.0
    for _ in range(RECOMPUTE_TRIES):
        less = replace(layout, recompute=(too_little + layout.recompute) / 2)
        fit = _fit(CostModel(spec, less), 0.0, hosts)
        keeps_saves = layout.save_bytes is not None or fit.layout.save_bytes is None
        if fit.room >= 0 and keeps_saves and fit.layout.stack_levels == layout.stack_levels:
            layout = fit.layout
        else:
            too_little = less.recompute
    return layout


def _fit(costs: CostModel, seconds: float, hosts: Sequence[HostShape]) -> _Fit:
    """Memory that is left over is for a copy of the host's part of a checkpoint, and without a
    disk for another to hold. Then it is for slower hosts' rows."""
    layout, used = costs.layout, costs.hosts
    room = {host: usable_bytes(hosts[host]) - costs.memory(host).total for host in used}
    spare = {host: _spare(costs, host, room[host], hosts[host]) for host in used}
    levels = _stack_levels(costs, spare)
    layout = replace(layout, stack_levels=levels)
    if any(room[host] < costs.save_bytes(host) for host in used):
        moving = {host: 0 if levels is None else costs.moving_bytes(host, levels) for host in used}
        layout = replace(layout, save_bytes=max(0, min(room[x] - moving[x] for x in used)))
    tightest = min(room, key=room.__getitem__)
    memory = costs.memory(tightest)
    return _Fit(layout, tightest, room[tightest], seconds, memory.total - memory.processes)


def _spare(costs: CostModel, host: int, room: int, shape: HostShape) -> int:
    held = costs.checkpoint_part(host)
    for nbytes in costs.save_bytes(host), held * shape.diskless:
        room -= nbytes if nbytes <= room else 0
    return room


def _stack_levels(costs: CostModel, spare: dict[int, int]) -> int | None:
    """The most that fit in every host's `spare` bytes. A lone host's replicas share its cores."""
    if len(spare) == 1 or costs.spec.graph.integer_sums:
        return None
    for levels in reversed(range(costs.assignment.stack_levels() + SPARE_LEVELS + 1)):
        if all(costs.moving_bytes(host, levels) <= spare[host] for host in spare):
            return levels
    return None


def _ranked(
    spec: Spec, hosts: Sequence[HostShape], wishes: LayoutWishes, resizing: bool
) -> Iterator[list[tuple[Layout, float]]]:
    """Layouts that grant the wishes, in groups that tie for speed, fastest first.

    Those that leave out a host come last, and so at the start do those that leave out any rank.
    """
    total = sum(host.ranks for host in hosts)
    ranked = [
        (_leaves_out(layout, hosts) if resizing else layout.size < total, seconds, layout)
        for layout, seconds in _candidates(spec, hosts, wishes)
    ]
    ranked.sort(key=lambda each: each[:2])
    while ranked:
        leaves_out, fastest, _ = ranked[0]
        ties = [(each[2], each[1]) for each in ranked if each[:2] <= (leaves_out, fastest * TIE)]
        del ranked[: len(ties)]
        yield ties


def _leaves_out(layout: Layout, hosts: Sequence[HostShape]) -> bool:
    return any(host.ranks and not used for host, used in zip(hosts, layout.ranks, strict=True))


def _candidates(
    spec: Spec, hosts: Sequence[HostShape], wishes: LayoutWishes
) -> Iterator[tuple[Layout, float]]:
    graph = spec.graph
    for tp in graph.degrees if wishes.tp is None else (wishes.tp,):
        for ranks in _placements(hosts, tp, wished=wishes.tp is not None):
            shape = Layout(ranks, tp, (1,) * len(hosts), 1, isa=wishes.isa)
            busiest = max(evenly(shape, graph.leaves), key=leaves_in)
            # Integer sums round each leaf by itself, and replicas claim one at a time.
            for micro_batch in [1] if graph.integer_sums else _micro_batches(busiest, wishes):
                threads = _threads_on(graph, hosts, ranks, tp, micro_batch, wishes)
                for recompute in (False, True) if wishes.recompute is None else (wishes.recompute,):
                    layout = replace(
                        shape, threads=threads, micro_batch=micro_batch, recompute=recompute
                    )
                    yield layout, rough_seconds(spec, layout, hosts, busiest, wishes.link_gbit)
                    if _can_wave(spec, waves := replace(layout, waves=True)):
                        most = max(evenly(waves, graph.leaves), key=leaves_in)
                        yield waves, rough_seconds(spec, waves, hosts, most, wishes.link_gbit)


def _can_wave(spec: Spec, layout: Layout) -> bool:
    """Between hosts, each wave would cost the link a whole gradient."""
    if not layout.on_one_host or layout.replicas == 1 or spec.graph.integer_sums:
        return False
    if not 1 < spec.graph.leaves / layout.replicas / layout.micro_batch <= MOST_SUBTREES:
        return False
    steps = (BatchAssignment.even(layout, each) for each in (spec.graph.leaves, *spec.ramp_leaves))
    return all(len(each.shipped_by(layout.host_of(0), 0)) <= MOST_SUBTREES for each in steps)


def _placements(hosts: Sequence[HostShape], tp: int, wished: bool) -> list[tuple[int, ...]]:
    """Ranks to use on each host: whole groups inside hosts, or as many groups as there can be."""
    inside = _whole_groups(hosts, tp)
    spanning = [host.ranks for host in hosts]
    left_over = sum(spanning) % tp
    if wished and not left_over:
        return [tuple(spanning)]
    for host in reversed(range(len(hosts))):
        dropped = min(left_over, spanning[host])
        spanning[host] -= dropped
        left_over -= dropped
    return [ranks for ranks in dict.fromkeys((inside, tuple(spanning))) if sum(ranks)]


def _whole_groups(hosts: Sequence[HostShape], tp: int) -> tuple[int, ...]:
    return tuple(host.ranks - host.ranks % tp for host in hosts)


def _micro_batches(busiest: list[tree.Span], wishes: LayoutWishes) -> list[int]:
    """The sizes of the subtrees on the way down from the largest that a replica has."""
    sizes = [max(node.size for node in busiest)]
    if wishes.micro_batch is not None:
        return [min(sizes[0], wishes.micro_batch)]
    while sizes[-1] > 1:
        sizes.append(-(-sizes[-1] // 2))
    return sizes


def _threads_on(
    graph: Graph,
    hosts: Sequence[HostShape],
    ranks: Sequence[int],
    tp: int,
    micro_batch: int,
    wishes: LayoutWishes,
) -> tuple[int, ...]:
    flops = graph.flops * graph.leaf_rows * micro_batch / tp / max(1, len(graph.uses))
    return tuple(
        wishes.threads or max(1, min(used and host.cores // used, int(flops / FLOPS_A_THREAD)))
        for host, used in zip(hosts, ranks, strict=True)
    )
