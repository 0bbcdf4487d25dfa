"""Runs that release 0.3.0 traced wrongly keep their bits, and their unedited scripts."""

import shutil
from contextlib import nullcontext

import pytest

import samebits
from samebits.nn.mending import unmended
from samebits.spec import Spec
from samebits.store import RunLog
from tests import needs
from tests.frozen.mended_models import DATA, JOBS, STORED, steps_of


@pytest.fixture(params=JOBS)
def name(request):
    if request.param in ("target", "imported"):
        needs.module("torch")
    return request.param


def test_its_script_resumes_and_replays_it_though_a_new_run_differs(tmp_path, name):
    run = shutil.copytree(STORED / name, tmp_path / "run")
    assert JOBS[name]().graph != Spec.decode(RunLog.open(run).spec()).graph
    samebits.train(JOBS[name](), run, ranks=2)
    assert steps_of(run) == (STORED / f"{name}.txt").read_text()
    replayed = samebits.replay(run, job=JOBS[name](), ranks=1)
    assert (replayed.ok, replayed.equal) == (True, 4)


@pytest.mark.parametrize("name", ["metric", "padded"], indirect=True)
def test_its_script_forks_it_and_then_trains_the_fork(tmp_path, name):
    parent = shutil.copytree(STORED / name, tmp_path / "run")
    with pytest.warns(UserWarning, match="as its parent's release did"):
        samebits.fork(parent, JOBS[name](), tmp_path / "fork")
    samebits.train_reference(JOBS[name](), tmp_path / "fork")
    last = steps_of(tmp_path / "fork").splitlines()[-1]
    assert last == (STORED / f"{name}.txt").read_text().splitlines()[-1]


@pytest.mark.parametrize("name", ["imported"], indirect=True)
def test_a_fork_gets_every_fix_that_its_checkpoint_can_take_and_then_trains(tmp_path, name):
    parent, fork = shutil.copytree(STORED / name, tmp_path / "run"), tmp_path / "fork"
    with pytest.warns(UserWarning, match="as its parent's release did"):
        (change,) = samebits.fork(parent, JOBS[name](), fork)[1]
    assert "traced operations" in change
    nodes = Spec.decode(RunLog.open(fork).spec()).graph.nodes
    assert any(node.unrounded for node in nodes)
    assert sum(node.op == "dropout" for node in nodes) == 2
    samebits.train_reference(JOBS[name](), fork)
    last = samebits.committed_steps(fork)[-1].digest
    assert last == "1d7e8b4971ae4509a1aebcd532a73e03997cfe328c8238008977ddce4761ca29"
    replayed = samebits.replay(fork, job=JOBS[name](), ranks=2)
    assert (replayed.ok, replayed.equal) == (True, 2)


@pytest.mark.parametrize("name", ["target"], indirect=True)
def test_a_fork_gets_the_no_grad_that_its_parents_release_would_lose(tmp_path, name):
    parent = shutil.copytree(STORED / name, tmp_path / "run")
    (change,) = samebits.fork(parent, JOBS[name](), tmp_path / "fork")[1]
    assert "traced operations" in change
    assert Spec.decode(RunLog.open(tmp_path / "fork").spec()).graph == JOBS[name]().graph


def test_a_fork_gets_a_padding_token_that_it_names(tmp_path):
    model, weights = samebits.pretrained(STORED / "base", pad_token=2)
    job = samebits.Job(model, JOBS["padded"]().data, samebits.Train(4, 2), weights=weights)
    samebits.fork(shutil.copytree(STORED / "padded", tmp_path / "run"), job, tmp_path / "fork")
    assert Spec.decode(RunLog.open(tmp_path / "fork").spec()).graph == job.graph


def recurrent_job(dropout=0.0, forced=False, fused=False):
    torch = needs.module("torch")

    class Module(torch.nn.Module):
        def __init__(self):
            super().__init__()
            self.recurrent = torch.nn.LSTM(4, 4, 2, batch_first=True, dropout=dropout)
            self.fused = torch.nn.Linear(4, 8) if fused else None

        def forward(self, x, y):
            h = self.recurrent(x)[0]
            if fused:
                value, gain = self.fused(h).chunk(2, -1)
                h = value * gain.detach()
            with torch.autocast("cpu", enabled=False) if forced else nullcontext():
                return torch.nn.functional.mse_loss(h @ h.mT @ h, y)

    torch.manual_seed(0)
    model, weights = samebits.from_torch(Module())
    return samebits.Job(model, DATA, samebits.Train(2, 4, precision="bf16"), weights=weights)


def graph_of_a_fork(folder, fused=False, **edit):
    with unmended():
        parent = recurrent_job(fused=fused)
    samebits.train_reference(parent, folder / "run", until=1)
    samebits.fork(folder / "run", recurrent_job(fused=fused, **edit), folder / "fork")
    return Spec.decode(RunLog.open(folder / "fork").spec()).graph


def test_a_fork_gets_the_dropout_that_its_parents_release_would_lose(tmp_path):
    assert any(node.op == "dropout" for node in graph_of_a_fork(tmp_path, dropout=0.5).nodes)


def test_a_fork_gets_the_float32_that_its_parents_release_would_lose(tmp_path):
    assert any(node.unrounded for node in graph_of_a_fork(tmp_path, forced=True).nodes)


@pytest.mark.filterwarnings("ignore:The fork traces")
def test_so_does_one_whose_checkpoint_only_that_releases_trace_fits(tmp_path):
    assert any(node.unrounded for node in graph_of_a_fork(tmp_path, fused=True, forced=True).nodes)


@pytest.mark.filterwarnings("ignore:The fork traces")
def test_with_no_edit_such_a_fork_keeps_its_parents_graph(tmp_path):
    graph = graph_of_a_fork(tmp_path, fused=True)
    assert graph == Spec.decode(RunLog.open(tmp_path / "run").spec()).graph
