"""The pure fold that turns the entries of the run log into the state of a run.

It holds every rule about what may follow what. Writers fold an entry before they store it and
readers fold it again, so a history that breaks a rule can neither be written nor believed.
"""

from msgspec.structs import replace

from samebits.compat.old_rechecks import derived_rechecks
from samebits.store.checkpoints.chains import chain_of, with_needed
from samebits.store.log.entries import (
    ELECTIONS_KEPT,
    Amended,
    Ended,
    Entry,
    Generation,
    Members,
    Pinned,
    Readmitted,
    Redone,
    Retired,
    Rewound,
    RowsLost,
    RunState,
    Saved,
    SelfTestFailed,
    Start,
    Steps,
    Swept,
    Unproven,
    Vouched,
    settled,
)
from samebits.store.log.fleets import is_ended_by_amendments
from samebits.store.log.parts import Checkpoint, Illegal
from samebits.trust.doubts import STEPS_TO_LIFT_DOUBT, Doubt
from samebits.trust.faults import Fault
from samebits.trust.rechecks import Rechecks
from samebits.trust.self_tests import FailedTest


def fold(state: RunState, entry: Entry) -> RunState:
    """The state after `entry`. Raises `Illegal` if it can't follow `state`."""
    after = _fold(state, entry)
    return after if isinstance(entry, Steps) else with_needed(after, state.with_files)


def _fold(state: RunState, entry: Entry) -> RunState:
    _require(isinstance(entry, Start) == (state.entries == 0), "a log has one start, at entry 0")
    state = replace(state, entries=state.entries + 1)
    match entry:
        case Start(origin=None):
            return replace(state, start=entry)
        case Start(origin=Checkpoint(step=step) as origin):
            if entry.doubted or entry.probation:
                state = replace(state, rechecks=_inherited(entry, step))
            state = replace(state, checkpoints=(origin,), needed=entry.chain or ())
            return replace(state, start=entry, step=step, position=step)
        case Generation():
            state = _begin(settled(state), entry)
            return replace(state, elections=(*state.elections, state.entries - 1)[-ELECTIONS_KEPT:])
        case Members():
            return _change_members(state, entry)
        case Steps():
            return _advance(state, entry)
        case Saved():
            if entry.broken_base:
                bases = (*(state.broken_bases or ()), entry.broken_base)
                kept = tuple(c.place for c in state.full_checkpoints if c.place in bases)
                state = replace(state, broken_bases=kept)
            return _save(state, entry.checkpoint)
        case Retired():
            damaged = state.damaged + (entry.checkpoints if entry.damage else ())
            return replace(_retire(state, entry), damaged=damaged)
        case Pinned(steps):
            return _pin(state, steps)
        case RowsLost():
            return state
        case Swept(hostnames):
            return replace(state, checks=state.checks.after_readmitting(hostnames))
        case Readmitted(hostnames):
            checks = state.checks.after_readmitting(hostnames)
            return replace(_with_rechecks(state, entry), checks=checks)
        case SelfTestFailed(test):
            return _note_failure(_with_rechecks(state, entry), test)
        case Redone():
            return _note_recheck(_with_rechecks(state, entry), entry)
        case Unproven() | Vouched():
            return replace(state, rechecks=entry.rechecks)
        case Ended():
            _require_live(state, entry.generation)
            if entry.differed:  # A voided step stands in for the last one that is committed.
                checks = state.checks.after_difference(min(entry.differed, state.step))
                state = replace(state, checks=checks)
            return replace(settled(state), live=False, ended=entry)
        case Rewound():
            if entry.repeats and entry.fault:
                state = _before_lost_void(state, entry.fault)
            checks = state.checks.after_rewind(entry.step, entry.fault)
            if not entry.reopens_voids:
                checks = checks.with_same_open_voids(state.step, entry.step)
            tests = state.self_tests.after_rewind(entry.step)
            rechecks = entry.rechecks or derived_rechecks(state, entry)
            state = settled(_rewind(settled(state) if entry.settles else state, entry))
            state = replace(state, lost=state.lost + entry.lost, checks=checks)
            state = replace(state, self_tests=tests, rechecks=rechecks, rechecked=None)
            state = replace(state, outdated=max(state.outdated, entry.outdated))
            if entry.adopted:
                return _adopt(state, entry.adopted)
            return _go_forward(state, entry.found) if entry.found else state
        case Amended():
            return _amend(state, entry)
    raise Illegal(f"{entry!r} is not an entry")


def _with_rechecks(state: RunState, entry: Readmitted | SelfTestFailed | Redone) -> RunState:
    return replace(state, rechecks=entry.rechecks or derived_rechecks(state, entry))


def _inherited(start: Start, step: int) -> Rechecks:
    """Each machine has a doubt of its own, since a bar of one explains nothing of the others."""
    doubt = Doubt(step, "That was in the parent of this fork.", {}, step, firm=True)
    doubts = (
        replace(doubt, owed={hostname: STEPS_TO_LIFT_DOUBT}, probation=probation)
        for hostnames, probation in ((start.doubted, False), (start.probation, True))
        for hostname in hostnames or ()
    )
    return Rechecks(doubts=tuple(doubts), suspicions=())


def _begin(state: RunState, entry: Generation) -> RunState:
    _require(
        entry.number == state.generation + entry.skipped + 1,
        f"generation {entry.number} can't follow generation {state.generation}",
    )
    if entry.revived and (revived := entry.checkpoint):
        state = replace(state, damaged=tuple(c for c in state.damaged if c != revived))
        state = replace(state, voided=tuple(c for c in state.voided if c != revived))
        _require(
            revived not in state.stored and state.first_step <= revived.step <= state.step,
            f"the checkpoint of step {revived.step} can't be revived",
        )
        state = replace(state, checkpoints=(*state.checkpoints, revived))
    _require(
        entry.checkpoint in state.checkpoints if entry.checkpoint else not state.checkpoints,
        f"generation {entry.number} doesn't start from a kept checkpoint",
    )
    position = entry.checkpoint.step if entry.checkpoint else 0
    if entry.fleet and entry.fleet != entry.number:
        _require_same_fleet(state, entry)
    state = _with_hosts(state, entry, position)
    state = replace(state, followed=len(state.amendments_through(position)))
    if state.current and state.current.layout.get("isa") != entry.layout.get("isa"):
        # A self-test says nothing of what other kernels computed.
        state = replace(state, self_tests=replace(state.self_tests, saved=()))
    return replace(
        state, generation=entry.number, current=entry, live=True, ended=None, position=position
    )


def _require_same_fleet(state: RunState, entry: Generation) -> None:
    """Hosts keep their work through a change of leader only if nothing else has happened."""
    last = state.current
    if not (state.live and last and last.fleet == entry.fleet):
        raise Illegal(f"the fleet of generation {entry.fleet} is over")
    _require(entry.checkpoint == state.latest, "a fleet goes on from its last checkpoint")
    _require(not is_ended_by_amendments(state), "an amendment ends a fleet")
    dropped = {host.name for host in last.hosts} - {host.name for host in entry.hosts}
    _require(not dropped, f"hosts {sorted(dropped)} may have a part in the open steps")


def _change_members(state: RunState, entry: Members) -> RunState:
    _require_live(state, entry.generation)
    if not (state.current and state.current.fleet):
        raise Illegal(f"generation {entry.generation} is no fleet")
    current = entry.applied_to(state.current, state.position)
    return replace(_with_hosts(state, current, state.position), current=current)


def _with_hosts(state: RunState, entry: Generation, step: int) -> RunState:
    """The state's spot checks, once the entry's hosts go on after `step`."""
    checks = state.checks.after_thinning(entry.thinned, state.step)
    checks = checks.after_start(entry.hostnames, step, state.step)
    return replace(state, checks=replace(checks, earlier=checks.earlier | entry.marks))


def _advance(state: RunState, entry: Steps) -> RunState:
    _require_live(state, entry.generation)
    steps = [record.step for record in entry.records]
    position = state.position + len(steps)
    _require(
        bool(steps) and steps == list(range(state.position + 1, position + 1)),
        f"steps {steps[:8]} don't go on from step {state.position}",
    )
    _require(state.may_commit(position), f"step {position} has been amended")
    if (passed := entry.passed) and state.current:
        _require((passed.cleared or 0) < position, f"step {passed.cleared} can't be cleared yet")
        state = replace(state, checks=state.checks.after_pass(passed, state.current.hostnames))
    if state.self_tests.failed:
        state = replace(state, self_tests=replace(state.self_tests, failed=()))
    state = replace(state, rechecks=replace(state.rechecks, dispute=None), rechecked=None)
    if (fed := entry.records[-1].fed) and position >= state.step:
        state = replace(state, fed=(position, fed))
    checks = state.checks.after_step(position)
    return replace(state, position=position, step=max(state.step, position), checks=checks)


def _save(state: RunState, checkpoint: Checkpoint) -> RunState:
    _require_live(state, checkpoint.generation)
    _require(checkpoint.step <= state.position, f"step {checkpoint.step} is not committed yet")
    if checkpoint.is_initial:
        _require(not state.checkpoints, "the initial state can't follow a checkpoint")
        return replace(state, needed=(*state.needed, checkpoint))
    alike = state.checkpoints if checkpoint.is_increment else state.full_checkpoints
    _require(
        all(c.step < checkpoint.step for c in alike if c.generation == state.generation),
        f"generation {state.generation} has already saved step {checkpoint.step} or a later one",
    )
    _require(bool(chain_of(state, checkpoint)), f"step {checkpoint.step} has an incomplete chain")
    if (current := state.current) and current.workers:
        tests = state.self_tests.after_save(current.workers, current.hosts_since, checkpoint.step)
        state = replace(state, self_tests=tests)
    # A full save goes before the increments that were committed while it was written.
    own = (c for c in state.checkpoints if c.generation == state.generation)
    later = [each for each in own if each.step > checkpoint.step]
    earlier = (each for each in state.checkpoints if each not in later)
    return replace(state, checkpoints=(*earlier, checkpoint, *later))


def _note_failure(state: RunState, test: FailedTest) -> RunState:
    """A recheck begins again, unless this machine has only failed once more."""
    known = {(each.host.hostname, each.step) for each in state.self_tests.failed}
    rechecked = state.rechecked if (test.host.hostname, test.step) in known else None
    return replace(state, self_tests=state.self_tests.after_failure(test), rechecked=rechecked)


def _note_recheck(state: RunState, entry: Redone) -> RunState:
    if entry.rechecked:
        _require_live(state, entry.rechecked.generation)
        state = replace(state, rechecked=entry.rechecked)
    if agreed := entry.agreed:
        _require(
            max(agreed.last, agreed.proven) <= state.step, f"step {agreed.last} is not committed"
        )
    if disputed := entry.disputed:
        has_begun = disputed.step <= state.step + 1
        _require(has_begun or disputed.repeated, f"step {disputed.step} is not committed")
    return state


def _pin(state: RunState, steps: tuple[int, ...]) -> RunState:
    if not (steps and state.current and (retention := state.retention)):
        return state
    retention = replace(retention, pinned=tuple(sorted({*retention.pinned, *steps})))
    return replace(state, current=replace(state.current, retention=retention))


def _retire(state: RunState, entry: Retired) -> RunState:
    gone = set(entry.checkpoints)
    _require(gone <= set(state.checkpoints), "only a kept checkpoint can be retired")
    kept = tuple(c for c in state.checkpoints if c not in gone)
    starts_over = entry.damage and not state.origin
    _require(bool(kept or starts_over or not gone), "the last checkpoint can't be retired")
    return replace(state, checkpoints=kept)


def _rewind(state: RunState, entry: Rewound) -> RunState:
    step = entry.step
    _require(
        state.first_step <= step <= state.step,
        f"step {step} is not between {state.first_step} and {state.step}",
    )
    kept = tuple(c for c in state.checkpoints if c.step <= step)
    _require(bool(kept) or not state.origin, "a fork can't go on without a checkpoint")
    later = [c for c in state.checkpoints if c.step > step]
    if fault := entry.fault:
        named = step, state.step, tuple((c.step, c.generation) for c in later), state.generation
        found = fault.kept, fault.last, fault.checkpoints, fault.ended
        _require(found == named, "a fault must name what it voids")
    voided = (*state.voided, *later)
    return replace(
        state, live=False, ended=None, step=step, position=step, checkpoints=kept, voided=voided
    )


def _before_lost_void(state: RunState, fault: Fault) -> RunState:
    """The state to which a void that the log has lost is applied.

    The lost entries may have shown that the sweeps miss this fault, so no step stays cleared.
    """
    generation = max(state.generation, fault.ended)
    return replace(state, generation=generation, checks=state.checks.with_none_cleared())


def _adopt(state: RunState, adopted: RunState) -> RunState:
    """A recovery replaces all of the state but what says where the log's own entries are."""
    _require(adopted.start == state.start, "a recovery can't adopt another run's state")
    _require(adopted.generation >= state.generation, "a generation's number can't be used twice")
    _require(not adopted.live, "no generation is live after a recovery")
    _require(
        adopted.step in (state.step, adopted.saved) and adopted.saved <= adopted.step,
        f"neither the log nor a checkpoint has step {adopted.step}",
    )
    return replace(adopted, entries=state.entries, elections=state.elections, lost=state.lost)


def _go_forward(state: RunState, found: Checkpoint) -> RunState:
    """The state after going on to a checkpoint that was `found` past the log's end.

    It is pinned, since the lost entries may have. Nothing is known of their spot checks.
    """
    _require(found.step > state.step, f"step {found.step} is not past the log's last")
    _require(found not in state.stored, f"the checkpoint of step {found.step} is not new")
    return replace(
        _pin(state, (found.step,)),
        step=found.step,
        position=found.step,
        checkpoints=(*state.checkpoints, found),
        checks=state.checks.after_start((), found.step, found.step),
    )


def _amend(state: RunState, entry: Amended) -> RunState:
    after = state.step if entry.after is None else entry.after
    _require(after >= state.step, f"step {after + 1} is committed, and can't be amended")
    _require(state.live or entry.after is not None, "no generation is live")
    _require(entry.by is None or entry.by >= after, f"step {after} is past the amendment's limit")
    kept = len(state.amendments_through(after))
    if entry.kept is not None:
        used = len(state.amendments_before(state.step))
        _require(used <= entry.kept <= kept, f"it can't keep {entry.kept} amendments")
        _require(
            entry.after == state.step or not state.follows_withdrawn(entry.kept),
            "the live generation would go on with a withdrawn amendment",
        )
        kept = entry.kept
        state = replace(state, followed=min(state.followed, kept))
    return replace(state, amendments=(*state.amendments[:kept], entry))


def _require_live(state: RunState, generation: int) -> None:
    _require(state.live and generation == state.generation, f"generation {generation} is over")


def _require(holds: bool, problem: str) -> None:
    if not holds:
        raise Illegal(problem)
