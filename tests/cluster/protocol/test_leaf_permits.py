"""In the simulator, each host that may keep sums is held against the log's entries."""

from itertools import pairwise

import pytest

from samebits.cluster.protocol import kept_leaves
from samebits.cluster.protocol.plans import LeafPermit
from samebits.store.log.entries import Amended, Generation, Remark, Retired, RunState, Saved, Steps
from samebits.store.restores.intents import evidence_in
from samebits.trust.faults import Checks, Suspect
from tests.cluster.simulation.chains import KINDS, run
from tests.cluster.simulation.ranks import Ranks

SEEDS = {"schedules": 30, "commands": 20, "amendments": 20, "wrong": 20, "search": 5}


def starts_of(kind, monkeypatch):
    """For each start of a host's ranks but the first: the log, its last plan, and the new one."""
    start, plans = Ranks.__init__, {}

    def recording(ranks, host, plan, *rest):
        plans.setdefault(host, []).append(plan)
        start(ranks, host, plan, *rest)

    monkeypatch.setattr(Ranks, "__init__", recording)
    for seed in range(SEEDS[kind]):
        plans.clear()
        entries = run(kind, seed).promises.entries
        for each in plans.values():
            yield from ((entries, last, new) for last, new in pairwise(each))


def check(entries, last, new, first_kept):
    places = {x.number: at for at, x in enumerate(entries) if isinstance(x, Generation)}
    between = entries[places[last.generation] + 1 : places[new.generation]]
    for entry in between:  # so there was no void, rewind, near amendment or other generation
        if isinstance(entry, Amended) and (entry.after or 0) > first_kept:
            continue
        assert isinstance(entry, Steps | Saved | Retired | Remark), entry
        assert not evidence_in(entry), entry
        if isinstance(entry, Steps):
            assert entry.records[-1].step < first_kept, "it would serve a redo"
    assert new.checkpoint == entries[places[new.generation]].checkpoint, "it would serve a recheck"


@pytest.mark.slow
@pytest.mark.parametrize("kind", KINDS)
def test_sums_pass_only_between_generations_with_no_doubt_between_them(kind, monkeypatch):
    allowed = []
    for entries, last, new in starts_of(kind, monkeypatch):
        allowed.append(bool(steps := kept_leaves.steps_kept(last, new, delay=1)))
        if steps:
            check(entries, last, new, steps.start)
    assert not all(allowed) and (any(allowed) or kind == "search")


def test_no_permit_is_given_after_a_void_or_while_a_host_is_in_doubt(monkeypatch):
    """The simulator can't show this, since a recheck follows each of its voids."""
    plan = next(new for _, _, new in starts_of("schedules", monkeypatch) if new.kept_leaves)
    doubt = Checks(suspects=(Suspect("a", "a", confirmed=False),))
    assert kept_leaves.permit_for(plan, RunState(live=True), [])
    assert not kept_leaves.permit_for(plan, RunState(live=False), [])
    assert not kept_leaves.permit_for(plan, RunState(live=True, checks=doubt), [])


def test_a_leader_that_permits_everything_is_found(monkeypatch):
    def permit_for(plan, state, pongs):
        return LeafPermit(state.generation, state.step)

    monkeypatch.setattr(kept_leaves, "permit_for", permit_for)
    with pytest.raises(AssertionError, match="Amended"):
        for entries, last, new in starts_of("amendments", monkeypatch):
            if steps := kept_leaves.steps_kept(last, new, delay=1):
                check(entries, last, new, steps.start)
