"""A state that awaits its full save is a third one, for which an owner may have no room."""

import pytest
from msgspec.structs import replace

from samebits.fleet.messages import Save, Summed
from samebits.fleet.table import saves
from tests.fleet.host.owners import Fleet, OwnerHost
from tests.fleet.host.test_owner import check_every_checkpoint
from tests.fleet.host.test_owner_faults import HeldSaves, is_of_a_full_save, recorded

pytestmark = pytest.mark.slow


@pytest.mark.parametrize(("room", "last"), [(1, 4), (2, 6)])
def test_steps_go_on_beside_a_slow_save_only_while_owners_have_room(
    tmp_path, monkeypatch, room, last
):
    def report(host, real=OwnerHost.report):
        return replace(real(host), capacity=capacity)

    def is_summed():
        steps = fleet.table._steps
        summed = (x for host in fleet.hosts.values() for x in host.owner.facts())
        ours = [x for x in summed if isinstance(x, Summed) and x.id.step == last + 1]
        return steps.step > last or len(ours) == len(fleet.table._summed)

    with Fleet(recorded(), tmp_path, save_every=100) as fleet:
        fleet.stop_at(3)
        capacity = room * max(x.values for x in fleet.table._owners.loads().values())
        monkeypatch.setattr(OwnerHost, "report", report)
        store = HeldSaves(fleet)
        fleet.table.begin_save()
        fleet.stop_at(last)
        if room == 1:
            fleet.table.until = last + 1
            fleet.loop.run(is_summed)
            later = fleet.now + 5  # a hundred tables
            fleet.loop.run(lambda: fleet.now > later)
            assert fleet.table.step == last and not fleet.table._steps.decided
        store.let_go()
        fleet.go_on()
        fleet.finish_saves()
        check_every_checkpoint(fleet)


def test_owners_begin_no_file_of_a_save_that_waits(tmp_path, monkeypatch):
    def around(method, name, call):
        written.extend([name] * (method == "create" and is_of_a_full_save(name)))
        return call()

    written = []
    with Fleet(recorded(), tmp_path, save_every=100) as fleet:
        fleet.stop_at(2)
        fleet.around = around
        with monkeypatch.context() as patch:
            patch.setattr(saves, "Save", lambda step, missing, _: Save(step, missing, True))
            fleet.table.begin_save()
            fleet.go_on()
            assert not written
        fleet.finish_saves()
        check_every_checkpoint(fleet)
