"""Takes a chain's base through the steps of its increments, in one process.

That is the ordinary update with logged gradients, so it checks no gradient and is no replay.
It works on one shard of the state at a time, and never holds the whole state.
"""

from collections.abc import Sequence
from contextlib import nullcontext

import numpy as np

from samebits.arithmetic.machine import using_threads
from samebits.optim import optimizer
from samebits.optim.optimizer import Floats
from samebits.optim.state_shards import StateShard
from samebits.store.checkpoints.sums import LoggedSteps
from samebits.system import machine


def go_forward(logged: LoggedSteps, shard: StateShard, state: Sequence[Floats]) -> None:
    """Applies an increment's steps to a shard's `state`."""
    info = shard.info
    if not info.trainable:
        return
    (sums,), gradient = logged.read([shard.blocks]), np.empty_like(state[0])
    has_products = optimizer.is_muon(logged.spec, info)  # They then take nearly all of the time.
    with using_threads(machine.core_count()) if has_products else nullcontext():
        for decision in logged.decisions:
            sums.write_next(gradient, state, decision)
            optimizer.update_alone(logged.spec, info, decision, state, gradient)
