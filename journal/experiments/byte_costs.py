"""What moving a step's gradient and weights costs a rank's core, with the target's sizes of frames.

Hosts of one rank run in a network namespace of their own, with large packets and paced sockets.
From the repository's root: unshare -n python -m journal.experiments.byte_costs HOSTS [STEPS]
"""

import os
import socket
import statistics
import subprocess
import sys
import threading
import time
from pathlib import Path

from samebits.config import Optimizer, Schedule, Train
from samebits.job import Job
from samebits.transport import link, mesh
from samebits.zero import buckets
from tests.training.harness import gather, layout_of, llama, on_workers

SO_MAX_PACING_RATE = 47
PACE = 100_000_000  # bytes a second on one connection, so that a frame comes packet by packet
WARM_UP = 2


def threads():
    """Each thread's seconds and time slices so far."""
    found = {}
    for each in threading.enumerate():
        task = os.getpid() if each is threading.main_thread() else each.native_id
        nanoseconds, _, slices = Path(f"/proc/self/task/{task}/schedstat").read_text().split()
        found[each.name.split("_")[0].split(" ")[-1]] = int(nanoseconds) / 1e9, int(slices)
    return found


def main(hosts, steps=4, gradients="bf16"):
    hosts, steps = int(hosts), int(steps)
    subprocess.run(["ip", "link", "set", "lo", "up", "mtu", "60000"], check=True)
    tune, begin = link.tune, mesh.Mesh.__init__

    def paced(sock, timeout):
        tune(sock, timeout)
        sock.setsockopt(socket.SOL_SOCKET, SO_MAX_PACING_RATE, PACE)

    def between_machines(self, *args, **options):
        begin(self, *args, **options | {"loopback": False, "spin": True})

    link.tune, mesh.Mesh.__init__ = paced, between_machines
    buckets.FLOPS_A_MESSAGE = 1 << 40  # a short row would get finer buckets than the target has
    shape = {"dim": 768, "heads": 12, "kv_heads": 12, "head_dim": 64, "ffn": 2048, "layers": 9}
    model, data = llama(seq=256, vocab=2048, tied=False, dropout=0.0, **shape)
    data["mask"][:] = True
    train = Train(steps=300, batch=hosts, max_tp=1, precision="int8", gradients=gradients)
    job = Job(model, data, train, Optimizer(lr=3e-4), Schedule(warmup=1))

    def counts(worker):
        return threads(), worker.mesh.sent_bytes, worker.mesh.sent_frames, time.monotonic()

    def work(worker):
        parts = [worker.step(step) for step in range(1, WARM_UP + 1)]
        before = counts(worker)
        parts += [worker.step(WARM_UP + 1 + step) for step in range(steps)]
        return (parts, {}), before, counts(worker)

    results = on_workers(job, layout_of([1] * hosts, micro_batch=1), work, small_buckets=False)

    def mean(of):
        return statistics.mean(of(after) - of(before) for _, before, after in results) / steps

    def of_thread(name):
        seconds, slices = mean(lambda x: x[0][name][0]), mean(lambda x: x[0][name][1])
        return f"{name} {1000 * seconds:.0f}/{slices:.0f}"

    size = sum(info.real_size for info in job.graph.parameters)
    print(
        f"{mean(lambda x: x[1]) / size:.2f} bytes a parameter, {mean(lambda x: x[2]):.0f} frames,",
        f"step {mean(lambda x: x[3]):.2f} s, ms and slices:",
        *map(of_thread, sorted(results[0][1][0])),
        f"all {1000 * mean(lambda x: sum(each for each, _ in x[0].values())):.0f}",
        gather([each for each, _, _ in results]).steps[-1][-1][:10],
    )


if __name__ == "__main__":
    main(*sys.argv[1:])
