"""With this folder on PYTHONPATH, jobs with quick leaves take the fleet's step too.

The benchmark's hosts have only one core, so their leaves are smaller than a real host's.
"""

from importlib.util import find_spec

if find_spec("samebits.fleet"):  # Earlier releases have no such step.
    from samebits.fleet import choice

    choice.SLOW_LEAF_FLOPS = 0
