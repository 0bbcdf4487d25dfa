"""Prints when each frame arrives, and each wait for weights, as: time, rank, what.

Put this folder on PYTHONPATH when starting a host. A step begins at its "result" frame.
"""

import os
import time

from samebits.parallel.copies import Copies
from samebits.transport.mesh import Mesh

receive, wait = Mesh.receive, Copies._wait


def note(rank, what):
    os.write(2, f"{time.time():.3f} {rank} {what}\n".encode())


def noting_receive(self, peer, step, op, buffers=None, then=None):
    def arrived():
        note(self.rank, f"step {step}: {op} from {peer}")
        if then:
            then()

    return receive(self, peer, step, op, buffers, arrived)


def noting_wait(self, bucket):
    began = time.time()
    wait(self, bucket)
    note(self._mesh.rank, f"waited {time.time() - began:.3f} s for weights {bucket}")


Mesh.receive, Copies._wait = noting_receive, noting_wait
