"""With this folder on PYTHONPATH, every new interpreter has the fleet's step turned on.

It then serves jobs with quick leaves too, since the benchmark's hosts have only one core.
"""

from samebits.fleet import choice

choice.IS_READY = True
choice.SLOW_LEAF_FLOPS = 0
