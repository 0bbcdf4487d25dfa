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


def test_its_script_forks_it_and_then_trains_the_fork(tmp_path, name):
    parent = shutil.copytree(STORED / name, tmp_path / "run")
    with pytest.warns(UserWarning, match="as its parent's release did"):
        samebits.fork(parent, JOBS[name](), tmp_path / "fork")
    samebits.train_reference(JOBS[name](), tmp_path / "fork")
    last = steps_of(tmp_path / "fork").splitlines()[-1]
    assert last == (STORED / f"{name}.txt").read_text().splitlines()[-1]


def recurrent_job(dropout=0.0, forced=False):
    torch = needs.module("torch")

    class Module(torch.nn.Module):
        def __init__(self):
            super().__init__()
            self.recurrent = torch.nn.LSTM(4, 4, 2, batch_first=True, dropout=dropout)

        def forward(self, x, y):
            h = self.recurrent(x)[0]
            with torch.autocast("cpu", enabled=False) if forced else nullcontext():
                return torch.nn.functional.mse_loss(h @ h.mT @ h, y)

    torch.manual_seed(0)
    model, weights = samebits.from_torch(Module())
    return samebits.Job(model, DATA, samebits.Train(2, 4, precision="bf16"), weights=weights)


def graph_of_a_fork(folder, **edit):
    with unmended():
        parent = recurrent_job()
    samebits.train_reference(parent, folder / "run", until=1)
    samebits.fork(folder / "run", recurrent_job(**edit), folder / "fork")
    return Spec.decode(RunLog.open(folder / "fork").spec()).graph


def test_a_fork_gets_the_dropout_that_its_parents_release_would_lose(tmp_path):
    assert any(node.op == "dropout" for node in graph_of_a_fork(tmp_path, dropout=0.5).nodes)


@pytest.mark.filterwarnings("ignore:The fork traces")
@pytest.mark.xfail(strict=True, raises=AssertionError, reason="The old trace can't show this edit.")
def test_a_fork_gets_the_float32_that_its_parents_release_would_lose(tmp_path):
    assert any(node.unrounded for node in graph_of_a_fork(tmp_path, forced=True).nodes)
