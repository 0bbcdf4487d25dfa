"""Amended data is compared with what the last step really had, also if that was a parent's."""

import shutil
from functools import partial
from pathlib import Path

import numpy as np
import pytest

import samebits
from samebits import Refused
from samebits.data.shares import MixturePhase
from samebits.spec import Spec
from tests.audit.test_moved_inputs import ADDED, MIXED, A, folder, train  # noqa: F401

WEIGHT = "data.sources.b.weight"
KEYS = MIXED | ADDED | {WEIGHT: 2}


def digests(run):
    return {step.step: step.digest for step in samebits.committed_steps(run)}


@pytest.fixture
def fork():
    train(KEYS, 2)
    samebits.fork("run", "job.toml", "fork", overrides=KEYS | {WEIGHT: 5})
    train(KEYS)
    return "fork"


def test_undoing_a_forks_weights_at_its_first_step_gives_the_parents_steps(fork):
    wanted = digests("run")
    shutil.rmtree("run")
    samebits.amend(fork, {WEIGHT: 2})
    train({}, run=fork, config=None)
    assert len(digests(fork)) >= 6 and digests(fork).items() <= wanted.items()
    assert samebits.replay(fork, ranks=1).ok


def test_a_fork_that_recorded_no_such_phase_keeps_its_order(monkeypatch, request):
    monkeypatch.setattr(Spec, "forked_from", Spec.after, raising=False)  # as up to release 0.4.0
    monkeypatch.setattr(MixturePhase, "owed_before", lambda phase, _: phase.owed)
    monkeypatch.setattr(Spec, "shuffle", lambda *_: "data")
    samebits.amend(fork := request.getfixturevalue("fork"), {WEIGHT: 2})
    train({}, run=fork, config=None)
    assert digests(fork)[8][:16] == "4335c90e0f423ec9" != digests("run")[8][:16]


def test_a_fork_of_that_fork_can_go_back_to_them_too(fork):
    samebits.fork(fork, "job.toml", "second", overrides=KEYS | {WEIGHT: 7})
    samebits.fork("second", "job.toml", "third", overrides=KEYS)
    train(KEYS, run="third")
    assert digests("third")[8] == digests("run")[8]


def test_other_weights_at_that_step_give_the_steps_of_a_fork_with_those(fork):
    samebits.fork("run", "job.toml", "other", step=2, overrides=KEYS | {WEIGHT: 3})
    samebits.amend(fork, {WEIGHT: 3})
    for run in fork, "other":
        train({}, run=run, config=None)
    assert digests(fork)[8] == digests("other")[8] != digests("run")[8]


def test_held_out_files_keep_their_type_through_an_amendment_that_never_read_them():
    for name, dtype in ("a", "u4"), ("test", "u4"), ("b", "u2"):
        np.load(f"old/{name}.npy").astype(dtype).tofile(f"{name}.bin")
    first = {"data.files": "a.bin", "data.dtype": "uint32", "data.held_out": "test.bin"}
    train(first, 1)
    train(first | {"data.held_out": "old/other.npy"}, 2)
    samebits.amend("run", {"data.files": "b.bin", "data.dtype": "uint16"})
    train(first, 4)
    assert samebits.evaluate("run", ranks=1).loss == samebits.committed_steps("run")[-1].eval_loss
    train({}, 5, config=None)
    logged = samebits.committed_steps("run")[-1].eval_loss
    assert samebits.evaluate("run", "old/test.npy", ranks=1).loss == logged
    np.load("old/c.npy").astype("u4").tofile("test.bin")
    with pytest.raises(Refused, match="has changed"):
        train({}, config=None)


def test_a_replay_with_the_first_config_is_advised_a_key_that_works():
    train(A, 2)
    samebits.amend("run", {"data.sources.a.files": "old/a.npy", "data.sources.a.weight": 1} | ADDED)
    train(A, 4)
    Path("old/a.npy").rename("a.npy")
    Path("first.toml").write_text(Path("job.toml").read_text() + 'data.files = "old/a.npy"')
    replay = partial(samebits.replay, "run", job="first.toml", ranks=1)
    with pytest.raises(Refused, match=r"set data\.files"):
        replay(overrides={"data.sources.a.files": "a.npy"})
    assert replay(overrides={"data.files": "a.npy"}).ok
