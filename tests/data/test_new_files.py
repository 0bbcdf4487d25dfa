"""Token files that would be misread are refused for a new run, and never for one that has begun."""

import json
import re
import shutil
import struct
from pathlib import Path

import numpy as np
import pytest

import samebits
from samebits import Refused
from samebits.data.text.tokenizer import load_tokenizer, mark_of
from samebits.job import load
from samebits.store import open_store
from samebits.store.log.run_log import RunLog
from tests.data import tokenizers
from tests.data.text.test_turns import chat
from tests.history.test_held_out_apart import config, files, job, tokens  # noqa: F401


def require_only_new_runs_refused(made, cause):
    with pytest.raises(Refused, match=cause):
        samebits.train_reference(made, "new")
    RunLog(open_store("old")).start(made.spec.encode(), made.sources)
    assert samebits.train_reference(made, "old", until=1).step == 1


def saved(name, values):
    Path(name).parent.mkdir(exist_ok=True)
    np.save(name, values)
    return name


def drawn(seed, shape):
    return np.random.default_rng(seed).integers(2, 256, shape)


def pairs(out, question="Q", seq=8):
    lines = (json.dumps({"prompt": question, "text": str(n)}) for n in range(8))
    Path("pairs.jsonl").write_text("\n".join(lines))
    return samebits.prepare("pairs.jsonl", out, prompt_field="prompt", seq=seq)


@pytest.mark.parametrize("name", ["masks/part-{}.npy", "masks/{}.npy", "parts/mask_{}.npy"])
def test_shards_never_get_the_masks_of_others(name):
    for number in range(4):
        saved(f"parts/part-{number}.npy", shard := drawn(number, (4, 9)))
        saved(name.format(number), shard > 99)
    own = tokens("parts/part-[23].npy", mask=name.format("[23]"))
    samebits.train_reference(job(own), "own", until=1)
    others = tokens("parts/part-[23].npy", mask=name.format("[01]"))
    require_only_new_runs_refused(job(others), "belongs to other tokens")


def test_a_file_never_gets_the_mask_of_its_neighbour():
    for seed, name in enumerate(["train", "valid"]):
        saved(f"parts/{name}.npy", shard := drawn(seed, (4, 9)))
        saved(f"masks/{name}.npy", shard > 99)
    made = job(tokens("parts/train.npy", mask="masks/valid.npy"))
    require_only_new_runs_refused(made, "belongs to other tokens")


def test_prepared_tokens_know_their_mask_under_any_name():
    one, two = pairs("one.npy"), pairs("two.npy", "QQ")
    one.path.rename("x.npy"), one.mask.rename("y.npy"), two.mask.rename("z.npy")
    samebits.train_reference(job(tokens("x.npy", mask="y.npy")), "own", until=1)
    require_only_new_runs_refused(job(tokens("x.npy", mask="z.npy")), "belongs to other tokens")


@pytest.mark.parametrize("linked", [False, True])
def test_a_copy_or_a_link_does_not_lose_the_mask(linked):
    path = pairs("all/pairs.npy").path
    if linked:
        np.save(path, np.load(path))  # as release 0.5.0 wrote it
        Path("chosen.npy").symlink_to(path)
    else:
        shutil.copy(path, "chosen.npy")
    require_only_new_runs_refused(job(tokens("chosen.npy")), "no mask is set")
    with pytest.raises(Refused, match="no mask is set"):
        samebits.evaluate("old", "chosen.npy", ranks=1)


def test_files_that_appear_beside_a_runs_tokens_leave_it_alone():
    path = config('files = "a.npy", held_out = "b.npy"')
    named = {"held_out.other.files": "c.npy"}
    samebits.train_reference(path, "run", until=1, overrides=named)
    for name in "a.mask", "b.mask", "c.mask", "b.documents":
        np.save(f"{name}.npy", np.arange(400) > 9)
    assert samebits.train_reference(path, "run", until=2, overrides=named).step == 2
    assert samebits.train_reference(None, "run", until=3).step == 3
    assert samebits.replay("run", plain=True).ok
    samebits.fork("run", path, "fork", overrides=named)


@pytest.mark.parametrize("text", ["404: Not Found", '{"error":"gone"}', "ab" * 32, ""])
@pytest.mark.parametrize("held_out", [False, True])
def test_a_failed_download_is_not_tokens(text, held_out):
    np.load("a.npy").tofile("a.bin")
    Path("b.bin").write_text(text)
    shards = samebits.Tokens("*.bin", seq=8, vocab=2**15, dtype="uint16")
    made = job(tokens("c.npy"), held_out=shards) if held_out else job(shards)
    with pytest.raises(Refused, match=r"b\.bin (holds the text|has no bytes)"):
        samebits.train_reference(made, "run")


@pytest.mark.slow
def test_both_halves_of_a_megatron_pair_are_never_read_twice():
    drawn(0, 97).astype("<u2").tofile("m.bin")
    index = struct.pack("<9sQBQQiqqq", b"MMIDIDX\0\0", 1, 8, 1, 2, 97, 0, 0, 1)
    Path("m.idx").write_bytes(index)
    require_only_new_runs_refused(job(tokens(["m.bin", "m.idx"])), "read twice")
    assert samebits.evaluate("old", ["m.bin", "m.idx"], ranks=1).tokens == 96


@pytest.mark.parametrize(
    ("row", "mask", "cause"),
    [
        ([1, 5, 6, 7, 1, 0, 0, 0, 0], "011110000", "cut each start off"),
        ([4, 5, 6, 1, 4, 7, 8, 1, 0], "000001110", "hide each from its answer"),
        ([4, 5, 6, 1, 4, 7, 8, 1, 1], "001100110", None),
        ([1, 1, 1, 1, 4, 7, 8, 9, 1], "000001111", None),
    ],
)
def test_no_token_parts_a_text_from_its_start_or_its_prompt(row, mask, cause):
    mask = saved("m.npy", np.tile(list(map(int, mask)), (4, 1)))
    made = job(tokens(saved("t.npy", np.tile(row, (4, 1))), mask=mask, documents=1))
    if cause:
        require_only_new_runs_refused(made, cause)
    else:
        assert samebits.train_reference(made, "run", until=1).step == 1


def test_nor_in_a_later_file_whose_prompts_are_longer_than_a_row():
    saved("t1.npy", np.tile([5] * 19 + [1], 4))
    saved("t2.npy", np.tile([6] * 19 + [1], 4))
    saved("m1.npy", np.ones(80, bool))
    saved("m2.npy", np.arange(80) % 40 >= 20)
    made = job(tokens("t?.npy", mask="m?.npy", documents=1))
    require_only_new_runs_refused(made, r"prompts in .*t2\.npy")


@pytest.mark.slow
def test_an_answer_is_scored_with_its_question_by_a_run_that_cuts_at_a_token():
    tokenizers.byte_level(Path("tok"))
    Path("tok/chat_template.jinja").write_text(tokenizers.CHAT)
    path = config('kind = "text", files = "a.txt", tokenizer = "tok", documents = 0')
    samebits.train_reference(path, "run", until=1, overrides={"model.vocab": 400, "data.seq": 64})
    losses = set()
    for question in "1", "2":
        Path("chat.jsonl").write_text(json.dumps({"messages": chat(question, "Green.")}))
        losses.add(samebits.evaluate("run", "chat.jsonl", field="messages", ranks=1).loss)
    assert len(losses) == 2


@pytest.mark.parametrize("documents", ["0", "false"])
def test_chats_are_scored_as_if_prepared_one_to_a_row(documents):
    tokenizers.byte_level(Path("tok"))
    Path("tok/chat_template.jinja").write_text(tokenizers.CHAT)
    path = config(f'kind = "text", files = "a.txt", tokenizer = "tok", documents = {documents}')
    samebits.train_reference(path, "run", until=1, overrides={"model.vocab": 400, "data.seq": 64})
    lines = (json.dumps({"messages": chat("Why? " * count, "Green.")}) for count in (4, 5, 6))
    Path("c.jsonl").write_text("\n".join(lines))
    options = {"tokenizer": "tok", "field": "messages", "seq": 64, "pack": documents == "0"}
    rows = samebits.prepare("c.jsonl", "rows.npy", **options)
    with samebits.load("run") as model:
        prepared = model.evaluate(rows.path, mask=rows.mask)
        assert model.evaluate("c.jsonl", field="messages").loss == prepared.loss
        assert model.evaluate("c.jsonl", field="messages", seq=7).tokens == prepared.tokens


@pytest.mark.slow
def test_a_restart_with_another_tokenizer_needs_an_amendment():
    tokenizers.byte_level(Path("first"))
    shutil.copytree("first", "copy")
    shutil.copytree("first", "chat")
    Path("chat/chat_template.jinja").write_text(tokenizers.CHAT)

    def train(until, tokenizer):
        path = config(f'files = "a.npy", tokenizer = "./{tokenizer}"')
        samebits.train_reference(path, "run", until=until, overrides={"model.vocab": 400})

    train(1, "first")
    train(2, "copy")
    with pytest.raises(Refused, match="samebits amend"):
        train(3, "chat")
    samebits.amend("run", {"data.tokenizer": "./chat"})
    train(3, "chat")


def test_each_source_of_a_mixture_needs_a_target():
    short, cut = (tokens(x.path, mask=x.mask) for x in (pairs("s.npy"), pairs("l.npy", "Q" * 20)))
    samebits.train_reference(job(samebits.Mixture(a=(short, 1), b=(cut, 0))), "idle", until=1)
    made = job(samebits.Mixture(a=(short, 1), b=(cut, [(5, 1)])))
    require_only_new_runs_refused(made, "source b has no targets")


@pytest.mark.slow
def test_held_out_text_is_read_from_the_field_that_the_run_trains_on():
    for name, first in ("train", 0), ("valid", 500):
        lines = [json.dumps({"short": f"item {first + n}", "text": "LONG"}) for n in range(9)]
        Path(f"{name}.jsonl").write_text("\n".join(lines))
    path = config('kind = "text", files = "train.jsonl", field = "short", held_out = "valid.jsonl"')
    sets = {"same": "valid.jsonl", "plain": "a.txt"}
    keys = {f"held_out.{key}": {"kind": "text", "files": sets[key]} for key in sets}
    samebits.train_reference(path, "run", overrides=keys)
    logged = samebits.committed_steps("run")[-1].scalars()
    assert logged["eval/loss"] == logged["eval/same/loss"] != logged["eval/plain/loss"]
    assert samebits.evaluate("run", "valid.jsonl", ranks=1).loss == logged["eval/loss"]


@pytest.mark.parametrize(
    ("trained", "held_out"), [("all.npy", ["head.npy", "other.npy"]), ("head.npy", "all.npy")]
)
def test_a_head_is_not_held_out_among_more_tokens(trained, held_out):
    np.save("all.npy", corpus := drawn(0, 9000))
    np.save("head.npy", corpus[:2000])
    np.save("other.npy", drawn(1, 2100))
    made = job(tokens(trained), held_out=tokens(held_out))
    require_only_new_runs_refused(made, "begins with the same tokens")


@pytest.mark.parametrize("is_tail", [False, True])
def test_rows_that_are_split_off_are_not_trained_through_another_source(is_tail):
    whole = tokens(saved("all.npy", corpus := drawn(0, 8001)))
    part = tokens(saved("part.npy", corpus[-801:] if is_tail else corpus[:801]))
    split, other = (whole, part) if is_tail else (part, whole)
    rest, kept = samebits.hold_out(split, 20)
    made = job(samebits.Mixture(a=(rest, 1), b=(other, 1)), held_out=kept)
    require_only_new_runs_refused(made, "with the same tokens")


def test_a_part_of_mapped_arrays_is_known_in_memory():
    arrays = {"inputs": drawn(0, (20, 8)), "targets": drawn(1, (20, 8))}
    arrays["mask"] = np.ones((20, 8), bool)
    kept = samebits.hold_out({key: saved(f"{key}.npy", arrays[key]) for key in arrays}, 4)[1]
    with pytest.raises(Refused, match="rows of the same dataset"):
        samebits.train_reference(job(arrays, held_out=kept), "run")


@pytest.mark.parametrize(("name", "cause"), [("s2.npy", None), ("s00.npy", r"some of .*s1\.npy")])
def test_the_last_rows_of_an_added_shard_may_be_held_out(name, cause):
    for seed in 0, 1:
        saved(f"s{seed}.npy", drawn(seed, 4000))
    samebits.train_reference(config('files = "s*.npy", held_out = 8'), "run", until=1)
    saved(name, drawn(2, 4000))
    with pytest.raises(Refused, match=cause or "shuffles it anew"):
        samebits.amend("run", {"data.files": "s*.npy"})
    if not cause:
        samebits.amend("run", {"data.files": "s*.npy"}, reshuffle=True)
        assert samebits.train_reference(None, "run", until=2).step == 2


@pytest.mark.slow
@pytest.mark.parametrize(
    ("made_by", "cause", "seq"), [("bytes", "as bytes", None), ("other", "with another", 8)]
)
def test_a_model_never_gets_the_tokens_of_another_tokenizer(made_by, cause, seq):
    tokenizers.byte_level(Path("own"))
    tokenizers.sentence_piece(Path("other"))
    for name in made_by, "own":
        Path("a.jsonl").write_text(f'{{"text": "The type of {name} is known."}}\n' * 4)
        samebits.prepare("a.jsonl", f"{name}.npy", tokenizer=name, seq=seq)
    assert np.load("own.npy").max() > 255

    def job_of(name):
        mask = f', mask = "{name}.mask.npy"' if seq else ""
        data = f'kind = "tokens", tokenizer = "own", files = "{name}.npy"{mask}'
        return load(config(data), ["model.vocab=512"])[0]

    require_only_new_runs_refused(job_of(made_by), f"{made_by}.npy was prepared {cause}")
    with pytest.raises(Refused, match=f"prepared {cause}"):
        samebits.plan(job_of(made_by), hosts=1, cores=1, memory=8)
    samebits.train_reference(job_of("own"), "run", until=1)
    mask = f"{made_by}.mask.npy" if seq else None
    with pytest.raises(Refused, match=f"prepared {cause}"):
        samebits.evaluate("run", f"{made_by}.npy", mask=mask, ranks=1)
    assert samebits.evaluate("run", f"{made_by}.npy", mask=mask, tokenizer=made_by, ranks=1).loss


@pytest.mark.slow
def test_added_tokens_leave_a_tokenizers_mark_as_it_is():
    more = tokenizers.byte_level(Path("own"))
    more.add_tokens(["international", "<tool>"])
    more.save("more.json")
    marks = [mark_of(load_tokenizer(name)) for name in ("own", "more.json", "bytes")]
    assert marks[0] == marks[1] != marks[2]


@pytest.mark.slow
def test_an_exported_model_of_bytes_takes_the_files_that_it_was_trained_on():
    Path("a.txt").write_text("The type of each byte is known.\n" * 40)
    samebits.prepare("a.txt", "own.npy")
    data = 'kind = "tokens", tokenizer = "{}", files = "own.npy"'
    samebits.train_reference(load(config(data.format("bytes")))[0], "run", until=1)
    samebits.export("run", "exported")
    losses = [samebits.evaluate(x, "own.npy", seq=8, ranks=1).loss for x in ("run", "exported")]
    assert losses[0] == losses[1]
    assert samebits.train_reference(load(config(data.format("exported")))[0], "on", until=1).step


@pytest.mark.slow
def test_files_of_two_tokenizers_are_refused_although_the_job_names_none():
    tokenizers.byte_level(Path("own"))
    for name in "own", "bytes":
        Path("a.txt").write_text(f"The type of {name} is known.\n" * 40)
        samebits.prepare("a.txt", f"{name}.npy", tokenizer=name)
    mixed = config('kind = "tokens", files = ["own.npy", "bytes.npy"]')
    require_only_new_runs_refused(load(mixed, ["model.vocab=512"])[0], "different tokenizers")


@pytest.mark.slow
@pytest.mark.parametrize("way", ["eval", "restart", "amend", "fork", "weights"])
def test_a_run_that_names_no_tokenizer_knows_its_files_mark(way):
    tokenizers.byte_level(Path("own"))
    for number, name in enumerate(["train", "same", "other"]):
        lines = (json.dumps({"text": f"{name} {number}{x} " * 9}) for x in range(9))
        Path("a.jsonl").write_text("\n".join(lines))
        samebits.prepare("a.jsonl", f"{name}.npy", tokenizer="bytes" if name == "other" else "own")
    path, keys = config('files = "train.npy"'), {"model.vocab": 512}
    samebits.train_reference(path, "run", until=1, overrides=keys)

    def take(file):
        new = keys | {"data.files": file}
        if way == "eval":
            samebits.evaluate("run", file, ranks=1)
        elif way == "restart":
            samebits.train_reference(path, "run", until=2, overrides=keys | {"data.held_out": file})
        elif way == "amend":
            samebits.amend("run", {"data.files": file})
        elif way == "fork":
            samebits.fork("run", path, "child", overrides=new)
        else:
            samebits.train_reference(
                path, "next", until=1, overrides=new | {"model.weights": "run"}
            )

    with pytest.raises(Refused, match=r"other.npy .*prepared with (another|different) tokenizer"):
        take("other.npy")
    take("same.npy")


@pytest.fixture
def marked_run():
    tokenizers.byte_level(Path("own"))
    Path("a.jsonl").write_text("\n".join(json.dumps({"text": f"Text {x} " * 9}) for x in range(9)))
    samebits.prepare("a.jsonl", "train.npy", tokenizer="own")
    path = config('files = "train.npy"')
    samebits.train_reference(path, "run", until=1, overrides={"model.vocab": 512})


@pytest.mark.slow
def test_a_run_with_only_a_mark_evaluates_a_table_of_tokens(marked_run):
    Path("ids.jsonl").write_text(json.dumps({"input_ids": list(range(300, 340))}))
    assert samebits.evaluate("run", "ids.jsonl", field="input_ids", ranks=1).loss > 0


@pytest.mark.slow
def test_text_is_not_read_as_bytes_for_weights_with_another_mark(marked_run):
    path = config('kind = "text", files = "a.jsonl"')
    keys = {"model.vocab": 512, "model.weights": "run"}
    with pytest.raises(Refused, match="by default text is read as bytes"):
        samebits.train_reference(path, "next", until=1, overrides=keys)
    samebits.train_reference(path, "next", until=1, overrides=keys | {"data.tokenizer": "own"})


@pytest.mark.slow
def test_an_export_knows_its_runs_mark(marked_run):
    samebits.export("run", "out")
    samebits.prepare("a.jsonl", "other.npy")
    with pytest.raises(Refused, match="another tokenizer"):
        samebits.evaluate("out", "other.npy", seq=8, ranks=1)
    assert samebits.evaluate("out", "train.npy", seq=8, ranks=1).loss > 0


@pytest.mark.slow
@pytest.mark.parametrize("start", ["out", "out/model.safetensors", "pretrained"])
def test_so_does_a_run_that_begins_from_it(marked_run, start):
    def take(name):
        path, keys = config(f'files = "{name}"'), {"model.vocab": 512, "model.weights": start}
        if start == "pretrained":
            text = re.sub(
                r"(?m)^model = .*", 'model = {pretrained = "out"}', Path(path).read_text()
            )
            Path(path).write_text(text)
            keys = {}
        samebits.train_reference(path, "next", until=1, overrides=keys)

    samebits.export("run", "out")
    samebits.prepare("a.jsonl", "other.npy")
    with pytest.raises(Refused, match="another tokenizer"):
        take("other.npy")
    take("train.npy")
