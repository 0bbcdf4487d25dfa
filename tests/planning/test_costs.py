"""The estimates against real processes and sockets."""

import re
from concurrent.futures import ProcessPoolExecutor
from multiprocessing import get_context
from pathlib import Path

import pytest

from samebits.config import Optimizer
from samebits.layout.layout import Layout
from samebits.planning.costs import CostModel, least_traffic
from samebits.planning.overhead import AGENT_BYTES, CLIENT_BYTES
from samebits.store.checkpoints.sums import SumsRecorder
from samebits.training.host_memory import HostMemory
from tests.training.harness import job_of, layout_of, llama, on_workers, staged

SHAPE = {"dim": 512, "heads": 8, "kv_heads": 8, "head_dim": 64, "ffn": 2048, "dropout": 0.0}
BF16 = {"precision": "bf16"}
LATE = {"gradients": "integer", "delay": 1}


@pytest.mark.slow
@pytest.mark.parametrize(
    ("precision", "layout"),
    [("fp32", layout_of([2, 2, 2, 2], tp=2)), ("bf16", layout_of([4, 4], micro_batch=1))],
)
def test_traffic_is_under_the_zero_minimum_and_as_estimated(precision, layout, monkeypatch):
    monkeypatch.setattr("samebits.zero.all_gather.WEIGHT_DIFFERENCES", 1)
    job = job_of(*llama(**SHAPE), batch=16, precision=precision)

    def work(worker):
        encoder = worker._copies.all_gathers[0]._encoder
        encoder.encode = lambda olds, news: b""  # so weights go whole
        before = worker.mesh.sent_bytes
        worker.step(1)
        return worker.mesh.sent_bytes - before, worker.mesh.connections

    sent, connections = zip(*on_workers(job, layout, work, small_buckets=False), strict=True)
    hosts = len(layout.ranks)
    assert max(connections) == hosts - 1
    for host in range(hosts):
        total = sum(sent[rank] for rank in layout.ranks_on(host))
        assert 0.85 < total / least_traffic(job.spec, hosts) < 0.95
        assert total == pytest.approx(CostModel(job.spec, layout).traffic(host), rel=0.05)


@pytest.mark.parametrize(
    ("precision", "layout"),
    [("fp32", layout_of([2, 2], tp=4)), ("bf16", layout_of([1] * 4, tp=2, recompute=True))],
)
def test_the_traffic_of_tp_across_hosts_is_as_estimated(precision, layout):
    shape = {"dim": 64, "heads": 4, "kv_heads": 4, "head_dim": 16, "ffn": 128, "layers": 2}
    model, data = llama(seq=256, **shape)
    data["mask"][:] = True  # The estimate is for whole rows, and padding isn't sent.
    job = job_of(model, data, batch=8, precision=precision)

    def work(worker):
        before = worker.mesh.sent_bytes
        worker.step(1)
        return worker.mesh.sent_bytes - before

    sent = sum(on_workers(job, layout, work)[: layout.ranks[0]])
    sent *= (layout.tp - layout.ranks[0]) / (layout.tp - 1)  # The rest stays on the host.
    assert sent > 5 * least_traffic(job.spec, len(layout.ranks))
    assert CostModel(job.spec, layout).traffic(0) == pytest.approx(sent, rel=0.05)


@pytest.mark.slow
def test_muons_traffic_is_as_estimated_and_opens_no_more_connections():
    layout, sent, estimated = layout_of([2, 2, 2], tp=2), {}, {}

    def work(worker):
        worker._copies.all_gathers[0]._encoder.encode = lambda olds, news: b""
        worker.step(1)
        return worker.mesh.sent_bytes, worker.mesh.connections

    for kind in ("adamw", "muon"):
        job = job_of(*llama(**SHAPE), Optimizer(kind), batch=3)
        by_rank, connections = zip(*on_workers(job, layout, work), strict=True)
        assert max(connections) == 2
        sent[kind], estimated[kind] = sum(by_rank[:2]), CostModel(job.spec, layout).traffic(0)
    more = sent["muon"] - sent["adamw"]
    assert more == pytest.approx(estimated["muon"] - estimated["adamw"], rel=0.1)


@pytest.mark.slow
@pytest.mark.parametrize(
    ("train", "layout", "kind"),
    [
        ({}, layout_of([4]), "adamw"),
        (BF16, layout_of([4], tp=2, micro_batch=1), "adamw"),
        (BF16, layout_of([2, 2]), "adamw"),
        (BF16, layout_of([2, 2]), "muon"),
        ({"gradients": "integer"}, layout_of([2], micro_batch=1), "adamw"),
        (BF16 | LATE, layout_of([2, 2], tp=2, micro_batch=1), "muon"),
        (BF16 | LATE, [[0], [1, 2]], "muon"),
    ],
)
def test_memory_is_never_over_the_estimate_nor_far_under_it(train, layout, kind):
    with ProcessPoolExecutor(1, get_context("spawn")) as fresh:  # or ranks inherit pytest's heap
        estimated, measured = fresh.submit(memory_of, train, layout, kind).result()
    lone_host = isinstance(layout, Layout) and len(layout.ranks) == 1
    slack = 1.15 if lone_host else 1.25  # sockets' buffers aren't measured
    assert measured <= estimated <= slack * measured


def memory_of(train, layout, kind):
    job = job_of(*llama(seq=32, layers=6, **SHAPE), Optimizer(kind), batch=8, **train)
    if not isinstance(layout, Layout):  # It is each stage's hosts.
        layout = staged(job, [2, 2, 2], layout, tp=2)

    def work(worker):
        if job.graph.integer_sums:
            worker.optimizer.recorder = SumsRecorder(job.spec, describes=False)
        worker.step(1)
        snapshot = worker.state.snapshot()
        worker.step(2)
        text = Path("/proc/self/smaps_rollup").read_text()
        worker.step(3)  # no rank frees anything until all have looked
        sizes = re.findall(r"Pss_(?:Anon|Shmem):\s+(\d+)", text)  # code's pages can be dropped
        return 1024 * sum(map(int, sizes)) if snapshot else 0

    measured = sum(on_workers(job, layout, work, small_buckets=False))
    estimates = CostModel(job.spec, layout)
    agents = AGENT_BYTES * len(layout.ranks) + CLIENT_BYTES * layout.size  # which aren't measured
    return sum(map(estimates.most_memory, estimates.hosts)) - agents, measured


@pytest.mark.parametrize(("layers", "most"), [(1, 1.0001), (8, 0.8)])  # One layer has no saving.
def test_only_the_groups_that_span_hosts_go_without_shared_memory(layers, most):
    spec = job_of(*llama(seq=256, **SHAPE | {"layers": layers}), batch=5).spec
    mixed = layout_of([4, 7, 1, 1, 7], tp=4)
    hosts = range(len(mixed.ranks))
    sharing = [list(mixed.local_groups_on(host)) for host in hosts]
    assert sharing == [[0, 1, 2, 3], [4, 5, 6, 7], [], [], [16, 17, 18, 19]]
    assert [host for host in hosts if mixed.groups_fit_on(host)] == [0]
    groups = [list(HostMemory(spec, mixed, host).groups) for host in hosts]
    assert groups == [[0], [4], [], [], [16]]

    def activations(layout, host):
        return CostModel(spec, layout).memory(host).activations

    together = activations(layout_of([4] * 5, tp=4), 0)
    apart = activations(layout_of([1] * 20, tp=4), 0)
    assert together < most * 4 * apart
    expected = [together, together + 3 * apart, apart, apart, together + 3 * apart]
    assert [activations(mixed, host) for host in hosts] == expected


def test_bfloat16_weights_count_as_differences_and_gradients_as_packed():
    job = job_of(*llama(**SHAPE), batch=16, precision="bf16")
    traffic = CostModel(job.spec, layout_of([4, 4])).traffic(0)
    assert traffic / least_traffic(job.spec, 2) == pytest.approx((3.33 + 0.4) / (4 + 2), rel=0.03)
