"""A fault may be so bad that the ranks' next start shows it before any spot check does."""

from samebits.arithmetic.selftest import WrongAnswer
from samebits.errors import Diverged
from tests.cluster.protocol.test_voiding import run_to
from tests.cluster.protocol.test_wrong_hosts import SWEEP, caught, checked
from tests.cluster.simulation.scenes import (
    TIMEOUT,
    goes_on_undisturbed,
    last_hosts,
    members,
    pick,
    roles,
)
from tests.cluster.simulation.world import Host

ILLNESS = "load", "error", WrongAnswer("The self-test got wrong bits.")


def spoil_two_steps(world, host):
    """Their kind of piece has just had its turn."""
    world.wrong[host.address] = host.ranks.step % SWEEP
    run_to(world, host.ranks.step + 2)
    assert world.promises.wrong_steps and not world.promises.faults


def require_barred(world, host):
    world.run(2 * TIMEOUT)
    (fault,) = world.promises.faults
    assert "self-test" in fault.text and world.promises.barred == {host.address}
    assert not world.promises.wrong_steps and host.name not in last_hosts(world)
    assert goes_on_undisturbed(world, 10 * TIMEOUT)


@roles
def test_its_steps_are_voided_when_another_host_leaves(role):
    world = checked()
    bad = pick(world, role)
    spoil_two_steps(world, bad)
    bad.illness = ILLNESS
    members(world)[-1].terminate()
    require_barred(world, bad)


def test_its_steps_are_voided_when_it_comes_back():
    world = checked()
    bad = pick(world, "member")
    spoil_two_steps(world, bad)
    bad.terminate()
    world.run(TIMEOUT)
    again = Host(world, address=bad.address, joining=True)
    again.illness = ILLNESS
    require_barred(world, again)


def test_it_settles_a_doubt_between_two_hosts():
    world = checked(2)
    world.excuses.add(Diverged)
    caught(world, world.hosts[1])
    world.finish()
    sound, bad = [Host(world, address=each.address, joining=True) for each in world.hosts[:2]]
    bad.illness = ILLNESS
    Host(world, joining=True)
    world.run(4 * TIMEOUT)
    assert world.promises.barred == {bad.address} and sound.name in last_hosts(world)


def test_a_newcomer_ends_with_its_error_and_voids_nothing():
    world = checked()
    new = Host(world, joining=True)
    new.illness, new.excused = ILLNESS, True
    world.run(2 * TIMEOUT)
    assert new.result.exit_code == Diverged.exit_code and not world.promises.faults
    assert goes_on_undisturbed(world, TIMEOUT)
