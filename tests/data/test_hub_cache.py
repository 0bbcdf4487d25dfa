"""A name on the hub gives the same tokenizer on every host, and for good."""

import shutil

import numpy as np
import pytest

import samebits
from samebits.data import hub as hubs
from samebits.data.text.tokenizer import load_tokenizer
from samebits.errors import Unavailable
from samebits.store.log.run_log import RunLog
from tests import needs
from tests.data.test_pinned_sources import FIRST, NAME, SCRATCH, SECOND, config, hub  # noqa: F401
from tests.interop.export.test_exporting import contents


def test_a_cache_behind_a_link_still_knows_its_names(tmp_path, hub, monkeypatch):  # noqa: F811
    (tmp_path / "link").symlink_to("cache")
    constants = needs.module("huggingface_hub.constants")
    monkeypatch.setattr(constants, "HF_HUB_CACHE", str(tmp_path / "link"))
    assert hubs.name_of(hubs.fetch(NAME, ["config.json"], FIRST).resolve()) == (NAME, FIRST)


def test_a_repository_may_hold_only_a_tokenizer(tmp_path, hub):  # noqa: F811
    folder = tmp_path / "cache/models--lab--model/snapshots" / FIRST
    absent = tmp_path / "cache/models--lab--model/.no_exist" / FIRST
    absent.mkdir(parents=True)
    (folder / "config.json").unlink()
    (absent / "config.json").touch()
    assert load_tokenizer(NAME, FIRST).end == 0
    (absent / "config.json").unlink()  # as after a download, which marks no absent file
    assert hubs.name_of(folder) == (str(folder), None)


def test_a_partial_cache_is_not_taken_for_the_whole_in_an_outage(tmp_path, hub):  # noqa: F811
    (tmp_path / "cache/models--lab--model/snapshots" / FIRST / "tokenizer_config.json").unlink()
    with pytest.raises(Unavailable, match=r"tokenizer_config\.json"):
        load_tokenizer(NAME, FIRST)


def test_no_run_begins_without_its_tokenizers_commit(tmp_path, hub):  # noqa: F811
    np.save(tmp_path / "t.npy", np.arange(400))
    data = f'files = "t.npy"\nseq = 8\ntokenizer = "{NAME}"\n'
    path, run = tmp_path / "job.toml", tmp_path / "run"
    path.write_text(f"[model]\n{SCRATCH}[data]\n{data}[train]\nsteps = 2\nbatch = 2")
    with pytest.raises(Unavailable, match=r"set data\.tokenizer_revision"):
        samebits.train_reference(path, run)
    commit = "c" * 40  # which the cache lacks
    samebits.train_reference(path, run, overrides=[f'data.tokenizer_revision="{commit}"'])
    assert RunLog.open(run).sources().data["commits"] == {f"{NAME}@{commit}": commit}


def test_no_folder_stands_in_for_a_recorded_name(tmp_path, hub, monkeypatch):  # noqa: F811
    hub("main", FIRST)
    samebits.train_reference(config(tmp_path, f'pretrained = "{NAME}"\n'), tmp_path / "run")
    samebits.export(tmp_path / "run", tmp_path / "first")
    shutil.copytree(tmp_path / "cache/models--lab--model/snapshots" / SECOND, tmp_path / "a" / NAME)
    monkeypatch.chdir(tmp_path / "a")
    monkeypatch.setenv("HF_HUB_CACHE", str(tmp_path / "cache"))
    monkeypatch.setenv("HF_HUB_OFFLINE", "1")
    samebits.export(tmp_path / "run", tmp_path / "second")
    assert contents(tmp_path / "first") == contents(tmp_path / "second")
    assert samebits.replay(tmp_path / "run", ranks=1).ok
