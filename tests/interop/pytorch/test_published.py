"""What transformers may take from a model's folder, and which weights an imported model gets."""

import io
import json

import numpy as np
import pytest

import samebits
from samebits import Job, LoRA, Optimizer, Refused, Train
from samebits.data import Zipf
from tests import needs
from tests.interop.pytorch.modules import small
from tests.models.folders import edit_config

torch, transformers = needs.module("torch"), needs.module("transformers")
safetensors = needs.module("safetensors.torch")
TOKENS = Zipf(seq=8, vocab=32)
ROWS = {"inputs": np.arange(16).reshape(2, 8)}


def gemma(folder, **keys):
    sizes = {"hidden_size": 16, "intermediate_size": 16, "num_hidden_layers": 2, "head_dim": 8}
    sizes |= {"num_attention_heads": 2, "num_key_value_heads": 2, "initializer_range": 0.2}
    torch.manual_seed(0)
    module = transformers.GemmaForCausalLM(transformers.GemmaConfig(vocab_size=32, **sizes, **keys))
    module.save_pretrained(folder)
    return module.eval()


def job_of(folder, start=None, lora=None, **keys):
    model, weights = samebits.pretrained(folder, **keys)
    return Job(model, TOKENS, Train(2, 2), Optimizer(lr=0.05), weights=start or weights, lora=lora)


def rewrite(folder, change):
    path = folder / "model.safetensors"
    safetensors.save_file(change(safetensors.load_file(path)), path, {"format": "pt"})


def test_a_folders_code_is_never_offered(tmp_path, monkeypatch):
    gemma(tmp_path)
    keys = {"model_type": "t5", "architectures": ["Own"]}
    keys["auto_map"] = {"AutoModelForCausalLM": "own.Own"}
    (tmp_path / "config.json").write_text(json.dumps(keys))
    (tmp_path / "own.py").write_text(f"open({str(tmp_path / 'ran')!r}, 'w').close()\n")
    monkeypatch.setattr("sys.stdin", io.StringIO("y\n"))
    with pytest.raises(Refused):
        samebits.pretrained(tmp_path)
    assert not (tmp_path / "ran").exists()


@pytest.mark.parametrize("way", ["index", "config"])
def test_a_pickle_is_never_loaded(tmp_path, monkeypatch, way):
    weights = gemma(tmp_path).state_dict()
    torch.save(weights, tmp_path / "adapter_model.bin")
    if way == "index":
        (tmp_path / "model.safetensors").unlink()
        index = {"metadata": {}, "weight_map": dict.fromkeys(weights, "adapter_model.bin")}
        (tmp_path / "model.safetensors.index.json").write_text(json.dumps(index))
    else:
        edit_config(tmp_path, transformers_weights="adapter_model.bin")
    monkeypatch.setattr(torch, "load", lambda *_, **__: pytest.fail("It was unpickled."))
    with pytest.raises(Refused):
        samebits.pretrained(tmp_path)


@pytest.mark.parametrize("keys", [{}, {"attention_dropout": 0.0}])
def test_missing_tensors_are_refused(tmp_path, keys):
    gemma(tmp_path)
    rewrite(tmp_path, lambda tensors: {f"_orig_mod.{name}": x for name, x in tensors.items()})
    with pytest.raises(Refused, match=r"have no \S+\.weight"):
        _ = job_of(tmp_path, **keys).spec
    with pytest.raises(Refused, match="have no"):
        samebits.score(tmp_path, [[1, 2]], ranks=1)


def test_layers_that_the_config_lacks_are_refused_unless_the_user_drops_them(tmp_path):
    gemma(tmp_path)
    assert job_of(tmp_path, num_hidden_layers=1).spec
    edit_config(tmp_path, num_hidden_layers=1)
    with pytest.raises(Refused, match=r"model\.layers\.1\..* no place for"):
        _ = job_of(tmp_path).spec


def test_no_setting_leaves_weights_random_in_silence(tmp_path):
    gemma(tmp_path)
    with pytest.raises(Refused, match=r"no lm_head\.weight, which is tied there"):
        _ = job_of(tmp_path, tie_word_embeddings=False).spec
    with pytest.warns(UserWarning, match=r"9 parameters are missing.*model\.layers\.2"):
        assert job_of(tmp_path, num_hidden_layers=3).spec


@pytest.mark.filterwarnings("ignore:.*not used")
def test_a_missing_tensor_that_nothing_reads_is_no_flaw(tmp_path):
    gemma(tmp_path)
    rewrite(tmp_path, lambda tensors: {k: x for k, x in tensors.items() if "layers.1" not in k})
    model, weights = samebits.pretrained(tmp_path)
    model._module.config.num_hidden_layers = 1  # Its forward then leaves the second one out.
    assert Job(model, TOKENS, Train(2, 2), weights=weights).spec


def test_untied_weights_are_refused_for_a_tied_model(tmp_path):
    gemma(tmp_path / "tied")
    gemma(tmp_path / "untied", tie_word_embeddings=False)
    with pytest.raises(Refused, match="differ in the weights, but are one parameter"):
        _ = job_of(tmp_path / "tied", tmp_path / "untied").spec


@pytest.mark.slow
def test_an_adapter_beside_the_model_is_refused_or_else_is_the_start(tmp_path):
    peft, folder = needs.module("peft"), tmp_path / "base"
    settings = peft.LoraConfig(target_modules=["q_proj"], init_lora_weights=False)
    adapted = peft.get_peft_model(gemma(folder), settings)
    adapted.save_pretrained(folder)
    with pytest.raises(Refused, match="an adapter beside the model"):
        _ = job_of(folder).spec
    adapted.peft_config["default"].base_model_name_or_path = str(folder)
    adapted.save_pretrained(folder)
    samebits.train_reference(job_of(folder, folder, LoRA()), tmp_path / "run")
    wanted = adapted(input_ids=torch.tensor(ROWS["inputs"])).logits.detach()
    found = samebits.predict(tmp_path / "run", ROWS, step=0, ranks=1)
    np.testing.assert_allclose(found, wanted, atol=1e-4)


def test_an_adapter_that_untied_the_embedding_is_refused(tmp_path):
    peft = needs.module("peft")
    gemma(tmp_path / "base")
    base = transformers.AutoModelForCausalLM.from_pretrained(tmp_path / "base")
    settings = peft.LoraConfig(target_modules=["q_proj"], modules_to_save=["embed_tokens"])
    peft.get_peft_model(base, settings).save_pretrained(tmp_path / "adapter")
    with pytest.raises(Refused, match="apart from the output layer"):
        _ = job_of(tmp_path / "base", tmp_path / "adapter").spec


class Shifted(torch.nn.Module):
    def __init__(self):
        super().__init__()
        self.register_buffer("row_of", torch.arange(300))
        self.norm, self.embed = torch.nn.BatchNorm1d(4), torch.nn.Embedding(300, 4)

    def output(self, item):
        return self.norm(self.embed(self.row_of[item]))

    def forward(self, item, y):
        return torch.nn.functional.mse_loss(self.output(item), y)


@pytest.mark.slow
def test_buffers_come_from_the_starting_weights_and_integers_are_exported_whole(tmp_path):
    torch.manual_seed(0)
    saved, module = Shifted().eval(), Shifted().eval()
    saved.row_of = saved.row_of.flip(0)
    saved.norm.running_mean += 2
    data = {"item": np.arange(8), "y": np.ones((8, 4))}
    job = Job(samebits.from_torch(module)[0], data, Train(2, 4), weights=saved.state_dict())
    samebits.train_reference(job, tmp_path / "run")
    found = samebits.predict(tmp_path / "run", data, step=0, ranks=1)
    np.testing.assert_allclose(found, saved.output(torch.arange(8)).detach(), atol=1e-5)
    assert module.row_of[0] == 0 and not module.norm.running_mean.any()
    samebits.export(tmp_path / "run", tmp_path / "out", dtype="bfloat16")
    out = safetensors.load_file(tmp_path / "out/model.safetensors")
    assert torch.equal(out["row_of"], saved.row_of) and out["embed.weight"].dtype == torch.bfloat16
    assert samebits.verify_export(tmp_path / "out").ok


def test_a_head_of_another_size_is_refused_with_advice_that_works(tmp_path):
    small("bert", "SequenceClassification").save_pretrained(tmp_path)
    with pytest.raises(samebits.Refused, match=r"classifier\.bias .*\(2,\).*\(3,\).*from_torch"):
        samebits.pretrained(tmp_path, num_labels=3)
    kind = transformers.AutoModelForSequenceClassification
    module = kind.from_pretrained(tmp_path, num_labels=3, ignore_mismatched_sizes=True)
    assert samebits.from_torch(module)[1].new_tensors == {"classifier.weight", "classifier.bias"}


@pytest.mark.slow
def test_a_model_with_a_class_token_predicts_without_labels(tmp_path):
    model, weights = samebits.from_torch(small("vit", "ImageClassification", image_size=16))
    images = {"pixel_values": np.random.default_rng(0).random((4, 3, 16, 16), "f4")}
    data = images | {"labels": np.arange(4) % 2}
    job = samebits.Job(model, data, samebits.Train(1, 4), weights=weights)
    samebits.train_reference(job, tmp_path)
    assert np.array_equal(*(samebits.predict(tmp_path, x, ranks=1) for x in (images, data)))
    with pytest.raises(samebits.Refused, match="reads pixel_values"):
        samebits.predict(tmp_path, {"labels": data["labels"]}, ranks=1)


def test_a_folder_with_transformers_earlier_names_serves_as_weights(tmp_path):
    saved = small("vit", "ImageClassification", image_size=8, patch_size=4)
    saved.save_pretrained(tmp_path)
    data = {"pixel_values": np.ones((4, 3, 8, 8), "f4"), "labels": np.arange(4) % 2}
    model, weights = samebits.from_torch(saved)
    wanted = samebits.Job(model, data, samebits.Train(1, 4), weights=weights)
    model, _ = samebits.from_torch(type(saved)(saved.config))
    job = samebits.Job(model, data, samebits.Train(1, 4), weights=tmp_path)
    assert job.weights.seal() == wanted.weights.seal()
