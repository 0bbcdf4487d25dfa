"""An heir goes on from the total that a lost owner had saved, if that is intact and of its try."""

from functools import partial

import pytest

from samebits.errors import Unavailable
from samebits.fleet import messages as m
from samebits.fleet import transfers as t
from samebits.fleet.host.memory import Memory
from samebits.fleet.host.saved_totals import Risk, SavedTotals
from samebits.fleet.host.totals import Total
from samebits.store import open_store
from samebits.store.log.endings import SAVED_TOTALS, sweep_finished
from tests.fleet.host.owners import Fleet, OwnerHost
from tests.fleet.host.test_owner_faults import matrix, recorded

pytestmark = pytest.mark.slow
ID = m.TryId(3, b"inputs")


def total_of(id, leaves=0):
    total = Total(recorded().job.spec, matrix(), id, Memory(1 << 30))
    for leaf in range(leaves):
        for frame, payload in (make(id) for make in recorded().frames[3, 1, leaf]):
            if frame.shard == matrix().number:
                total.add(frame, payload, "a")
    return total


def test_only_an_intact_total_of_the_same_try_is_taken(tmp_path):
    def taken(id=ID):
        saved.add_to([total := total_of(id)])
        return total

    saved, first = SavedTotals(open_store(tmp_path)), total_of(ID, leaves=2)
    assert not taken().leaves
    saved.write(first)
    assert taken().leaves == 0b11 and taken().as_frame()[1] == first.as_frame()[1]
    assert not taken(ID._replace(inputs=b"others")).leaves and not taken(ID._replace(step=5)).leaves
    (file,) = (tmp_path / SAVED_TOTALS).iterdir()
    data = file.read_bytes()
    for at in [*range(200), len(data) - 1]:
        for damaged in data[:at], data[:at] + bytes([data[at] ^ 1]) + data[at + 1 :]:
            file.write_bytes(damaged)
            assert not taken().leaves


def test_a_total_is_saved_for_the_first_frame_that_goes_and_then_as_frames_earn_it():
    risk, terms, saved_after = Risk(), [t.Term(leaf, 0) for leaf in range(64)], []
    for count, term in enumerate(terms, 1):
        risk.frames += 1
        risk.note_given_up(term)
        if risk.is_due(hosts=32, uses=1):
            risk.saves += 1
            risk.note_saved(frozenset(terms[:count]))
            saved_after.append(count)
    assert saved_after == [1, 16, 32, 48, 64]
    risk = Risk(frozenset(terms), frames=64)
    risk.note_given_up(terms[0])
    assert not risk.is_due(hosts=32, uses=1)


@pytest.mark.parametrize("store_fails", [False, True])
def test_an_heir_needs_no_frame_that_a_saved_total_has(tmp_path, monkeypatch, store_fails):
    def ask(host, to, request, payload, on_answer, real=OwnerHost.ask):
        if isinstance(request, t.Deliver):
            on_answer = partial(warn, host, to, request.frame, on_answer)
            if (request.frame.id.step, request.frame.shard) == (3, shard):
                is_last = request.frame.terms[0].leaf == recorded().job.spec.leaves(3) - 1
                if is_last and not lost:
                    return on_answer(t.Later(), b"")
                if lost and not store_fails and request.frame.terms[0] in saved_terms:
                    return on_answer(t.Done(), b"")  # Its sender has given it up.
        return real(host, to, request, payload, on_answer)

    def warn(host, to, frame, on_answer, *answer):
        on_answer(*answer)
        host.ask(to, t.GivingUp(frame.id, frame.shard, frame.terms[0]), b"", lambda *_: None)

    def write(saved, total, real=SavedTotals.write):
        terms = set(total._terms)
        real(saved, total)
        if (total.id.step, total.shard.number) == (3, shard) and not lost:
            saved_terms.update(terms)

    def around(method, name, call):
        if store_fails and name.startswith(SAVED_TOTALS):
            raise Unavailable("The store is away.")
        return call()

    shard, lost, saved_terms = matrix().number, [], set()
    monkeypatch.setattr(OwnerHost, "ask", ask)
    monkeypatch.setattr(SavedTotals, "write", write)
    with Fleet(recorded(), tmp_path) as fleet:
        fleet.around = around
        fleet.run_to(2)
        fleet.loop.run(lambda: saved_terms)
        lost.append(fleet.owner_of(shard).name)
        fleet.kill(*lost)
        fleet.go_on()
        fleet.end()
    assert (tmp_path / SAVED_TOTALS).exists() != store_fails
    sweep_finished(fleet.store)
    assert not (tmp_path / SAVED_TOTALS).exists()
