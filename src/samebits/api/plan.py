"""What a job would need and cost on a cluster, worked out without starting anything.

Layout, memory, traffic and balance are the trainer's own. Times are projections from `Rates`.
"""

import math
from collections.abc import Mapping
from functools import cache, partial
from itertools import pairwise
from os import PathLike
from typing import Annotated

from msgspec import Meta, convert
from msgspec.structs import replace

from samebits import config
from samebits.api.plan_report import (
    USUAL_LINK_GBIT,
    Bill,
    Plan,
    RampPeriod,
    Rates,
    Saving,
    Situation,
    StageNeeds,
)
from samebits.cluster.protocol.fleet.layouts import layout_of
from samebits.config import Count, LayoutWishes, Overrides, Positive, Section, Settings
from samebits.data.new_files import require_the_jobs_tokens
from samebits.errors import NoMemory, Refused
from samebits.fleet import choice, projection
from samebits.fleet.choose_shape import memory_of
from samebits.job import Job, resolve
from samebits.job.startable import require_startable
from samebits.layout.layout import HostShape, Layout
from samebits.layout.stages import Stage
from samebits.layout.timing import Speeds
from samebits.optim.state_shards import shards_of
from samebits.planning.core_rates import usual_gflops
from samebits.planning.costs import (
    LOGGED_BYTES,
    CostModel,
    checkpoint_bytes,
    leaf_seconds,
    least_traffic,
    slowdown,
)
from samebits.planning.moves import Earlier
from samebits.planning.packing import as_computed
from samebits.planning.placing import place
from samebits.planning.remedies import MOST_HOSTS, MOST_RANKS, remedy
from samebits.planning.steps import expected_step
from samebits.planning.zones import apart, zone_bytes, zone_shares
from samebits.results import held_out
from samebits.spec import Spec
from samebits.store.checkpoints.chains import (
    LONG_CHAIN,
    MOST_STEPS_FOR_BYTES,
    STEPS_A_FULL_SAVE,
    WRITES_APART,
)
from samebits.store.checkpoints.frozen import LEAST_SHARE, frozen_share
from samebits.store.checkpoints.retention import (
    MOST_FALLBACKS,
    SHORTEST_INTERVAL,
    retention_for,
    save_interval,
)
from samebits.store.checkpoints.shards import SHARD_BYTES
from samebits.store.log.entries import RunState
from samebits.store.log.parts import Retention
from samebits.system import machine

PREEMPTIONS_A_DAY = (1, 10)
_MANY_HOSTS = 8
_FIRST_STEP = 3  # times a calm one, at most: it measures quanta, and fills any stages
_DAY = 86_400
_COPY_BYTES_A_SECOND = 5e9  # a host's ranks together, taking a snapshot
_RESTART_SECONDS = 2.0  # forming a generation and forking its ranks
_SAVES_A_PREEMPTION = 3  # when the new host joins, and at the start of each of two generations


class _Hosts(Section, frozen=True):
    hosts: Annotated[int, Meta(ge=1, le=MOST_HOSTS)]
    ranks: Count | None
    cores: Count | None
    memory: Positive | None
    zones: Count

    def shapes(self) -> list[HostShape]:
        ranks = self.ranks or self.hosts * (self.cores or machine.core_count())
        if ranks > MOST_RANKS:
            raise Refused(f"A plan can have up to {MOST_RANKS} ranks, not {ranks}.")
        each, left_over = divmod(ranks, self.hosts)
        if left_over:
            raise Refused(
                f"{ranks} ranks in all can't be shared equally by {self.hosts} hosts. "
                f"Try {(each + 1) * self.hosts}."
            )
        memory = machine.available_memory() if self.memory is None else int(self.memory * 2**30)
        zones = (str(host % self.zones) * (self.zones > 1) for host in range(self.hosts))
        return [HostShape(each, self.cores or each, memory, zone=zone) for zone in zones]


def plan(
    job: Job | str | PathLike[str],
    *,
    hosts: int = 1,
    ranks: int | None = None,
    cores: int | None = None,
    memory: float | None = None,
    zones: int = 1,
    tp: int | None = None,
    rates: Rates | Mapping[str, float] | None = None,
    overrides: Overrides = (),
    preemptions: int | None = None,
) -> Plan:
    """Plan `job`, a Job or a config file, on `ranks` processes in all, over equal `hosts`.

    Each host has `cores` cores, by default one a rank, and `memory` GiB, by default what this
    machine has free. They are spread evenly over `zones`. A job is refused as at its start.
    A `link_gbit` rate stands for `layout.link_gbit`, so it bears on the layout too.
    The time kept is predicted for so many `preemptions` a day, or else for 1 and for 10.
    """
    shapes = config.convert(_Hosts(hosts, ranks, cores, memory, zones), _Hosts).shapes()
    rates = config.convert(rates or {}, Rates, "rates")
    if preemptions is not None and not (isinstance(preemptions, int) and preemptions > 0):
        raise Refused(f"preemptions is {preemptions!r}. Give a whole number a day, of at least 1.")
    if isinstance(rates.core_gflops, tuple) and len(rates.core_gflops) != hosts:
        raise Refused(
            f"core_gflops has {len(rates.core_gflops)} rates, and the plan is for {hosts} hosts. "
            "Give one rate for all of them, or one for each."
        )
    job, settings = resolve(job, overrides)
    wishes = settings.layout if tp is None else replace(settings.layout, tp=tp)
    link = rates.link_gbit or wishes.link_gbit
    wishes = config.convert(replace(wishes, link_gbit=link), LayoutWishes, "layout")
    spec = job.draft
    require_startable(job, settings.eval)
    require_the_jobs_tokens([job.data], job.sources)
    gflops = rates.core_gflops or usual_gflops(spec.train.precision, wishes.isa)
    rates = replace(rates, core_gflops=gflops, link_gbit=link or USUAL_LINK_GBIT)
    settings = replace(settings, layout=wishes)
    priced = cache(partial(as_computed, spec, job.data))

    def situation(shapes: list[HostShape], before: Situation | None = None) -> Situation:
        was_a_fleet = bool(before and not before.why_no_fleet)
        if not (why := choice.why_not(job, settings, shapes, False, was_a_fleet)):
            return _as_a_fleet(spec, priced(False), wishes, shapes, rates)
        earlier = Earlier(before.layout, tuple(range(len(shapes)))) if before else None
        layout = place(job, spec, shapes, wishes, resizing=bool(earlier), earlier=earlier)
        found = _situation(spec, priced(bool(layout.stages)), layout, shapes, rates)
        return replace(found, why_no_fleet=why)

    try:
        now = situation(shapes)
    except NoMemory as refusal:
        raise NoMemory(f"{refusal} {remedy(job, shapes, wishes)}") from None
    after_loss: Situation | str | None = None
    if hosts > 1:
        try:
            after_loss = situation(shapes[:-1], now)
        except Refused as refusal:
            after_loss = str(refusal)
    counts = (preemptions,) if preemptions else PREEMPTIONS_A_DAY
    saving = {count: _saving(spec, settings, now, rates, count) for count in counts}
    worst = saving[max(saving)]
    sums = _increment_bytes(spec, settings)
    # A chain stays until the next one's base is committed, so the store may hold two.
    in_chains = min(2 * saving[min(saving)].interval / now.step_seconds, spec.train.steps)
    later_saves = _most_checkpoints(spec, settings) - 1
    first_step = math.ceil(_FIRST_STEP * now.step_seconds)
    bill, steps = partial(_bill, spec, shapes, rates), spec.train.steps
    stretch = bill(now, max(steps - (_retention(settings).keep_every or steps), 0), steps, 1)
    return Plan(
        sum(info.real_size for info in spec.graph.parameters),
        spec.train.batch,
        shapes[0],
        rates,
        checkpoint_bytes(spec),
        worst.interval,
        now,
        after_loss,
        *_slack(spec, now),
        worst.seconds_a_preemption,
        {count: each.kept for count, each in saving.items()},
        saving,
        checkpoint_bytes(spec) + later_saves * _later_save_bytes(spec) + int(in_chains * sums),
        spec.epochs(job.data),
        _advice(spec, hosts),
        bill(now, 0, steps, worst.kept, _held_out_steps(job, settings)),
        stretch,
        sums,
        first_step if first_step > settings.cluster.watchdog else None,
    )


def _held_out_steps(job: Job, settings: config.Settings) -> float:
    """How many steps' time the run's held-out losses take. A row costs a third of a trained one."""
    spec, sets = job.draft, job.scored_sets.values()
    rows = sum(held_out.rows_used(spec.graph, each, settings.eval.batches) for each in sets)
    return math.ceil(spec.train.steps / settings.eval.every) * rows / (3 * spec.train.batch)


def _bill(
    spec: Spec,
    shapes: list[HostShape],
    rates: Rates,
    now: Situation,
    after: int,
    last: int,
    kept: float,
    held_out_steps: float = 0.0,
) -> Bill:
    ends = (min(max(end, after), last) for end in (0, *(each.last for each in now.ramp), last))
    paces = *(each.step_seconds for each in now.ramp), now.step_seconds
    calm = sum((b - a) * pace for (a, b), pace in zip(pairwise(ends), paces, strict=True))
    calm += held_out_steps * now.step_seconds
    seconds = calm / kept if kept else math.inf
    hours, tokens = len(shapes) * seconds / 3600, spec.tokens_seen(last) - spec.tokens_seen(after)
    return Bill(
        last - after, tokens, seconds, hours * shapes[0].cores, rates.price and rates.price * hours
    )


def _as_a_fleet(
    spec: Spec, priced: Spec, wishes: LayoutWishes, shapes: list[HostShape], rates: Rates
) -> Situation:
    hosts, leaves, cores = len(shapes), spec.graph.leaves, shapes[0].cores
    (shape,) = set(filter(None, choice.shapes_for(spec, shapes, wishes)))
    memory, sent = memory_of(spec, shape, hosts), projection.traffic(spec, shape, hosts, leaves)
    step = partial(
        projection.expected_step, priced, shape, cores, rates.of_hosts(hosts), rates.byte_seconds
    )
    zones = zone_shares((each.zone, 1) for each in shapes)
    return Situation(
        convert(layout_of([shape] * hosts), Layout),
        memory._asdict(),
        memory.total,
        sent,
        least_traffic(spec, hosts),
        -(-leaves // (hosts * shape.replicas)) * spec.graph.leaf_rows,
        1.0,
        *step(leaves),
        tuple(RampPeriod(x, rows, step(spec.leaves(x)).total) for x, rows in spec.train.ramp),
        zone_bytes=round(sent * hosts * apart(zones, zones) * hosts / max(hosts - 1, 1)),
    )


def _advice(spec: Spec, hosts: int) -> str | None:
    if hosts > 1 and not spec.graph.integer_sums:
        return 'On several hosts, and above all on uneven ones, try train.gradients = "integer".'
    if hosts >= _MANY_HOSTS and spec.optimizer.kind == "muon" and not spec.train.delay:
        return "On many hosts, for a run of many thousand steps, try train.delay = 1."
    return None


def _situation(
    spec: Spec, priced: Spec, layout: Layout, shapes: list[HostShape], rates: Rates
) -> Situation:
    costs, host = CostModel(spec, layout), shapes[0]
    replicas = _fewest_replicas(layout)
    busiest = -(-spec.graph.leaves // replicas)
    if not layout.stages:
        busiest = max(map(costs.assignment.leaves_of, range(replicas)))
    cores = min(max(layout.threads), host.cores / max(layout.ranks))
    leaf = leaf_seconds(priced.graph, layout, 1e9) * slowdown(layout, cores)
    speeds = Speeds(tuple(leaf / x for x in rates.of_hosts(len(layout.ranks))), rates.byte_seconds)
    timed = costs if priced is spec else CostModel(priced, layout)
    step = partial(expected_step, timed, speeds, rates.jitter, host.cores)
    seconds = {leaves: step(leaves).total for leaves in spec.ramp_leaves}
    memory = max(map(costs.memory, costs.hosts), key=sum)._asdict()
    if costs.sampler_bytes:
        memory["sampler"] = costs.sampler_bytes
    return Situation(
        layout,
        memory,
        max(map(costs.most_memory, costs.hosts)),
        max(map(costs.traffic, costs.hosts)),
        least_traffic(spec, len(costs.hosts)),
        busiest * spec.graph.leaf_rows,
        spec.graph.leaves / replicas / busiest,
        *step(spec.graph.leaves),
        tuple(RampPeriod(last, rows, seconds[spec.leaves(last)]) for last, rows in spec.train.ramp),
        tuple(_stage_needs(costs, stage) for stage in costs.stages) if layout.stages else (),
        zone_bytes(costs, [each.zone for each in shapes]),
    )


def _stage_needs(costs: CostModel, stage: Stage) -> StageNeeds:
    nodes = costs.spec.graph.nodes[stage.segment.start.node : stage.segment.end.node]
    return StageNeeds(
        next((node.layer for node in nodes if node.layer), ""),
        sum(info.real_size for info in stage.held),
        max(costs.memory(host).total for host in stage.hosts),
    )


def _fewest_replicas(layout: Layout) -> int:
    """In any pipeline stage. Each stage's replicas divide the whole batch."""
    return min(len(layout.replicas_in(stage)) for stage in range(len(layout.pipeline)))


def _slack(spec: Spec, now: Situation) -> tuple[int, tuple[int, ...]]:
    layout, graph = now.layout, spec.graph
    if layout.stages or not now.why_no_fleet:  # Work moves freely, so every host counts alike.
        return 0, ()
    hosts, most = len(layout.ranks), now.busiest_rows // graph.leaf_rows
    ranks_needed = -(-graph.leaves // most) * layout.tp
    spare = hosts - -(-ranks_needed // max(layout.ranks))
    left = (layout.size - max(layout.ranks)) // layout.tp
    batches = [
        rounds * left * graph.leaf_rows
        for rounds in range(max(1, most - 1), most + 2)
        if rounds * left > (rounds - 1) * layout.replicas
    ]
    return spare, tuple(batches)


def _saving(spec: Spec, settings: Settings, now: Situation, rates: Rates, a_day: int) -> Saving:
    """At each preemption the host vanishes without a word, and a new one joins later."""
    policy, step, size = settings.checkpoint, now.step_seconds, _later_save_bytes(spec)
    move = size / (rates.store_gbytes * 1e9)
    # Only what is still unwritten at the next update has to be copied.
    stall = size / len(now.layout.ranks) * max(0, 1 - step / move) / _COPY_BYTES_A_SECOND
    intervals = [] if policy.every is None else [policy.every * step]
    if policy.seconds is not None or policy.every is None:  # counted from the last save's end
        intervals.append(move + (policy.seconds or save_interval(move, stall, _DAY / a_day)))
    if keep_every := _retention(settings).keep_every:
        intervals.append(keep_every * step)
    interval = max(min(intervals), step, move)
    sums = _increment_bytes(spec, settings)
    increments_apart = max(step, SHORTEST_INTERVAL)
    if sums and policy.every is None and policy.seconds is None:  # as in `ChainTracker`
        interval = min(interval, max(LONG_CHAIN * increments_apart, WRITES_APART * move))
        affordable = size / max(size / STEPS_A_FULL_SAVE - sums, size / MOST_STEPS_FOR_BYTES)
        interval = max(interval, affordable * step)
    hosts, link = len(now.layout.ranks), 1 / rates.byte_seconds
    # Hosts hold their shards, so the store gives one host's part, and a link carries as much.
    slowest = min(rates.store_gbytes * 1e9, link if hosts > 1 else math.inf)
    load = checkpoint_bytes(spec) / slowest / hosts
    # At worst, no host could keep its working copies, and they cross it whole.
    restart = _RESTART_SECONDS + load + now.memory["weights"] / link * (hosts - 1) / hosts
    if not now.why_no_fleet:  # No process ends, and only the lost host's part is loaded.
        restart = load / 2
    cluster = settings.cluster
    is_quick = sums and hosts > cluster.min_hosts and cluster.timeout == config.Cluster().timeout
    lost = 2 * restart + (config.SHORTEST_SILENCE if is_quick else cluster.timeout)
    saves = _DAY / interval
    if sums:  # The lost host's half step is redone, and its part goes forward through half a chain.
        lost += step / 2 / hosts + interval / step / 2 * (sums / slowest / hosts + now.muon_seconds)
    else:
        lost += 2 * move + interval / 2
        saves += _SAVES_A_PREEMPTION * a_day

    def shards(nbytes: int) -> int:
        return now.layout.size * math.ceil(nbytes / now.layout.size / SHARD_BYTES)

    written = saves * size + _DAY / step * sums
    if now.why_no_fleet:
        requests = saves * shards(size) + _DAY / increments_apart * shards(sums)
    else:  # Every step and every save has a file for each shard of the state that trains.
        requests = (saves + _DAY / step) * sum(each.info.trainable for each in shards_of(spec))
    kept = interval / (interval + stall) * max(0, 1 - a_day * lost / _DAY)
    return Saving(interval, int(written), int(requests), lost, kept)


def _later_save_bytes(spec: Spec) -> int:
    """Frozen weights are written only once, unless they are few."""
    frozen = frozen_share(spec)
    return round(checkpoint_bytes(spec) * (1 - frozen * (frozen >= LEAST_SHARE)))


def _increment_bytes(spec: Spec, settings: Settings) -> int:
    """Those of one step's sums, if the job saves them."""
    if not spec.graph.integer_sums or not settings.checkpoint.saves_sums:
        return 0
    return int(LOGGED_BYTES * sum(x.real_size for x in spec.graph.parameters if x.trainable))


def _retention(settings: Settings) -> Retention:
    return retention_for(RunState(), settings.checkpoint, until=0)


def _most_checkpoints(spec: Spec, settings: Settings) -> int:
    """Those kept for good before the last step, the newest, and one that is being written.

    Spot checks keep some more, to go back to.
    """
    retention = _retention(settings)
    lasting = (spec.train.steps - 1) // retention.keep_every if retention.keep_every else 0
    fallbacks = MOST_FALLBACKS if settings.cluster.spot_checks else 0
    return min(spec.train.steps, lasting + retention.keep + 1 + fallbacks)
