"""Answers a leader's questions about the fleet's step, from the job as this host has opened it."""

from collections.abc import Callable, Sequence

from samebits.cluster.protocol.colocation import host_shapes
from samebits.cluster.protocol.plans import Peer
from samebits.config import Settings
from samebits.fleet import choice
from samebits.fleet.shape import Shape
from samebits.job import Job
from samebits.spec import Spec


class JobPlanner:
    """Each callable gives what holds with the amendments. `job` gives None if that fails."""

    def __init__(
        self,
        job: Callable[[], Job | None],
        spec: Callable[[], Spec],
        settings: Callable[[], Settings],
    ) -> None:
        self._job, self._spec, self._settings = job, spec, settings

    def serves(self, hosts: Sequence[Peer], has_checkpoint: bool) -> bool:
        job = self._job() if self.spec().train.delay else None  # Opening its data can take long.
        shapes = host_shapes(hosts)
        return job is not None and choice.serves(job, self._settings(), shapes, has_checkpoint)

    def spec(self) -> Spec:
        return self._spec()

    def shapes(self, hosts: Sequence[Peer]) -> list[Shape | None]:
        return choice.shapes_for(self.spec(), host_shapes(hosts), self._settings().layout)
