"""Checks that a step's weights are small enough for its passes to leave out padding."""

from collections.abc import Callable, Mapping

import numpy as np

from samebits.arithmetic.floats import Array
from samebits.calls.group import Alone
from samebits.graph.graph import Graph
from samebits.runtime.padding import is_within
from samebits.tensor_parallel.shared_memory import SharedGroup
from samebits.tensor_parallel.tcp import MeshGroup


class WeightLimit:
    """Each rank of a TP group reads a part of the working copy, and all get the same answer."""

    def __init__(self, graph: Graph, group: Alone | SharedGroup | MeshGroup) -> None:
        self._graph, self._group = graph, group
        self._step: int | None = None
        self._holds = False

    def holds(
        self, limit: float, step: int, weights: Mapping[str, Array], wait: Callable[[str], None]
    ) -> bool:
        """The first call of a step is a collective, and waits for all of the step's weights."""
        if step != self._step:
            self._holds = self._on_every_rank(self._own_part_holds(limit, weights, wait))
            self._step = step
        return self._holds

    def _own_part_holds(
        self, limit: float, weights: Mapping[str, Array], wait: Callable[[str], None]
    ) -> bool:
        for info in self._graph.parameters:
            wait(info.name)
            parts = np.array_split(weights[info.name].reshape(-1), self._group.size)
            if not is_within(parts[self._group.index], limit):
                return False
        return True

    def _on_every_rank(self, holds: bool) -> bool:
        if isinstance(self._group, Alone):
            return holds
        if isinstance(self._group, SharedGroup):
            return self._group.all_say(holds)
        answers = np.empty((self._group.size, 1), np.float32)
        self._group.all_gather("weight limit", np.array([holds], np.float32), answers)
        return bool(answers.all())
