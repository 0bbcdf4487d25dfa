"""The rules of clearing and voiding hold where a whole machine goes wrong, among other troubles."""

from collections import Counter

import pytest
from msgspec.structs import replace

from samebits.cluster.protocol import rulings, search, wrong_hosts
from samebits.cluster.protocol.messages import Finding
from samebits.config import Checkpoints
from samebits.store.log.run_log import RunLog
from samebits.trust.faults import Checks, Suspect
from tests.cluster.simulation import machines
from tests.cluster.simulation.promises import Broken

SCHEDULES, CHUNK = 200, 50


@pytest.mark.slow
@pytest.mark.parametrize("first", range(0, SCHEDULES, CHUNK))
def test_the_rules_hold_and_sound_machines_finish_the_run(first):
    seen = Counter()
    for seed in range(first, first + CHUNK):
        try:
            machines.run(world := machines.make_world(seed))
        except Exception as error:
            error.add_note(f"To see it again: python -m tests.cluster.simulation.machines {seed}")
            raise
        faults = world.promises.faults
        seen["searched"] += any(not fault.hosts for fault in faults)
        seen["doubted"] += any(len(fault.machines) > 1 for fault in faults)
        seen["finished"] += world.promises.state.is_finished(world.steps)
    assert seen["searched"] and seen["doubted"] and seen["finished"] > CHUNK // 2


def take_other_cores_for_the_same(patch):
    patch(Checks, "after_thinning", lambda self, hostnames, last: self)


def count_hosts_for_machines(patch):
    patch(wrong_hosts, "machine_of", lambda hostname: object())


def take_any_hosts_for_witnesses(patch):
    patch(rulings, "_is_confirmed", lambda state, redo: True)


def suspect_no_machine(patch):
    def juries(self, hostnames, *more):
        present = search.machines_in(hostnames)
        return [present] if len(present) == 1 else real(self, hostnames, *more)

    real = search.Recheck.juries
    patch(search.Recheck, "juries", juries)
    patch(search.Agreement, "was_without", lambda self, hostname: True)


def go_back_no_further(patch):
    patch(wrong_hosts, "confirmed_difference", lambda state: None)


@pytest.mark.slow
@pytest.mark.parametrize(
    ("plant", "finding"),
    [
        (take_other_cores_for_the_same, "cleared unchecked"),
        (count_hosts_for_machines, "in doubt trained alone"),
        (take_any_hosts_for_witnesses, "one machine's word"),
        (go_back_no_further, "again and again|to its end"),
    ],
)
def test_a_planted_bug_is_found(plant, finding, monkeypatch):
    plant(monkeypatch.setattr)
    with pytest.raises(Broken, match=finding):
        for seed in range(SCHEDULES):
            machines.run(machines.make_world(seed))


@pytest.mark.parametrize("seed", [1320, 1368, 1391])
def test_a_machine_that_another_has_contradicted_cannot_clear_itself(seed):
    """It goes on alone after a redo differed, after a bar, or with a host that no void named."""
    machines.run(world := machines.make_world(seed))
    assert not (world.promises.state.is_finished(world.steps) and world.promises.wrong_steps)


def go_on_alone_after_a_redo_differed(site):
    site.stop("m0")
    site.add(1)
    site.world.finish(60)
    site.start("m0")


def go_on_after_a_bar_of_one_host(site):
    log = RunLog(site.world.store)
    barred, *others = (host.name for host in log.state.current.hosts)
    suspect = Suspect(barred, "m0", True, tuple(others))
    finding = Finding(log.state.generation, log.state.step + 1, (suspect,), "It is wrong.")
    assert log.append(wrong_hosts.void_for_finding(finding, log.state))


@pytest.mark.parametrize(
    "scene", [go_on_alone_after_a_redo_differed, go_on_after_a_bar_of_one_host]
)
def test_the_simulator_notices_if_it_can(scene, monkeypatch):
    """The scenes are scripted, since any change of the protocol shifts a seed's schedule."""

    def play():
        site = machines.Site(world := machines.make_world(0))
        world.settings = replace(world.settings, checkpoint=Checkpoints(every=20))
        world.promises.bad = site.add(3)
        assert world.run(60, lambda: world.promises.step >= 30)
        scene(site)
        world.run(30)

    play()
    suspect_no_machine(monkeypatch.setattr)
    with pytest.raises(Broken, match="proved its own wrong step"):
        play()
