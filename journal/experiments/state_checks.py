"""What checking state at rest adds to one rank's update: no check, XXH3, or the digest again."""

import time
from statistics import median

import numpy as np

from samebits import Job, Train
from samebits.models.llama import Llama, LlamaConfig
from samebits.parallel import local, owned
from samebits.parallel.layout import Layout
from samebits.parallel.memory import HostMemory
from samebits.parallel.worker import Worker
from samebits.state import digest, optimizer


def digest_again(each, rank):
    each.seal.check()
    for block in each.blocks:
        digest.block_lanes(*block)


WAYS = {
    "copy only": (lambda each, rank: each.seal.check(), lambda each: each.seal.renew()),
    "XXH3": (owned._Stretch.check, owned._Stretch.renew),
    "digest again": (digest_again, lambda each: each.seal.renew()),
}


def measure(precision):
    model = Llama(LlamaConfig(dim=768, layers=6, heads=12, ffn=2048, vocab=8192))
    rows = np.zeros((4, 8), np.int32)
    job = Job(model, {"inputs": rows, "targets": rows}, Train(100, 1, precision=precision))
    layout = Layout((1,), 1, (1,), 1)

    def work(host, rank, memory, mesh):
        worker = Worker(job, layout, rank, memory, mesh)
        worker.initialize()
        worker.step(1)
        decision, seconds = optimizer.decide(job.spec, 2, 1.0, 1, 1), {way: [] for way in WAYS}
        for _ in range(9):
            for way, methods in WAYS.items():
                owned._Stretch.check, owned._Stretch.renew = methods
                worker.optimizer._settle()
                began = time.thread_time()
                for bucket in range(len(worker.optimizer._buckets)):
                    worker.optimizer.update(bucket, decision)
                seconds[way].append(time.thread_time() - began)
        return seconds

    (seconds,) = local.run_ranks((1,), lambda host: HostMemory(job.spec, layout, host), work)
    size = sum(info.real_size for info in job.graph.parameters)
    for way, each in seconds.items():
        best, middle = (1e9 * f(each) / size for f in (min, median))
        print(f"{precision} {way:12} ns a parameter: best {best:.2f}, median {middle:.2f}")


if __name__ == "__main__":
    measure("fp32")
    measure("bf16")
