"""The last bits of a Unigram model's scores break ties, so they must be transformers' own."""

import json
import pickle

import numpy as np
import pytest

from samebits.data.text.tokenizer import TokenizerName, load_tokenizer
from samebits.interop.hf.folder import tokenizer_files
from tests import needs
from tests.data.tokenizers import auto


def scores(backend):
    return [score for _, score in json.loads(backend.to_str())["model"]["vocab"]]


@pytest.fixture(params=["T5Tokenizer", "PreTrainedTokenizerFast"])
def folder(request, tmp_path):
    drawn = np.random.default_rng(0).uniform(-15, -5, 200).astype(np.float32).tolist()
    vocab = [("<pad>", 0.0), ("</s>", 0.0), ("<unk>", 0.0), ("\u2581", -2.0)]
    vocab += [(chr(97 + at % 26) * (1 + at // 26), score) for at, score in enumerate(drawn)]
    needs.module("transformers").T5Tokenizer(vocab=vocab, extra_ids=0).save_pretrained(tmp_path)
    path = tmp_path / "tokenizer_config.json"
    path.write_text(json.dumps(json.loads(path.read_text()) | {"tokenizer_class": request.param}))
    return tmp_path


def test_its_scores_are_transformers_own(folder):
    ours, theirs = load_tokenizer(folder), scores(auto(folder).backend_tokenizer)
    assert scores(ours.backend) == theirs
    assert scores(pickle.loads(pickle.dumps(ours)).backend) == theirs


def test_earlier_rules_keep_the_scores_that_they_read_and_are_exported(folder):
    library = needs.module("tokenizers").Tokenizer
    twice = library.from_str(library.from_file(str(folder / "tokenizer.json")).to_str())
    ours = load_tokenizer(folder, rules=3)
    assert scores(ours.backend) == scores(twice) and "scores" not in ours.built
    files = tokenizer_files(TokenizerName(folder, rules=3), "llama", 204).files
    assert files["tokenizer.json"] == (folder / "tokenizer.json").read_bytes()
