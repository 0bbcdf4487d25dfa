"""Text gets its tokenizer's tokens, only answers are targets, and nothing is lost in silence."""

import gzip
import json
import random

import numpy as np
import pytest

import samebits
from samebits import prepare
from samebits.data import from_record, from_table
from samebits.data.new_files import require_sound_files
from samebits.data.text.messages import Chat, normalised
from samebits.data.text.tokenizer import load_tokenizer
from samebits.errors import Refused
from tests import needs
from tests.data.tokenizers import CHAT, TEXT, byte_level, configure, sentence_piece


def lines(path, *records):
    path.write_text("".join(json.dumps(record) + "\n" for record in records))
    return path


def across_spaces(folder):
    library = needs.module("tokenizers")
    tokenizer = library.Tokenizer(library.models.BPE())
    as_bytes = library.pre_tokenizers.ByteLevel
    tokenizer.pre_tokenizer = as_bytes(add_prefix_space=False, use_regex=False)
    keys = {"initial_alphabet": as_bytes.alphabet(), "show_progress": False}
    tokenizer.train_from_iterator(
        ["a b", "a c", *TEXT.splitlines()], library.trainers.BpeTrainer(vocab_size=2000, **keys)
    )
    tokenizer.save(str(folder / "tokenizer.json"))
    return tokenizer


def word_piece(folder):
    tokenizer = needs.module("tokenizers").BertWordPieceTokenizer()
    tokenizer.train_from_iterator([TEXT], 400, show_progress=False)
    tokenizer.save(str(folder / "tokenizer.json"))
    return tokenizer


@pytest.mark.parametrize("make", [across_spaces, byte_level, sentence_piece, word_piece])
@pytest.mark.parametrize("spaces", [True, False])
def test_a_long_text_gets_the_tokens_of_the_whole(tmp_path, monkeypatch, make, spaces):
    monkeypatch.setattr("samebits.data.text.documents._PASSAGE", 1000)
    monkeypatch.setattr("samebits.data.text.documents._LONGEST_PASSAGE", 2000)
    make(tmp_path)
    text = (" " if spaces else "\n").join(random.Random(0).choices(TEXT.split(), k=20_000)) + "\n"
    (tmp_path / "book.txt").write_text(text)
    lines(tmp_path / "book.jsonl", {"text": text})
    for name in ("txt", "jsonl"):
        prepare(tmp_path / f"book.{name}", tmp_path / f"{name}.npy", tokenizer=tmp_path)
    assert (tmp_path / "txt.npy").read_bytes() == (tmp_path / "jsonl.npy").read_bytes()


def test_a_tokenizer_without_an_a_has_one_start_and_one_end(tmp_path):
    library = needs.module("tokenizers")
    tokenizer = library.Tokenizer(library.models.BPE({c: id for id, c in enumerate("ACGT")}, []))
    tokenizer.add_special_tokens(["<s>", "</s>"])
    special = [("<s>", 4), ("</s>", 5)]
    tokenizer.post_processor = library.processors.TemplateProcessing("<s> $A </s>", None, special)
    tokenizer.save(str(tmp_path / "tokenizer.json"))
    reads = lines(tmp_path / "reads.jsonl", {"text": "GAT"}, {"text": "C"})
    prepare(reads, tmp_path / "t.npy", tokenizer=tmp_path)
    assert np.load(tmp_path / "t.npy").tolist() == [4, 2, 0, 3, 5, 4, 1, 5]
    assert load_tokenizer(tmp_path, rules=3).start == (4, 5)  # as its stored runs have it


@pytest.mark.parametrize("ending", ["\n\n", "\n   ", "\n\n\n", "\u4e16"])
@pytest.mark.parametrize("name", ["bytes", "published"])
def test_no_token_that_lies_in_the_prompt_is_a_target(tmp_path, ending, name):
    source = name if name == "bytes" else tmp_path
    byte_level(tmp_path)
    pairs = lines(tmp_path / "pairs.jsonl", {"q": f"Caf\u00e9?{ending}", "a": "7 days"})
    prepare(pairs, tmp_path / "t.npy", tokenizer=source, prompt_field="q", field="a")
    targets = np.load(tmp_path / "t.npy")[np.load(tmp_path / "t.mask.npy")]
    assert load_tokenizer(source).decode(targets[:-1].tolist()) == "7 days"


@pytest.fixture
def chat(tmp_path):
    """Prepares a record, and gives its text and its targets."""
    byte_level(tmp_path)
    configure(tmp_path, chat_template=CHAT.replace("m.role", "m.role or 'tool'"))

    def prepared(record, **fields):
        path, out = lines(tmp_path / "chat.jsonl", record), tmp_path / "t.npy"
        prepare(path, out, tokenizer=tmp_path, overwrite=True, **fields)
        tokens, mask = np.load(out), np.load(tmp_path / "t.mask.npy")
        return [load_tokenizer(tmp_path).decode(each.tolist()) for each in (tokens, tokens[mask])]

    return prepared


ASKED = [{"role": "user", "content": 'Which "gate"?'}]
ANSWERED = [{"role": "assistant", "content": "North."}]
ENCODINGS = [
    json.dumps,
    lambda messages: json.dumps(json.dumps(messages, indent=1)),
    lambda messages: json.dumps(json.dumps(json.dumps(messages))),
    lambda messages: [json.dumps(each) for each in messages],
    lambda messages: json.dumps([json.dumps(each) for each in messages]),
]


@pytest.mark.slow
@pytest.mark.parametrize("encode", ENCODINGS)
def test_messages_give_the_same_tokens_however_they_were_encoded(chat, encode):
    wanted = chat({"m": ASKED + ANSWERED}, field="m")
    assert chat({"m": encode(ASKED + ANSWERED)}, field="m") == wanted
    for prompt in (ASKED, encode(ASKED)):
        assert chat({"q": prompt, "a": encode(ANSWERED)}, prompt_field="q", field="a") == wanted
    with pytest.raises(Refused, match="messages in only one"):
        chat({"q": encode(ASKED), "a": "North."}, prompt_field="q", field="a")


@pytest.mark.parametrize(
    "result",
    [
        [],
        [{"title": "Tides", "text": "At noon"}],
        [{"text": "At noon", "score": None}],
        [{"type": "text", "text": "At noon", "page": 0}],
        [{"type": "context", "text": "At noon"}],
    ],
)
def test_a_tools_result_is_kept_whole(chat, result):
    text, _ = chat({"m": [*ASKED, {"role": "tool", "content": result}, *ANSWERED]}, field="m")
    assert f"tool: {json.dumps(result)}<end>" in text


@pytest.mark.slow
def test_a_text_part_that_says_more_than_its_text_is_refused(chat):
    part = {"type": "text", "text": "Which?", "annotations": []}
    assert (
        "user: Which?<end>"
        in chat({"m": [{"role": "user", "content": [part]}, *ANSWERED]}, field="m")[0]
    )
    with pytest.raises(Refused, match="text parts"):
        chat({"m": [{"role": "user", "content": [part | {"title": "A"}]}, *ANSWERED]}, field="m")


@pytest.mark.parametrize("name", ["empty.jsonl.gz", "cut.arrow", "headed.arrow", "doubled.arrow"])
def test_a_cut_shard_stops_prepare_but_no_stored_run(tmp_path, name):
    arrow = needs.module("pyarrow")
    table, sink = arrow.table({"text": ["some words"] * 10}), arrow.BufferOutputStream()
    with arrow.ipc.new_stream(sink, table.schema) as writer:
        writer.write_table(table)
    whole = sink.getvalue().to_pybytes()
    header = table.schema.serialize().to_pybytes()
    contents = {"empty": b"", "cut": whole[:-8], "headed": header, "doubled": whole * 2}
    (bad := tmp_path / name).write_bytes(contents[name.partition(".")[0]])
    (good := tmp_path / "good.arrow").write_bytes(whole)
    (none := tmp_path / "none.jsonl.gz").write_bytes(gzip.compress(b""))
    assert prepare([good, none], tmp_path / "good.npy").documents == 10
    with pytest.raises(Refused, match=name):
        prepare([good, bad], tmp_path / "t.npy", skip_bad=True)
    assert len(from_record({"kind": "text", "files": [str(good), str(bad)], "seq": 8}, 256)[0])


def shards(folder, masks="part-{}.mask.npy"):
    """Each token is its shard's number, which is also the place of its row's one target."""
    (folder / "masks").mkdir()
    for number in range(1, 12):
        np.save(folder / f"part-{number}.npy", np.full((1, 13), number, np.uint8))
        np.save(folder / masks.format(number), np.arange(13)[None] == number)
    return [str(folder / "part-?.npy"), str(folder / "part-??.npy")]


@pytest.mark.parametrize(
    "masks",
    [
        "part-{}.mask.npy",
        "masks/part-{}.mask.npy",
        "masks/part-{}.npy",
        "masks/part-{}_mask.npy",
        "masks/loss{}x.npy",
    ],
)
def test_a_pattern_gives_each_shard_its_own_mask(tmp_path, masks):
    files, mask = shards(tmp_path, masks), str(tmp_path / masks.format("*"))
    configured = from_table({"files": files, "mask": mask, "seq": 12}, tmp_path, 16)[0]
    for data in (configured, samebits.Tokens(files, mask=mask, seq=12, vocab=16)):
        data.seal()
        assert data.read(np.arange(11))["mask"].argmax(1).tolist() == list(range(11))


@pytest.mark.parametrize("wrong", ["sorted", "left over"])
def test_another_files_mask_is_refused_but_to_a_stored_run(tmp_path, wrong):
    files, masks = shards(tmp_path), sorted(map(str, tmp_path.glob("*.mask.npy")))
    if wrong == "left over":
        files, masks = [str(tmp_path / "part-2.npy")], masks[:1]
    data = from_record({"files": files, "mask": masks, "seq": 12}, 16)[0]
    data.seal()
    assert data.read(np.array([1 if wrong == "sorted" else 0]))["mask"].argmax() != 1
    table = {"kind": "llama", "dim": 8, "layers": 1, "heads": 2, "ffn": 8, "vocab": 16}
    model = samebits.models.from_table(table, tmp_path)[0]
    with pytest.raises(Refused, match="belongs to other tokens"):
        samebits.train_reference(samebits.Job(model, data, samebits.Train(1, 2)), tmp_path / "run")


def test_a_mixtures_held_out_file_has_the_type_of_the_data_table(tmp_path):
    for name, dtype in {"old": "<u2", "web": "<u4", "val": "<u4"}.items():
        np.arange(1, 34, dtype=dtype).tofile(tmp_path / f"{name}.bin")
    sources = {
        "books": {"files": "old.bin", "dtype": "uint16", "weight": 1},
        "web": {"files": "web.bin", "dtype": "uint32", "weight": 1},
    }
    table = {"sources": sources, "held_out": "val.bin", "seq": 8}
    held_out = from_table(table | {"dtype": "uint32"}, tmp_path, 64)[1]
    held_out.seal()
    assert held_out.read(np.arange(1))["inputs"].tolist() == [list(range(1, 9))]
    with pytest.raises(Refused, match=r"val\.bin has no header"):
        from_table(table, tmp_path, 64)


@pytest.mark.parametrize("key", ["arguments", "parameters", "args", "input", "kwargs"])
def test_a_calls_arguments_are_kept_or_refused(key):
    call = {"name": "weather", "id": "1", key: {"city": "Paris"}}
    given = Chat([{"role": "assistant", "tool_calls": [call]}])
    if key == "kwargs":
        with pytest.raises(Refused, match="kwargs"):
            normalised(given)
    else:
        (kept,) = normalised(given).messages[0]["tool_calls"]
        assert kept["function"]["arguments"] == {"city": "Paris"}


def test_a_list_that_sorts_suffixed_masks_otherwise_is_refused(tmp_path):
    files = shards(tmp_path, "masks/part-{}_mask.npy")
    masks = sorted(map(str, tmp_path.glob("masks/*")))
    with pytest.raises(Refused, match="belongs to other"):
        require_sound_files([samebits.Tokens(files, mask=masks, seq=12, vocab=16)])


def test_the_config_of_a_stored_run_is_spared_the_checks_of_new_data(tmp_path):
    (tmp_path / "a.txt").write_text("some words " * 99)
    (empty := tmp_path / "b.txt.gz").write_bytes(gzip.compress(b""))
    (path := tmp_path / "job.toml").write_text(
        'model = {kind = "llama", dim = 8, layers = 1, heads = 2, ffn = 8, vocab = 256}\n'
        'data = {kind = "text", files = "[ab].txt*", seq = 8}\ntrain = {steps = 2, batch = 2}'
    )
    samebits.train_reference(path, tmp_path / "run", until=1)
    empty.write_bytes(b"")  # as an earlier release took it
    assert samebits.train_reference(path, tmp_path / "run").step == 2
    with pytest.raises(Refused, match="has no bytes"):
        samebits.train_reference(path, tmp_path / "new")


def test_masks_in_several_folders_go_to_their_own_shards(tmp_path):
    names = [f"{language}/part-{number}" for language in ("de", "en") for number in (1, 2, 10)]
    for place, name in enumerate(names, 1):
        files = {
            f"tokens/{name}.npy": np.full(9, place),
            f"masks/{name}_mask.npy": np.arange(9) == place,
        }
        for path, values in files.items():
            (tmp_path / path).parent.mkdir(parents=True, exist_ok=True)
            np.save(tmp_path / path, values[None])
    data = from_table({"files": "tokens/*/*", "mask": "masks/*/*", "seq": 8}, tmp_path, 9)[0]
    rows = data.read(np.arange(6))
    assert (rows["mask"].argmax(1) + 1).tolist() == rows["inputs"][:, 0].tolist()
