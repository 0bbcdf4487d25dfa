"""An export names no base, and has no tokenizer, that may not be what the run trained with."""

import json

import numpy as np
import pytest

import samebits
from samebits.data import Zipf
from tests import needs
from tests.api.test_buckets_for_paths import there  # noqa: F401
from tests.data.tokenizers import byte_level
from tests.interop.pytorch.modules import VOCAB, small
from tests.store.servers import minio  # noqa: F401


def base_of(kind, **keys):
    return small(kind, num_key_value_heads=4, head_dim=8, **keys)


def trained(run, model, weights, **options):
    job = samebits.Job(
        model, Zipf(seq=6, vocab=VOCAB), samebits.Train(1, 2), weights=weights, **options
    )
    samebits.train_reference(job, run)


def named_base(folder):
    samebits.export(folder / "run", folder / "out", adapter=True, overwrite=True)
    return json.loads((folder / "out/adapter_config.json").read_text())["base_model_name_or_path"]


@pytest.mark.slow
@pytest.mark.parametrize("kind", ["llama", "gemma"])
def test_a_folder_whose_weights_were_replaced_is_no_base(tmp_path, kind):
    (module := base_of(kind)).save_pretrained(base := tmp_path / "base")
    trained(tmp_path / "run", *samebits.pretrained(base), lora=samebits.LoRA(2))
    assert named_base(tmp_path) == str(base)
    module.model.layers[1].mlp.up_proj.weight.data[-1, -1] += 1
    module.save_pretrained(base)
    assert named_base(tmp_path) is None


@pytest.mark.slow
@pytest.mark.parametrize("keys", [{}, {"hidden_act": "relu"}])
def test_nor_is_an_adapters_base_if_the_model_has_other_settings(tmp_path, keys):
    peft, transformers = needs.module("peft"), needs.module("transformers")
    base_of("gemma").save_pretrained(base := tmp_path / "base")
    loaded = transformers.AutoModelForCausalLM.from_pretrained(base)
    peft.get_peft_model(loaded, peft.LoraConfig(r=2)).save_pretrained(tmp_path / "first")
    model = samebits.pretrained(base, **keys)[0]
    trained(tmp_path / "run", model, tmp_path / "first", lora=samebits.LoRA(2))
    assert named_base(tmp_path) == (None if keys else str(base))


@pytest.mark.parametrize("keys", [{}, {"vocab": 404}])
def test_a_script_that_adds_tokens_does_not_have_the_published_tokenizer(tmp_path, keys):
    base_of("llama", vocab_size=400).save_pretrained(base := tmp_path / "base")
    byte_level(base)
    trained(tmp_path / "run", *samebits.pretrained(base, **keys))
    exported = samebits.export(tmp_path / "run", tmp_path / "out")
    assert (tmp_path / "out/tokenizer.json" in exported.files) == (not keys)
    assert any("--tokenizer" in note for note in exported.notes) == bool(keys)


def classifier(folder, **keys):
    model, weights = samebits.pretrained(folder / "base", num_labels=2, **keys)
    data = {"input_ids": np.full((2, 4), 5), "labels": np.arange(2)}
    job = samebits.Job(model, data, samebits.Train(1, 2), weights=weights, lora=samebits.LoRA(2))
    samebits.train_reference(job, folder / "run")


@pytest.mark.slow
def test_a_classifier_that_was_given_a_padding_token_keeps_its_base(tmp_path):
    base_of("llama", pad_token_id=None).save_pretrained(tmp_path / "base")
    classifier(tmp_path, pad_token_id=0)
    assert named_base(tmp_path) == str(tmp_path / "base")


@pytest.mark.slow
def test_a_base_without_a_head_is_compared_too(tmp_path):
    (bare := small("bert", "PreTraining").bert).save_pretrained(tmp_path / "base")
    classifier(tmp_path)
    assert named_base(tmp_path) == str(tmp_path / "base")
    bare.pooler.dense.weight.data += 1
    bare.save_pretrained(tmp_path / "base")
    assert named_base(tmp_path) is None


@pytest.mark.slow
def test_a_window_that_transformers_turns_off_is_no_other_setting(tmp_path):
    peft, transformers = needs.module("peft"), needs.module("transformers")
    base_of("qwen2").save_pretrained(base := tmp_path / "base")
    keys = json.loads((base / "config.json").read_text())
    (base / "config.json").write_text(json.dumps(keys | {"sliding_window": 32768}))
    first, second = (transformers.AutoModelForCausalLM.from_pretrained(base) for _ in range(2))
    peft.get_peft_model(first, peft.LoraConfig(r=2)).save_pretrained(tmp_path / "first")
    model = samebits.from_torch(second)[0]
    trained(tmp_path / "run", model, tmp_path / "first", lora=samebits.LoRA(2))
    assert named_base(tmp_path) == str(base)


@pytest.mark.slow
def test_an_adapter_names_no_base_whose_weights_were_replaced(there, tmp_path):  # noqa: F811
    (module := base_of("gemma")).save_pretrained("base")
    there.put("base")
    trained("run", *samebits.pretrained(url := f"{there.url}/base"), lora=samebits.LoRA(2))
    assert named_base(tmp_path) == url
    module.model.layers[1].mlp.up_proj.weight.data[-1, -1] += 1
    module.save_pretrained("base")
    there.put("base")
    assert named_base(tmp_path) is None
