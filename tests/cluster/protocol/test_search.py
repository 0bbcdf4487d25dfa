"""The search for a bad host's first wrong step keeps its two rules, whatever else happens."""

from collections import Counter
from functools import partial

import pytest

from samebits.cluster.protocol import backtracking, wrong_hosts
from samebits.cluster.protocol import messages as m
from samebits.cluster.protocol.leader import Leader
from samebits.config import Checkpoints
from samebits.errors import Diverged, Refused
from samebits.store import Rewound, RunLog
from samebits.store.faults import Fault, Suspect
from tests.cluster.protocol.test_after_a_void import waiting_for_a_host
from tests.cluster.protocol.test_voiding import run_to
from tests.cluster.protocol.test_wrong_hosts import caught, checked, notices, readmit
from tests.cluster.simulation import search
from tests.cluster.simulation.amendments import amend
from tests.cluster.simulation.promises import Broken
from tests.cluster.simulation.scenes import TIMEOUT, errors, goes_on_undisturbed, members
from tests.cluster.simulation.world import Host

SCHEDULES, CHUNK = 200, 50


@pytest.mark.parametrize("first", range(0, SCHEDULES, CHUNK))
def test_the_rules_hold_and_sound_hosts_finish_the_run(first):
    seen = Counter()
    for seed in range(first, first + CHUNK):
        try:
            search.run(world := search.make_world(seed))
        except Exception as error:
            error.add_note(f"To see it again: python -m tests.cluster.simulation.search {seed}")
            raise
        seen["searched"] += any(not fault.hosts for fault in world.promises.faults)
        seen["amended"] += any("voided try" in g.cause for g in world.promises.generations)
    assert seen["searched"] > CHUNK // 2 and seen["amended"]


def give_up_at_an_amendment(patch):
    real = backtracking.first_try_after

    def first_try_after(*arguments):
        tried = real(*arguments)
        return None if tried and tried.is_outdated else tried

    patch(backtracking, "first_try_after", first_try_after)


def trust_any_second_redo(patch):
    def void(self, redo):
        finding = m.Finding(redo.plan.generation, redo.step, (), "It differs.")
        self._void(partial(wrong_hosts.void_for_first_try, finding, redo.plan))

    patch(Leader, "_repeat", void)


@pytest.mark.parametrize(
    ("plant", "finding"),
    [(give_up_at_an_amendment, "from a wrong step"), (trust_any_second_redo, "a second host's")],
)
def test_a_planted_bug_is_found(plant, finding, monkeypatch):
    plant(monkeypatch.setattr)
    with pytest.raises(Broken, match=finding):
        for seed in range(SCHEDULES):
            search.run(search.make_world(seed))


def err_unseen(world, host, after):
    def flip_a_bit(ranks, step):
        if ranks.host is host and step > after:
            ranks.blocks = {id: value ^ 4 for id, value in ranks.blocks.items()}
            ranks.erred[step] = None  # in no kind of piece
        return False

    world.sabotage = flip_a_bit
    world.wrong["nowhere"] = 0
    world.excuses.add(Diverged)


def test_a_second_host_that_no_check_finds_ends_the_job_and_voids_nothing():
    world, fault = waiting_for_a_host()
    err_unseen(world, Host(world, joining=True), 0)
    world.finish(10 * TIMEOUT)
    ((kind, text),) = errors(world.hosts)
    assert kind is Diverged and "redone twice" in text
    world.launch(3, joining=True)
    world.run(2 * TIMEOUT)
    assert world.promises.faults == [fault] and goes_on_undisturbed(world, TIMEOUT)
    assert not world.promises.wrong_steps


def test_other_machines_search_on_after_two_hosts_could_not_tell_which_was_wrong():
    world = checked(2, seconds=2, checkpoint=Checkpoints(every=10, keep=50))
    err_unseen(world, bad := members(world)[0], 25)
    run_to(world, 80)
    assert caught(world, bad).stops and world.promises.wrong_steps
    world.finish(TIMEOUT)
    world.launch(3, joining=True)
    world.run(10 * TIMEOUT)
    assert not world.promises.wrong_steps and goes_on_undisturbed(world, TIMEOUT)


def test_a_job_goes_on_if_the_data_from_before_an_amendment_is_gone():
    def lack_the_data(ranks, step):
        if not ranks.plan.amendments:
            ranks.trouble("error", "Can't read old.npy.", Refused.exit_code)
        return not ranks.plan.amendments

    world, fault = waiting_for_a_host()
    amend(world)
    world.sabotage = lack_the_data
    new = Host(world, joining=True)
    world.run(4 * TIMEOUT)
    assert "could not be compared" in notices(new)
    assert world.promises.faults == [fault] and goes_on_undisturbed(world, TIMEOUT)


def test_a_machine_in_doubt_cannot_convict_the_steps_before_the_void_by_itself():
    world = checked(2, seconds=30, checkpoint=Checkpoints(every=10, keep=50))
    world.excuses.add(Diverged)
    fault = caught(world, bad := members(world)[0])
    world.finish(TIMEOUT)
    readmit(world, *world.hosts)
    del world.wrong[bad.address]
    err_unseen(world, alone := Host(world, address=bad.address), 0)
    world.finish(10 * TIMEOUT)
    assert "two machines" in alone.result.text and world.promises.faults == [fault]
    assert RunLog(world.store).append(Rewound(fault.kept - 1, settles=True))
    world.launch(1)
    world.run(2 * TIMEOUT)
    assert goes_on_undisturbed(world, TIMEOUT) and not world.promises.wrong_steps


def spoiled_alone_and_doubted_by_a_newcomer():
    world = checked(1, seconds=2, checkpoint=Checkpoints(every=1000))
    err_unseen(world, bad := world.hosts[0], 25)
    run_to(world, 60)
    Host(world, joining=True)
    run_to(world, 90)
    fault = caught(world, bad)
    world.finish(TIMEOUT)
    assert fault.kept == world.promises.generations[1].checkpoint.step
    return world


def test_the_search_goes_on_though_the_other_host_in_doubt_had_only_just_joined():
    world = spoiled_alone_and_doubted_by_a_newcomer()
    world.launch(3, joining=True)
    world.run(10 * TIMEOUT)
    assert not world.promises.wrong_steps


def test_it_waits_for_no_spot_checks_under_numpy():
    world = spoiled_alone_and_doubted_by_a_newcomer()
    world.place, world.sweep = lambda hosts, resizing: ({"isa": "numpy"}, (1,) * len(hosts)), 0
    world.launch(3, joining=True)
    world.run(10 * TIMEOUT)
    assert not world.promises.wrong_steps


@pytest.mark.parametrize(("names", "needed"), [("ab", "hosts"), ("aab", "machines")])
def test_the_advice_asks_for_what_a_verdict_lacked(names, needed):
    hosts = tuple(Suspect(f"h{n}", name, False) for n, name in enumerate(names))
    assert f"at least three {needed}" in Fault(1, 9, hosts, "", 0, 8, (), 1, True).advice
