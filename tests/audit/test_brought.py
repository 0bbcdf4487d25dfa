"""A config, script or head that an auditor brings is compared, and accuses no sound run."""

import shutil
from pathlib import Path

import numpy as np
import pytest
from msgspec.structs import replace

import samebits
from samebits import Refused
from samebits.job import load
from samebits.models.llama import Llama, LlamaConfig
from tests.audit.test_moved_inputs import CONFIG, A, B, folder, train  # noqa: F401
from tests.history.test_amend import command

SCRIPT = """\
import samebits
from samebits.job import load
data = load("job.toml", {"data.files": "old/a.npy"})[0].data
"""


def replay(overrides):
    notices = []
    found = samebits.replay(
        "run", job="job.toml", overrides=overrides, plain=True, on_event=notices.append
    )
    return found.ok, " ".join(notice.text for notice in notices)


@pytest.mark.parametrize("fate", ["overwritten", "deleted"])
def test_a_config_needs_no_source_of_which_the_run_has_a_copy(fate):
    train(B, 2, run="source")
    samebits.export("source", "latest")
    train(own := A | {"model.weights": "latest"}, 2)
    assert replay(own) == (True, "")
    shutil.rmtree("latest")
    if fate == "overwritten":
        train(B, 4, run="source")
        samebits.export("source", "latest")
        assert not replay(A | {"model.weights": "source"})[0]
        with pytest.raises(Refused, match="other weights than when the run began"):
            replay(own)
    else:
        ok, said = replay(own)
        assert ok and "own copy" in said
    assert not replay(own | {"optimizer.lr": 0.5})[0]


def test_files_that_are_named_beside_a_config_may_come_in_any_order():
    train({"data.files": ["old/b.npy", "old/a.npy"]}, 2)
    assert replay({"data.files": "old/[ab].npy"})[0]
    assert not replay({"data.files": "old/[ac].npy"})[0]


def test_what_is_named_beside_a_config_and_not_compared_is_told():
    train(A | {"data.held_out": "old/test.npy"}, 2)
    Path("job.toml").write_text(CONFIG + 'data.held_out = "old/other.npy"')
    ok, said = replay(A)
    assert ok and "no record of" in said
    with pytest.raises(Refused, match="needs no tokenizer"):
        replay(A | {"data.tokenizer": "/nonexistent"})


def test_a_script_with_only_data_says_that_no_model_is_compared(monkeypatch):
    monkeypatch.syspath_prepend(".")  # So that the script's folder leaves the path again.
    train(A, 2)
    Path("script.py").write_text(SCRIPT)
    with pytest.warns(UserWarning, match="only its data"):
        command("replay run --plain --script script.py")


@pytest.mark.parametrize(
    "line",
    [
        "replay run --plain --data old/a.npy --config wrong.toml --config job.toml",
        "replay run --plain --set data.files=missing.npy --data old/a.npy",
        f"verify run --head {'ab' * 32} --head HEAD",
    ],
)
def test_no_later_option_takes_the_place_of_an_input(line):
    train(A, 2)
    assert "only one" in command(line.replace("HEAD", samebits.status("run").head), 2)


def test_a_script_whose_source_has_trained_on_accuses_no_run():
    def job():
        model = Llama(LlamaConfig(vocab=64, dim=8, ffn=8, layers=1, heads=2))
        own = load("job.toml", A)[0]
        return samebits.Job(model, own.data, own.spec.train, weights="source")

    train(B, 2, run="source")
    samebits.train_reference(job(), "run", until=2)
    train(B, 4, run="source")
    with pytest.raises(Refused, match="other weights than when the run began"):
        samebits.replay("run", job=job(), plain=True)


def test_a_base_that_only_a_forks_config_named_is_not_vouched_for():
    for name, data in ("base", A), ("unread", B):
        train(data, 1, run=f"{name}-run")
        samebits.export(f"{name}-run", name)
    Path("job.toml").write_text('model.pretrained = "base"\n' + CONFIG.split("\n", 2)[2])
    train(A, 2, run="parent")
    options = "--set data.files=old/a.npy --set model.pretrained=unread"
    said = command(f"fork parent job.toml --run run {options}")
    train({}, 4, config=None)
    command("replay run --plain --from 1 --set model.pretrained=unread", 4)
    command("replay run --plain --from 1 --set model.pretrained=base")
    assert "leave out" in command("replay run --plain --set model.pretrained=base", 2)
    assert "--from 1" in command("replay run --plain --set model.pretrained=unread")
    assert "parent's weights" in said


def test_nothing_of_a_forks_line_accuses_it():
    train(A, 1, run="parent")
    samebits.amend("parent", faster := {"optimizer.lr": 0.01})
    train(A, 2, run="parent")
    samebits.fork("parent", "job.toml", "run", overrides=B | faster)
    train(B | faster, 4)
    for audit in (
        lambda: replay(A | faster),
        lambda: samebits.replay("run", overrides=A, plain=True),
        lambda: samebits.replay("run", 1, 2, overrides=B, plain=True),
        lambda: samebits.rows("run", overrides=A),
    ):
        with pytest.raises(Refused, match="other steps"):
            audit()
    assert not samebits.replay("run", overrides={"data.files": "old/c.npy"}, plain=True).ok


def test_a_parents_config_accuses_no_fork():
    train(A, 2, run="parent")
    samebits.fork("parent", "job.toml", "run", overrides=(own := A | {"train.steps": 4}))
    train(own)
    with pytest.raises(Refused, match="None of these steps had your job"):
        replay(A)


@pytest.mark.parametrize("key", ["data.held_out", "held_out.web.files"])
def test_foreign_held_out_files_beside_a_config_are_refused(key):
    train(A | {key: "old/test.npy"}, 2)
    with pytest.raises(Refused, match="no record of"):
        replay(A | {key: "old/other.npy"})


def test_any_that_the_run_or_its_parent_had_are_taken_wherever_they_are():
    train(A | {"data.held_out": "old/test.npy"}, 1, run="parent")
    samebits.fork("parent", "job.toml", "run", overrides=A | {"data.held_out": "old/b.npy"})
    train({}, 2, config=None)
    samebits.amend("run", {"data.held_out": "old/c.npy"})
    for until, name in (3, "other"), (4, "c"):
        train(A | {"data.held_out": f"old/{name}.npy"}, until)
    Path("old").rename("new")
    for name in "test", "b", "c", "other":
        keys = {"data.files": "new/a.npy", "data.held_out": f"new/{name}.npy"}
        assert samebits.replay("run", 1, job="job.toml", overrides=keys, plain=True).ok


def test_so_are_those_that_a_restart_of_an_earlier_release_may_have_brought(monkeypatch):
    train(A | {"data.held_out": "old/test.npy"}, 1)
    keys = A | {"data.held_out": "old/other.npy"}
    with monkeypatch.context() as patch:
        as_then = lambda _, entry, __: replace(entry, versions={"samebits": "0.3.0"})  # noqa: E731
        patch.setattr("samebits.api.reference_generation.with_held_out", as_then)
        train(keys, 2)
    ok, said = replay(keys)
    assert ok and "no record of" in said


def test_a_named_sets_foreign_mask_is_refused():
    tokens = np.load("old/test.npy")
    np.save("own", tokens > 9), np.save("foreign", tokens > 30)
    Path("job.toml").write_text(CONFIG + 'held_out.web.files = "old/test.npy"')
    train(A | {"held_out.web.mask": "own.npy"}, 1)
    with pytest.raises(Refused, match="no record of"):
        replay(A | {"held_out.web.mask": "foreign.npy"})
