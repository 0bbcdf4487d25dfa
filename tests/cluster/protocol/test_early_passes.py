"""In the simulator, each plan that lets hosts begin early is held against the log's entries."""

from itertools import pairwise

import pytest

from samebits.cluster.protocol import early_passes
from samebits.store.log.entries import Amended, Generation, Remark, Retired, RunState, Saved, Steps
from samebits.store.restores.intents import evidence_in
from samebits.trust.faults import Checks, Suspect
from tests.cluster.simulation.chains import KINDS, run
from tests.cluster.simulation.ranks import Ranks

SEEDS = {"schedules": 30, "commands": 20, "amendments": 20, "wrong": 20, "search": 5}


def starts_of(kind, monkeypatch):
    """For each survivor of the last generation: the log, and its new plan."""
    start, plans = Ranks.__init__, {}

    def recording(ranks, host, plan, *rest):
        plans.setdefault(host, []).append(plan)
        start(ranks, host, plan, *rest)

    monkeypatch.setattr(Ranks, "__init__", recording)
    for seed in range(SEEDS[kind]):
        plans.clear()
        entries = run(kind, seed).promises.entries
        for each in plans.values():
            for last, new in pairwise(each):
                if new.generation == last.generation + 1:
                    yield entries, new


def check(entries, new):
    places = {x.number: at for at, x in enumerate(entries) if isinstance(x, Generation)}
    between = entries[places[new.generation - 1] + 1 : places[new.generation]]
    for entry in between:  # so there was no void, rewind or near amendment
        if isinstance(entry, Amended) and (entry.after or 0) > new.step + 1:
            continue
        assert isinstance(entry, Steps | Saved | Retired | Remark), entry
        assert not evidence_in(entry), entry
    assert new.checkpoint == entries[places[new.generation]].checkpoint, "it would serve a recheck"


@pytest.mark.slow
@pytest.mark.parametrize("kind", KINDS)
def test_hosts_begin_early_only_if_nothing_is_in_doubt(kind, monkeypatch):
    allowed = []
    for entries, new in starts_of(kind, monkeypatch):
        allowed.append(new.begins_early)
        if new.begins_early:
            check(entries, new)
    assert not all(allowed) and (any(allowed) or kind == "search")


def test_none_begins_early_after_a_void_or_while_a_host_is_in_doubt(monkeypatch):
    """The simulator can't show this, since a recheck follows each of its voids."""
    plan = next(new for _, new in starts_of("schedules", monkeypatch) if new.begins_early)
    doubt = Checks(suspects=(Suspect("a", "a", confirmed=False),))
    assert early_passes.may_begin_early(plan, RunState(live=True), [])
    assert not early_passes.may_begin_early(plan, RunState(live=False), [])
    assert not early_passes.may_begin_early(plan, RunState(live=True, checks=doubt), [])


def test_a_leader_that_permits_everything_is_found(monkeypatch):
    monkeypatch.setattr(early_passes, "may_begin_early", lambda plan, *_: bool(plan.checkpoint))
    with pytest.raises(AssertionError, match="Amended"):
        for entries, new in starts_of("amendments", monkeypatch):
            if new.begins_early:
                check(entries, new)
