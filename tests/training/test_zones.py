"""What real ranks send between zones."""

from collections import Counter

import pytest

from samebits.config import LayoutWishes
from samebits.layout.layout import HostShape
from samebits.planning.choose import choose_layout
from tests.training.harness import gather, on_workers, reference, take_steps
from tests.training.test_stages import llama_job


def crossing_bytes(job, layout, zones, steps):
    """By the first word of each kind of frame. The run must equal the reference."""

    def work(worker):
        sent, send = Counter(), worker.mesh.send

        def counted(peer, step, op, parts, **options):
            if zones[layout.host_of(peer)] != zones[layout.host_of(worker.rank)]:
                sent[op.split()[0]] += sum(memoryview(part).nbytes for part in parts)
            return send(peer, step, op, parts, **options)

        worker.mesh.send = counted
        return take_steps(worker, range(1, steps + 1)), sent

    results, sent = zip(*on_workers(job, layout, work), strict=True)
    assert gather(results) == reference(job, steps)
    return sum(sent, Counter())


def layout_for(job, zones, stages):
    hosts = [HostShape(1, 1, 8 << 30, zone=zone) for zone in zones]
    return choose_layout(job.spec, hosts, LayoutWishes(stages=stages, tp=1))


@pytest.mark.slow
def test_no_sums_weights_or_matrices_cross_between_named_zones():
    job, zones = llama_job("muon", tied=False), "ababa"
    kinds = {"integer", "weights", "direction", "orthogonal"}
    assert kinds <= crossing_bytes(job, layout_for(job, "aaaaa", 2), zones, 2).keys()
    assert kinds.isdisjoint(crossing_bytes(job, layout_for(job, zones, 2), zones, 2))
