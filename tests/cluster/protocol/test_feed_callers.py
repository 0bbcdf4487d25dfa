"""Which host calls a feed's function, and what its callbacks and its leave do to the job."""

import pytest

from samebits.cluster.protocol.messages import Failure
from samebits.config import Checkpoints, Cluster
from samebits.errors import SamebitsError, Unavailable
from samebits.results.scripts import Script
from tests.cluster.protocol.test_going_on import gets_on, start
from tests.cluster.simulation.chains import with_sums
from tests.cluster.simulation.ranks import STOP
from tests.cluster.simulation.scenes import ENDLESS, last_hosts
from tests.cluster.simulation.schedules import ILLNESSES, kill_rank
from tests.cluster.simulation.world import World

WATCHDOG = 60


def fed_job(*has_feeds, sums=False, **cluster):
    """Returns the world and its caller."""
    cluster = Cluster(watchdog=WATCHDOG, **cluster)
    world = World(steps=ENDLESS, checkpoint=Checkpoints(every=10_000), cluster=cluster)
    if sums:
        with_sums(world)
    for has_feed in has_feeds:
        start(world, has_feed=has_feed)
    world.run(10)
    return world, caller_of(world)


def caller_of(world):
    plan = next(iter(world.generations[max(world.generations)].values())).plan
    return next(host for host in world.hosts if host.name == plan.caller)


def hang_in(script, host):
    host.illness = ILLNESSES["hangs in a step"]
    host.deliver(script)


def test_the_job_waits_for_the_callback_of_its_only_script_and_a_stop_saves():
    world, caller = fed_job(True, False)
    generations = len(world.promises.generations)
    hang_in(Script.LONG_CALLBACK, caller)
    world.run(10 * WATCHDOG)
    assert len(world.promises.generations) == generations and not caller.result
    for host in world.hosts:
        host.terminate()
    world.finish()
    assert caller.result.saved == world.promises.step > 0


@pytest.mark.parametrize("joins_later", [False, True])
def test_another_script_takes_over_and_no_step_is_redone(joins_later):
    world, caller = fed_job(True, not joins_later)
    hang_in(Script.LONG_CALLBACK, caller)
    world.run(2)
    step = world.promises.step
    if joins_later:
        start(world, has_feed=True)
    assert world.run(WATCHDOG / 2, lambda: caller_of(world) is not caller)
    assert world.promises.generations[-1].checkpoint.step == step
    caller.illness = None
    for _ in world.hosts:  # A failure moves each host to another place.
        assert gets_on(world, WATCHDOG / 2) and caller_of(world) is not caller
        kill_rank(world, caller)
        world.run(5)


def test_a_function_that_hangs_ends_the_job_after_three_tries():
    world, caller = fed_job(True)
    hang_in(Script.LONG_CALL, caller)
    world.excuses.add(SamebitsError)
    assert world.run(4 * WATCHDOG, lambda: caller.result)
    assert caller.result.exit_code == 1 and len(world.promises.generations) == 3


def test_the_callers_leave_is_the_logged_cause_and_waits_for_no_notice():
    world, caller = fed_job(True, True, True, sums=True, notice=120)
    caller.terminate()
    assert world.run(10, lambda: caller_of(world) is not caller)
    assert world.promises.generations[-1].cause == f"host {caller.name} left"


def job_that_lost_its_only_script():
    """As real ranks do, these redo the committed steps, and then fail for lack of rows."""

    def lacks_rows(ranks, step):
        if lacks := not ranks.plan.caller and step > world.promises.step:
            ranks.trouble("error", "no function", Unavailable.exit_code)
        return lacks

    world = World(steps=ENDLESS)
    world.sabotage = lacks_rows
    world.excuses.add(Unavailable)
    script = start(world, fed=True, has_feed=True)
    others = [start(world, fed=True) for _ in range(3)]
    world.run(10)
    script.kill()
    return world, others


def test_hosts_without_the_function_all_end_with_75_and_none_is_blamed():
    world, others = job_that_lost_its_only_script()
    world.finish(30)
    assert {host.result for host in others} == {Failure("no function", 75)}
    assert not any(each.quarantined for each in world.promises.generations)


def test_they_all_train_on_if_a_script_comes_first():
    world, others = job_that_lost_its_only_script()
    assert world.run(30, lambda: world.promises.generations[-1].cause.endswith("no function"))
    script = start(world, fed=True, has_feed=True)
    assert gets_on(world, 30) and set(last_hosts(world)) == {x.name for x in (*others, script)}


@pytest.mark.parametrize("seconds", [each / 4 for each in range(24)])
def test_a_script_trains_whenever_it_comes(seconds):
    """The others' last try ends after about five seconds."""
    world, _ = job_that_lost_its_only_script()
    world.run(seconds)
    script = start(world, fed=True, has_feed=True)
    assert gets_on(world, 30) and not script.result


def test_a_signal_to_only_the_calling_rank_is_the_logged_cause():
    world, caller = fed_job(True)
    generations = len(world.promises.generations)
    caller.ranks.flags = lambda: STOP
    assert world.run(10, lambda: len(world.promises.generations) > generations)
    assert "stop signal" in world.promises.generations[-1].cause
