"""The same rows are known as text and as prepared tokens, in memory and in mapped files."""

import json
import random
from pathlib import Path

import numpy as np
import pytest

import samebits
from samebits import Refused
from samebits.errors import Unavailable
from samebits.history import overlap
from tests.frozen.callers_rows import Line, digests
from tests.history.test_amend import command

CONFIG = """
model = {kind = "llama", vocab = 256, dim = 8, ffn = 8, layers = 1, heads = 2}
train = {steps = 8, batch = 4}
data.seq = 8
data.held_out = 10
"""
TEXT, TOKENS = {"data.kind": "text", "data.files": "0.jsonl"}, {"data.files": "0.npy"}


@pytest.fixture(autouse=True)
def folder(tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    Path("job.toml").write_text(CONFIG)


def prepared(seed, *heading):
    draw = random.Random(seed)
    texts = (f"{draw.random()} {draw.random()}" for _ in range(20))
    lines = (json.dumps({"text": text}) for text in (*heading, *texts))
    Path(f"{seed}.jsonl").write_text("\n".join(lines))
    command(f"prepare {seed}.jsonl --out {seed}.npy")


@pytest.mark.parametrize("case", ["deleted text", "earlier release", "onto text"])
def test_a_fork_knows_a_text_by_its_tokens(case, monkeypatch):
    prepared(0), prepared(1)
    old, new = (TOKENS, TEXT) if case == "onto text" else (TEXT, TOKENS)
    with monkeypatch.context() as patch:
        if case == "earlier release":
            patch.setattr(overlap, "token_samples_of", lambda _: {}, raising=False)
        samebits.train_reference("job.toml", "run", until=2, overrides=old)
    if case == "deleted text":
        Path("0.jsonl").unlink()
    with pytest.raises(Refused, match="shuffles it anew"):
        samebits.fork("run", "job.toml", "fork", overrides=new)
    more = new | {"data.held_out": 11}
    with pytest.raises(Refused, match="Hold out at most 10"):
        samebits.fork("run", "job.toml", "fork", overrides=more, reshuffle=True)
    samebits.fork("run", "job.toml", "fork", overrides=new, reshuffle=True)
    other = new | {"data.files": new["data.files"].replace("0", "1")}
    samebits.fork("run", "job.toml", "other", overrides=other)


def test_a_text_may_still_be_cut_into_other_rows():
    prepared(0)
    samebits.train_reference("job.toml", "run", until=2, overrides=TEXT)
    keys = TEXT | {"data.held_out": 5, "data.seq": 4}
    samebits.fork("run", "job.toml", "fork", overrides=keys, reshuffle=True)


def job(x, y, held_out=4, mixed=False):
    rows, kept = samebits.hold_out(samebits.Arrays(x=x("x.npy"), y=y("y.npy")), held_out)
    data = samebits.Mixture(one=(rows, 1)) if mixed else rows
    return samebits.Job(Line(), data, samebits.Train(4, 2), held_out=kept)


@pytest.mark.slow
@pytest.mark.parametrize("mixed", [False, True])
@pytest.mark.parametrize(
    ("old", "new"),
    [
        ((np.load, np.load), (str, str)),
        ((str, str), (np.load, np.load)),
        ((str, np.load), (str, str)),
    ],
)
def test_arrays_are_the_same_in_memory_and_mapped(old, new, mixed):
    x = np.random.default_rng(0).normal(size=(10_000, 2))
    np.save("x", x), np.save("y", x[:, :1].astype("f4"))
    samebits.train_reference(job(*old, mixed=mixed), "whole")
    samebits.train_reference(job(*old, mixed=mixed), "run", until=2)
    other = job(*new, mixed=mixed)
    for keys in {"job": other}, {"data": other.data}:
        assert samebits.replay("run", plain=True, **keys).ok
    with pytest.raises(Refused, match="trained on"):
        samebits.fork("run", job(*new, held_out=5, mixed=mixed), "fork", reshuffle=True)
    samebits.fork("run", other, "fork")
    samebits.train_reference(other, "fork")
    samebits.train(other, "run", ranks=1)
    assert digests("run") == digests("whole")
    assert digests("whole").endswith(digests("fork"))
    x[5000, 0] += 1
    np.save("x", x)
    assert not samebits.replay("run", plain=True, job=job(*new, mixed=mixed)).ok


@pytest.mark.parametrize("same_data", [False, True])
def test_so_are_those_that_are_held_out(same_data):
    x = np.random.default_rng(0).normal(size=(20, 2))
    np.save("x", x), np.save("y", x[:, :1])
    train = samebits.Train(4, 2)
    samebits.train_reference(samebits.Job(Line(), {"x": x, "y": x[:, :1]}, train), "run", until=2)
    mapped, twin = (samebits.Arrays(x="x.npy", y="y.npy") for _ in range(2))
    data = mapped if same_data else {"x": -x, "y": x[:, :1]}
    other = samebits.Job(Line(), data, train, held_out=samebits.hold_out(twin, 4)[1])
    with pytest.raises(Refused, match="trained on"):
        samebits.fork("run", other, "fork")


def test_a_fork_does_not_hold_out_the_text_of_trained_tokens():
    prepared(0), prepared(1), prepared(2)
    samebits.train_reference("job.toml", "run", until=2, overrides=TOKENS)
    keys = TEXT | {"data.files": "1.jsonl"}
    with pytest.raises(Refused, match="trained on"):
        samebits.fork("run", "job.toml", "fork", overrides=keys | {"data.held_out": "0.jsonl"})
    samebits.fork("run", "job.toml", "fork", overrides=keys | {"data.held_out": "2.jsonl"})


def test_each_of_several_texts_is_known_by_its_own_tokens():
    for seed in range(4):
        prepared(seed)
    command("prepare 0.jsonl 1.jsonl 2.jsonl --out all.npy")
    texts = TEXT | {"data.files": "[012].jsonl"}
    samebits.train_reference("job.toml", "run", until=2, overrides=texts)
    for keys in {"data.files": "1.npy"}, {"data.files": "3.npy", "data.held_out": "1.npy"}:
        with pytest.raises(Refused, match=r"the tokens of .*1\.jsonl"):
            samebits.fork("run", "job.toml", "fork", overrides=keys)
    samebits.fork("run", "job.toml", "fork", overrides={"data.files": "all.npy"}, reshuffle=True)
    for name in "1", "all":
        samebits.train_reference("job.toml", name, until=2, overrides={"data.files": f"{name}.npy"})
        with pytest.raises(Refused, match="trained on"):
            samebits.fork(name, "job.toml", "back", overrides=texts)
    samebits.fork("all", "job.toml", "back", overrides=texts, reshuffle=True)


def test_a_fork_needs_no_tokenizer_of_an_earlier_releases_text(monkeypatch):
    def unreachable(*_):
        raise Unavailable("The hub doesn't answer.")

    prepared(0), prepared(1)
    with monkeypatch.context() as patch:
        patch.setattr(overlap, "token_samples_of", lambda _: {})
        samebits.train_reference("job.toml", "run", until=2, overrides=TEXT)
    monkeypatch.setattr("samebits.data.table.load_tokenizer", unreachable)
    samebits.fork("run", "job.toml", "fork", overrides={"data.files": "1.npy"})


@pytest.mark.parametrize(
    ("old", "new"),
    [
        (TOKENS, TEXT | {"data.files": "2.jsonl", "data.held_out": "1.jsonl"}),
        (TOKENS, TEXT | {"data.files": "1.jsonl"}),
        (TEXT, {"data.files": "1.npy"}),
        (TEXT | {"data.files": ["2.jsonl", "0.jsonl"]}, {"data.files": "1.npy"}),
    ],
)
def test_short_texts_that_share_only_a_licence_are_other_tokens(old, new):
    licence = " ".join(f"Clause {number}." for number in range(30))
    prepared(0, licence), prepared(1, licence), prepared(2)
    samebits.train_reference("job.toml", "run", until=2, overrides=old)
    samebits.fork("run", "job.toml", "fork", overrides=new)


def test_a_runs_own_held_out_arrays_keep_their_form():
    x = np.random.default_rng(0).normal(size=(20, 2))
    np.save("x", x), np.save("y", x[:, :1])
    mapped = samebits.Arrays(x="x.npy", y="y.npy")
    made = samebits.Job(Line(), {"x": x, "y": x[:, :1]}, samebits.Train(4, 2), held_out=mapped)
    samebits.train_reference(made, "run", until=2)
    samebits.fork("run", made, "fork")
