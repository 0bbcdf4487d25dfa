"""Which machines compute a recheck. They are its jury, and the job's other machines sit out.

Rows move between hosts, so no order of the hosts keeps a machine from the work that it spoiled.
Only leaving it out does. If all are suspects, they take turns to sit out.
"""

from collections import Counter
from collections.abc import Collection, Iterable, Iterator, Sequence

from samebits.store.log.entries import RunState
from samebits.trust.authors import authors_of
from samebits.trust.faults import machine_of
from samebits.trust.rechecks import LOGGED
from samebits.trust.spans import between
from samebits.trust.unproven import results_of, suspicions, urgent_gaps

Jury = frozenset[str]  # of machines

# Two passes, each on half of the machines, take as long as one pass on a quarter of them.
SMALLEST_QUICK_SHARE = 1 / 4
TO_OPPOSE_TWO = 4  # machines, of which two may err alike


def machines_in(hostnames: Iterable[str]) -> Jury:
    return frozenset(map(machine_of, hostnames))


class Turns:
    """One leader's memory of the juries that have redone disputed steps."""

    def __init__(self) -> None:
        self.heard: set[tuple[int, Jury]] = set()  # on the steps that are still disputed
        self.counts = Counter[str]()

    def note(self, step: int, jury: Jury) -> None:
        self.heard.add((step, jury))
        self.counts.update(jury)


def suspects_for(state: RunState, first: int, last: int, *, readmitted: bool = True) -> list[str]:
    """The machines that can't prove some of these steps, from the one with the earliest."""
    gaps = (
        gap
        for each in suspicions(state)
        for gap in between(each.steps, first, last)
        if readmitted or gap.machine not in each.readmitted
    )
    ordered = sorted(gaps, key=lambda gap: (gap.first, gap.machine))
    return list(dict.fromkeys(machine_of(gap.machine) for gap in ordered))


def juries_for_steps(state: RunState, first: int, last: int, present: Jury) -> list[Jury]:
    """The juries that would prove these steps for some suspect, the best first."""
    juries: list[Jury] = []
    is_urgent = between(urgent_gaps(state), first, last)
    for readmitted in (True, False) if is_urgent else (True,):  # They take part only if they must.
        suspects = suspects_for(state, first, last, readmitted=readmitted)
        shares = _shares([machine for machine in suspects if machine in present])
        juries += _quick_first(map(present.difference, shares), present)
    return list(dict.fromkeys(juries))


def juries_for_dispute(state: RunState, step: int, present: Jury, turns: Turns) -> list[Jury]:
    """The juries that have yet to redo a disputed step, and that could help to decide it."""
    results = {
        difference: list(map(machines_in, redos))
        for difference, redos in results_of(state, step).items()
    }
    if len(present) == 1 and any(present <= authors for authors in results.get(LOGGED, ())):
        return []
    parties = Jury().union(*(redo for redos in results.values() for redo in redos))
    behind = [Jury.intersection(*redos) for redos in results.values()]  # in every try of a result
    # Of three juries with no machine in common, one bad machine leaves two to agree.
    juries = [present - parties, *_thirds(present, turns)]
    for machines in behind:
        juries += [present.difference(share) for share in _shares(sorted(machines & present))]
    useful = [jury for jury in juries if not all(machines <= jury for machines in behind)]
    juries = _thirds(_repeat_offenders(state, present), turns) + _quick_first(useful, present)
    juries = [jury for jury in juries if (step, jury) not in turns.heard]
    for result, tries in tries_of(state, step).items():
        if further := further_juries(state, step, result, present):
            # If the job fits on none of those, a jury that repeats its result settles the step.
            juries = [*further, *(jury for jury in tries if jury <= present), *juries]
    return list(dict.fromkeys(juries))


def tries_of(state: RunState, step: int) -> dict[str, list[Jury]]:
    """For each result of a disputed step, the machines of every computation that gave it."""
    tries = {key: list(map(machines_in, redos)) for key, redos in results_of(state, step).items()}
    agreed = (x.machines for x in state.rechecks.agreements if x.first <= step <= x.compared)
    return tries | {LOGGED: list(map(machines_in, (*agreed, authors_of(state, step))))}


def further_juries(state: RunState, step: int, result: str, present: Jury) -> list[Jury]:
    """For a result that two bad machines could explain, but not one, the juries that would show it.

    A jury has the result of its worst machine, so they are the parts of those that have been heard.
    One with no part in the result could show it at once, so it comes first.
    """
    tries = tries_of(state, step)
    if len(present) < TO_OPPOSE_TWO or bad_machines_needed(tries[result]) != 2:
        return []
    heard = [jury & present for key in (result, *tries) for jury in tries[key] if jury & present]
    smallest = [jury for jury in heard if not any(other < jury for other in heard)]
    halves = [Jury(sorted(jury)[first::2]) for jury in smallest for first in range(2)]
    juries = dict.fromkeys([present.difference(*smallest), *halves])
    behind = Jury().union(*tries[result])
    unheard = (jury for jury in juries if jury and jury not in heard)
    return sorted(unheard, key=lambda jury: (bool(jury & behind), len(jury)))


def bad_machines_needed(tries: Sequence[Jury]) -> int:
    """How many it takes to spoil all of these computations, where 3 stands for any more."""
    if not tries or Jury.intersection(*tries):
        return min(len(tries), 1)
    rests = ([jury for jury in tries if machine not in jury] for machine in tries[0])
    return 2 if any(Jury.intersection(*rest) for rest in rests) else 3


def wrong_results_of(state: RunState) -> Counter[str]:
    """How many unexplained wrong results each machine has had a part in."""
    firm = (doubt for doubt in state.rechecks.doubts if doubt.firm)
    return Counter(machine for doubt in firm for machine in machines_in(doubt.owed))


def _repeat_offenders(state: RunState, present: Jury) -> list[str]:
    """The machines that most of the earlier wrong results had in common.

    They redo the next disputed step in small juries, until the bad one has erred by itself.
    A result doesn't count for one that has since got that step right, so each gets its turn.
    """
    counts = Counter[str]()
    for doubt in (doubt for doubt in state.rechecks.doubts if doubt.firm):
        since = (each for each in state.rechecks.agreements if each.generation > doubt.generation)
        right = (each.machines for each in since if each.first <= doubt.step <= each.compared)
        counts.update(machines_in(doubt.owed).difference(*map(machines_in, right)))
    most = max(counts[machine] for machine in present)
    return [machine for machine in present if 0 < counts[machine] == most]


def _thirds(machines: Collection[str], turns: Turns) -> list[Jury]:
    """Up to three juries with no machine in common, from the one that has had the fewest turns."""
    parts = (Jury(sorted(machines)[first::3]) for first in range(3))
    return sorted(filter(None, parts), key=lambda jury: max(turns.counts[x] for x in jury))


def _shares(machines: Sequence[str]) -> Iterator[Sequence[str]]:
    """All of the machines, and then ever smaller parts, for a job that can't spare as many."""
    yield machines
    while len(machines) > 1:
        half = (len(machines) + 1) // 2
        yield machines[:half]
        yield machines[half:]
        machines = machines[:half]


def _quick_first(juries: Iterable[Jury], present: Jury) -> list[Jury]:
    found = dict.fromkeys(filter(None, juries))
    return sorted(found, key=lambda jury: len(jury) < SMALLEST_QUICK_SHARE * len(present))
