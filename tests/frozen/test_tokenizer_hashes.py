"""The hash that a run on text recorded still knows its tokenizer. If it fails, fix the code."""

import json
import shutil

import pytest

from samebits.data.text.tokenizer_hashes import TokenizerChanged, unchanged_tokenizer
from samebits.store.log.run_log import RunLog
from tests.frozen.fourth_rules import STORED
from tests.jobs import with_moved_paths


def test_the_recorded_hash_alone_tells_the_tokenizer_from_an_edited_one(tmp_path):
    home = shutil.copytree(STORED, tmp_path / "home")
    sources, folder = RunLog.open(home / "run").sources(), home / "tokenizer"
    moved = with_moved_paths(sources, sources.data["tokenizer"], folder)
    del moved.data["tokenizer_built"]  # It has a second hash.
    assert unchanged_tokenizer(moved).source == str(folder)
    (folder / "tokenizer_config.json").write_text(json.dumps({"eos_token": "o"}))
    with pytest.raises(TokenizerChanged):
        unchanged_tokenizer(moved)
