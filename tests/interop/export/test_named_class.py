"""Where an export can't be compared with transformers, or differs, the user names the class."""

import sys

import numpy as np
import pytest
from click.testing import CliRunner

import samebits
from samebits.audit.facts import gather
from samebits.cli.export import command
from tests.interop.export.modules import DATA, IDS, config_of, llama, logits_of, train, transformers
from tests.interop.pytorch.modules import small, torch
from tests.interop.pytorch.test_check import job_of
from tests.jobs import without
from tests.models.folders import edit_config, saved

STOCK = "transformers.LlamaForCausalLM"


@pytest.fixture(scope="module")
def run(tmp_path_factory):
    """As release 0.4.0 recorded it, without rows."""
    job = job_of(llama(), DATA)
    job.seal()
    job.sources = without(job.sources, "kept_rows", "transformers_models")
    samebits.train_reference(job, folder := tmp_path_factory.mktemp("plain"))
    return folder


@pytest.mark.slow
@pytest.mark.parametrize("family", ["llama", "olmo"])
def test_only_the_users_class_loads_an_export_for_it(tmp_path, family):
    plain, out = small(family), tmp_path / "out"

    class Own(type(plain)):
        def __init__(self, config):
            super().__init__(config)
            self.model.layers[0].mlp.act_fn = torch.nn.ReLU()

    run = train(Own(plain.config), tmp_path)
    samebits.export(run, out, as_class="Own")
    wanted = samebits.predict(run, DATA, ranks=1)
    np.testing.assert_allclose(logits_of(Own.from_pretrained(out)), wanted, atol=1e-4)
    with pytest.raises(ValueError, match="model_type"):
        transformers.AutoModelForCausalLM.from_pretrained(out)
    with pytest.raises(samebits.Refused, match="model_type"):
        samebits.pretrained(out)
    assert samebits.verify_export(out).ok


@pytest.mark.parametrize("family", ["llama", "olmo"])
def test_nor_is_an_earlier_export_for_the_users_class_taken_for_stock(tmp_path, family):
    small(family).save_pretrained(tmp_path)
    edit_config(tmp_path, needs_class="Own")
    with pytest.raises(samebits.Refused, match="class Own"):
        samebits.pretrained(tmp_path)


@pytest.mark.slow
def test_a_model_type_of_the_users_claims_nothing(tmp_path):
    kind = type("OwnConfig", (transformers.LlamaConfig,), {"model_type": "own_llama"})
    keys = {key: value for key, value in llama().config.to_dict().items() if key != "model_type"}
    module = type("Own", (transformers.LlamaForCausalLM,), {})(kind(**keys))
    samebits.export(train(module, tmp_path), tmp_path / "out")
    config = config_of(tmp_path / "out")
    assert (config["model_type"], config["architectures"]) == ("own_llama", ["Own"])


@pytest.mark.slow
def test_an_earlier_run_needs_its_data_or_the_class(run, tmp_path):
    with pytest.raises(samebits.Refused, match=f"data=.*--as-class {STOCK}"):
        samebits.export(run, tmp_path / "out")
    with pytest.raises(samebits.Refused, match="but the data has"):
        samebits.export(run, tmp_path / "out", data={"input_ids": IDS[:, :3]})
    assert not (tmp_path / "out").exists()
    script = tmp_path / "script.py"
    script.write_text(f"ids = {IDS.tolist()}\ndata = dict(input_ids=ids, labels=ids)")
    for name, options in {"a": ["--script", script], "b": ["--as-class", STOCK]}.items():
        done = CliRunner().invoke(command, list(map(str, [run, tmp_path / name, *options])))
        assert ("was not compared" in done.output) == (name == "b"), done.output
        assert samebits.verify_export(tmp_path / name).ok
    for file in ("config.json", "model.safetensors"):
        assert (tmp_path / "a" / file).read_bytes() == (tmp_path / "b" / file).read_bytes()


def test_so_does_a_machine_without_pytorch(run, tmp_path, monkeypatch):
    monkeypatch.setitem(sys.modules, "torch", None)
    with pytest.raises(samebits.Refused, match=r"samebits\[torch\].*--as-class"):
        samebits.export(run, tmp_path / "out", data=DATA)
    samebits.export(run, tmp_path / "out", as_class=STOCK)
    assert config_of(tmp_path / "out")["model_type"] == "llama"


@pytest.fixture
def config(tmp_path):
    small("olmo").save_pretrained(tmp_path / "base")
    IDS.astype(np.uint16).tofile(tmp_path / "tokens.bin")
    data = '[data]\nkind = "tokens"\nfiles = ["tokens.bin"]\ndtype = "uint16"\nseq = 4\n'
    config = tmp_path / "job.toml"
    config.write_text(f'[model]\npretrained = "base"\n{data}[train]\nsteps = 1\nbatch = 2\n')
    return config


@pytest.mark.slow
def test_an_earlier_run_of_a_config_is_compared_on_its_own_files(config, tmp_path):
    job, _ = samebits.job.load(config)
    job.seal()
    job.sources = without(job.sources, "kept_rows", "transformers_models")
    samebits.train_reference(job, run := tmp_path / "run")
    notes = samebits.export(run, tmp_path / "out").notes
    assert any("OlmoForCausalLM gives the run's outputs" in note for note in notes)
    (tmp_path / "tokens.bin").unlink()
    with pytest.raises(samebits.Refused, match=r"files .* data=.*--as-class"):
        samebits.export(run, tmp_path / "again")


@pytest.mark.slow
def test_a_new_run_needs_no_data(config, tmp_path):
    samebits.train_reference(samebits.job.load(config)[0], tmp_path / "run")
    samebits.export(config, tmp_path / "start")
    (tmp_path / "tokens.bin").unlink()
    assert gather(tmp_path / "run").sources.kept_rows is None
    notes = samebits.export(tmp_path / "run", tmp_path / "out").notes
    assert any("OlmoForCausalLM gives the run's outputs" in note for note in notes)


@pytest.mark.parametrize("name", ["", "a.b", "transformers.", 3])
def test_a_name_must_be_a_classs(run, tmp_path, name):
    with pytest.raises(samebits.Refused, match="--as-class takes"):
        samebits.export(run, tmp_path, as_class=name)


def test_a_built_in_model_takes_only_its_own_class(tmp_path):
    model, weights = samebits.pretrained(saved(tmp_path / "base", "gpt2"))
    data = {"inputs": IDS, "targets": IDS}
    job = samebits.Job(model, data, samebits.Train(1, 8), weights=weights)
    samebits.train_reference(job, tmp_path / "run")
    with pytest.raises(samebits.Refused, match="as GPT2LMHeadModel, not as Llama"):
        samebits.export(tmp_path / "run", tmp_path / "out", as_class=STOCK)
