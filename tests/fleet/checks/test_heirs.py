"""An heir's other bits count against it only if the log's are right. No redo can repeat them."""

from types import SimpleNamespace

from msgspec.structs import replace

from samebits.cluster.protocol import messages as m
from samebits.cluster.protocol import new_evidence, rulings
from samebits.cluster.protocol.juries import wrong_results_of
from samebits.cluster.protocol.plans import Peer
from samebits.results.record import StepRecord
from samebits.store.log.entries import Generation, Redone, RunState, Steps
from samebits.store.log.parts import Host
from samebits.trust.evidence import state_after
from samebits.trust.rechecks import Agreement, Dispute

MACHINES = "gone", "heir", "other"


def after_a_missed_hash():
    hosts = tuple(Host(name, 1, hostname=name) for name in MACHINES)
    entry = Generation(1, "other", hosts, None, fleet=1, workers=MACHINES)
    state = state_after(RunState(entries=1), entry)
    records = tuple(StepRecord(step, 1.0, 1.0, 1, 1.0, "") for step in (1, 2, 3))
    state = state_after(state, Steps(1, records))
    trouble = m.Trouble(1, "error", m.Failure("", 4), 3, missed_hash=True)
    pong = SimpleNamespace(host=Peer("heir", "", (), hostname="heir"), trouble=trouble)
    return state_after(state, new_evidence.missed_hash(state, [pong]))


def test_an_heir_that_showed_the_log_to_be_wrong_is_doubted_no_more_than_other_authors():
    state = after_a_missed_hash()
    redo = rulings.with_parties(Dispute(3, "another digest", (("other", "other"),)), state)
    state = state_after(state, Redone(disputed=replace(redo, confirmed=True)))
    assert wrong_results_of(state) == dict.fromkeys(MACHINES, 1)
    assert not any(doubt.alone for doubt in state.rechecks.doubts)


def test_an_heir_is_in_doubt_by_itself_once_the_log_is_found_right():
    state = after_a_missed_hash()
    state = state_after(state, Generation(2, "x", (Host("x", 1),), None, workers=("x",)))
    state = state_after(state, Redone(agreed=Agreement(1, 3, proven=3)))
    (doubt,) = state.rechecks.doubts
    assert doubt.firm and doubt.alone and list(doubt.owed) == ["heir"]
