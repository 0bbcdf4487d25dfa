import time

from samebits.layout.assignment import BatchAssignment
from samebits.training.totals import Totals
from samebits.transport import window
from samebits.transport.frames import checksum
from tests.training.harness import (
    gather,
    job_of,
    layout_of,
    llama,
    on_workers,
    reference,
    take_steps,
)


def test_early_and_late_frames_keep_their_bytes_while_they_wait_in_line(monkeypatch):
    for name in "LEAST_BYTES", "LEAST_FRAMES", "ACK_BYTES":
        monkeypatch.setattr(window, name, 1)
    monkeypatch.setattr(window, "GAIN", 0)
    job = job_of(*llama(), batch=8)

    def work(worker):
        line, added, kinds = worker.mesh._window, {}, set()
        add, release, send = line.add, line.release, worker.mesh.send

        def adding(peer, size, frame):
            added[peer, frame[1]] = checksum(frame[2])
            add(peer, size, frame)

        def releasing(now):
            for (link, tag, parts, sent), asks in release(now):
                assert checksum(parts) == added.pop((link.peer, tag))
                yield (link, tag, parts, sent), asks

        def sending(peer, step, op, buffers, bulk=False):
            kinds.add((op.rstrip("0123456789 "), bulk))
            return send(peer, step, op, buffers, bulk)

        worker.weights()
        worker._totals.all_reduce(Totals("the first weights have left", worker.rank))
        line.add, line.release, worker.mesh.send = adding, releasing, sending
        return take_steps(worker, [1, 2, 3]), kinds

    results, kinds = zip(*on_workers(job, layout_of([1, 1, 1]), work), strict=True)
    assert gather(results) == reference(job, 3)
    in_bulk = {kind for each in kinds for kind, bulk in each if bulk}
    assert in_bulk == {"early gradients", "gradients", "weights"}


def test_a_finished_subtree_leaves_before_the_final_pass_begins():
    job, layout = job_of(*llama(), batch=8), layout_of([1, 1, 1])
    subtrees = BatchAssignment(layout, 8).subtrees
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
