"""The search for a bad host's first wrong step keeps its rules, whatever else happens."""

from collections import Counter
from functools import partial

import pytest
from msgspec.structs import replace

from samebits.cluster.protocol import rulings
from samebits.cluster.protocol import search as rules
from samebits.cluster.protocol.colocation import machines_of
from samebits.cluster.protocol.plans import Peer
from samebits.config import Checkpoints, Cluster
from samebits.errors import Diverged, Refused
from samebits.results.record import StepRecord
from samebits.store.checkpoints.retention import is_garbage
from samebits.store.log.entries import Amended, Generation, Pinned, Redone, Rewound
from samebits.store.log.run_log import RunLog
from samebits.trust import unproven
from samebits.trust.faults import Fault, Suspect
from samebits.trust.unproven import why_unproven
from tests.cluster.protocol.test_after_a_void import kill_all, waiting_for_a_host
from tests.cluster.protocol.test_voiding import run_to
from tests.cluster.protocol.test_wrong_hosts import SWEEP, caught, checked, notices, readmit
from tests.cluster.simulation import schedules, search
from tests.cluster.simulation.amendments import amend
from tests.cluster.simulation.promises import Broken
from tests.cluster.simulation.scenes import ENDLESS, TIMEOUT, errors, goes_on_undisturbed, members
from tests.cluster.simulation.world import Host, World

SCHEDULES, CHUNK = 300, 50


@pytest.mark.slow
@pytest.mark.parametrize(
    "first",
    [*range(0, SCHEDULES, CHUNK), search.FIRST_AMENDED_AMONG_SKIPS, search.FIRST_WITH_REWINDS],
)
def test_the_rules_hold_and_sound_hosts_finish_the_run(first):
    seen = Counter()
    for seed in range(first, first + CHUNK):
        try:
            search.run(world := search.make_world(seed))
        except Exception as error:
            error.add_note(f"To see it again: python -m tests.cluster.simulation.search {seed}")
            raise
        seen["searched"] += any(not fault.hosts for fault in world.promises.faults)
        seen["amended"] += has_rechecked_under_an_old_spec(world)
    assert seen["searched"] > CHUNK // 2 and seen["amended"]


def has_rechecked_under_an_old_spec(world):
    amendments = 0
    for entry in world.promises.entries:
        amendments += isinstance(entry, Amended)
        if isinstance(entry, Generation) and entry.cause.startswith("to recheck"):
            hosts = world.generations.get(entry.number, {}).values()
            if any(len(ranks.plan.amendments) < amendments for ranks in hosts):
                return True
    return False


def give_up_at_an_amendment(patch):
    def next_recheck(state, *more):
        recheck = real(state, *more)
        if recheck and recheck.may_lack_its_data(state) and not rules.disputed_step(state):
            return recheck._replace(obstacle="It is planted.")
        return recheck

    real = rules.next_recheck
    patch(rules, "next_recheck", next_recheck)


def take_skipped_steps_for_proof(patch):
    real = rules.Comparison.add
    patch(rules.Comparison, "add", lambda self, record: real(self, replace(record, skipped=False)))


def recheck_nothing(patch):
    patch(unproven, "suspicions", lambda state: [])


def trust_any_redo(patch):
    patch(rulings, "_is_confirmed", lambda state, redo: True)


@pytest.mark.slow
@pytest.mark.parametrize(
    ("plant", "finding"),
    [
        (give_up_at_an_amendment, "from a wrong step"),
        (recheck_nothing, "from a wrong step"),
        (take_skipped_steps_for_proof, "from a wrong step"),
        (trust_any_redo, "a second host's"),
    ],
)
def test_a_planted_bug_is_found(plant, finding, monkeypatch):
    plant(monkeypatch.setattr)
    with pytest.raises(Broken, match=finding):
        for seed in range(search.FIRST_WITH_SKIPS, SCHEDULES):
            search.run(search.make_world(seed))


@pytest.mark.slow
def test_two_machines_that_err_alike_void_no_step_that_a_third_has_proven():
    def err(ranks, step):
        if ranks.host in bad:
            ranks.blocks = {id: value ^ 4 for id, value in ranks.blocks.items()}
            ranks.erred[step] = None

    search.run(search.make_world(432))
    world, fault = stopped_by_a_bar()
    world.place = lambda hosts, resizing: ({}, (1, 1, 1, 0)[: len(hosts)])
    hosts = world.launch(4, joining=True)
    bad, world.sabotage = hosts[1:3], err
    world.excuses.add(Diverged)
    for _ in range(int(10 * TIMEOUT)):
        world.run(1)
        state = RunLog(world.store).state
        assert all(unproven.why_unproven(state, step) for step in world.promises.wrong_steps)
    assert all(each.kept == fault.kept for each in world.promises.faults)
    assert world.promises.barred == {fault.hosts[0].hostname, *(host.address for host in bad)}
    assert not world.promises.wrong_steps and goes_on_undisturbed(world, TIMEOUT)


def err_unseen(world, host, after):
    def flip_a_bit(ranks, step):
        if ranks.host is host and step > after:
            ranks.blocks = {id: value ^ 4 for id, value in ranks.blocks.items()}
            ranks.erred[step] = None  # in no kind of piece
        return False

    world.sabotage = flip_a_bit
    world.wrong["nowhere"] = 0
    world.excuses.add(Diverged)


@pytest.mark.slow
def test_a_second_host_that_no_check_finds_is_barred_and_costs_no_sound_step():
    world, fault = waiting_for_a_host()
    err_unseen(world, bad := Host(world, joining=True), 0)
    assert world.run(10 * TIMEOUT, lambda: bad.address in world.promises.barred)
    world.launch(3, joining=True)
    world.run(2 * TIMEOUT)
    assert all(each.kept == fault.kept for each in world.promises.faults)
    assert goes_on_undisturbed(world, TIMEOUT) and not world.promises.wrong_steps


def test_other_machines_search_on_after_two_hosts_could_not_tell_which_was_wrong():
    world = checked(2, seconds=2, checkpoint=Checkpoints(every=10, keep=50))
    err_unseen(world, bad := members(world)[0], 25)
    run_to(world, 80)
    assert caught(world, bad).stops and world.promises.wrong_steps
    world.finish(TIMEOUT)
    world.launch(3, joining=True)
    world.run(10 * TIMEOUT)
    assert not world.promises.wrong_steps and goes_on_undisturbed(world, TIMEOUT)


@pytest.mark.slow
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
    assert "It was not possible to recheck" in notices(new)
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
    assert RunLog(world.store).append(Rewound(fault.kept - 1, settles=True, reopens_voids=False))
    world.launch(1)
    world.run(2 * TIMEOUT)
    assert goes_on_undisturbed(world, TIMEOUT) and not world.promises.wrong_steps


def spoiled_alone_and_doubted_by_a_newcomer():
    world = checked(1, seconds=2, checkpoint=Checkpoints(every=1000))
    err_unseen(world, bad := world.hosts[0], 25)
    run_to(world, 60)
    Host(world, joining=True)
    run_to(world, 90)
    caught(world, bad)
    world.finish(TIMEOUT)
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


def on_machine(world, hostname):
    name = f"h{len(world.hosts):03d}"
    return Host(world, joining=True, me=Peer(name, f"at-{name}", (1,), hostname=hostname))


def stopped_by_a_bar():
    """A sound run, whose hosts all end just after one of them is barred."""
    world = checked(3, seconds=30, checkpoint=Checkpoints(every=10, keep=50))
    fault = caught(world, members(world)[0])
    kill_all(world)
    return world, fault


@pytest.mark.parametrize("hosts", [1, 3])
def test_nor_can_one_machine_after_another_was_barred(hosts):
    def spoil_its_hosts(ranks, step):  # The machine's fault is the same in every place.
        if ranks.host in bad:
            ranks.blocks = {id: value ^ 8 for id, value in ranks.blocks.items()}
            ranks.erred[step] = None

    world, fault = stopped_by_a_bar()
    bad = [on_machine(world, "bad") for _ in range(hosts)]
    world.sabotage = spoil_its_hosts
    world.excuses.add(Diverged)
    world.run(10 * TIMEOUT)
    assert world.promises.faults == [fault]
    ((kind, text),) = errors(bad)
    assert kind is Diverged and "two machines" in text
    world.launch(2, joining=True)
    world.run(2 * TIMEOUT)
    assert world.promises.faults == [fault] and goes_on_undisturbed(world, TIMEOUT)


@pytest.mark.slow
def test_nor_can_the_other_hosts_of_the_barred_ones_machine():
    world = World(0, ENDLESS, checkpoint=Checkpoints(every=10, keep=50))
    world.sweep = SWEEP
    bad, *others = [on_machine(world, f"only/{part}") for part in range(3)]
    world.wrong["only/0"] = 0
    err_unseen(world, bad, 25)
    run_to(world, 80)
    fault = caught(world, bad)
    world.run(10 * TIMEOUT)
    assert world.promises.faults == [fault] and "It takes another machine" in notices(others[0])
    state = RunLog(world.store).state
    assert state.step == fault.kept and why_unproven(state, state.step)
    world.launch(2, joining=True)
    world.run(10 * TIMEOUT)
    assert not world.promises.wrong_steps and goes_on_undisturbed(world, TIMEOUT)


def test_nor_can_two_machines_that_were_both_in_doubt():
    world = spoiled_alone_and_doubted_by_a_newcomer()
    doubted, world.wrong = list(world.hosts), {"nowhere": 0}
    readmit(world, *doubted)
    hosts = [Host(world, address=each.address, joining=True) for each in doubted]
    err_unseen(world, hosts[0], 25)
    world.finish(10 * TIMEOUT)
    assert len(world.promises.faults) == 1 and "two machines" in hosts[0].result.text


@pytest.mark.parametrize("hosts", [1, 2], ids=["no witness", "two results"])
def test_a_search_that_stops_in_doubt_leaves_no_step_cleared(hosts):
    world, fault = stopped_by_a_bar()
    assert RunLog(world.store).state.checks.is_checked(fault.kept)

    def err(ranks, step):
        ranks.blocks = {id: x ^ (4 << bad.index(ranks.host)) for id, x in ranks.blocks.items()}

    bad, world.sabotage = world.launch(hosts, joining=True), err
    world.excuses.add(Diverged)
    world.finish(10 * TIMEOUT)
    state = RunLog(world.store).state
    assert state.ending.exit_code == Diverged.exit_code and state.step == fault.kept
    assert state.checks.unchecked(0, state.step) == ((1, state.step),)


def test_a_rare_fault_is_traced_to_its_first_error():
    """Its steps between the two errors agree, and a host that joins has one of them saved."""

    def err_twice(ranks, step):
        if ranks.host is bad and step in (12, 57):
            ranks.blocks = {id: value ^ 4 for id, value in ranks.blocks.items()}
            ranks.erred[step] = None

    world = checked(3, seconds=2, checkpoint=Checkpoints(every=50, keep=50))
    bad, world.sabotage, world.wrong["nowhere"] = members(world)[0], err_twice, 0
    run_to(world, 90)
    assert 57 < caught(world, bad).kept < 100
    assert world.run(TIMEOUT, lambda: len(world.promises.generations) > 1)
    Host(world, joining=True, until=55)
    world.run(10 * TIMEOUT)
    assert world.promises.faults[-1].kept == 11 and not world.promises.wrong_steps


def test_a_host_in_doubt_does_not_train_where_too_few_hosts_get_ranks():
    world = checked(2, seconds=30, checkpoint=Checkpoints(every=10))
    world.excuses.add(Diverged)
    caught(world, members(world)[0])
    world.finish(TIMEOUT)
    world.wrong, world.place = {}, lambda hosts, resizing: ({}, (1, 1, 0)[: len(hosts)])
    doubted = list(world.hosts)
    hosts = [Host(world, address=each.address, joining=True) for each in doubted]
    Host(world, joining=True)
    world.run(4 * TIMEOUT)
    workers = {name for each in world.promises.generations[1:] for name in each.workers}
    assert workers.isdisjoint(host.address for host in hosts)
    readmit(world, *doubted)
    world.run(4 * TIMEOUT)
    assert goes_on_undisturbed(world, TIMEOUT)


def test_a_slash_in_their_names_does_not_make_machines_one():
    names = "rack/a", "rack/b", "rack/b/0", "rack/b/1"
    assert machines_of([Peer(name, name, (1,), hostname=name) for name in names]) == [0, 1, 1, 1]


@pytest.mark.slow
def test_the_voids_of_a_finished_search_are_not_held_against_the_next_redo():
    world = checked(4, seconds=2, checkpoint=Checkpoints(every=20, keep=50))
    err_unseen(world, bad := members(world)[0], 25)
    run_to(world, 90)
    caught(world, bad)
    world.run(10 * TIMEOUT)
    assert [bool(fault.hosts) for fault in world.promises.faults[-2:]] == [False, False]
    assert world.run(TIMEOUT, lambda: world.promises.step % 20 == 15)
    kill_all(world)
    hosts = world.launch(4, joining=True)
    world.wrong[hosts[1].address] = 0
    world.run(10 * TIMEOUT)
    assert hosts[1].address in world.promises.barred and not world.promises.wrong_steps


@pytest.mark.slow
@pytest.mark.parametrize("steps", [[None], [60], [59, 40], [26], [25], [20], [0]], ids=str)
def test_the_search_goes_on_after_a_users_rewind(steps):
    world = checked(4, seconds=2, checkpoint=Checkpoints(every=20, keep=50))
    err_unseen(world, bad := members(world)[0], 25)
    run_to(world, 90)
    fault = caught(world, bad)
    kill_all(world)
    for step in steps:
        entry = Rewound(fault.kept - 1 if step is None else step, settles=True, reopens_voids=False)
        assert RunLog(world.store).append(entry)
    is_sound = not world.promises.wrong_steps
    world.launch(3, joining=True)
    world.run(10 * TIMEOUT)
    assert goes_on_undisturbed(world, TIMEOUT) and not world.promises.wrong_steps
    assert (world.promises.faults == [fault]) == is_sound


def test_a_host_that_trained_just_before_its_first_spot_checks_is_no_newcomer():
    world = World(0, ENDLESS, Checkpoints(every=10, keep=50), Cluster(spot_checks=0))
    hosts = [Host(world, joining=True, until=40) for _ in range(4)]
    run_to(world, 25)
    world.wrong[hosts[0].address] = 0
    world.finish()
    world.settings = replace(world.settings, cluster=Cluster())
    world.sweep = SWEEP
    world.wrong["nowhere"] = 0
    for host in hosts:
        Host(world, address=host.address, joining=True)
    world.run(6 * TIMEOUT)
    assert world.promises.barred == {hosts[0].address} and not world.promises.wrong_steps
    assert goes_on_undisturbed(world, TIMEOUT)


def test_the_search_lasts_though_the_leader_dies_at_each_entry_about_a_redo():
    def has_news():
        return any(isinstance(e, Redone) and e.disputed for e in world.promises.entries[seen:])

    world = checked(4, seconds=2, checkpoint=Checkpoints(every=20, keep=50))
    err_unseen(world, bad := members(world)[0], 25)
    run_to(world, 90)
    caught(world, bad)
    seen, deaths = len(world.promises.entries), 0
    while world.run(4 * TIMEOUT, has_news) and deaths < 20:
        seen, deaths = len(world.promises.entries), deaths + 1
        world.leader.kill()
        Host(world, joining=True)
    assert 4 <= deaths < 20
    assert not world.promises.wrong_steps and goes_on_undisturbed(world, TIMEOUT)


def redone_otherwise(is_wrong, change=lambda world: None, **saving):
    """All hosts give other bits in the generations that are wrong. No host is to blame."""

    def err(ranks, step):
        if is_wrong(ranks.plan.generation):
            ranks.blocks = {id: value ^ 4 for id, value in ranks.blocks.items()}
            ranks.erred[step] = None

    world = checked(checkpoint=Checkpoints(**{"every": 50, "keep": 50} | saving))
    world.sabotage, world.wrong["nowhere"] = err, 0
    world.excuses.add(Diverged)
    run_to(world, 170)
    change(world)
    schedules.kill_rank(world, world.leader)
    world.run(10 * TIMEOUT)
    return world


def test_a_redo_that_is_wrong_once_costs_nothing():
    world = redone_otherwise(lambda generation: generation == 2)
    assert not (world.promises.wrong_steps or world.promises.faults)
    assert goes_on_undisturbed(world, TIMEOUT)


@pytest.mark.parametrize("other", ["rows", "release"])
def test_redos_with_other_rows_or_another_release_void_nothing(monkeypatch, other):
    def read(rows):
        record = partial(StepRecord, row_hash=rows)
        monkeypatch.setattr("tests.cluster.simulation.ranks.StepRecord", record)

    def change(_):
        read("changed") if other == "rows" else monkeypatch.setattr("samebits.__version__", "99")

    read("first")
    world = redone_otherwise(lambda generation: generation > 1, change)
    assert not (world.promises.wrong_steps or world.promises.faults or world.listening)


def test_a_void_by_vote_keeps_the_files_of_its_newest_checkpoint():
    world = redone_otherwise(lambda generation: generation > 1)
    state = RunLog(world.store).state
    newest = max((each for each in state.voided if each.generation == 1), key=lambda x: x.step)
    assert newest.step == 150 and not is_garbage(state, *newest.place)


def test_and_those_of_each_that_the_user_chose_to_keep():
    def pin(world):
        assert RunLog(world.store).append(Pinned((150,)))

    world = redone_otherwise(
        lambda generation: generation > 1, pin, every=10, keep=3, keep_every=40
    )
    assert world.promises.faults[-1].kept == 0
    voided = {each.step: each for each in RunLog(world.store).state.voided if each.generation == 1}
    assert all(world.promises._load(voided[step]) for step in (40, 80, 120, 150, 160))
