"""What a run's sources say about its weights, tokenizer and documents keeps its meaning."""

import shutil

import numpy as np
import pytest

import samebits
from samebits.data.document_ends import recorded_ends
from samebits.data.text.tokenizer_hashes import TokenizerChanged, unchanged_tokenizer
from samebits.store.log.run_log import RunLog
from tests.frozen.several_sources import MADE_IN, NAMES, STORED, data_of
from tests.jobs import with_moved_paths


@pytest.mark.parametrize("name", NAMES)
def test_it_replays_and_its_export_is_verified(name):
    replayed = samebits.replay(STORED / name, data=data_of(STORED), ranks=1)
    assert (replayed.ok, replayed.equal) == (True, 2)
    assert samebits.verify_export(STORED / f"{name}.export", STORED / name).ok


def test_its_ties_and_documents_are_known():
    back = samebits.state_dict(STORED / "tied")
    assert np.array_equal(back["lm_head.weight"], back["model.embed_tokens.weight"])
    assert recorded_ends(RunLog.open(STORED / "distilled").sources()) == [0]


@pytest.mark.parametrize("name", ["tokenizer.json", "chat_template.jinja"])
def test_its_tokenizer_is_known_by_its_hashes(tmp_path, name):
    base = shutil.copytree(STORED / "base", tmp_path / "base")
    sources = with_moved_paths(RunLog.open(STORED / "distilled").sources(), MADE_IN, tmp_path)
    assert unchanged_tokenizer(sources).source == str(base)
    (base / name).write_text((base / name).read_text() + " ")
    with pytest.raises(TokenizerChanged):
        unchanged_tokenizer(sources)
