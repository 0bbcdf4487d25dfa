"""The real step loop, mesh and balancer on 16 hosts whose compute is a sleep, against the ideal.

A tiny model with the target's 26 layers sleeps at each cut for its share of the host's pace, so a
busy machine can stand in for hosts of known speeds. The link is loopback, and so costs nothing.
Run from the repository's root: python -m journal.experiments.emulated_hosts
"""

import random
import time
from itertools import pairwise
from statistics import median

from samebits.runtime.stage import Pause, StageProgram
from tests.training.harness import gather, job_of, layout_of, llama, on_workers, reference

STEPS, SCALE = 7, 0.1  # a second here stands for ten


def slow_down(pace):
    """Each segment's forward and backward take their part of `pace` seconds a row."""
    create, start = StageProgram.__init__, StageProgram.start

    def created(self, graph, cuts, rows, *rest):
        create(self, graph, cuts, rows, *rest)
        parts = [(b.flops - a.flops) / graph.flops * rows for a, b in pairwise(cuts)]
        self.parts = [x / 3 for x in parts[::-1]] + [2 * x / 3 for x in parts]

    def started(self, given):
        parts, pauses, late = iter(self.parts), start(self, given), 0.0
        while True:
            began = time.perf_counter()
            pause = next(pauses, None)
            if pause is not Pause.FOR_ACTIVATIONS:
                due = began + next(parts) * pace - late
                time.sleep(max(0, due - time.perf_counter()))
                late = time.perf_counter() - due
            if pause is None:
                return
            yield pause

    StageProgram.__init__, StageProgram.start = created, started


def measure(name, paces, batch, balanced):
    job = job_of(*llama(layers=26, dim=32, ffn=192, vocab=200), batch=batch)
    micro_batch = 3 if batch == 48 else 2
    layout = layout_of([1] * len(paces), micro_batch=micro_batch, replica_bytes=balanced << 30)

    def work(worker):
        slow_down(paces[worker.rank] * SCALE)
        parts = [worker.step(step) for step in range(1, STEPS + 1)]
        blocks = {b.id: b"".join(x.tobytes() for x in xs) for b, xs in worker.optimizer.blocks()}
        return parts, blocks

    results = on_workers(job, layout, work)
    ideal = SCALE * batch / sum(1 / pace for pace in paces)
    times = [part.record.seconds / ideal for part in results[0][0]]
    same = gather(results) == reference(job, STEPS)
    kind, steps = "stages" if balanced else "even", " ".join(f"{x:.2f}" for x in times)
    print(
        f"{name:12} {kind:6} median {median(times[2:]):.2f}  {steps}  same bits: {same}", flush=True
    )


if __name__ == "__main__":
    spread = [10 + 8 * random.Random(host).random() ** 2 for host in range(16)]
    for case in (
        ("half speed", [24] + [12] * 15, 48),
        ("a host lost", [12] * 15, 48),
        ("all differ", spread, 64),
    ):
        measure(*case, balanced=True)
        measure(*case, balanced=False)
    measure("all equal", [12] * 16, 48, balanced=True)
