"""What goes beside the weights of an export, and what an export may replace."""

import pytest

import samebits
from samebits import export
from samebits import job as jobs
from samebits.data.text.tokenizer import load_tokenizer
from samebits.errors import Refused
from samebits.store import open_store
from samebits.store.log.run_log import RunLog
from tests import needs
from tests.data.tokenizers import (
    SAMPLES,
    auto,
    byte_level,
    configure,
    sentence_piece,
    start_token,
    tokens,
)
from tests.inference.runs import training_logits
from tests.interop.export.test_exporting import contents
from tests.models.folders import loaded, saved

SIZES = "dim = 32\nlayers = 1\nheads = 2\nffn = 32\nvocab = 409\n"
MODELS = {
    "llama": f'kind = "llama"\n{SIZES}',
    "biased": f'kind = "llama"\nqkv_bias = true\n{SIZES}',
    "gpt2": f'kind = "gpt2"\npositions = 32\n{SIZES}',
    "tuned": 'pretrained = "base"\n',
}


def trained(folder, model, tokenizer=None, steps=2):
    (folder / "a.jsonl").write_text('{"text": "the type"}\n' * 100)
    data = 'kind = "text"\nfiles = "a.jsonl"\nseq = 16\n'
    data += f'tokenizer = "{tokenizer}"\n' if tokenizer else ""
    rest = f"[train]\nsteps = {steps}\nbatch = 4\n[optimizer]\nlr = 0.01\n"
    (path := folder / f"{model}.toml").write_text(f"[model]\n{MODELS[model]}[data]\n{data}{rest}")
    samebits.train_reference(path, folder / model)
    return folder / model


@pytest.mark.slow
@pytest.mark.parametrize("make", [byte_level, sentence_piece, start_token])
@pytest.mark.parametrize("model", MODELS)
def test_transformers_tokenizes_computes_and_stops_as_the_run_did(tmp_path, make, model):
    make(tmp_path / "tokenizer")
    configure(tmp_path / "tokenizer", eos_token="</s>", additional_special_tokens=["<tool>"])
    if model == "tuned":
        saved(tmp_path / "base", "qwen2")
    run = trained(tmp_path, model, "tokenizer", steps=60)
    export(run, out := tmp_path / "out")
    before, after, network = auto(tmp_path / "tokenizer"), auto(out), loaded(out)
    for text in SAMPLES:
        assert after(text).input_ids == before(text).input_ids == tokens(load_tokenizer(out), text)
    prompt = after("the", return_tensors="pt").input_ids
    logits = network(prompt).logits[0].detach().numpy()
    assert training_logits(run, prompt[0].tolist()) == pytest.approx(logits, abs=1e-3)
    (ours,) = samebits.generate(out, "the", max_tokens=20, ranks=1)
    theirs = network.generate(prompt, max_new_tokens=20, do_sample=False)[0].tolist()
    assert theirs == [*ours.prompt, *ours.tokens, before.eos_token_id]
    if model == "tuned":
        assert network.config.max_position_embeddings == 128


@pytest.mark.parametrize("apart", [False, True])
def test_the_padding_token_is_the_tokenizers(tmp_path, apart):
    base = saved(tmp_path / "base", "llama3")
    byte_level(folder := tmp_path / "tokenizer" if apart else base)
    configure(folder, pad_token="<pad>")
    export(trained(tmp_path, "tuned", folder.name), out := tmp_path / "out")
    network = loaded(out)
    assert network.config.pad_token_id == network.generation_config.pad_token_id == 400
    assert auto(out).pad_token_id == 400


def test_a_qwen2_with_its_own_tokenizer_stays_one(tmp_path):
    byte_level(saved(tmp_path / "base", "qwen2"))
    export(trained(tmp_path, "tuned"), tmp_path / "out")
    assert loaded(tmp_path / "out").config.model_type == "qwen2"


def test_the_end_token_of_a_tokenizer_json_alone_is_named(tmp_path):
    start_token(tmp_path / "tokenizer")
    (tmp_path / "tokenizer/tokenizer_config.json").unlink()
    export(trained(tmp_path, "llama", "tokenizer/tokenizer.json"), out := tmp_path / "out")
    assert auto(out).eos_token_id == loaded(out).generation_config.eos_token_id == 1


def test_an_output_bias_that_is_not_zero_is_refused(tmp_path):
    export(trained(tmp_path, "biased"), out := tmp_path / "out")
    library = needs.module("safetensors.numpy")
    weights = library.load_file(out / "model.safetensors")
    weights["model.layers.0.self_attn.o_proj.bias"][-1] = 1
    library.save_file(weights, out / "model.safetensors")
    with pytest.raises(Refused, match=r"o_proj\.bias .* is not zero"):
        samebits.pretrained(out)


@pytest.mark.parametrize("target", ["base", "link", "tokenizer"])
def test_overwrite_never_replaces_what_the_run_needs(tmp_path, target):
    saved(tmp_path / "base", "llama3")
    byte_level(tmp_path / "tokenizer")
    (tmp_path / "link").symlink_to("base")
    run, before = trained(tmp_path, "tuned", "tokenizer"), contents(tmp_path / target)
    with pytest.raises(Refused, match=r"holds the run's (starting weights|tokenizer)"):
        export(run, tmp_path / target, overwrite=True)
    assert contents(tmp_path / target) == before


def test_overwrite_leaves_nothing_of_the_earlier_model_and_all_else(tmp_path):
    out = saved(tmp_path / "out", "llama3", shard="50KB")
    byte_level(out)
    (out / "chat_template.jinja").write_text("old")
    (out / "notes.txt").write_text("mine")
    run = trained(tmp_path, "llama")
    assert "chat_template.jinja" in export(run, out, overwrite=True).notes[-1]
    export(run, tmp_path / "fresh")
    assert contents(out) == contents(tmp_path / "fresh") | {"notes.txt": b"mine"}


@pytest.mark.parametrize("model", ["gpt2", "tuned"])
def test_the_weights_before_step_1_come_from_a_run_or_its_config(tmp_path, model):
    byte_level(saved(tmp_path / "base", "llama3"))
    run, path = trained(tmp_path, model), tmp_path / f"{model}.toml"
    samebits.train_reference(path, tmp_path / "still", overrides=["optimizer.lr=0"])
    export(tmp_path / "still", tmp_path / "expected")
    job, _ = jobs.load(path)
    RunLog(open_store(tmp_path / "begun")).start(job.spec.encode(), job.sources)
    for number, (source, step) in enumerate([(run, 0), (path, None), (tmp_path / "begun", None)]):
        assert export(source, tmp_path / str(number), step=step).step == 0
        found, expected = contents(tmp_path / str(number)), contents(tmp_path / "expected")
        assert found.pop("samebits.json")["steps"] == [{"step": 0, "digest": ""}]
        assert found | {"samebits.json": expected["samebits.json"]} == expected
