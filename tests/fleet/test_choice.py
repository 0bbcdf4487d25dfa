"""Which jobs take the fleet's step."""

import numpy as np
import pytest
from msgspec.structs import replace

from samebits import Optimizer
from samebits.cluster.host import planner
from samebits.config import Checkpoints, Cluster, LayoutWishes, Settings, Trace
from samebits.errors import Unavailable
from samebits.fleet import choice
from samebits.job import load
from samebits.layout.layout import HostShape
from tests.cluster.real import ROOT
from tests.fleet import switch
from tests.training.harness import job_of, llama

HOST, SMALL = HostShape(2, 2, 8 << 30), HostShape(2, 2, 1 << 20)


def a_job(seq=4, **train):
    train = {"gradients": "integer", "delay": 1, "leaf_rows": 1} | train
    return job_of(*llama(seq), Optimizer(kind="muon"), **train)


def serves(job=None, hosts=(HOST, HOST), has_checkpoint=False, **settings):
    return not choice.why_not(job or a_job(), Settings(**settings), hosts, has_checkpoint)


@pytest.fixture
def tiny_jobs(monkeypatch):
    switch.turn_on(monkeypatch.setattr)


@pytest.mark.slow
@pytest.mark.parametrize(("count", "batch", "while_calm"), [(64, 63, True), (12, 24, False)])
def test_the_2b_job_gets_the_step_that_was_faster_on_real_hosts(count, batch, while_calm):
    keys = ["train.precision=int8-full", "train.gradients=integer", "train.delay=1"]
    keys += ["optimizer.kind=muon", f"train.batch={batch}"]
    job, settings = load(ROOT / "benchmarks/target.toml", keys)
    hosts = count * [HostShape(8, 8, 30 << 30)]
    served = [not choice.why_not(job, settings, hosts, False, x) for x in (False, True)]
    assert served == [while_calm, True]


@pytest.mark.parametrize(
    "settings",
    [
        {"checkpoint": Checkpoints(every=5)},
        {"checkpoint": Checkpoints(sums=False)},
        {"layout": LayoutWishes(stages=2)},
        {"layout": LayoutWishes(tp=4)},
        {"trace": Trace(1, 2)},
    ],
    ids=["no sums by default", "no sums", "stages", "tp across hosts", "a trace"],
)
def test_settings_that_it_cannot_follow(tiny_jobs, settings):
    assert not serves(**settings)


def test_it_needs_integer_sums_and_may_have_held_out_data(tiny_jobs):
    assert serves(a_job(delay=0))
    assert not serves(a_job(delay=0, gradients="fp32"))
    job = a_job()
    job.held_out = job.data
    assert serves(job)


def test_without_the_delay_each_host_needs_a_long_step(tiny_jobs, monkeypatch):
    monkeypatch.setattr(choice, "SLOW_LEAF_FLOPS", a_job().spec.graph.flops / 8)
    assert serves(a_job(delay=0, batch=4)) and serves(a_job(batch=3))
    why = choice.why_not(a_job(delay=0, batch=3), Settings(), [HOST, HOST], has_checkpoint=False)
    assert why == "its steps are too quick without train.batch = 4"


def test_an_earlier_releases_sums_need_a_checkpoint(tiny_jobs):
    job = a_job()
    job = job.with_spec(replace(job.spec, uncapped_sums=False))
    assert serves(job, has_checkpoint=True) and not serves(job)


def test_most_hosts_must_have_the_memory(tiny_jobs):
    assert serves(hosts=[HOST, HOST, SMALL]) and not serves(hosts=[HOST, SMALL])
    first, small = choice.shapes_for(a_job().spec, [HOST, SMALL], LayoutWishes())
    assert first and not small


def test_only_slow_leaves_of_many_tokens_on_several_hosts_pay(monkeypatch):
    long = a_job(seq=1024)
    assert not serves(long)
    monkeypatch.setattr(choice, "SLOW_LEAF_FLOPS", 0)
    assert serves(long) and not serves(long, hosts=[HOST]) and not serves(a_job(seq=64))


@pytest.mark.parametrize(("trace", "last"), [(Trace(first=3), 3), (Trace(first=3, last=5), 5)])
def test_a_trace_keeps_a_job_in_lockstep_only_until_it_is_past(tiny_jobs, monkeypatch, trace, last):
    monkeypatch.setattr(planner, "host_shapes", list)
    plans = planner.Planner(a_job(), None, lambda: Settings(trace=trace), tuple)
    assert plans.why_not([HOST, HOST], last - 1, False) == "it has trace.first"
    assert plans.why_not([HOST, HOST], last, False) is None


def text_job(folder, model, seq, length=None):
    """Packed documents of one size, or with a `length` rows that have so many targets."""
    places = np.arange(4 * seq + 1)
    np.save(folder / "tokens.npy", (places % 24).astype(np.uint16))
    np.save(folder / "mask.npy", (places - 1) % seq < (length or seq))
    data = 'mask = "mask.npy"' if length else "documents = 0"
    (folder / "job.toml").write_text(
        f'model = {{kind = "llama", vocab = 256, {model}}}\n'
        f'data = {{files = "tokens.npy", seq = {seq}, {data}}}\n'
        'train = {steps = 2, batch = 4, precision = "int8", gradients = "integer", delay = 1}\n'
        'optimizer = {kind = "muon"}\n'
    )
    return load(folder / "job.toml")[0]


EXPERTS = (
    "dim = 128, layers = 16, heads = 2, ffn = 64, experts = {count = 32, choices = 2, ffn = 128}"
)
DENSE = "dim = 256, layers = 24, heads = 4, ffn = 768"


@pytest.mark.slow
def test_many_small_experts_on_packed_rows_are_faster_in_lockstep(tmp_path):
    why = choice.why_not(text_job(tmp_path, EXPERTS, 16384), Settings(), [HOST, HOST], False)
    assert why.endswith("times as long on it as in lockstep")


@pytest.mark.parametrize(("length", "is_served"), [(32768, True), (300, False)])
def test_padding_that_passes_skip_hides_no_overhead(tmp_path, length, is_served):
    job = text_job(tmp_path, DENSE, 32768, length=length)
    assert serves(job, 2 * [HostShape(2, 2, 64 << 30)]) == is_served


@pytest.mark.parametrize(("ffn", "length"), [(64, None), (64, 42_000), (8192, 500)])
def test_small_models_with_long_rows_can_rehearse_faults_on_it(tmp_path, ffn, length):
    job = text_job(tmp_path, f"dim = 48, layers = 2, heads = 2, ffn = {ffn}", 65536, length=length)
    assert serves(job, 3 * [HostShape(1, 10, 64 << 30)])


def test_a_run_that_expects_changes_gets_it_where_a_calm_one_would_not(tmp_path, monkeypatch):
    job, hosts = text_job(tmp_path, DENSE, 32768, length=32768), 2 * [HostShape(2, 2, 64 << 30)]

    def served(ratio):
        monkeypatch.setattr(choice, "_over_lockstep", lambda *_: ratio)
        return [not choice.why_not(job, Settings(), hosts, True, was) for was in (False, True)]

    assert served(1.0) == [True, True] and served(2.0) == [False, False]
    assert served(1.2) == [False, True]


def test_a_job_that_expects_notices_takes_it_though_calm_steps_are_slower(tmp_path, monkeypatch):
    job, hosts = text_job(tmp_path, DENSE, 32768, length=32768), 2 * [HostShape(2, 2, 64 << 30)]
    monkeypatch.setattr(choice, "_over_lockstep", lambda *_: 1.2)
    assert serves(job, hosts, cluster=Cluster(notice=30)) and not serves(job, hosts)


def test_the_leaders_processor_has_no_say(tmp_path, monkeypatch):
    job, reasons = text_job(tmp_path, DENSE, 32768, length=300), set()
    for isa in "avx2", "amx":
        monkeypatch.setattr("samebits.arithmetic.kernels.instruction_sets", lambda isa=isa: [isa])
        reasons.add(choice.why_not(job, Settings(), 2 * [HostShape(2, 2, 64 << 30)], False))
    assert len(reasons) == 1 and None not in reasons


def test_data_that_the_leader_cannot_read_is_left_to_the_ranks(tmp_path, monkeypatch):
    def read(indices):
        raise Unavailable("The bucket doesn't answer.")

    job = text_job(tmp_path, DENSE, 32768)
    monkeypatch.setattr(job.data, "read", read)
    why = choice.why_not(job, Settings(), 2 * [HostShape(2, 2, 64 << 30)], False)
    assert why == "its leader can't read the data"
