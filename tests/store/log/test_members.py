"""The log's record of a fleet's hosts: each is an author of just the steps that it could touch."""

import pytest
from msgspec.structs import replace

from samebits.store.log.entries import (
    Amended,
    Ended,
    Generation,
    Members,
    Rewound,
    RunState,
    Saved,
    Start,
    Steps,
)
from samebits.store.log.parts import Checkpoint, Host, Illegal
from samebits.store.log.rules import fold
from samebits.store.log.run_log import RunLog
from samebits.trust.authors import authors_of, with_authors
from samebits.trust.faults import Passed
from tests.store.writer import record_of

HASH = "0" * 64


def with_hosts(entry, names, state):
    hosts = tuple(Host(name, 1, hostname=name) for name in names)
    return with_authors(replace(entry, hosts=hosts, workers=tuple(names)), state)


def begun(state, names, **fields):
    entry = Generation(state.generation + 1, names[0], (), state.latest, **fields)
    return fold(state, with_hosts(entry, names, state))


def members(state, names):
    return Members.of(with_hosts(state.current, names, state), "a change")


def trained(state, until, passed=None):
    for step in range(state.position + 1, until + 1):
        state = fold(state, Steps(state.generation, (record_of(step),), passed))
        state = fold(state, Saved(Checkpoint(step, state.generation, "digest", "manifest")))
    return state


@pytest.fixture
def fleet():
    return trained(begun(fold(RunState(), Start(HASH)), "ab", fleet=1), 2)


def test_a_joiner_and_a_leaver_are_authors_of_their_own_steps(fleet):
    state = trained(fold(fleet, members(fleet, "abc")), 4)
    state = trained(fold(state, members(state, "bc")), 6)
    found = ["".join(sorted(authors_of(state, step))) for step in range(1, 7)]
    assert found == ["ab", "ab", "abc", "abc", "bc", "bc"]
    assert [state.self_tests.last_saved_by(name) for name in "abc"] == [4, 6, 6]


def test_a_wrong_joiner_answers_for_the_steps_since_it_joined(fleet):
    state = trained(fold(fleet, members(fleet, "abc")), 4)
    assert state.checks.marks() == {"a": 0, "b": 0, "c": 2}


def test_later_sweeps_clear_no_step_of_a_host_that_has_left(fleet):
    state = trained(fold(fleet, members(fleet, "b")), 4)
    state = trained(state, 5, Passed(9, cleared=4))
    assert state.checks.unchecked(0, 4) == ((1, 2),)
    assert state.checks.marks() == {"a": 0, "b": 4}


def test_only_a_live_fleet_changes_its_members(fleet):
    with pytest.raises(Illegal, match="is over"):
        fold(fold(fleet, Ended(1, "stopped")), members(fleet, "a"))
    lockstep = begun(fleet, "ab")
    with pytest.raises(Illegal, match="no fleet"):
        fold(lockstep, members(lockstep, "a"))


def test_a_new_leader_goes_on_with_the_fleet_and_its_authors(fleet):
    state = trained(fold(fleet, members(fleet, "abc")), 3)
    state = trained(begun(state, "bac", fleet=1), 4)
    assert [len(authors_of(state, step)) for step in range(1, 5)] == [2, 2, 3, 3]


def test_a_new_leader_cant_forget_the_host_that_it_replaces(fleet):
    with pytest.raises(Illegal, match="open steps"):
        begun(fleet, "b", fleet=1)


@pytest.mark.parametrize("entry", [Rewound(2), Ended(1, "stopped"), Amended(None, HASH, HASH, 9)])
def test_no_work_is_kept_through_a_rewind_an_end_or_an_amendment(fleet, entry):
    with pytest.raises(Illegal, match=r"is over|ends a fleet"):
        begun(fold(fleet, entry), "ab", fleet=1)


def test_the_entry_is_stored_and_fences_another_writer(local):
    log = RunLog(local)
    log.start(b"{}")
    assert log.append(with_hosts(Generation(1, "a", (), None, fleet=1), "ab", log.state))
    other = RunLog(local)
    assert log.append(members(log.state, "abc"))
    assert RunLog(local).state == log.state
    assert not other.pass_harmless(other.head)
