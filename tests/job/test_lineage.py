"""A run that starts from another's weights, or forks it, has the same model."""

import json
import shutil
from unittest.mock import patch

import numpy as np
import pytest
from msgspec.structs import replace

import samebits
from samebits import Job, Refused, Train, nn
from samebits.compat.old_graphs import by_the_first_rules
from samebits.data import hub
from samebits.data.text.tokenizer import load_tokenizer
from samebits.errors import Unavailable
from samebits.inference.lengths import context_length
from samebits.models.llama import Llama, LlamaConfig
from samebits.nn.purity import Watch
from samebits.store.log.run_log import RunLog
from tests.data.tokenizers import byte_level
from tests.interop.export.test_exported_folders import MODELS, trained
from tests.job.begun import assert_only_resumes
from tests.jobs import without
from tests.models.folders import edit_config

IDS = np.arange(36).reshape(4, 9)
ROWS = {"inputs": IDS[:, :-1], "targets": IDS[:, 1:]}


class Policy(nn.Module):
    def __init__(self, lm=None):
        self.lm = lm or Llama(LlamaConfig(dim=32, layers=1, heads=2, ffn=32, vocab=409))

    def forward(self, batch):
        return nn.cross_entropy(self.lm.logits(batch["inputs"]), batch["targets"])


@pytest.fixture
def home(tmp_path):
    """It has a run from scratch, its export as a `base` with 512 positions, and a `tuned` run."""
    byte_level(tmp_path / "tokenizer")
    samebits.export(trained(tmp_path, "llama", "tokenizer"), tmp_path / "base")
    edit_config(tmp_path / "base", max_position_embeddings=512)
    trained(tmp_path, "tuned")
    return tmp_path


def exported_length(run):
    samebits.export(run, out := run.with_name("out"))
    return json.loads((out / "config.json").read_text())["max_position_embeddings"]


@pytest.mark.parametrize("source", ["run", "export", "adapter", "dict"])
def test_the_tokenizer_and_the_context_length_come_with_the_weights(home, source):
    lm, published = samebits.pretrained(home / "base")
    model, weights = Policy(), home / ("tuned" if source == "run" else source)
    if source == "export":
        samebits.export(home / "tuned", weights)
    if source == "adapter":
        job = Job(lm, ROWS, Train(1, 4), weights=published, lora=samebits.LoRA())
        samebits.train_reference(job, home / "lora")
        samebits.export(home / "lora", weights, adapter=True)
    if source == "dict":
        model, weights = Policy(lm), samebits.state_dict(home / "tuned")
    samebits.train_reference(Job(model, ROWS, Train(1, 4), weights=weights), home / "next")
    assert samebits.load(home / "next").tokenizer.stops == {0}
    assert exported_length(home / "next") == 512


def test_a_fork_has_them_too(home):
    samebits.train_reference(Job(Policy(), ROWS, Train(1, 4), weights=home / "tuned"), home / "a")
    samebits.fork(home / "a", Job(Policy(), ROWS, Train(2, 4)), home / "fork")
    assert samebits.load(home / "fork").tokenizer.stops == {0}
    assert exported_length(home / "fork") == 512


def test_the_context_length_needs_no_base_model(home):
    shutil.rmtree(home / "base")
    assert context_length(samebits.load(home / "tuned").trained) == 512


def test_generation_does_not_pass_the_end_tokens_of_a_lost_tokenizer(home):
    shutil.rmtree(home / "base")
    model = samebits.load(home / "tuned")
    with pytest.raises(Refused, match="end tokens"):
        model.generate([[5]], max_tokens=2)
    assert len(model.generate([[5]], max_tokens=2, stop=[])[0].tokens) == 2


def test_text_is_not_read_as_bytes_by_default_for_weights_of_another_tokenizer(home):
    data = '[data]\nkind = "text"\nfiles = "a.jsonl"\nseq = 16\n[train]\nsteps = 1\nbatch = 4\n'
    (home / "next.toml").write_text(f'[model]\n{MODELS["llama"]}weights = "llama"\n{data}')
    with pytest.raises(Refused, match=r"Set data\.tokenizer"):
        samebits.train_reference(home / "next.toml", home / "next")


def test_a_llama_is_found_in_any_wrapper_or_none(home):
    embedding = samebits.state_dict(home / "llama")["embed.weight"]
    samebits.train_reference(Job(Policy(), ROWS, Train(1, 4), weights=home / "llama"), home / "a")
    np.testing.assert_array_equal(samebits.state_dict(home / "a", 0)["lm.embed.weight"], embedding)
    job = Job(Policy().lm, ROWS, Train(1, 4), weights=home / "a")
    assert all(info.name in job.weights for info in job.graph.parameters)


def test_a_misnamed_tensor_is_refused(home):
    weights = samebits.state_dict(home / "llama")
    weights["final_norm.weight"] = weights.pop("norm.weight")
    job = Job(Policy().lm, ROWS, Train(2, 4), weights=weights)
    assert_only_resumes(job, home / "run", r"lack norm\.weight, and have an unused final_norm")
    samebits.fork(home / "run", job, home / "fork", step=1)
    del weights["final_norm.weight"]  # as the refusal advises
    samebits.train_reference(Job(Policy().lm, ROWS, Train(2, 4), weights=weights), home / "anew")
    assert RunLog.open(home / "anew").sources().tokenizer


def test_a_forward_that_opens_a_file_is_refused_but_its_earlier_run_resumes(tmp_path):
    (path := tmp_path / "scale").write_text("2")

    class Scaled(Policy):
        def forward(self, batch):
            return super().forward(batch) * float(path.read_text())

    with patch.object(Watch, "_require_no_outside_reads"):  # as in release 0.5.0
        samebits.train_reference(Job(Scaled(), ROWS, Train(2, 4)), run := tmp_path / "run", until=1)
    with pytest.raises(Refused, match="opens a file"):
        Job(Scaled(), ROWS, Train(2, 4))
    assert samebits.train_reference(samebits.stored_job(run, ROWS), run).step == 2
    assert samebits.replay(run, data=ROWS, plain=True).equal == 2


def test_a_run_without_a_checkpoint_gives_no_weights(tmp_path):
    feed = samebits.Feed(lambda *_: 1 / 0, ROWS)
    with pytest.raises(samebits.SamebitsError, match="ZeroDivisionError"):
        samebits.train_reference(Job(Policy(), feed, Train(1, 4)), tmp_path)
    with pytest.raises(Refused, match="has no checkpoint"):
        Job(Policy(), ROWS, Train(1, 4), weights=tmp_path)
    Job(Policy(), ROWS, Train(1, 4), weights=samebits.state_dict(tmp_path, 0))


def test_a_loaded_model_evaluates_after_its_run_has_moved(home):
    model, loss = samebits.load(home / "tuned"), samebits.load(home / "tuned").evaluate().loss
    (home / "tuned").rename(home / "archived")
    assert model.evaluate().loss == loss


def with_a_template(home, name):
    (shutil.copytree(home / "base", home / name) / "chat_template.jinja").write_text("{{ 7 }}")
    return home / name


def exported_template(run):
    samebits.export(run, out := run.with_name("out"))
    return (out / "chat_template.jinja").read_text()


@pytest.mark.parametrize("source", ["first", "export"])
def test_a_config_takes_the_tokenizer_of_its_weights_and_not_of_their_base(
    home, source, monkeypatch
):
    monkeypatch.setitem(MODELS, "first", MODELS["tuned"])
    monkeypatch.setitem(MODELS, "second", f'{MODELS["tuned"]}weights = "{source}"\n')
    samebits.export(trained(home, "first", with_a_template(home, "chat")), home / "export")
    trained(home, "second")
    assert exported_template(trained(home, "second")) == "{{ 7 }}"  # The config resumes it too.


def test_published_weights_bring_their_tokenizer_to_another_published_model(home):
    _, weights = samebits.pretrained(with_a_template(home, "chat"))
    job = Job(samebits.pretrained(home / "base")[0], ROWS, Train(1, 4), weights=weights)
    samebits.train_reference(job, home / "run")
    assert exported_template(home / "run") == "{{ 7 }}"


def test_a_run_needs_no_export_for_a_tokenizer_that_its_base_has(home, monkeypatch):
    samebits.export(home / "tuned", home / "export")
    (home / "export" / "special_tokens_map.json").write_text("{}")
    monkeypatch.setitem(MODELS, "second", f'{MODELS["tuned"]}weights = "export"\n')
    trained(home, "second")
    job = Job(samebits.pretrained(home / "base")[0], ROWS, Train(1, 4), weights=home / "export")
    samebits.train_reference(job, home / "run")
    shutil.rmtree(home / "export")
    for run in home / "run", trained(home, "second"):
        assert samebits.load(run).tokenizer.stops == {0}


@pytest.mark.parametrize("way", ["set", "later set", "amend", "fork"])
def test_no_other_text_is_read_as_bytes_beside_an_inherited_tokenizer(home, way):
    np.save(home / "tokens.npy", np.arange(400) % 50)
    (other := home / "b.txt").write_text("the type " * 200)
    data = '[data]\nfiles = "tokens.npy"\nseq = 16\n[train]\nsteps = 2\nbatch = 4'
    (path := home / "next.toml").write_text(f'[model]\n{MODELS["llama"]}weights = "llama"\n{data}')
    run, text = home / "next", {"data.kind": "text", "data.files": str(other)}
    held_out = {"held_out.a.kind": "text", "held_out.a.files": str(other)}
    if way != "set":
        samebits.train_reference(path, run, until=1)

    def take_text(keys):
        if way == "amend":
            return samebits.amend(run, text | keys)
        if way == "fork":
            path.write_text(f"[model]\n{MODELS['llama']}{data}")
            return samebits.fork(run, path, home / "fork", overrides=text | keys)
        return samebits.train_reference(path, run, overrides=held_out | keys)

    with pytest.raises(Refused, match="by default text is read as bytes"):
        take_text({})
    take_text({"data.tokenizer": str(home / "tokenizer")})


@pytest.mark.parametrize("source", ["first", "adapter"])
def test_a_config_asks_for_a_tokenizer_that_has_changed_or_is_unknown(home, source, monkeypatch):
    model = f"{MODELS['tuned']}vocab = 411\n"
    monkeypatch.setitem(MODELS, "first", f"{model}[lora]\nrank = 2\n")
    monkeypatch.setitem(MODELS, "second", f'{model}weights = "{source}"\n')
    first = trained(home, "first", chat := with_a_template(home, "chat"))
    samebits.export(first, home / "adapter", adapter=True)
    (chat / "chat_template.jinja").write_text("{{ 8 }}")
    with pytest.raises(Refused, match=r"Set data\.tokenizer to the one"):
        trained(home, "second")
    trained(home, "second", chat)


def test_an_export_that_only_pads_otherwise_hands_that_on(home):
    samebits.export(home / "tuned", home / "export")
    path = home / "export" / "tokenizer_config.json"
    path.write_text(json.dumps(json.loads(path.read_text()) | {"padding_side": "left"}))
    job = Job(samebits.pretrained(home / "base")[0], ROWS, Train(1, 4), weights=home / "export")
    samebits.train_reference(job, home / "run")
    samebits.export(home / "run", home / "out")
    assert json.loads((home / "out" / path.name).read_text()).get("padding_side") == "left"


@pytest.mark.slow
def test_an_adapter_hands_on_a_longer_context(home):
    edit_config(home / "base", max_position_embeddings=4)
    model, weights = samebits.pretrained(home / "base")
    job = Job(model, ROWS, Train(1, 4), weights=weights, lora=samebits.LoRA())
    samebits.train_reference(job, home / "lora")
    samebits.export(home / "lora", home / "adapter", adapter=True)
    short = {name: values[:, :4] for name, values in ROWS.items()}
    samebits.train_reference(Job(model, short, Train(1, 4), weights=home / "adapter"), home / "run")
    assert exported_length(home / "run") == 8


def test_a_state_dict_brings_its_runs_tokenizer(home, monkeypatch):
    monkeypatch.setitem(MODELS, "first", MODELS["tuned"])
    weights = samebits.state_dict(trained(home, "first", chat := with_a_template(home, "chat")))
    job = Job(samebits.pretrained(home / "base")[0], ROWS, Train(1, 4), weights=weights)
    assert job.sources.tokenizer["source"] == str(chat)


@pytest.mark.parametrize("by_a_script", [False, True])
def test_a_forks_config_that_names_no_tokenizer_gets_its_parents(home, monkeypatch, by_a_script):
    monkeypatch.setitem(MODELS, "first", MODELS["tuned"])
    parent = trained(home, "first", chat := with_a_template(home, "chat"))
    if by_a_script:
        job = Job(samebits.pretrained(home / "base")[0], ROWS, Train(1, 4), weights=parent)
        samebits.train_reference(job, parent := home / "second")
    longer = {"overrides": ["train.steps=9"], "reshuffle": True}
    samebits.fork(parent, home / "tuned.toml", home / "fork", **longer)
    assert RunLog.open(home / "fork").sources().data["tokenizer"] == str(chat)


def test_so_does_the_fork_of_a_run_whose_data_has_no_tokenizer(home, monkeypatch):
    monkeypatch.setitem(MODELS, "first", MODELS["tuned"])
    first = trained(home, "first", chat := with_a_template(home, "chat"))
    keys = {"model.weights": str(first), "data": {"kind": "zipf", "seq": 8}}
    samebits.train_reference(home / "tuned.toml", home / "second", overrides=keys)
    longer = {"overrides": ["train.steps=9"], "reshuffle": True}
    samebits.fork(home / "second", home / "tuned.toml", home / "fork", **longer)
    assert RunLog.open(home / "fork").sources().data["tokenizer"] == str(chat)


@pytest.mark.slow
def test_a_moved_tokenizer_that_came_with_the_weights_is_asked_for(home, monkeypatch):
    monkeypatch.setitem(MODELS, "first", MODELS["tuned"])
    keys = {"model.weights": str(trained(home, "first", chat := with_a_template(home, "chat")))}
    samebits.train_reference(home / "tuned.toml", home / "second", until=1, overrides=keys)
    moved = {"data.tokenizer": str(chat.rename(home / "moved"))}
    with pytest.raises(Refused, match="Give its new place"):
        samebits.train_reference(home / "tuned.toml", home / "second", overrides=keys)
    samebits.train_reference(home / "tuned.toml", home / "second", overrides=keys | moved)


def test_a_restart_cannot_add_a_tokenizer_that_its_base_lacked(home):
    (home / "base/tokenizer.json").unlink()
    np.save(home / "ids.npy", np.arange(400))
    keys, run = {"data": {"files": str(home / "ids.npy"), "seq": 8}}, home / "second"
    samebits.train_reference(home / "tuned.toml", run, until=1, overrides=keys)
    keys["data"]["tokenizer"] = str(home / "tokenizer")
    with pytest.raises(Refused, match="samebits amend"):
        samebits.train_reference(home / "tuned.toml", run, overrides=keys)
    samebits.amend(run, {"data.tokenizer": keys["data"]["tokenizer"]})
    samebits.train_reference(home / "tuned.toml", run, overrides=keys)


@pytest.mark.slow
def test_a_tokenizer_that_was_saved_alone_generates_as_its_model(home, monkeypatch):
    own = shutil.copytree(home / "tokenizer", home / "own")
    backend = load_tokenizer(own).backend
    backend.add_special_tokens(["<turn>"])
    backend.save(str(home / "base" / "tokenizer.json"))
    backend.add_special_tokens(["<sep>"])
    backend.save(str(own / "tokenizer.json"))
    turn = backend.token_to_id("<turn>")
    keys = {"eos_token_id": [turn, turn + 1], "repetition_penalty": 1.5}  # It has no <sep>.
    (home / "base" / "generation_config.json").write_text(json.dumps(keys))
    monkeypatch.setitem(MODELS, "more", f"{MODELS['tuned']}vocab = 410\n")
    model = Llama(samebits.pretrained(home / "base", vocab=410)[0].config)
    second = Job(model, ROWS, Train(1, 4), weights=trained(home, "more", own))
    samebits.train_reference(second, run := home / "second")
    samebits.export(run, home / "out")
    found = json.loads((home / "out" / "generation_config.json").read_text())
    assert (set(found["eos_token_id"]), found["repetition_penalty"]) == ({0, turn}, 1.5)
    texts = samebits.load(run, threads=1).generate([[5]] * 32, max_tokens=300, temperature=9.0)
    assert {text.sampled[-1] for text in texts if text.stopped} == {0, turn}


def test_token_files_take_no_tokenizer_that_has_changed(home, monkeypatch):
    monkeypatch.setitem(MODELS, "first", MODELS["tuned"])
    trained(home, "first", chat := with_a_template(home, "chat"))
    (chat / "chat_template.jinja").write_text("{{ 8 }}")
    np.save(home / "ids.npy", IDS.ravel())
    rest = 'weights = "first"\n[data]\nfiles = "ids.npy"\nseq = 8\n[train]\nsteps = 1\nbatch = 2'
    (home / "second.toml").write_text(f"[model]\n{MODELS['tuned']}{rest}")
    with pytest.raises(Refused, match="has changed"):
        samebits.train_reference(home / "second.toml", home / "second")


def test_a_fork_adapts_the_layers_that_its_patterns_meant_for_its_parent(tmp_path):
    def job(layers):
        return Job(Policy(), ROWS, Train(2, 4), lora=samebits.LoRA(layers=layers))

    earlier, now = by_the_first_rules(job(["up"])), job(["up", "down"])
    earlier = earlier.with_spec(replace(earlier.spec, lora=now.spec.lora))
    samebits.train_reference(earlier, tmp_path / "run", until=1)
    samebits.fork(tmp_path / "run", now, tmp_path / "fork")
    assert samebits.train_reference(now, tmp_path / "fork").step == 2
    with pytest.raises(Refused, match="has no parameter"):
        samebits.fork(tmp_path / "run", job(["up", "gate"]), tmp_path / "other")


def test_a_config_forks_a_scripts_run_whose_base_has_moved(home):
    model, weights = samebits.pretrained(shutil.copytree(home / "base", home / "old"))
    samebits.train_reference(Job(model, ROWS, Train(1, 4), weights=weights), home / "run")
    shutil.rmtree(home / "old")
    longer = {"overrides": ["train.steps=9"], "reshuffle": True}
    samebits.fork(home / "run", home / "tuned.toml", home / "fork", **longer)
    assert samebits.load(home / "fork").tokenizer.stops == {0}


def test_an_earlier_runs_weights_need_no_hub(home, monkeypatch):
    def fetch(*_):
        raise Unavailable("The hub is down.")

    model, weights = samebits.pretrained(home / "base")
    job = Job(model, ROWS, Train(1, 4), weights=weights)
    assert job.sources.context_length
    job.sources = without(job.sources, "context_length")
    samebits.train_reference(job, home / "run")
    monkeypatch.setattr(hub, "fetch", fetch)
    arrays = samebits.state_dict(home / "run")
    with pytest.warns(match="context length is left out"):
        Job(Policy(), ROWS, Train(1, 4), weights=arrays)


def test_a_tokenizer_that_only_the_export_names_gets_the_models_options(home):
    (home / "base" / "generation_config.json").write_text('{"top_k": 3}')
    model, weights = samebits.pretrained(home / "base")
    samebits.train_reference(Job(model, ROWS, Train(1, 4), weights=weights), home / "run")
    samebits.export(home / "run", home / "out", tokenizer=home / "tokenizer")
    assert json.loads((home / "out" / "generation_config.json").read_text())["top_k"] == 3
