"""Our tokens against those of transformers' AutoTokenizer."""

import json
import subprocess
import sys

import numpy as np
import pytest

import samebits
from samebits.data.text import auto_tokenizer, tokenizer_cache
from samebits.data.text.prepare import prepare
from samebits.data.text.tokenizer import load_tokenizer
from samebits.models.trained.model import Trained
from tests import needs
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
from tests.models.folders import DISTIL, downloaded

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


@pytest.mark.slow
def test_a_published_tokenizer():
    assert_as_in_transformers(downloaded(DISTIL))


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


@pytest.mark.parametrize("model_type", ["phi3", "olmo2", "granite", "mixtral", "gpt2", "qwen2"])
def test_the_models_type_decides_whether_the_files_own_split_stands(tmp_path, model_type):
    tokenizer = byte_level(tmp_path)
    splits = needs.module("tokenizers").pre_tokenizers
    steps = [splits.Split("e", "isolated"), splits.ByteLevel(False, use_regex=False)]
    tokenizer.pre_tokenizer = splits.Sequence(steps)
    tokenizer.save(str(tmp_path / "tokenizer.json"))
    configure(tmp_path, tokenizer_class="GPT2Tokenizer")
    configure(tmp_path, "config.json", model_type=model_type)
    assert_as_in_transformers(tmp_path)
    if model_type == "olmo2":  # The runs of 0.2.0 keep the tokens that they had.
        second, now = (tokens(load_tokenizer(tmp_path, rules=n), TEXT) for n in (2, 3))
        configure(tmp_path, "config.json", model_type="gpt2")
        assert now != second == auto(tmp_path)(TEXT).input_ids


def test_a_run_keeps_what_transformers_built(tmp_path, monkeypatch):
    byte_level(tmp_path / "tokenizer")
    configure(tmp_path / "tokenizer", tokenizer_class="Qwen2Tokenizer", pad_token="<pad>")
    (tmp_path / "a.txt").write_text(TEXT)
    (path := tmp_path / "job.toml").write_text(
        'model = {kind = "llama", dim = 16, layers = 1, heads = 2, ffn = 32, vocab = 409}\n'
        'data = {kind = "text", files = "a.txt", seq = 8, tokenizer = "tokenizer"}\n'
        "train = {steps = 2, batch = 2}\n"
    )
    wanted = auto(tmp_path / "tokenizer")(SAMPLES[2]).input_ids
    samebits.train_reference(path, run := tmp_path / "run", until=1)
    monkeypatch.setattr(auto_tokenizer, "ask", lambda *_: {"error": "another release"})
    samebits.train_reference(path, run)
    assert samebits.replay(run, plain=True).ok
    assert tokens(Trained.from_run(run).load_tokenizer(), SAMPLES[2]) == wanted
    samebits.report(run, page := tmp_path / "report.html")
    assert "data.tokenizer_rules" in page.read_text() and "tokenizer_built" not in page.read_text()


def test_another_process_gives_the_same_answer_which_is_cached(tmp_path, monkeypatch):
    sentence_piece(tmp_path)
    configure(tmp_path, tokenizer_class="LlamaTokenizer", eos_token="</s>")
    needs.module("transformers")
    here = load_tokenizer(tmp_path).built
    monkeypatch.delitem(sys.modules, "transformers")
    monkeypatch.setattr("huggingface_hub.constants.HF_ASSETS_CACHE", str(tmp_path / "cache"))
    assert load_tokenizer(tmp_path).built == here
    assert "transformers" not in sys.modules

    def require_asked():
        with pytest.raises(samebits.Refused, match="asked again"):
            load_tokenizer(tmp_path)

    monkeypatch.setattr(auto_tokenizer, "ask", lambda *_: {"error": "asked again"})
    monkeypatch.syspath_prepend(tmp_path / "cache")
    for new in tmp_path / "tokenizer.model", tmp_path / "cache" / "sentencepiece-9.dist-info":
        new.touch()
        require_asked()
        new.unlink()
        assert load_tokenizer(tmp_path).built == here
    (entry,) = tmp_path.glob("cache/samebits/tokenizers/*")
    entry.write_bytes(entry.read_bytes().replace(b"</s>", b"</t>"))
    require_asked()


def test_the_cache_reads_no_dataset_that_lies_beside_a_tokenizer(tmp_path, monkeypatch):
    for shard in range(5):
        with open(tmp_path / f"{shard}.parquet", "wb") as file:
            file.truncate(60 << 20)
    monkeypatch.delitem(sys.modules, "transformers", raising=False)
    monkeypatch.setattr("pathlib.Path.read_bytes", lambda path: pytest.fail(f"It read {path}."))
    assert tokenizer_cache.cached(tmp_path, "question", lambda: b"answer") == b"answer"


def test_a_run_keeps_no_copy_of_a_unigram_vocabulary(tmp_path):
    library = needs.module("tokenizers")
    scores = -np.random.default_rng(0).uniform(1, 15, 2000).astype(np.float32)
    words = ["<pad>", "</s>", "<unk>", "\u2581", *(f"w{number}" for number in range(1996))]
    model = library.models.Unigram(list(zip(words, scores.tolist(), strict=True)), unk_id=2)
    library.Tokenizer(model).save(str(tmp_path / "tokenizer.json"))
    configure(tmp_path, tokenizer_class="T5Tokenizer", extra_ids=0)
    ours, text = load_tokenizer(tmp_path), "w12w7 w1995"
    assert tokens(ours, text) == auto(tmp_path)(text, add_special_tokens=False).input_ids
    assert len(ours.built) < 2000


def test_loading_one_starts_no_thread(tmp_path):
    """A script with threads must pickle its job."""
    byte_level(tmp_path)
    script = (
        "import os, tokenizers; from samebits.data.text.tokenizer import load_tokenizer;"
        "threads = lambda: set(os.listdir('/proc/self/task')); before = threads();"
        f"load_tokenizer({str(tmp_path)!r}); assert threads() <= before"
    )
    load_tokenizer(tmp_path)  # What transformers makes of it is now in the cache.
    subprocess.run([sys.executable, "-c", script], check=True)
