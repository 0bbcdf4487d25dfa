"""When a live job learns of an amendment, and whom it admits before one is due."""

from samebits.cluster.protocol import messages as m
from samebits.cluster.protocol.terms import PROTOCOL
from tests.cluster.simulation.amendments import amend
from tests.cluster.simulation.scenes import TIMEOUT, last_hosts
from tests.cluster.simulation.world import World


def test_a_host_may_give_the_value_of_an_amendment_that_is_not_due():
    def terms(every):
        return m.Terms(PROTOCOL, given={"checkpoint.every": every})

    world = World(steps=10**6)
    world.launch(2, terms=terms(7))
    world.run(20, lambda: world.promises.step > 2)
    amend(world, ahead=10**5, settings={"checkpoint.every": 5})
    world.run(TIMEOUT)
    (newcomer,) = world.launch(1, terms=terms(5))
    assert world.run(2 * TIMEOUT, lambda: newcomer.name in last_hosts(world))
