"""Ranks take gradients, integer sums and claims from any peer. Each gets its own frames of a real
step again, damaged, and must accept them or raise BadFrame, which drops the sender."""

import random
from collections import Counter
from functools import partial

import pytest

from samebits import Unavailable
from samebits.transport.frames import BadFrame
from tests.mutations import mutate_bytes
from tests.training.harness import job_of, layout_of, llama, on_workers, staged
from tests.zero.test_differences import wide_job

ROUNDS = 1500


def recording(frames, room_for, size):
    buffers, arrived = room_for(size)

    def record():
        frames.append(b"".join(map(bytes, buffers)))
        arrived()

    return buffers, record


def deliver(room_for, frame):
    buffers, arrived = room_for(len(frame))
    for buffer in buffers:
        view = memoryview(buffer).cast("B")
        view[:], frame = frame[: len(view)], frame[len(view) :]
    arrived()


def fuzz(worker):
    mesh, seen, outcomes = worker.mesh, {}, Counter()
    listeners = dict(mesh._listeners.values())
    for operation, room_for in listeners.items():
        mesh.listen(operation, partial(recording, seen.setdefault(operation, []), room_for))
    worker.step(1)
    worker.step(2)
    worker.close()
    worker.close = mesh.send = lambda *_, **__: None  # Answers to damaged claims go nowhere.
    for operation, frames in seen.items():
        choose, frames = random.Random(0), sorted(frames)
        for _ in range(ROUNDS if frames else 0):
            frame = mutate_bytes(choose, choose.choice(frames), choose.choice([12, 24, None]))
            try:
                deliver(listeners[operation], frame)
                outcomes[operation, "accepted"] += 1
            except BadFrame:
                outcomes[operation, "refused"] += 1
    return outcomes


@pytest.mark.parametrize(
    ("gradients", "operations"),
    [
        ("fp32", ["gradients", "sparse gradients"]),
        ("bf16", ["gradients", "sparse gradients"]),
        ("integer", ["integer sums", "claim"]),
    ],
)
def test_a_damaged_frame_is_accepted_or_refused(gradients, operations):
    job = job_of(*llama(tied=False), precision="bf16", gradients=gradients, batch=40)
    outcomes = sum(on_workers(job, layout_of([1, 1]), fuzz), Counter())
    for operation in operations:
        assert outcomes[operation, "accepted"] and outcomes[operation, "refused"], outcomes


def test_a_damaged_frame_between_stages_is_accepted_or_refused():
    job = job_of(*llama(tied=False), gradients="integer", batch=8)
    outcomes = sum(on_workers(job, staged(job, [1, 1], [[0], [1]]), fuzz), Counter())
    for operation in "claim", "path", "closed", "pace", "activations":
        assert outcomes[operation, "accepted"] and outcomes[operation, "refused"], outcomes
    assert outcomes["activation gradients", "refused"] == ROUNDS  # No leaf is open any longer.


@pytest.mark.slow
@pytest.mark.parametrize("what", ["weights", "totals", "pieces"])
def test_the_sender_of_a_frame_that_does_not_fit_is_lost(what):
    def work(worker):
        send = worker.mesh.send

        def cut_short(peer, step, operation, buffers, *rest, **options):
            if operation.startswith(what):
                buffers = [b"".join(map(bytes, buffers))[:5]]
            return send(peer, step, operation, buffers, *rest, **options)

        if worker.rank == 1:
            worker.mesh.send = cut_short
        for step in range(1, 6):
            worker.step(step)

    with pytest.raises(Unavailable, match=f"Lost rank 1: it sent {what} that don't fit"):
        on_workers(wide_job(), layout_of([1, 1]), work, spot_checks=1.0)
