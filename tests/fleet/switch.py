"""Makes tiny jobs take the fleet's step, on any number of hosts."""

import math

from samebits.fleet import choice


def turn_on(setattr=setattr):
    """Within a test's own process, pass `monkeypatch.setattr`."""
    values = {"FEWEST_HOSTS": 1, "SLOW_LEAF_FLOPS": 0, "FLOPS_A_VALUE": 0, "TINY_VALUES": math.inf}
    for name, value in values.items():
        setattr(choice, name, value)
