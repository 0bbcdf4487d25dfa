"""A name on the hub gives the same tokenizer on every host, and for good."""

import numpy as np
import pytest

import samebits
from samebits.data import hub as hubs
from samebits.data.tokenizer import load_tokenizer
from samebits.errors import Unavailable
from samebits.store import RunLog
from tests import needs
from tests.data.test_pinned_sources import FIRST, NAME, SCRATCH, hub  # noqa: F401


def test_a_cache_behind_a_link_still_knows_its_names(tmp_path, hub, monkeypatch):  # noqa: F811
    (tmp_path / "link").symlink_to("cache")
    constants = needs.module("huggingface_hub.constants")
    monkeypatch.setattr(constants, "HF_HUB_CACHE", str(tmp_path / "link"))
    assert hubs.name_of(hubs.fetch(NAME, ["config.json"], FIRST).resolve()) == (NAME, FIRST)


def test_a_repository_may_hold_only_a_tokenizer(tmp_path, hub):  # noqa: F811
    folder = tmp_path / "cache/models--lab--model/snapshots" / FIRST
    (folder / "config.json").unlink()
    assert load_tokenizer(NAME, FIRST).end == 0


def test_no_run_begins_without_its_tokenizers_commit(tmp_path, hub):  # noqa: F811
    np.save(tmp_path / "t.npy", np.arange(400))
    data = f'files = "t.npy"\nseq = 8\ntokenizer = "{NAME}"\n'
    path, run = tmp_path / "job.toml", tmp_path / "run"
    path.write_text(f"[model]\n{SCRATCH}[data]\n{data}[train]\nsteps = 2\nbatch = 2")
    with pytest.raises(Unavailable, match=r"set data\.tokenizer_revision"):
        samebits.train_reference(path, run)
    commit = "c" * 40  # which the cache lacks
    samebits.train_reference(path, run, overrides=[f'data.tokenizer_revision="{commit}"'])
    assert RunLog.open(run).sources()["data"]["commits"] == {f"{NAME}@{commit}": commit}
