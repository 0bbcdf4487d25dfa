"""Makes tiny jobs take the fleet's step, on any number of hosts."""

import math

from samebits.fleet import choice
from samebits.fleet.table.leaves import Leaves


def turn_on(setattr=setattr):
    """Within a test's own process, pass `monkeypatch.setattr`."""
    values = {"FEWEST_HOSTS": 1, "SLOW_LEAF_FLOPS": 0, "FLOPS_A_VALUE": 0, "TINY_VALUES": math.inf}
    for name, value in values.items():
        setattr(choice, name, value)


def give_no_backups():
    """No host is given a leaf that another is bringing, however crowded that one's cores are."""

    def by_urgency(*arguments, real=Leaves._by_urgency):
        return (offer for offer in real(*arguments) if offer.leaf not in offer.leaves.coming)

    Leaves._by_urgency = by_urgency
