"""Which replica takes the next leaf, decided while the step runs. There is no I/O here.

Replicas ask as they become free, and get the step's leaves in order. One is turned down if the
others would finish all that is left before it finished one. It then goes on to the next step.
"""

import numpy as np

MARGIN = 0.02  # of a leaf's time: equal replicas must not leave the work to each other
FORGETTING = 0.98  # in each step that a replica sits out, so that it is tried again some time


class Dispatcher:
    """A replica that is turned down has left that step. The last one in it never is.

    Once all have left a step, it may be given out again.
    """

    def __init__(self, replicas: int) -> None:
        self._leaf_seconds = np.zeros(replicas)  # zero until known
        self._free_at = np.zeros(replicas)
        self._notice = np.zeros(replicas)  # how long before it is free a busy one asks again
        self._left: dict[int, set[int]] = {}  # the replicas that have left each open step
        self._given: dict[int, int] = {}

    def claim(
        self, replica: int, step: int, leaves: int, now: float, busy: float, leaf_seconds: float
    ) -> int | None:
        """The leaf for a replica that will be free in `busy` seconds, of a step that has `leaves`.

        `leaf_seconds` is its latest time for one, or zero if it has nothing new to say.
        """
        if leaf_seconds:
            known = self._leaf_seconds[replica] or leaf_seconds
            self._leaf_seconds[replica] = (known + leaf_seconds) / 2
        seconds, leaf = self._leaf_seconds[replica], self._given.get(step, 0)
        self._free_at[replica] = now + busy
        deadline = now + busy + seconds * (1 - MARGIN)
        if self._others_finish(replica, step, now, deadline) < leaves - leaf:
            self._given[step] = leaf + 1
            self._free_at[replica] += seconds
            self._notice[replica] = busy or seconds / 2
            return leaf
        if not self._notice[replica]:
            self._leaf_seconds[replica] *= FORGETTING
        self._notice[replica] = 0.0
        self._left.setdefault(step, set()).add(replica)
        if len(self._left[step]) == len(self._notice):
            del self._left[step]
            self._given.pop(step, None)
        return None

    def _others_finish(self, replica: int, step: int, now: float, deadline: float) -> float:
        """How many more leaves those that are still in the step could finish by the deadline."""
        others = self._leaf_seconds > 0
        others[[replica, *self._left.get(step, ())]] = False
        starts = np.maximum(self._free_at, now + self._notice)[others]
        return float((np.maximum(deadline - starts, 0) // self._leaf_seconds[others]).sum())
