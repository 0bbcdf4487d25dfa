"""An heir goes on from the total that a lost owner had saved, if that is intact and of its try."""

import pytest
from msgspec.structs import replace

from samebits.errors import Unavailable
from samebits.fleet import messages as m
from samebits.fleet import transfers as t
from samebits.fleet.host.memory import Memory
from samebits.fleet.host.saved_totals import SavedTotals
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


@pytest.mark.parametrize("store_fails", [False, True])
def test_an_heir_needs_no_frame_that_a_saved_total_has(tmp_path, monkeypatch, store_fails):
    def ask(host, to, request, payload, on_answer, real=OwnerHost.ask):
        if isinstance(request, t.Deliver):
            request = replace(request, is_at_risk=True)
            if (request.frame.id.step, request.frame.shard) == (3, shard):
                is_last = request.frame.terms[0].leaf == recorded().job.spec.leaves(3) - 1
                if is_last and not lost:
                    return on_answer(t.Later(), b"")
                if lost and not store_fails and request.frame.terms[0] in saved_terms:
                    return on_answer(t.Done(), b"")  # Its sender has given it up.
        return real(host, to, request, payload, on_answer)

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
