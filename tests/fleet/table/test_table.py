"""The leader's table keeps its invariants, and a change of hosts costs only what it must."""

from collections import Counter
from itertools import pairwise

import pytest
from msgspec.structs import replace

from samebits.errors import Diverged
from samebits.fleet import messages as m
from samebits.fleet.table import table
from samebits.fleet.table.owners import UNEVEN
from samebits.fleet.table.paces import Paces
from samebits.fleet.table.steps import UnvouchedState
from tests.fleet.table import simulation, toy_hosts
from tests.fleet.table.simulation import LEAF_SECONDS, LEAVES, PATIENCE, WATCHDOG, World, storm


def running(hosts=4, **options):
    world = World(hosts, **options)
    world.run_to(4)
    world.run(2)
    world.acquisitions.clear()
    return world


def owners(world):
    return [each.host for each in world.hosts[world.leader].table.roster.owners]


def repeated_leaves(world):
    return sum(count - 1 for count in Counter(each[1:3] for each in world.passes).values())


@pytest.mark.parametrize("seed", range(4))
def test_every_commit_is_whole_and_steps_go_on_after_a_storm(seed):
    storm(seed)


@pytest.mark.slow
@pytest.mark.parametrize("first", range(4, 304, 20))
def test_many_storms(first):
    for seed in range(first, first + 20):
        storm(seed)


@pytest.mark.slow
@pytest.mark.parametrize("first", range(0, 60, 20))
def test_storms_without_the_delay(first):
    for seed in range(first, first + 20):
        storm(seed, score_every=seed % 3, delay=0)


def test_without_the_delay_no_leaf_begins_before_the_last_step_is_prepared():
    world = running(delay=0)
    prepared = {0: 0.0} | {x.step: at - simulation.COMMIT_SECONDS for at, x in world.commits}
    assert all(at >= prepared[id.step - 1] for at, id, _, _ in world.passes)
    tries = Counter(id.step for id in {each[1] for each in world.passes})
    assert [tries[step] for step in range(1, 5)] == [2, 1, 1, 1]


def test_nor_does_an_owner_take_a_frame_before_that_steps_commit():
    world, taken = World(delay=0), set()
    world.commit_seconds = 3 * LEAF_SECONDS
    while world.step < 4 and world.now < 300:
        world.run(0.25)
        owned = [x for host in world.hosts.values() for x in host.owned.values()]
        taken |= {id.step for x in owned for id in x.totals}
        assert max(taken, default=0) <= world.step + 1
    assert taken >= {1, 2, 3, 4}


def test_a_calm_fleet_computes_each_try_once_and_only_the_first_steps_have_two():
    world = running()
    world.run_to(8)
    tries = Counter(id.step for id in {each[1] for each in world.passes})
    assert [tries[step] for step in range(1, 9)] == [2, 2, 1, 1, 1, 1, 1, 1]
    assert not (repeated_leaves(world) or world.acquisitions or world.dropped)


def test_no_step_waits_for_a_full_save():
    world = running()
    world.run_to(12)
    assert world.chain[0].step >= 5
    assert max(record.seconds for _, record in world.commits[3:]) < toy_hosts.SAVE_SECONDS


def test_a_loss_moves_only_the_lost_shards_and_repeats_only_the_lost_leaves():
    world = running()
    lost = {shard for shard, host in enumerate(owners(world)) if host == "h3"}
    held = len(world.hosts["h3"].leaves)
    world.kill("h3")
    world.run_to(5)
    assert {shard for _, shard, _, _ in world.acquisitions} == lost
    assert repeated_leaves(world) <= held


def test_all_survivors_share_the_rebuilds_though_a_joiner_owns_least():
    world = running(5)
    world.kill("h3")
    world.join()
    world.kill("h4")
    world.run_to(5)
    rebuilt = Counter()
    for _, shard, host, donor in world.acquisitions:
        rebuilt[host] += 0 if donor else world.shards[shard].size
    assert len(rebuilt) == 4
    assert max(rebuilt.values()) <= min(rebuilt.values()) + max(x.size for x in world.shards)


def test_without_spools_a_lost_total_is_computed_again():
    world = running(spools=False)
    world.kill("h3")
    world.run_to(6)
    assert 0 < repeated_leaves(world) <= 2 * LEAVES


def test_a_further_change_begins_no_rebuild_again():
    world = running(6)
    world.kill("h3")
    world.run(4)
    rebuilding = {shard for _, shard, host, _ in world.acquisitions if host != "h4"}
    world.acquisitions.clear()
    world.kill("h4")
    world.join()
    world.elect()
    world.run_to(5)
    assert rebuilding and not rebuilding & {shard for _, shard, _, _ in world.acquisitions}


def test_a_leaver_hands_over_its_shards_and_no_leaf_is_repeated():
    world = running(spools=False)
    world.give_notice("h3", 30)
    world.run(29.5)
    assert "h3" not in world.members, "it is released before its notice ends"
    world.run_to(7)
    assert {donor for _, _, _, donor in world.acquisitions} == {"h3"}
    assert not repeated_leaves(world)


def test_a_joiner_gets_leaves_at_once_and_then_its_part_of_the_shards():
    world = running(2)
    joiner = world.join()
    world.run(6)
    assert any(host == joiner for *_, host in world.passes)
    world.run_to(12)
    assert all(donor for _, _, _, donor in world.acquisitions)
    assert len(world.acquisitions) < len(world.shards) / 2
    loads = Counter()
    for shard, host in zip(world.shards, owners(world), strict=True):
        loads[host] += shard.size
    assert max(loads.values()) < UNEVEN**2 * loads.total() / 3


def test_a_new_leader_moves_no_shard_and_repeats_no_leaf():
    world = running()
    for _ in range(12):
        world.elect()
        world.run(3.25)
    world.run_to(9)
    assert not (repeated_leaves(world) or world.acquisitions)


def test_passes_go_on_while_a_lost_leaders_shards_are_rebuilt():
    world = running()
    world.kill("h1")
    while not world.acquisitions:
        world.run(0.25)
    passes = len(world.passes)
    world.run(toy_hosts.REBUILD_SECONDS - 1)
    assert len(world.passes) > passes and not world.table.is_ready


def test_one_cut_link_costs_one_host():
    world = running()
    world.cuts.add(("h2", "h3"))
    world.run_to(8, limit=120)
    assert len(world.dropped) == 1 and world.dropped.keys() < {"h2", "h3"}


def test_a_cut_between_two_racks_drops_the_smaller_at_once():
    world = running(7)
    small = {"h5", "h6", "h7"}
    pairs = [(a, b) for a in small for b in world.hosts.keys() - small]
    world.cuts.update(pairs, [pair[::-1] for pair in pairs])
    world.run(toy_hosts.STALL_SECONDS + PATIENCE)
    assert world.dropped.keys() == small


def test_a_slow_hosts_leaf_gets_a_backup():
    world = running()
    world.join(leaf_seconds=10_000.0)
    world.run_to(8, limit=120)
    assert not world.dropped


@pytest.mark.parametrize("delay", [0, 1])
def test_an_idle_host_takes_over_a_slow_leaf_long_before_it_is_late(delay):
    world = running(2 * LEAVES + 2, delay=delay)
    timed = (world.hosts[host] for *_, host in world.passes)
    slow = min(timed, key=lambda host: host.leaf_seconds)
    while any(ends > world.now - 0.5 for ends, _ in slow.leaves.values()):
        world.run(0.25)
    slow.leaf_seconds, before = 100 * LEAF_SECONDS, len(world.passes)
    world.run_to(world.step + 5)
    later = world.passes[before:]
    (began, *key), *more = (each[:3] for each in later if each[3] == slow.name)
    backup = max(at for at, *each, _ in later if each == key)
    assert 0 < backup - began < LEAF_SECONDS + 1
    assert not more, "it is then known to be slow"


def test_a_host_that_has_no_time_yet_isnt_taken_for_the_fastest():
    world = running(LEAVES, delay=0)
    fastest = min(world.hosts.values(), key=lambda host: host.leaf_seconds).name
    for _ in range(LEAVES):
        world.join()
    world.run_to(6)
    assert any(id.step == 6 and host == fastest for _, id, _, host in world.passes)


def test_passes_are_to_go_on_beside_updates_only_while_leaves_are_left():
    world, seen = running(2), set()
    while world.step < 6:
        world.run(0.25)
        seen.add(world.hosts["h2"].table.has_leaves_left)
    assert True in seen
    world.hosts["h1"].update_seconds = 1000
    world.run(LEAVES * LEAF_SECONDS + 10)
    assert world.hosts["h2"].table.has_leaves_left is False


def test_a_host_with_a_slow_path_to_the_store_is_dropped():
    world = running()
    world.hosts["h3"].update_seconds = 1000
    world.run_to(6, limit=90)
    assert list(world.dropped) == ["h3"]


def test_an_heir_isnt_called_slow_beside_owners_that_were_done_before_a_new_leader():
    world = running(5)
    for host in world.hosts.values():
        host.update_seconds = 2 * PATIENCE
    world.hosts["h3"].update_seconds = 5 * PATIENCE
    while not all(x.prepared and x.prepared.id.step == 5 for x in world.hosts["h2"].owned.values()):
        world.run(0.25)
    world.elect()
    world.run_to(6)
    assert not world.dropped


def test_a_slower_owner_hands_some_shards_over():
    world = running()
    before = Counter(owners(world))
    world.hosts["h3"].update_seconds = 6
    world.run_to(10)
    assert Counter(owners(world))["h3"] < before["h3"] and not world.dropped
    assert {donor for _, _, _, donor in world.acquisitions} == {"h3"}


def test_spooled_leaves_get_no_backups_during_a_long_rebuild(monkeypatch):
    monkeypatch.setattr(toy_hosts, "REBUILD_SECONDS", 40)
    monkeypatch.setattr(toy_hosts, "REBUILDS_TAKE_FRAMES", False)
    world = running()
    held = len(world.hosts["h3"].leaves)
    world.kill("h3")
    world.run_to(5)
    assert repeated_leaves(world) <= held


@pytest.mark.slow
@pytest.mark.parametrize("hosts", [3, 4])
def test_leaves_that_queue_at_one_owners_link_get_hardly_any_backups(hosts, monkeypatch):
    monkeypatch.setattr(simulation, "LEAVES", 48)
    world = World(hosts, delay=0)
    world.run_to(2)
    world.passes.clear()
    a_leaf = 2 * LEAF_SECONDS / hosts  # so the link takes twice as long as the passes
    world.hosts["h3"].frame_seconds = a_leaf / owners(world).count("h3")
    began = world.now
    world.run_to(4, limit=1000)
    assert not world.dropped
    assert world.now - began < 1.15 * 2 * 48 * a_leaf
    assert repeated_leaves(world) <= 2 * hosts


def test_slow_updates_on_all_hosts_drop_none():
    world = running()
    for host in world.hosts.values():
        host.update_seconds = 2 * WATCHDOG
    world.run_to(6)
    assert not world.dropped


def test_an_heir_that_hangs_is_dropped():
    world = running()
    world.kill("h3")
    world.hosts["h2"].is_stuck = True
    world.run_to(6, limit=WATCHDOG + 60)
    assert list(world.dropped) == ["h2"]


def test_nothing_is_committed_while_an_owner_has_another_state():
    world = running()
    world.hashes_of = lambda shard, step: toy_hosts.hashes_of(shard, step - (shard == 1))
    world.run(WATCHDOG / 2)
    assert world.step == 4


def test_a_new_leader_refuses_shards_that_dont_add_up_to_the_digest():
    world = running()
    world.hashes_of = lambda shard, step: toy_hosts.hashes_of(shard, step - (shard == 1))
    world.elect()
    for host in world.hosts.values():
        host.table = replace(host.table, commit=None)
    world.run_to(5)
    assert isinstance(world.table.failure, UnvouchedState) and world.step == 4


def test_an_heir_with_other_sums_than_were_decided_on_stops_the_step():
    world = running()
    world.hosts["h3"].update_seconds = 10
    while world.hosts["h3"].table.decided.id.step < 5:
        world.run(0.25)
    lost = set(world.hosts["h3"].owned)
    world.kill("h3")
    world.squares = lambda shard: "2" if shard in lost else "1"
    world.run_to(5)
    assert isinstance(world.table.failure, Diverged) and world.step == 4


def test_a_backup_with_another_result_than_the_first_stops_the_step():
    world = running()
    slow = world.hosts[world.join(leaf_seconds=1000.0)]
    slow._result = lambda leaf: m.LeafResult(-1.0, 3, {}, (), 1.0)
    world.hosts["h2"].update_seconds = 10  # The step stays open after its backup has come.
    while not repeated_leaves(world):
        world.run(0.25)
    slow.leaves = dict.fromkeys(slow.leaves, (world.now, {}))
    step = world.step
    world.run(60)
    assert "different results for leaf" in str(world.table.failure) and world.step == step


def test_an_owner_that_is_a_little_faster_than_usual_is_no_likelier_heir(monkeypatch):
    def heirs(faster):
        def on_committed(paces, _, real=Paces.on_committed):
            real(paces, 0)
            paces.of = dict.fromkeys(faster, 1.001)

        with monkeypatch.context() as patch:
            patch.setattr(Paces, "on_committed", on_committed)
            world = running()
            world.kill(lost := max({*owners(world)} - {world.leader}))
            while lost in owners(world):
                world.run(simulation.TICK)
            return owners(world)

    usual = heirs([])
    assert all(heirs([name]) == usual for name in set(usual))


@pytest.mark.parametrize(("pace", "inherits"), [(0.999, True), (0.8, True), (0.5, False)])
def test_a_host_that_owns_nothing_is_the_first_heir_unless_it_is_far_slower(pace, inherits):
    world = running(hosts=2 * LEAVES)
    while not (idle := world.hosts.keys() - {*owners(world)}):
        world.join()
        world.run(5)
    before = owners(world)
    lost = min({*before} - {world.leader}, key=before.count)
    world.kill(lost)
    while lost in owners(world):
        world.table._paces.of = dict.fromkeys(idle, pace)
        world.run(simulation.TICK)
    assert (owners(world)[before.index(lost)] in idle) == inherits


def test_a_leader_with_thousands_of_shards_rests_between_its_looks(monkeypatch):
    looks, place_shards = [], table.FleetTable._place_shards
    world = running()
    monkeypatch.setattr(table, "SHARDS_WITHOUT_REST", len(world.shards) - 5000)

    def noting(self):
        looks.append(world.now)
        place_shards(self)

    monkeypatch.setattr(table.FleetTable, "_place_shards", noting)
    world.run_to(7)
    assert min(later - earlier for earlier, later in pairwise(looks)) > 0.499
