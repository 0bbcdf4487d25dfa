"""How the ranks of a fed run get each step's rows.

One rank stores them, and all learn their hash. The user's function runs in a child of that rank,
the feeder, which reads the host's working copy in place and isn't pinned to the rank's cores.
"""

import signal
import socket
from collections.abc import Callable
from functools import partial
from multiprocessing.connection import Connection

from samebits.data.dataset import Batch, Dataset
from samebits.errors import SamebitsError, Unavailable
from samebits.job import Job
from samebits.job.definition import Feeder, MakeRows
from samebits.layout.layout import Layout
from samebits.store.fed_rows import FedRows
from samebits.system import processes
from samebits.training.host_memory import HostMemory
from samebits.training.totals import Totals, TotalsAllReduce


class FeederKilled(Unavailable):
    """Something sent the feeder SIGKILL. That counts as the kill of its rank would."""


class Feeding:
    """One rank's part in getting a feed's rows. With other data it does nothing.

    Every rank makes the same calls. The last that can `make` rows provides them, or else rank 0.
    """

    def __init__(
        self, rows: Dataset, make: MakeRows | None, rank: int, totals: TotalsAllReduce
    ) -> None:
        self._rows, self._make, self._rank, self._totals = rows, make, rank, totals
        self._provider: int | None = None
        self._fed = 0  # the last step that has its rows

    def get_rows(self, step: int, wait_for_weights: Callable[[], None]) -> bool:
        """Returns False if the step is not committed, and no host has the feed's function."""
        if not isinstance(self._rows, FedRows) or step <= self._fed:
            return True
        if self._provider is None:
            offer = Totals("the feeder", self._rank, feeder=self._rank if self._make else 0)
            self._provider = self._totals.all_reduce(offer).feeder
        hash = None
        if self._rank == self._provider:
            wait_for_weights()
            hash = self._rows.provide(step, self._make)
        ours = Totals(f"the rows of step {step}", self._rank, fed=hash or "")
        if hash := self._totals.all_reduce(ours).fed:
            self._rows.use(step, hash)
            self._fed = step
        return bool(hash)


def no_function(step: int) -> Unavailable:
    return Unavailable(
        f"Step {step} needs new rows, and no host that holds the whole model has the feed's "
        "function. Start one with the run's script."
    )


def fork_feeder(job: Job, layout: Layout, memory: HostMemory, rank: int) -> MakeRows | None:
    """For a rank that has no threads yet. Only the first of a host with all weights gets one."""
    host = memory.host
    if not job.feeder or not layout.holds_whole_model(host) or rank != layout.ranks_on(host).start:
        return None
    child = processes.fork("sb-feeder", partial(_serve, job.feeder, job, memory))
    pipe = Connection(child.sock.detach())

    def make(step: int) -> Batch:
        try:
            pipe.send(step)
            answer: Batch | SamebitsError = pipe.recv()
        except (EOFError, OSError):
            how = child.end(patience=1)
            kind = FeederKilled if child.code == -signal.SIGKILL else SamebitsError
            raise kind(f"The process that makes the rows of step {step} {how}.") from None
        if isinstance(answer, SamebitsError):
            raise answer
        return answer

    return make


def _serve(feeder: Feeder, job: Job, memory: HostMemory, sock: socket.socket) -> None:
    pipe = Connection(sock.detach())
    make = feeder(job, lambda step: memory.copies[memory.turn_of(step)].weights)
    while True:
        try:
            step = pipe.recv()
        except (EOFError, OSError):  # The rank was killed, and so is this process about to be.
            return
        try:
            answer: object = make(step)
        except Exception as error:
            answer = processes.portable(error, "The feeder")
        pipe.send(answer)
