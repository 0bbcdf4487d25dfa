"""A key of `[data]` that would do nothing, or the wrong thing, is refused for new data only."""

import json
from pathlib import Path

import numpy as np
import pytest

import samebits
from samebits import Refused
from samebits.data.new_files import require_sound_files
from samebits.history.overlap import with_samples
from samebits.sources import Sources
from tests.data.test_new_files import drawn, require_only_new_runs_refused, saved
from tests.history.test_held_out_apart import config, files, job, tokens  # noqa: F401

OPENED = np.c_[np.ones(40, int), drawn(0, (40, 6))].ravel()
TEXT = 'sources.a = {kind = "text", files = "a.txt", weight = 1}'


def checked(keys):
    return with_samples(samebits.job.load(config(keys))[0])


@pytest.mark.parametrize(
    ("key", "keys"),
    [
        ("dtype", 'files = "t.npy", dtype = "uint16"'),
        ("dtype", f'dtype = "uint16", {TEXT}'),
        ("documents", 'files = "t.npy", documents = 0'),
        ("documents", 'kind = "text", files = "a.txt", documents = 0'),
        ("documents", 'documents = 0, sources.a = {kind = "zipf", weight = 1}'),
        ("documents", f"documents = true, {TEXT[:-1]}, documents = false}}"),
        ("held_out", f"held_out = 2, {TEXT[:-1]}, held_out = 1}}"),
        ("held_out_mask", f'held_out_mask = "t.npy", {TEXT}'),
        ("allow_overlap", 'files = "t.npy", allow_overlap = true'),
        ("tokenizer_starts", 'files = "t.npy", tokenizer_starts = true'),
        ("tokenizer_rules", 'files = "t.npy", tokenizer_rules = 3'),
        ("tokenizer_revision", 'kind = "text", files = "a.txt", tokenizer_revision = "v2"'),
        ("tokenizer_revision", 'files = "t.npy", tokenizer = ".", tokenizer_revision = "v2"'),
    ],
)
def test_a_key_without_effect_is_refused(key, keys):
    saved("t.npy", OPENED)
    with pytest.raises(Refused, match=rf"{key}( = \S+)? has no effect"):
        checked(keys)


def test_a_type_may_be_that_of_only_some_files():
    saved("t.npy", OPENED)
    drawn(1, 99).astype("<u2").tofile("v.bin")
    checked('files = "t.npy", dtype = "int64"')
    checked('files = "t.npy", held_out = "v.bin", dtype = "uint16"')


def test_a_run_and_its_fork_keep_such_a_key():
    path = config(f'files = "{saved("t.npy", OPENED)}", documents = 0, tokenizer_rules = 3')
    require_only_new_runs_refused(samebits.job.load(path)[0], "has no effect")
    samebits.fork("old", path, "fork")


def test_one_long_shard_without_the_end_token_is_refused():
    saved("t1.npy", OPENED[::-1])
    saved("t2.npy", drawn(1, 70_000))
    with pytest.raises(Refused, match=r"no effect on .*t2\.npy"):
        checked('files = "t?.npy", documents = 1')


@pytest.mark.parametrize("shape", [(-1,), (-1, 9)])
def test_a_token_that_only_starts_texts_is_refused(shape):
    path = saved("t.npy", OPENED[:270].reshape(shape))
    require_only_new_runs_refused(job(tokens(path, documents=1)), "cut each start off")
    saved("t.documents.npy", np.load(path) == 1)
    samebits.train_reference(job(tokens(path, documents=True)), "marked", until=1)


def test_the_models_config_tells_where_the_shard_does_not():
    def check(values, **ids):
        Path("config.json").write_text(json.dumps(ids))
        sources = Sources(model={"pretrained": str(Path.cwd())})
        require_sound_files([tokens(saved("t.npy", values), documents=1)], sources=sources)

    check(OPENED, bos_token_id=1, eos_token_id=[1, 2])
    check(OPENED[3:], bos_token_id=0, eos_token_id=2)
    with pytest.raises(Refused, match="cut each start off"):
        check(OPENED[3:], bos_token_id=1, eos_token_id=2)


def test_a_config_can_allow_an_overlap():
    saved("v.npy", np.load(saved("t.npy", drawn(0, 9000)))[3000:5000])
    with pytest.raises(Refused, match="allow_overlap"):
        checked('files = "t.npy", held_out = "v.npy"')
    checked('files = "t.npy", held_out = "v.npy", allow_overlap = true')


def test_short_texts_need_no_key_to_be_found_in_the_training_data():
    lines = [json.dumps({"text": f"{n} times 7 is {n * 7}"}) for n in range(3000)]
    Path("t.jsonl").write_text("\n".join(lines[:2800]))
    Path("other.jsonl").write_text("\n".join(lines[2800:]))
    Path("leaked.jsonl").write_text("\n".join(lines[::-17]))
    checked('kind = "text", files = "t.jsonl", held_out = "other.jsonl"')
    with pytest.raises(Refused, match="would be trained on"):
        checked('kind = "text", files = "t.jsonl", held_out = "leaked.jsonl"')
