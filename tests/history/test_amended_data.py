"""An amendment of the data changes only what it names, and keeps held-out rows apart."""

import shutil
from functools import partial
from pathlib import Path

import numpy as np
import pytest

import samebits
from samebits import Refused
from samebits.api.stored import from_the_run
from samebits.job import load
from samebits.sources import Sources
from tests.audit.test_moved_inputs import ADDED, LATER, MIXED, A, folder, train  # noqa: F401
from tests.data import tokenizers
from tests.frozen.callers_rows import Line


@pytest.mark.parametrize(
    ("first", "change"),
    [
        (A, {"data.held_out": "old/test.npy"}),
        (A, {"data.held_out": 0, "data.dtype": "uint8", "optimizer.lr": 0.5}),
        (MIXED, {"data.held_out": "old/test.npy"}),
        (MIXED, {"data.held_out": 1}),
        (MIXED, ADDED),
        (MIXED | ADDED, {"data.sources.b.files": "old/[bc].npy", "data.sources.b.held_out": 0}),
    ],
)
def test_a_file_that_no_key_names_must_be_as_it_was(first, change):
    train(first, 2)
    np.save("old/a.npy", (tokens := np.load("old/a.npy")) // 2)
    with pytest.raises(Refused, match=r"a\.npy.* changed"):
        samebits.amend("run", change, reshuffle=True)
    np.save("old/a.npy", tokens)
    samebits.amend("run", change, reshuffle=True)
    assert train({}, config=None).step == 8


@pytest.mark.parametrize(("first", "key"), [(A, "data.files"), (MIXED, "data.sources.a.files")])
def test_a_file_that_was_replaced_is_taken_if_it_is_named(first, key):
    train(first | {"data.held_out": 0}, 2)
    shutil.copy("old/b.npy", "old/a.npy")
    assert f"{key}: old/a.npy" in samebits.amend("run", {key: "old/a.npy"}, reshuffle=True).changes


@pytest.mark.parametrize(
    ("held_out", "new"),
    [
        ({"held_out.v.kind": "text", "held_out.v.files": "v.txt"}, "v.npy"),
        ({"held_out.v.files": "head.npy"}, "old/b.npy"),
        ({"data.held_out": "head.npy"}, "old/b.npy"),
    ],
)
def test_new_files_have_none_of_the_tokens_that_the_hosts_hold_out(held_out, new):
    np.save("head", np.load("old/b.npy")[:100])
    Path("v.txt").write_text(" ".join(map(str, range(100))))
    samebits.prepare("v.txt", "v.npy")
    train(first := A | {"model.vocab": 256}, 1)
    train(first | held_out, 2)
    with pytest.raises(Refused, match="would be trained on"):
        samebits.amend("run", {"data.files": new})
    samebits.amend("run", {"data.files": "old/c.npy"})
    for name in "v.txt", "head.npy":  # Only the hosts need to have them.
        Path(name).unlink()
    samebits.amend("run", {"data.files": "old/other.npy"})


def test_held_out_files_that_no_key_names_keep_their_token_type():
    for name, dtype in ("a", "u4"), ("test", "u4"), ("b", "u2"), ("other", "u2"):
        np.load(f"old/{name}.npy").astype(dtype).tofile(f"{name}.bin")
    train({"data.files": "a.bin", "data.dtype": "uint32", "data.held_out": "test.bin"}, 2)
    change = {"data.files": "b.bin", "data.dtype": "uint16"}
    with pytest.raises(Refused, match=r"test\.bin"):
        samebits.amend("run", change)
    samebits.amend("run", change | {"data.held_out": "other.bin"})


def test_so_they_do_in_a_mixture():
    for name, dtype in ("a", "u4"), ("test", "u4"), ("b", "u2"):
        np.load(f"old/{name}.npy").astype(dtype).tofile(f"{name}.bin")
    files, dtype = "data.sources.a.files", "data.sources.a.dtype"
    train(MIXED | {files: "a.bin", dtype: "uint32", "data.held_out": "test.bin"}, 2)
    with pytest.raises(Refused, match=r"test\.bin"):
        samebits.amend("run", {files: "b.bin", dtype: "uint16"})


def test_and_their_content():
    train(A | (held_out := {"data.held_out": "old/test.npy"}), 2)
    shutil.copy("old/other.npy", "old/test.npy")
    with pytest.raises(Refused, match=r"test\.npy has changed"):
        samebits.amend("run", {"data.files": "old/b.npy"})
    samebits.amend("run", {"data.files": "old/b.npy"} | held_out)


@pytest.mark.parametrize("fate", ["kept", "deleted", "overwritten"])
def test_a_new_mask_brings_no_other_tokens(fate):
    tokens = np.load("old/a.npy")
    np.save("first", tokens > 9), np.save("second", tokens > 30)
    train(A | {"data.mask": "first.npy"}, 2)
    np.save("old/a", tokens // 2)
    with pytest.raises(Refused, match="has changed"):
        samebits.amend("run", {"data.mask": "second.npy"}, reshuffle=True)
    np.save("old/a", tokens)
    if fate == "deleted":
        Path("first.npy").unlink()
    mask = shutil.copy("second.npy", "first.npy") if fate == "overwritten" else "second.npy"
    samebits.amend("run", {"data.mask": mask}, reshuffle=True)


def arrays(seed):
    x = np.random.default_rng(seed).normal(size=(20, 2))
    return samebits.Arrays(x=x, y=x[:, :1])


def job(**held_out):
    data = samebits.Mixture(a=(arrays(0), 1), b=(arrays(1), 0))
    return samebits.Job(Line(), data, samebits.Train(4, 2), **held_out)


def test_the_held_out_set_gets_no_weight():
    samebits.train_reference(job(held_out=arrays(1)), "run", until=2)
    with pytest.raises(Refused, match="held-out"):
        samebits.amend("run", {"data.sources.b.weight": 1})
    samebits.amend("run", {"data.sources.a.weight": 2})


@pytest.mark.slow
@pytest.mark.parametrize("go_on", [samebits.train_reference, partial(samebits.train, ranks=1)])
def test_a_host_scores_no_part_of_a_source_that_got_a_weight(go_on):
    first = job(held_out=samebits.hold_out(arrays(1), 4)[1])
    samebits.train_reference(first, "run", until=2)
    samebits.amend("run", {"data.sources.b.weight": 1})
    with pytest.raises(Refused, match="would be trained on"):
        go_on(first, "run")
    assert go_on(job(held_out=arrays(2), held_out_sets={"b": arrays(1)}), "run").step == 4


def begin_as_the_first_release(keys):
    def as_then(job, memo):
        return Sources(model=job.sources.model, data=job.sources.data)

    with pytest.MonkeyPatch.context() as patch:
        patch.setattr("samebits.api.training.with_samples", as_then)
        train(keys, 2)


@pytest.mark.parametrize("config", [None, "job.toml"])
def test_held_out_files_are_dropped_though_the_first_release_kept_no_fingerprint(config):
    begin_as_the_first_release(A | {"data.held_out": "old/test.npy"})
    samebits.amend("run", {"data.held_out": 0})
    train(A | {"data.held_out": "old/test.npy"} if config else {}, config=config)
    assert samebits.committed_steps("run")[-1].eval_loss is None


def test_an_earlier_runs_sample_of_one_source_bars_no_other(monkeypatch):
    np.save("sample", np.load("old/a.npy")[:100])
    with monkeypatch.context() as patch:
        patch.setattr("samebits.history.overlap.require_other_tokens", lambda *_: None)
        train(MIXED | {"held_out.seen.files": "sample.npy"}, 2)
    assert samebits.amend("run", ADDED).changes


def test_a_named_text_is_not_left_with_the_old_tokenizer():
    for name in "first", "second":
        shutil.copytree(LATER.with_name("fourth_rules") / "tokenizer", name)
    Path("v.txt").write_text(" ".join(map(str, range(100))))
    text = {"held_out.v.kind": "text", "held_out.v.files": "v.txt", "eval.batches": 1}
    train(A | text | {"model.vocab": 1024}, 1)
    with pytest.raises(Refused, match=r"held_out\.v\.tokenizer"):
        samebits.amend("run", {"data.tokenizer": "./first"})
    train({"held_out.v.tokenizer": "./first"}, 2, config=None)
    for place in "./first", "./second":  # The second has a copy.
        samebits.amend("run", {"data.tokenizer": place})


def test_a_trained_source_is_not_held_out_once_its_weight_is_gone():
    data = samebits.Mixture(a=(arrays(0), 1), b=(arrays(1), 1))
    samebits.train_reference(samebits.Job(Line(), data, samebits.Train(4, 2)), "run", until=2)
    samebits.amend("run", {"data.sources.b.weight": 0})
    with pytest.raises(Refused, match="has trained on"):
        samebits.train_reference(job(held_out=arrays(1)), "run")
    samebits.train_reference(job(held_out=arrays(2), held_out_sets={"b": arrays(1)}), "run")


@pytest.mark.slow
def test_the_first_releases_config_follows_an_amended_held_out_mask():
    np.save("mask", np.load("old/test.npy") > 30)
    begin_as_the_first_release(first := A | {"data.held_out": "old/test.npy"})
    samebits.amend("run", {"data.held_out_mask": "mask.npy"})
    train(first)
    masked = samebits.evaluate("run", "old/test.npy", mask="mask.npy", ranks=1)
    assert samebits.committed_steps("run")[-1].eval_loss == masked.loss


def test_new_sources_are_compared_with_a_named_set_together():
    change = {}
    for name in "b", "c", "other":
        np.save(f"head-{name}", np.load(f"old/{name}.npy")[:100])
        change[f"data.sources.{name}.files"] = f"old/{name}.npy"
        change[f"data.sources.{name}.weight"] = 1
    train(MIXED | {"held_out.v.files": "head-*.npy"}, 1)
    with pytest.raises(Refused, match="would be trained on"):
        samebits.amend("run", change)


@pytest.mark.slow
@pytest.mark.parametrize("config", [None, "first", "amended"])
@pytest.mark.parametrize("kind", ["npy", "txt"])
def test_the_hosts_own_held_out_files_are_cut_as_amended(kind, config):
    for name in "a", "test", "other":
        Path(f"old/{name}.txt").write_text(" ".join(map(str, np.load(f"old/{name}.npy")[:30])))
    first, change = {"data.documents": 7}, {"data.documents": 9}
    if kind == "txt":
        first = {"data.kind": "text", "model.vocab": 1024}
        change = {"data.tokenizer": str(LATER.with_name("fourth_rules") / "tokenizer")}
    first |= {"data.files": f"old/a.{kind}", "data.held_out": f"old/other.{kind}"}
    losses = []
    for run in "test", "other":  # The second has had those files from its start.
        train(first | {"data.held_out": f"old/{run}.{kind}"}, 1, run)
        train(first, 2, run)
        samebits.amend(run, change, reshuffle=True, step=4)
        keys = {None: {}, "first": first, "amended": first | change}[config]
        train(keys, 4, run, config and "job.toml")
        losses.append([step.eval_loss for step in samebits.committed_steps(run)[1:]])
        assert samebits.evaluate(run, ranks=1).loss == losses[-1][-1]
    assert losses[0] == losses[1]


def test_they_need_no_tokenizer_that_has_moved_for_a_redone_step():
    shutil.copytree(LATER.with_name("fourth_rules") / "tokenizer", "first")
    for name in "a", "test", "other":
        Path(f"{name}.txt").write_text(f"{name} 1 " * (8 + len(name)))
    keys = {"data.kind": "text", "data.files": "a.txt", "model.vocab": 1024}
    for until, name in (1, "test"), (4, "other"):
        train(keys | {"data.tokenizer": "./first", "data.held_out": f"{name}.txt"}, until)
    samebits.rewind("run", 3)
    Path("first").rename("second")
    samebits.amend("run", moved := {"data.tokenizer": "./second"})
    assert train(keys | moved | {"data.held_out": "other.txt"}, 4).step == 4


@pytest.mark.slow
def test_they_need_no_tokenizer_that_an_amendment_has_replaced():
    tokenizers.byte_level(Path("first"))
    tokenizers.sentence_piece(Path("second"))
    for at, name in enumerate(["a", "test", "other"]):
        Path(f"{name}.txt").write_text(tokenizers.TEXT[400 * at :][:400])
    keys = {"data.kind": "text", "data.files": "a.txt", "model.vocab": 1024}
    for until, name in (1, "test"), (2, "other"):
        train(keys | {"data.tokenizer": "./first", "data.held_out": f"{name}.txt"}, until)
    samebits.amend("run", new := {"data.tokenizer": "./second"}, reshuffle=True)
    shutil.rmtree("first")
    text = Path("other.txt").read_text()
    Path("other.txt").write_text(text[:300])
    with pytest.raises(Refused, match="has changed"):
        train({}, config=None)
    Path("other.txt").write_text(text)
    wanted = load("job.toml", keys | new | {"data.held_out": "other.txt"})[0].held_out.seal()
    assert from_the_run("run", {}, joining=True)[0].held_out_fingerprint == wanted
    assert train({}, config=None).step == 8
    assert samebits.evaluate("run", ranks=1).data == "held-out data"


def test_they_must_still_be_the_files_that_the_hosts_brought():
    for until, name in (1, "test"), (2, "other"):
        keys = A | {"data.documents": 7, "data.held_out": f"old/{name}.npy"}
        train(keys, until)
    samebits.amend("run", {"data.documents": 9}, reshuffle=True)
    with_a_config = load("job.toml", keys)[0].held_out.seal()
    assert from_the_run("run", {}, joining=True)[0].held_out_fingerprint == with_a_config
    np.save("old/other", np.load("old/other.npy")[:50])
    with pytest.raises(Refused, match="has changed"):
        train({}, config=None)


@pytest.mark.slow
def test_the_first_releases_held_out_files_can_be_amended_after_a_resume():
    begin_as_the_first_release(first := A | {"data.held_out": "old/test.npy"})
    train(first, 3)
    samebits.amend("run", {"data.held_out": "old/other.npy"})
    train(first, 4)
    logged = samebits.committed_steps("run")[-1].eval_loss
    assert samebits.evaluate("run", "old/other.npy", ranks=1).loss == logged
