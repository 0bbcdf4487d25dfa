"""Our tokens against those of transformers' AutoTokenizer."""

import json

import numpy as np
import pytest

from samebits.data.prepare import prepare
from samebits.data.tokenizer import load_tokenizer
from tests.data.tokenizers import (
    CHAT,
    SAMPLES,
    TEXT,
    auto,
    byte_level,
    configure,
    sentence_piece,
    start_token,
    tokens,
)
from tests.models.folders import DISTIL, SMOL, downloaded

KINDS = [byte_level, sentence_piece, start_token]
ADDED = {"400": {"content": "<tool>", "special": False, "normalized": False, "rstrip": True}}


def assert_as_in_transformers(source):
    ours, theirs = load_tokenizer(source), auto(source)
    for text in [*SAMPLES, TEXT]:
        assert tokens(ours, text) == (ids := theirs(text).input_ids)
        assert ours.decode(ids) == theirs.decode(ids)
    assert (ours.end, ours.vocab) == (theirs.eos_token_id, len(theirs))


def prepared(folder, rows, tokenizer, **options):
    (folder / "a.jsonl").write_text("\n".join(map(json.dumps, rows)))
    return prepare(folder / "a.jsonl", folder / "a.npy", tokenizer=tokenizer, **options)


@pytest.mark.parametrize("make", KINDS)
@pytest.mark.parametrize(
    ("name", "keys"),
    [
        ("tokenizer_config.json", {"added_tokens_decoder": ADDED, "pad_token": "<pad>"}),
        ("tokenizer_config.json", {"additional_special_tokens": ["<tool>"], "pad_token": "<pad>"}),
        ("tokenizer_config.json", {"split_special_tokens": True, "add_bos_token": True}),
        (
            "special_tokens_map.json",
            {"eos_token": "<pad>", "additional_special_tokens": ["<tool>"]},
        ),
        ("added_tokens.json", {"<pad>": 401, "<tool>": 400}),
    ],
)
def test_tokens_that_only_the_other_files_add_are_known(tmp_path, make, name, keys):
    make(tmp_path)
    configure(tmp_path, eos_token="</s>")
    configure(tmp_path, name, **keys)
    assert_as_in_transformers(tmp_path)


@pytest.mark.parametrize(
    ("make", "model_type", "keys"),
    [
        (sentence_piece, "llama", {"tokenizer_class": "LlamaTokenizer"}),
        (sentence_piece, "llama", {"tokenizer_class": "LlamaTokenizerFast", "legacy": True}),
        (sentence_piece, None, {"tokenizer_class": "LlamaTokenizer", "add_prefix_space": False}),
        (sentence_piece, "llama", {}),
        (start_token, "llama", {"tokenizer_class": "LlamaTokenizerFast"}),
        (start_token, "llama", {"tokenizer_class": "GPT2Tokenizer", "add_prefix_space": True}),
        (start_token, "gpt2", {"tokenizer_class": "PreTrainedTokenizerFast"}),
        (byte_level, "gpt2", {}),
        (byte_level, "qwen2", {"tokenizer_class": "PreTrainedTokenizerFast"}),
        (byte_level, None, {"tokenizer_class": "Qwen2Tokenizer"}),
    ],
)
def test_text_is_split_as_the_tokenizers_class_splits_it(tmp_path, make, model_type, keys):
    make(tmp_path)
    configure(tmp_path, **{"eos_token": "</s>"} | keys)
    if model_type:
        configure(tmp_path, "config.json", model_type=model_type)
    assert_as_in_transformers(tmp_path)


@pytest.mark.parametrize("name", [SMOL, DISTIL])
def test_published_tokenizers(name):
    assert_as_in_transformers(downloaded(name))


@pytest.mark.parametrize("make", KINDS)
def test_a_rendered_chat_gets_no_second_start_or_end(tmp_path, make):
    make(folder := tmp_path / "tokenizer")
    configure(folder, chat_template=CHAT)
    if make is sentence_piece:
        configure(folder, bos_token="<s>", eos_token="</s>")
    chat = [{"role": "user", "content": "Hi"}, {"role": "assistant", "content": "Yes"}]
    theirs = auto(folder)
    done = prepared(tmp_path, [{"text": theirs.apply_chat_template(chat, tokenize=False)}], folder)
    assert np.load(done.path).tolist() == theirs.apply_chat_template(chat, return_dict=False)


@pytest.mark.parametrize("make", KINDS)
@pytest.mark.parametrize(("q", "a"), [("Say:\n", "the"), ("Say: ", "the"), ("Say:", " the")])
def test_a_prompt_and_its_answer_are_tokenized_as_one_text(tmp_path, make, q, a):
    make(folder := tmp_path / "tokenizer")
    configure(folder, eos_token="</s>")
    theirs = auto(folder)
    done = prepared(tmp_path, [{"q": q, "a": a}], folder, field="a", prompt_field="q")
    ids, mask = np.load(done.path), np.load(done.mask)
    assert ids.tolist() == [*theirs(q + a).input_ids, theirs.eos_token_id]
    assert theirs.decode(ids[mask]).strip() == "the</s>"


@pytest.mark.parametrize(("make", "between"), [(byte_level, "\n"), (start_token, "</s><s>")])
def test_a_tokenizer_json_alone_keeps_documents_apart(tmp_path, make, between):
    tokenizer = make(folder := tmp_path / "tokenizer")
    (folder / "tokenizer_config.json").unlink()
    done = prepared(tmp_path, [{"text": "one"}, {"text": "two"}], folder / "tokenizer.json")
    text = tokenizer.decode(np.load(done.path).tolist(), skip_special_tokens=False)
    assert f"one{between}two" in text
