"""Handing over layers on links as slow as the target's, with a sleep for compute.

Four hosts differ by a sixth either way, and at speed 1 a gradient takes as long to send as a row to
compute. The kernel paces each socket. Run from the repository's root:
python -m journal.experiments.paced_hosts
"""

import socket
from statistics import median

from journal.experiments.emulated_hosts import slow_down
from samebits.transport import link
from tests.training.harness import gather, job_of, layout_of, llama, on_workers, reference

PACES, STEPS = (2.9, 2.5, 2.5, 2.1), 11
SO_MAX_PACING_RATE = 47


def measure(speed, batch=8):
    job = job_of(
        *llama(layers=26, dim=128, ffn=768, vocab=200, tied=False),
        batch=batch,
        precision="bf16",
        gradients="bf16",
    )
    layout = layout_of([1] * len(PACES), micro_batch=2, replica_bytes=1 << 30)
    to_a_peer = sum(info.copy_bytes for info in job.spec.graph.parameters) / len(PACES)

    def work(worker):
        slow_down(PACES[worker.rank])
        parts = []
        for step in range(1, STEPS + 1):
            for each in worker.mesh._links.values():
                pace(each, speed * to_a_peer / median(PACES))
            parts.append(worker.step(step))
        blocks = {b.id: b"".join(x.tobytes() for x in xs) for b, xs in worker.optimizer.blocks()}
        return parts, blocks

    results = on_workers(job, layout, work)
    ideal = batch / sum(1 / each for each in PACES)
    times = [part.record.seconds / ideal for part in results[0][0]]
    same = gather(results) == reference(job, STEPS)
    print(speed, *(f"{x:.2f}" for x in times), same, flush=True)


def pace(each: link.Link, rate):
    each._sock.setsockopt(socket.SOL_SOCKET, SO_MAX_PACING_RATE, int(rate))


if __name__ == "__main__":
    for speed in (0.67, 0.5, 1):
        measure(speed)
