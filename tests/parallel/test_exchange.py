import time

from samebits.parallel.shares import Shares
from tests.parallel.harness import (
    gather,
    job_of,
    layout_of,
    llama,
    on_workers,
    reference,
    take_steps,
)


def test_a_finished_subtree_leaves_before_the_final_pass_begins():
    job, layout = job_of(*llama(), batch=8), layout_of([1, 1, 1])
    subtrees = Shares(layout, 8).subtrees
    assert any(len(nodes) > 1 for nodes in subtrees)

    def work(worker):
        batch, nodes, sent_early = worker.job.batch, subtrees[worker.rank], []
        at_start = worker.mesh.sent_bytes

        def held_back(step, leaves):
            if leaves == nodes[-1]:
                deadline = time.monotonic() + 60 * (len(nodes) > 1)
                while worker.mesh.sent_bytes == at_start and time.monotonic() < deadline:
                    time.sleep(0.01)
                sent_early.append(worker.mesh.sent_bytes > at_start)
            return batch(step, leaves)

        worker.job.batch = held_back
        return take_steps(worker, [1]), sent_early

    results, sent_early = zip(*on_workers(job, layout, work), strict=True)
    assert list(sent_early) == [[len(nodes) > 1] for nodes in subtrees]
    assert gather(results) == reference(job, 1)
