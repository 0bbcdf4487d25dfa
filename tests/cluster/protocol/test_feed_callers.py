"""Which host calls a feed's function, and what its callbacks and its leave do to the job."""

import pytest

from samebits.config import Checkpoints, Cluster
from samebits.errors import SamebitsError
from samebits.results.scripts import Script
from tests.cluster.protocol.test_going_on import gets_on, start
from tests.cluster.simulation.chains import with_sums
from tests.cluster.simulation.scenes import ENDLESS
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
