"""Takes a chain's base through the steps of its increments, in one process.

That is the ordinary update with logged gradients, so it checks no gradient and is no replay.
It works on a group of blocks at a time, and never holds the whole state.
"""

from collections.abc import Iterator, Mapping, Sequence
from contextlib import nullcontext

import numpy as np

from samebits.arithmetic.machine import using_threads
from samebits.graph.blocks import Block
from samebits.graph.nodes import ParameterInfo
from samebits.optim import optimizer
from samebits.optim.optimizer import Floats
from samebits.spec import Spec
from samebits.store.checkpoints.sums import LoggedSteps
from samebits.system import machine

GROUP_BLOCKS = 256


def groups_of(spec: Spec, blocks: Mapping[str, Sequence[Block]]) -> Iterator[Sequence[Block]]:
    """Consecutive blocks that can be updated without any others. Muon needs whole matrices."""
    for info in spec.graph.parameters:
        own = blocks[info.name]
        size = len(own) if optimizer.is_muon(spec, info) else GROUP_BLOCKS
        yield from (own[at : at + size] for at in range(0, len(own), size))


def go_forward(
    logged: LoggedSteps, info: ParameterInfo, group: Sequence[Block], state: Sequence[Floats]
) -> None:
    """Applies an increment's steps to the `state` of a group's rows."""
    if not info.trainable:
        return
    (sums,), gradient = logged.read([group]), np.empty_like(state[0])
    has_products = optimizer.is_muon(logged.spec, info)  # They then take nearly all of the time.
    with using_threads(machine.core_count()) if has_products else nullcontext():
        for decision in logged.decisions:
            sums.write_next(gradient, state, decision)
            optimizer.update_alone(logged.spec, info, decision, state, gradient)


def by_block(group: Sequence[Block], state: Sequence[Floats]) -> dict[Block, list[Floats]]:
    first = group[0].start
    return {x: [array[x.start - first : x.stop - first] for array in state] for x in group}
