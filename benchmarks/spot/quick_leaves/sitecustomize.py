"""With this folder on PYTHONPATH, jobs take the fleet's step even if lockstep is faster.

The benchmark's hosts have only one core, so their leaves are smaller than a real host's.
"""

from importlib.util import find_spec

if find_spec("samebits.fleet"):  # Earlier releases have no such step.
    from samebits.fleet import choice

    choice.SLOW_LEAF_FLOPS = 0
    choice.TINY_VALUES = float("inf")
