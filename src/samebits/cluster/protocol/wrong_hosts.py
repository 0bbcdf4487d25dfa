"""What follows from a wrong result: which steps are voided, and which hosts may go on.

A spot check sees one piece, so a fault may be older than the step that showed it. All is voided
that its host computed since a full sweep last cleared that host.
"""

from collections.abc import Iterable, Sequence

from samebits.cluster.protocol import messages as m
from samebits.cluster.protocol.juries import machines_in, wrong_results_of
from samebits.cluster.protocol.membership import some
from samebits.cluster.protocol.plans import Peer
from samebits.results.spot_checks import Difference
from samebits.store.checkpoints.retention import kept_for_good
from samebits.store.log.entries import Rewound, RunState, Steps, Swept
from samebits.text import count, step_range
from samebits.trust.authors import steps_of
from samebits.trust.doubts import Doubt
from samebits.trust.faults import Fault, Gap, Suspect, machine_of, share_cores
from samebits.trust.rechecks import wrong_total
from samebits.trust.spans import between
from samebits.trust.suspicions import not_rechecked

JUDGES = 3  # hosts that it takes to tell which is wrong


def finding_of(
    generation: int, hosts: Sequence[Peer], difference: Difference, unsettled: bool = False
) -> m.Finding:
    wrong = difference.wrong
    results = [wrong] if wrong else [difference.original, difference.checker, difference.third]
    peers = list(dict.fromkeys(hosts[result.host] for result in results if result))
    piece = f"a spot check of {difference.kind} in step {difference.step}"
    if wrong and wrong.erred:
        text = (
            f"Host {peers[0].name} computes wrongly: in {piece}, another host contradicted its"
            f" {wrong.place}, which then failed a test of its own."
        )
    elif wrong:
        text = (
            f"Host {peers[0].name} computes wrongly: in {piece}, two other hosts contradicted its"
            f" {wrong.place}."
        )
    else:
        text = f"In {piece}, {some([peer.name for peer in peers])} gave different results."
        if unsettled:
            text += " No third host has told which is wrong."
        elif len(peers) == JUDGES and len({r.machine for r in results if r}) == JUDGES - 1:
            text += " They are on two machines, and it takes a third to tell which is wrong."
        elif len(peers) > 1:
            text += " There are too few hosts to tell which is wrong."
    others = [host for host in hosts if host not in peers]
    suspects = tuple(suspect_of(peer, others, confirmed=wrong is not None) for peer in peers)
    return m.Finding(generation, difference.step, suspects, text, unsettled=unsettled)


def finding_of_a_total(owner: Peer, trouble: m.Trouble, step: int) -> m.Finding:
    """For the owner's machine to keep, in case no leader hears of its `trouble`."""
    suspect = Suspect(owner.name, owner.hostname, trouble.adds_wrongly)
    text = f"{wrong_total(step, trouble.adds_wrongly)} That owner was host {owner.name}."
    return m.Finding(trouble.generation, step, (suspect,), text)


def finding_of_a_leaf(hosts: Iterable[Peer], text: str, state: RunState) -> m.Finding:
    """For a leader's machine to keep. It suspects all of the fleet's `hosts`, as a dispute does."""
    suspects = tuple(Suspect(host.name, host.hostname, False) for host in hosts if host.hostname)
    return m.Finding(state.generation, state.step + 1, suspects, text)


def confirmed_difference(state: RunState) -> m.Finding | None:
    """The search has shown a committed step to be wrong. It names no host."""
    dispute = state.rechecks.dispute
    if not (dispute and dispute.confirmed):
        return None
    return m.Finding(state.generation, dispute.step, (), dispute.difference)


def singled_out(hosts: Sequence[Peer], needed: int, state: RunState) -> Rewound | None:
    """The entry that bars a machine in doubt, once no other can be the cause.

    It voids the steps that await the machine's sweeps, from its first that no recheck has proved.
    A job on two machines ends with it, if the other has fewer than the `needed` hosts.
    """
    for doubt in state.rechecks.doubts:
        machines = machines_in(doubt.owed)
        peers = [host for host in hosts if machine_of(host.hostname) in machines]
        if peers and (proof := _proof_in(doubt, state)):
            text = f"Host {peers[0].name} computes wrongly: {proof}."
            suspects = tuple(Suspect(peer.name, peer.hostname, True) for peer in peers)
            finding = m.Finding(state.generation, doubt.step, suspects, text)
            kept = _last_kept(finding, state.step, state)
            others = [host.hostname for host in hosts if host not in peers]
            stops = len(others) < needed and len(machines_in(others)) == 1
            return _void(finding, kept, stops, state)
    return None


def _proof_in(doubt: Doubt, state: RunState) -> str:
    """It takes a failed test of its own, or two wrong results with one of them all its own."""
    if doubt.difference == wrong_total(doubt.step, adds_wrongly=True):
        return f"its total of step {doubt.step} was wrong, and it then failed a test of adding"
    counts = wrong_results_of(state)
    if doubt.firm and doubt.alone and all(counts[each] > 1 for each in machines_in(doubt.owed)):
        return (
            f"its machine redid step {doubt.step} by itself, and two computations without it had"
            " another result"
        )
    return ""


def suspect_of(peer: Peer, others: Iterable[Peer], *, confirmed: bool) -> Suspect:
    beside = tuple(other.name for other in others if other.hostname == peer.hostname)
    return Suspect(peer.name, peer.hostname, confirmed, beside)


def has_worked_before(hostname: str, step: int, state: RunState) -> bool:
    """Whether these cores answer for any step up to `step`.

    A stay with other kernels is on record too, and so is one in which the machine failed to start.
    But those have been given up as never cleared, with no mark handed on.
    """
    checks = state.checks
    if any(mark < step and share_cores(name, hostname) for name, mark in checks.earlier.items()):
        return True
    stays = [gap for gap in checks.gaps if gap.machine]
    for name, since in checks.since.items():
        stays.append(Gap(max(since, checks.machines.get(name, 0)) + 1, step, name))
    given_up = [gap for gap in checks.gaps if not gap.machine]
    return any(
        not any(gap.first <= stay.first and stay.last <= gap.last for gap in given_up)
        for stay in stays
        if stay.first <= step and share_cores(stay.machine, hostname)
    )


def _marks(finding: m.Finding, state: RunState) -> list[int]:
    """The step after which each of its machines has work that awaits a sweep."""
    return [
        mark
        for hostname, mark in state.checks.marks().items()
        if any(share_cores(hostname, host.hostname) for host in finding.hosts)
    ]


def _last_kept(finding: m.Finding, sound: int, state: RunState) -> int:
    """A void begins at a step that one of its machines had a part in, and no recheck has proved.

    That is the first after `sound`, or the first that awaits a sweep.
    """
    if not finding.hosts:
        return sound
    own = not_rechecked(steps_of(state, [host.hostname for host in finding.hosts]), state)
    unswept = between(own, min([sound, *_marks(finding, state)]) + 1, state.step)
    return min((gap.first - 1 for gap in unswept), default=state.step)


def void_for_finding(finding: m.Finding, state: RunState, present: Iterable[Peer] = ()) -> Rewound:
    sound = finding.step - 1
    loaded = state.current.checkpoint if state.current else None
    if loaded and finding.hosts and finding.generation == state.generation and not finding.at_start:
        sound = max(sound, loaded.step)  # A recheck's steps are older, and were not committed.
    stops = bool(finding.hosts) and not (finding.hosts[0].confirmed or finding.unsettled)
    if stops and _has_idle_judges(finding, state, present):
        stops = False
    return _void(finding, _last_kept(finding, sound, state), stops, state)


def _has_idle_judges(finding: m.Finding, state: RunState, present: Iterable[Peer]) -> bool:
    """Whether hosts that had no ranks may yet tell which is wrong. They get one try at that."""
    placed = state.current.hosts if state.current else ()
    names = {host.name for host in placed} | {host.name for host in present}
    came_later = finding.generation < state.generation and len(finding.hosts) < JUDGES
    are_idle = bool(names - {host.name for host in placed if host.hostname})
    doubts = (state.checks.against(x.name, x.hostname, confirmed=False) for x in finding.hosts)
    have_tried = any(fault and fault.generation < finding.generation for fault in doubts)
    return len(names) >= JUDGES and (came_later or are_idle) and not have_tried


def late_void(finding: m.Finding, state: RunState) -> Rewound:
    """It takes no step back, since the run may have gone far. Rechecks find any wrong one."""
    return _void(finding, state.step, False, state)


def _void(finding: m.Finding, kept: int, stops: bool, state: RunState) -> Rewound:
    kept, text = max(state.first_step, min(kept, state.step)), finding.text
    if state.origin and kept < (first := min(c.step for c in state.checkpoints)):
        text += f" This fork has lost its checkpoints before step {first}, so fork it again."
        kept, stops = first, True
    if kept < state.step:
        verb = "are" if state.step - kept > 1 else "is"
        text += f" {step_range(kept + 1, state.step).capitalize()} {verb} voided."
    gone = tuple((c.step, c.generation) for c in state.checkpoints if c.step > kept)
    spared = kept_for_good(state).union(state.full_checkpoints)  # The verdict may be wrong.
    # No step of theirs is known to differ, or else machines that err alike may have won the vote.
    if finding.at_start or not finding.hosts:
        spared = set(state.checkpoints)
    chosen = {(c.step, c.generation) for c in spared}
    if aside := tuple(each for each in gone if each in chosen):
        text += f" The files of {count(len(aside), 'kept checkpoint')} are set aside."
    found = finding.generation, finding.step, finding.hosts, text
    fault = Fault(*found, kept, state.step, gone, state.generation, stops, aside)
    return Rewound(kept, text, fault=fault, settles=True)


def notice_of(fault: Fault, state: RunState) -> m.Voided:
    is_a_bar = any(host.confirmed for host in fault.hosts)
    advice = f" {fault.advice}" if is_a_bar and not fault.stops else ""
    return m.Voided(fault.text + advice, fault.kept, state.saved)


def last_words(finding: m.Finding) -> m.Notice:
    """For a host that ends before it has heard of the void, as it may in an outage of the store."""
    return m.Notice(
        f"{finding.text} The log may lack this, until the run is started on this machine again."
    )


def doubt_among(hosts: Sequence[Peer], state: RunState) -> Fault | None:
    """The unsettled difference that keeps these hosts from training, if there is one.

    A machine that differed from another may be wrong on every core, and pass its own checks.
    """
    machines = {machine_of(host.hostname) for host in hosts}
    for suspect in state.checks.suspects:
        if machines == {machine_of(suspect.hostname)}:
            for fault in state.checks.all_against(suspect.name, suspect.hostname, confirmed=False):
                if len(fault.machines) > 1:
                    return fault
    faults = (state.checks.against(host.name, host.hostname, confirmed=False) for host in hosts)
    return next(filter(None, faults), None) if len(hosts) < JUDGES else None


def in_doubt(hosts: Iterable[Peer], state: RunState) -> list[Peer]:
    return [h for h in hosts if state.checks.against(h.name, h.hostname, confirmed=False)]


def lifted_doubts(steps: Steps, state: RunState) -> Swept | None:
    """The fold lifts a doubt only if a sweep passes under its very hostname.

    This entry is for a machine that was one host and is now several, or the reverse.
    """
    if not (steps.passed and state.current) or steps.passed.cleared is None:
        return None
    checks = state.checks
    swept = checks.swept(state.current.hostnames, steps.passed.cleared)
    barred = {host.hostname for host in checks.suspects if host.confirmed}
    doubted = {host.hostname for host in checks.suspects} - barred
    lifted = [name for name in doubted if any(share_cores(name, other) for other in swept)]
    return Swept(tuple(sorted(lifted))) if lifted else None
