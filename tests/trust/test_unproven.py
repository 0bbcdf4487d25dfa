"""After evidence of a wrong result, no command passes an unchecked step, and none accuses it."""

import re
import shutil

import numpy as np
import pytest

import samebits
from samebits.reference.trainer import Reference
from samebits.store.log.entries import Generation
from samebits.store.log.parts import Host
from samebits.store.log.run_log import RunLog
from tests.audit.runs import command
from tests.store.restores.test_restores import digests, job, prepare, run, state_of  # noqa: F401

# ruff: noqa: F811

pytestmark = pytest.mark.filterwarnings("ignore:This checkpoint of step")


@pytest.fixture
def on_a_bad_machine(monkeypatch):
    real = Reference._update

    def call(function, *arguments):
        with monkeypatch.context() as patch:
            patch.setenv("NODE_NAME", "bad")
            patch.setattr(
                Reference, "_update", lambda *given: real(*given[:-1], given[-1] * np.float32(1.5))
            )
            return function(*arguments)

    return call


@pytest.fixture
def fork(prepare, on_a_bad_machine, job, run, digests, tmp_path):
    """A fork of step 4, which is wrong. Its parent's redo of step 5 has since ended with code 4."""
    prepare(run, 2)
    for until in 4, 6:
        on_a_bad_machine(prepare, run, until)
    samebits.fork(run, job, tmp_path / "fork", step=4)
    samebits.rewind(run, 5)
    with pytest.raises(samebits.Diverged, match="Step 5 was redone"):
        prepare(run)
    assert state_of(run).saved == 4 and state_of(run).latest.digest != digests[4]
    return tmp_path / "fork"


def test_no_reader_takes_the_wrong_weights(fork, job, run, tmp_path):
    assert state_of(run).ending.exit_code == samebits.Diverged.exit_code
    for each in run, fork:
        with pytest.raises(samebits.Refused, match=r"Step 4 .* unproven.*step 5 had two results"):
            samebits.export(each, tmp_path / "export")
        with pytest.raises(samebits.Refused, match="unproven"):
            samebits.fork(each, job, tmp_path / "second")
        with pytest.raises(samebits.Refused, match="unproven"):
            samebits.load(each)
    assert not (tmp_path / "export").exists()


@pytest.mark.slow
def test_verify_and_the_report_neither_pass_nor_accuse_them(fork, run, tmp_path):
    for each in run, fork:
        done = command("verify", each)
        assert "checkpoint of step 4: intact" in done.stdout and "but unproven" in done.stderr
        assert done.returncode == samebits.Refused.exit_code
        assert not samebits.verify(each).ok and not samebits.verify(each).problems
    assert "not cleared by spot checks: steps 1 to 5" in command("verify", run).stdout
    done = command("report", run, "--out", page := tmp_path / "report.html")
    assert done.returncode == samebits.Refused.exit_code and "but unproven" in page.read_text()


@pytest.mark.parametrize("train", [samebits.train_reference, samebits.train])
def test_a_fork_of_them_is_not_trained(fork, job, train):
    with pytest.raises(samebits.Refused, match="unproven"):
        train(job, fork)
    assert state_of(fork).step == 4


@pytest.mark.slow
@pytest.mark.parametrize("on_hosts", [False, True])
def test_a_replay_finds_the_first_wrong_step(fork, run, tmp_path, on_hosts):
    options = {"ranks": 2, "scratch": tmp_path / "scratch"} if on_hosts else {}
    assert samebits.replay(run, **options).difference.step == 3


def test_a_start_that_is_killed_forgets_nothing(fork, run, tmp_path):
    log = RunLog.open(run)
    assert log.append(Generation(log.state.generation + 1, "a", (Host("a", 1),), log.state.latest))
    with pytest.raises(samebits.Refused, match="unproven"):
        samebits.export(run, tmp_path / "export")


def test_a_rewind_mends_the_run_but_vouches_for_nothing_that_it_gave_up(
    fork, prepare, job, run, digests, tmp_path
):
    samebits.rewind(run, 2)
    assert samebits.verify(run).ok  # Neither side of the dispute had a part in steps 1 and 2.
    assert samebits.verify(fork).unproven
    with pytest.raises(samebits.Refused, match="step"):
        samebits.fork(run, job, tmp_path / "second", step=4)
    prepare(run)
    assert state_of(run).latest.digest == digests[12]
    assert samebits.verify(run).ok and samebits.verify(fork).unproven


def test_a_rewind_past_the_disputed_step_proves_none_before_it(fork, prepare, run, tmp_path):
    samebits.rewind(run, 4)
    with pytest.raises(samebits.Refused, match="unproven"):
        samebits.export(run, tmp_path / "export")
    with pytest.raises(samebits.Diverged, match="Step 3 was redone"):
        prepare(run)


def test_a_user_who_names_the_folder_is_warned_and_goes_on(fork, prepare, job, run, tmp_path):
    for each in run, fork:
        folder = each / state_of(each).latest.folder
        with pytest.warns(UserWarning, match="step 4 is unproven"):
            samebits.fork(folder, job, second := tmp_path / "second")
        assert prepare(second).reason == "finished"
        samebits.export(second, tmp_path / f"export of {each.name}")
        assert samebits.verify(second).unproven
        shutil.rmtree(second)


def test_sound_steps_are_proven_by_a_machine_that_did_not_compute_them(
    prepare, on_a_bad_machine, run, digests, tmp_path, monkeypatch
):
    monkeypatch.setenv("NODE_NAME", "first")
    for until in 4, 6:
        prepare(run, until)
    samebits.rewind(run, 5)
    with pytest.raises(samebits.Diverged):
        on_a_bad_machine(prepare, run)
    assert samebits.verify(run).unproven
    with pytest.raises(samebits.Diverged, match="It takes another machine"):
        prepare(run, 4)  # The log can't tell that this is the sound one.
    assert samebits.verify(run).unproven
    monkeypatch.setenv("NODE_NAME", "third")
    prepare(run, 4)  # It has no step to train.
    assert samebits.verify(run).ok and state_of(run).latest.digest == digests[4]
    samebits.export(run, tmp_path / "export")


def test_a_bad_machine_does_not_prove_its_own_steps(fork, prepare, on_a_bad_machine, run, tmp_path):
    for _ in range(2):
        with pytest.raises(samebits.Diverged, match="bad computed some of those steps"):
            on_a_bad_machine(prepare, run)
    samebits.rewind(run, 4)
    with pytest.raises(samebits.Diverged, match="bad computed some of those steps"):
        on_a_bad_machine(prepare, run)
    with pytest.raises(samebits.Refused, match="unproven"):
        samebits.export(run, tmp_path / "export")


@pytest.mark.slow
@pytest.mark.parametrize("hosts", [1, 3])
def test_nor_do_its_hosts_and_the_advice_lets_its_user_go_on(
    fork, prepare, job, run, hosts, tmp_path, monkeypatch
):
    monkeypatch.setenv("NODE_NAME", "bad")
    with pytest.raises(samebits.Diverged, match="the run stays unproven") as refusal:
        samebits.train(job, run, hosts=hosts, ranks=hosts, threads=1)
    assert samebits.verify(run).unproven
    (folder,) = re.findall(r"samebits fork RUN/(\S+)", str(refusal.value))
    samebits.fork(run / folder, job, tmp_path / "new")
    assert prepare(tmp_path / "new").reason == "finished"
