"""What the protocol saves and commits, and when it gives up, on a simulated clock."""

import pytest

from samebits.cluster.protocol import messages as m
from samebits.cluster.protocol.commit_tracker import RUN_AHEAD, CommitTracker, History
from samebits.cluster.protocol.context import LONGEST_OUTAGE
from samebits.cluster.protocol.plans import GenerationPlan, Peer
from samebits.config import Checkpoints, Cluster, Evaluation
from samebits.errors import Damaged, Diverged, NonFinite, Refused, SamebitsError, Unavailable
from samebits.results.record import StepRecord
from samebits.store.log.entries import Ended, Retired, Rewound, Saved
from samebits.store.log.lease import LEASES
from samebits.store.log.run_log import RunLog
from tests.cluster.simulation import schedules
from tests.cluster.simulation.disk import Mount
from tests.cluster.simulation.scenes import (
    ENDLESS,
    TIMEOUT,
    errors,
    goes_on_undisturbed,
    last_hosts,
    names,
    pick,
    recovery_time,
    roles,
    sabotage_at,
    seeds,
    training,
)
from tests.cluster.simulation.world import Host, World

# Checkpoints.


@pytest.mark.parametrize(("write_seconds", "least", "most"), [(0.05, 1, 2), (24, 120, 270)])
def test_the_default_interval_follows_what_a_save_costs(write_seconds, least, most):
    world = World(steps=ENDLESS)
    world.write_seconds, world.step_seconds = write_seconds, write_seconds / 2
    world.launch(2)
    world.run(8 * most)
    saves = sum(isinstance(entry, Saved) for entry in world.promises.entries)
    assert least < 8 * most / saves < most


@pytest.mark.parametrize(
    ("write", "stall", "streaks", "interval"),
    [
        (0.01, 0, (), 1),  # a new run, with cheap saves
        (20, 0, (), 200),
        (20, 0, (1,) * 8, 70.71068),  # it fails all the time
        (20, 0, (1000, 798), 180),  # Young's, for a cost of 2 s and a failure every 8,100 s
        (10, 1, (1000, 798), 180),
        (0.01, 0, (3998,), 180),  # a negligible loss
        (0.01, 0, (10**6,), 432),  # a failure a day is expected anyway
    ],
)
def test_the_default_interval_follows_the_runs_failures(write, stall, streaks, interval):
    peers = (Peer("a", "", (1,)),)
    plan = GenerationPlan(1, peers, (1,), {}, None, 9, Checkpoints(), Evaluation(), "")
    tracker = CommitTracker(plan, History({}, [(write, stall)], streaks), 0.0)
    for step in (1, 2):
        tracker.add("a", m.Stepped(1, StepRecord(step, 1.0, 1.0, 1, 9.0, ""), bytes(64)), 0.0)
    tracker.on_saved([m.Written(1, 1, (), stall=stall, seconds=write)], 5.0)
    assert tracker.interval == pytest.approx(interval)


@pytest.mark.parametrize("paused", ["first save", "second save", "step"])
def test_no_single_pause_lengthens_the_interval(paused):
    def intervals(paused):
        peers = (Peer("a", "", (1,)),)
        plan = GenerationPlan(1, peers, (1,), {}, None, 9, Checkpoints(), Evaluation(), "")
        tracker = CommitTracker(plan, History({}, [], (5000,)), 0.0)
        for step, save in enumerate(["first save", "second save"], 1):
            record = StepRecord(step, 1.0, 1.0, 1, 14.0 if (paused, step) == ("step", 1) else 1, "")
            tracker.add("a", m.Stepped(1, record, bytes(64)), 0.0)
            tracker.on_saved([m.Written(1, step, (), seconds=14 if paused == save else 1)], 5.0)
            yield tracker.interval

    assert list(intervals(paused)) == list(intervals(None))


def test_the_log_counts_lost_steps_as_a_failure_for_any_leader_and_a_resize_as_none():
    world = training(4, checkpoint=Checkpoints(seconds=1000))
    world.launch()
    assert world.run(TIMEOUT, lambda: len(world.promises.generations) == 2)
    resized = world.promises.generations[-1]
    assert resized.streaks == (resized.checkpoint.step,)
    world.run(10)
    world.leader.kill()
    assert world.run(2 * TIMEOUT, lambda: len(world.promises.generations) == 3)
    assert world.promises.generations[-1].streaks == (world.promises.step, 0)


def test_one_save_that_was_paused_does_not_stretch_the_interval():
    world = training(2)
    world.run(5, lambda: world.leader.ranks.writing)
    world.leader.pause(10)
    world.run(11)
    saves = len(world.promises.saved)
    world.run(10)
    assert len(world.promises.saved) >= saves + 5


def test_every_saves_exactly_those_steps_and_slow_saves_never_pile_up():
    world = World(checkpoint=Checkpoints(every=2))
    world.step_seconds, world.store_latency = 0.01, 0.5
    world.launch(2)
    most = 0
    while world.listening:
        world.run(0.05)
        folders = {name.split("/")[1] for name in world.disk.files if name.startswith("checkp")}
        steps = [int(folder.split("-")[1]) for folder in folders]
        saved = world.promises.kept[-1].step if world.promises.kept else 0
        most = max(most, sum(step > saved for step in steps))
    assert most == 2
    assert sorted(step for _, step in world.promises.saved) == list(range(2, 25, 2))
    assert sorted(steps) == [20, 22, 24]


def slow_deletes(world, seconds):
    leader, perform = world.leader, world.leader._perform
    leader._perform = lambda request: world.after(
        seconds * (request.queue == "garbage"), lambda: leader.alive and perform(request)
    )


def test_no_host_finishes_before_the_retired_checkpoints_are_deleted():
    world = training(2, steps=24, checkpoint=Checkpoints(every=2))
    slow_deletes(world, 3 * TIMEOUT)
    assert world.run(10 * TIMEOUT, lambda: any(host.result for host in world.hosts))
    assert len(world.store.list("checkpoints")) == len(world.promises.kept) == 3


def test_a_leader_that_dies_after_the_last_save_leaves_its_deletions_to_the_next():
    world = training(3, steps=24, checkpoint=Checkpoints(every=2))
    slow_deletes(world, 1e9)
    world.run(TIMEOUT)
    assert world.promises.kept[-1].step == 24
    world.leader.kill()
    world.finish()
    assert len(world.store.list("checkpoints")) == len(world.promises.kept) == 3


@pytest.mark.parametrize("signal", [False, True])
def test_a_deletion_that_hangs_holds_up_the_end_only_until_the_watchdog_or_a_signal(signal):
    world = training(2, steps=24, checkpoint=Checkpoints(every=2), cluster=Cluster(watchdog=90))
    slow_deletes(world, 1e9)
    world.run(TIMEOUT)
    if signal:
        world.leader.terminate()
    world.finish(2 * TIMEOUT if signal else 90 + 2 * TIMEOUT)
    assert {host.result.reason for host in world.hosts} == {"finished"}


def test_ranks_run_only_so_far_ahead_of_the_log():
    world = training(2)
    world.step_seconds = 0.001
    world.fail_store("down", 5)
    world.run(4.9)
    assert RUN_AHEAD // 2 < world.leader.ranks.step - world.promises.step <= RUN_AHEAD


def test_leases_do_not_accumulate():
    world = training(2)
    world.run(20 * TIMEOUT)
    assert len(world.store.list(LEASES)) == 2


def test_a_damaged_checkpoint_is_named_passed_over_and_retired():
    world = training()
    *_, older, last = world.promises.kept
    world.damage(last)
    schedules.kill_rank(world, world.leader)
    assert recovery_time(world) < 1
    generation = world.promises.generations[-1]
    assert generation.checkpoint == older and last.folder in generation.cause
    assert any(isinstance(e, Retired) and e.damage for e in world.promises.entries)


@pytest.mark.slow
@pytest.mark.parametrize("seed", range(20))
def test_damage_that_every_host_sees_is_held_against_none(seed):
    """Their reports race, so each generation ends with a few, and often not with new ones alone."""
    world = World(seed, ENDLESS, Checkpoints(4, keep=2), Cluster(TIMEOUT, 4 * TIMEOUT, 7))
    world.launch(8, joining=True)
    world.run(5 * TIMEOUT)
    schedules.damage(world, world.leader)
    world.run(10 * TIMEOUT)
    assert [g.cause for g in world.promises.generations if "left out" in g.cause] == []
    assert last_hosts(world) == names(world.hosts)


def test_with_no_whole_checkpoint_left_the_run_stops_every_time_and_deletes_nothing():
    world = training()
    for host in world.hosts:
        host.kill()
    kept = list(world.promises.kept)
    for checkpoint in kept:
        world.damage(checkpoint)
    for _ in range(2):
        hosts = world.launch(3)
        world.finish(3)
        ((kind, text),) = errors(hosts)
        assert kind is Damaged and all(checkpoint.folder in text for checkpoint in kept)
    assert world.promises.kept == kept


def test_redone_steps_are_delivered_again_on_every_host():
    world = training(2, checkpoint=Checkpoints(every=10), steps=24)
    step = world.promises.step
    schedules.kill_rank(world, world.leader)
    world.finish()
    for host in world.hosts:
        steps = [r.step for n in host.shown if isinstance(n, m.Committed) for r in n.records]
        turn = len(steps) - 14
        assert turn >= step > 10 and steps == [*range(1, turn + 1), *range(11, 25)]


def test_a_redone_step_that_differs_ends_the_job_and_is_not_committed():
    def flip_a_bit(ranks, step):
        ranks.blocks[ranks.index] ^= step == 12
        return False

    world = training(checkpoint=Checkpoints(every=10))
    world.sabotage = flip_a_bit
    world.excuses.add(Diverged)
    assert world.promises.step >= 12
    schedules.kill_rank(world, world.leader)
    world.finish(3)
    ((kind, text),) = errors(world.hosts)
    assert kind is Diverged and text.startswith("Step 12 was redone")


def test_a_rewind_fences_the_running_generation():
    world = training(checkpoint=Checkpoints(every=5))
    assert RunLog(world.store).append(Rewound(7))
    assert recovery_time(world) < 2
    assert world.promises.generations[-1].checkpoint.step == 5


# Failures that end the job.


@seeds
@pytest.mark.parametrize(
    ("error", "tries"), [(SamebitsError("Traceback: ..."), 3), (NonFinite("Step 20 is NaN."), 4)]
)
def test_an_error_that_would_repeat_ends_every_host_after_the_steps_before_it(seed, error, tries):
    world = training(seed=seed)
    world.excuses.add(type(error))
    sabotage_at(world, 20, "error", error)
    world.finish(2 * tries)
    assert errors(world.hosts) == {(type(error), str(error))}
    assert world.promises.step == 19
    assert world.promises.entries[-1] == Ended(tries, "failed", str(error), error.exit_code)
    world.sabotage = lambda ranks, step: False
    world.launch(2)
    assert recovery_time(world) < 1


@seeds
@pytest.mark.parametrize(("kind", "generations"), [("crashed", 3), ("killed", 20)])
def test_generations_that_fail_at_the_same_point_end_the_job(seed, kind, generations):
    world = training(seed=seed)
    world.excuses.add(SamebitsError)
    sabotage_at(world, 20, kind)
    world.finish()
    ((_, text),) = errors(world.hosts)
    assert "SIGSEGV" in text and f"{generations} generations" in text
    assert world.promises.step == 19 and "past step 19," in text
    # A kill halts at once, so step 19 may first be logged by a retry. The streak starts there.
    first = min(generation for generation, step in world.promises.logged if step == 19)
    assert first == 1 or kind == "killed"
    assert len(world.promises.generations) == first + generations - 1


@pytest.mark.slow
def test_a_soak_of_random_kills_never_ends_the_job():
    world = training(4)
    for _ in range(300):
        schedules.kill_rank(world, world.rng.choice(world.hosts))
        world.run(world.rng.expovariate(1))
    assert len(world.listening) == 4 and len(world.promises.generations) > 200


@seeds
def test_a_mismatch_among_starting_hosts_is_refused_on_all(seed):
    world = World(seed, cluster=Cluster(min_hosts=5))
    world.excuses.add(Refused)
    for index in range(5):
        world.at(world.rng.random() * 5, Host, world, 1, b"7" if index == 3 else world.spec)
    world.run(5.5)
    (odd,) = [host for host in world.hosts if host.spec != world.spec]
    ((kind, text),) = errors(world.hosts)
    assert kind is Refused and f"and host {odd.name}: train.seed: 0 against 7" in text
    assert not world.promises.entries


@pytest.mark.parametrize("running", [True, False])
def test_a_joiner_or_a_resume_with_another_spec_is_refused_alone_and_writes_nothing(running):
    world = training(2)
    for host in world.hosts:
        host.pause(1) if running else host.kill()
    world.run(0.1)
    before = dict(world.disk.files)
    odd = Host(world, spec=b"7")
    world.run(0.5)
    ((kind, text),) = errors([odd])
    assert kind is Refused and "train.seed: 0 against 7" in text
    assert world.disk.files == before
    assert not running or goes_on_undisturbed(world, 10)


@pytest.mark.slow
@pytest.mark.parametrize("kind", ["down", "full", "nearly full"])
def test_a_store_that_stays_unusable_halts_every_host_and_loses_nothing_saved(kind):
    world = training()
    waited = LONGEST_OUTAGE if kind == "down" else 0
    world.fail_store(kind, waited + 8 * TIMEOUT)
    world.finish(waited + 7 * TIMEOUT)
    assert {error for error, _ in errors(world.hosts)} == {Unavailable}
    saved = world.promises.kept[-1]
    world.run(8 * TIMEOUT)
    world.launch(2)
    assert recovery_time(world) < 1
    assert world.promises.generations[-1].checkpoint == saved


@pytest.mark.parametrize("kind", ["down", "full", "forgetful"])
def test_a_short_store_outage_is_waited_for(kind):
    world = training()
    world.fail_store(kind, TIMEOUT - 2)
    assert goes_on_undisturbed(world, 3 * TIMEOUT)


def forget_shards(world, monkeypatch, saves):
    """The store loses a shard of each of the next `saves` saves, just before its manifest."""
    monkeypatch.setattr(Mount, "remote", True)
    created, lost = world.promises.on_create, []

    def on_create(name):
        created(name)
        folder, _, file = name.rpartition("/")
        if file == "manifest.json" and len(lost) < saves:
            lost.append(f"{folder}/{max(world.disk.folders[folder])}")
            world.store.delete(lost[-1])

    world.promises.on_create = on_create
    return lost


@pytest.mark.parametrize("hosts", [1, 3])
def test_a_shard_that_the_store_forgets_costs_one_generation_and_no_host(monkeypatch, hosts):
    world = training(hosts)
    leader, lost = world.leader, forget_shards(world, monkeypatch, 1)
    assert world.run(3, lambda: lost) and recovery_time(world) < 1
    assert f"has lost sim://run/{lost[0]}" in world.promises.generations[-1].cause
    assert goes_on_undisturbed(world, 4 * TIMEOUT)
    assert world.leader is leader and last_hosts(world) == names(world.hosts)


def test_no_later_save_is_committed_in_place_of_one_that_was_lost():
    """The next generation would begin after the lost step, which may be one to keep."""
    peers = (Peer("a", "", (1,)),)
    plan = GenerationPlan(1, peers, (1,), {}, None, 9, Checkpoints(), Evaluation(), "")
    tracker = CommitTracker(plan, History({}, []), 0.0)
    tracker.committed = 3
    tracker.add("a", m.Written(1, 1, ()), 0.0)
    tracker.add("a", m.Written(1, 2, ()), 0.0)
    assert [part.step for part in tracker.whole_checkpoint()] == [1]
    tracker.give_up_save(1)
    tracker.add("a", m.Written(1, 3, ()), 0.0)
    assert tracker.whole_checkpoint() == []


def test_a_store_that_forgets_a_shard_of_every_save_ends_the_job(monkeypatch):
    world = training(3)
    lost = forget_shards(world, monkeypatch, ENDLESS)
    world.excuses.add(Unavailable)
    world.finish(TIMEOUT)
    assert errors(world.hosts) == {
        (Unavailable, f"The store has lost sim://run/{lost[2]}, so it wasn't saved.")
    }


def test_a_store_that_is_slow_for_minutes_deposes_nobody():
    world = training(2)
    world.store_latency = 8 * TIMEOUT
    world.run(40 * TIMEOUT)
    world.store_latency = 0.01
    world.run(16 * TIMEOUT)
    assert len(world.promises.generations) == 1 and goes_on_undisturbed(world, 10)


@seeds
def test_late_heartbeats_keep_a_leader_whose_lease_is_held_up(seed):
    world = training(seed=seed)
    leader = world.leader
    perform = leader._perform
    leader._perform = lambda request: world.after(
        3 * TIMEOUT * (request.queue == "lease"), perform, request
    )
    for _ in range(20):
        leader.pause(TIMEOUT / 3, ranks_too=False)
        world.run(TIMEOUT / 2)
    assert len(world.promises.generations) == 1 and goes_on_undisturbed(world, 10)


def test_a_store_that_hangs_halts_every_host():
    world = training(3, cluster=Cluster(watchdog=30))
    world.store_latency = 1e9
    world.excuses.add(Unavailable)
    world.finish(LONGEST_OUTAGE + 2 * (30 + 4 * TIMEOUT))
    assert all("doesn't answer" in text for _, text in errors(world.hosts))


def test_a_block_with_no_owner_is_refused_on_every_host_and_never_saved():
    def disown(ranks, step):
        ranks.blocks.pop(3, None)
        return False

    world = World(checkpoint=Checkpoints(every=1))
    world.sabotage, world.promises._on_steps = disown, lambda entry: None
    world.promises.on_show = lambda news: None
    world.excuses.add(Refused)
    world.launch(3)
    world.finish(2)
    ((kind, text),) = errors(world.hosts)
    assert kind is Refused and "block 3 is in no shard" in text
    assert len(world.promises.generations) == 1 and not world.promises.saved


@pytest.mark.slow
@seeds
@roles
def test_one_host_that_loses_the_store_does_not_end_the_job(seed, role):
    world = training(seed=seed)
    cut_off = pick(world, role)
    world.fail_store("down", ENDLESS, cut_off)
    world.run(30 * TIMEOUT)
    assert names(world.listening.values()) >= names(world.hosts) - {cut_off.name}
    assert world.promises.kept[-1].step > 20 * TIMEOUT / world.step_seconds
