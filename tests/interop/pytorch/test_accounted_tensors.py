"""An import's tensors come from its files or from a seeded rule, and each key counts."""

import json

import numpy as np
import pytest

import samebits
from samebits import Refused
from tests import needs
from tests.interop.pytorch.modules import VOCAB, small, torch
from tests.interop.pytorch.published import (
    BIAS,
    BOTH_KINDS,
    HEADS,
    WithLoss,
    assert_same_logits,
    config_in,
    deepseek,
    gemma3,
    job_of,
    multimodal,
    saved,
    trained,
)
from tests.job.begun import assert_only_resumes

files = needs.module("safetensors.torch")


def rewrite(folder, change):
    tensors = {k: x.clone() for k, x in files.load_file(folder / "model.safetensors").items()}
    change(tensors)
    files.save_file(tensors, folder / "model.safetensors", {"format": "pt"})


@pytest.mark.slow
def test_the_text_model_of_a_multimodal_folder_has_its_weights(tmp_path):
    base = saved(whole := gemma3(), tmp_path / "base")
    start = samebits.pretrained(base, architectures=["Gemma3ForCausalLM"])
    assert_same_logits(trained(tmp_path / "run", *start), whole, step=0)
    rewrite(base, lambda tensors: tensors.pop(min(x for x in tensors if "up_proj" in x)))
    with pytest.raises(Refused, match=r"have no .*up_proj"):
        job_of(*samebits.pretrained(base, architectures=["Gemma3ForCausalLM"]))
    with pytest.raises(Refused, match="names no class"):
        samebits.pretrained(base, architectures=["Gemma3ForCasualLM"])


@pytest.mark.filterwarnings("ignore:.*missing from the weights")
@pytest.mark.parametrize(
    ("kind", "sizes", "keys"),
    [
        (
            "gemma4_text",
            {"vocab_size_per_layer_input": VOCAB, "layer_types": BOTH_KINDS},
            {"vocab": VOCAB + 9},
        ),
        ("gpt_oss", {"num_local_experts": 4, "num_hidden_layers": 1}, {"num_hidden_layers": 2}),
    ],
)
def test_what_a_key_adds_does_not_depend_on_pytorchs_seed(tmp_path, kind, sizes, keys):
    saved(small(kind, **HEADS | sizes), tmp_path)
    first, second = (samebits.pretrained(tmp_path, **keys)[1].arrays() for _ in range(2))
    assert [name for name in first if not np.array_equal(first[name], second[name])] == []
    assert all(x.std() > 0 for name, x in first.items() if name.endswith("sinks"))


def test_keys_reach_the_text_model(tmp_path):
    saved(multimodal("llava", small("llama")), tmp_path)
    model, _ = samebits.pretrained(tmp_path, text_config={"rope_theta": 1e6})
    assert model.module.config.text_config.rope_parameters["rope_theta"] == 1e6
    with pytest.raises(Refused, match=r"model\.text_config\.atention_dropout is no setting"):
        samebits.pretrained(tmp_path, text_config={"atention_dropout": 0.1})


def test_a_rotary_scaling_keeps_the_published_base(tmp_path):
    saved(small("olmo2", rope_theta=500.0), tmp_path)
    scaling = {"rope_type": "linear", "factor": 4.0}
    model, _ = samebits.pretrained(tmp_path, rope_scaling=scaling)
    assert model.module.config.rope_parameters == scaling | {"rope_theta": 500.0}


def test_so_do_new_rope_parameters_for_a_config_of_transformers_4(tmp_path):
    keys = config_in(saved(small("olmo2"), tmp_path)) | {"rope_theta": 500.0}
    del keys["rope_parameters"]
    (tmp_path / "config.json").write_text(json.dumps(keys))
    scaling = {"rope_type": "linear", "factor": 4.0}
    model, _ = samebits.pretrained(tmp_path, rope_parameters=scaling)
    assert model.module.config.rope_parameters == scaling | {"rope_theta": 500.0}


@pytest.mark.slow
def test_tying_an_output_layer_that_differs_needs_the_word_to_drop_it(tmp_path):
    saved(small("olmo2", tie_word_embeddings=False), tmp_path)
    with pytest.raises(Refused, match="differs from the embedding"):
        samebits.pretrained(tmp_path, tie_word_embeddings=True)
    model, _ = samebits.pretrained(tmp_path, tie_word_embeddings=True, ignore=["lm_head.weight"])
    assert model.module.lm_head.weight is model.module.model.embed_tokens.weight


@pytest.mark.slow
@pytest.mark.parametrize("dtype", ["int8", "float8_e4m3fn"])
def test_quantized_tensors_are_refused_whatever_the_config_says(tmp_path, dtype):
    name = "model.layers.0.mlp.up_proj.weight"
    saved(small("olmo2"), tmp_path)
    rewrite(tmp_path, lambda x: x.update({name: x[name].to(getattr(torch, dtype))}))
    with pytest.raises(Refused, match="quantized"):
        samebits.load(tmp_path)
    with pytest.raises(Refused, match="quantized"):
        samebits.pretrained(tmp_path)


@pytest.mark.slow
@pytest.mark.parametrize("way", ["quantized", "buffer"])
def test_a_folders_flaw_passes_through_an_adapter(tmp_path, way):
    base, name = saved(deepseek(), tmp_path / "base"), "model.layers.0.mlp.up_proj.weight"
    run = trained(
        tmp_path / "lora", *samebits.pretrained(base), lora=samebits.LoRA(2, layers=["o_proj"])
    )
    kind = "transformers.DeepseekV3ForCausalLM"
    samebits.export(run, adapter := tmp_path / "adapter", adapter=True, as_class=kind)
    if way == "buffer":
        rewrite(base, lambda x: x.pop(BIAS))
    else:
        rewrite(base, lambda x: x.update({name: x[name].to(torch.int8)}))
    with pytest.raises(Refused, match=BIAS if way == "buffer" else "quantized"):
        trained(tmp_path / "run", samebits.pretrained(base)[0], adapter)


@pytest.mark.slow
def test_a_missing_buffer_is_refused(tmp_path):
    rewrite(saved(deepseek(), tmp_path), lambda tensors: tensors.pop(BIAS))
    job = job_of(*samebits.pretrained(tmp_path), steps=2)
    assert_only_resumes(job, tmp_path / "run", f"have no {BIAS}")
    job_of(*samebits.pretrained(tmp_path, ignore=[BIAS])).require_fit_for_a_new_run()


def test_the_text_model_is_tied_if_the_multimodal_one_is(tmp_path):
    saved(multimodal("llava", small("llama"), tie_word_embeddings=True), tmp_path)
    module = samebits.pretrained(tmp_path, architectures=["LlamaForCausalLM"])[0].module
    assert module.lm_head.weight is module.model.embed_tokens.weight


YARN = {"rope_type": "yarn", "factor": 2.0, "original_max_position_embeddings": 16}
WHOLE = {"rope_type": "yarn", "factor": 3.0, "rope_theta": 9.0}
LINEAR = {"rope_type": "linear", "factor": 3.0}


@pytest.mark.parametrize(
    ("keys", "wanted"),
    [
        (LINEAR, LINEAR),
        (WHOLE, WHOLE | {"original_max_position_embeddings": 64}),
        ({"factor": 4.0}, YARN | {"factor": 4.0}),
        ({"rope_theta": 9.0}, YARN | {"rope_theta": 9.0}),
        ({"rope_type": "default"}, {"rope_type": "default"}),
    ],
)
def test_rope_parameters_keep_the_published_ones_that_they_leave_out(tmp_path, keys, wanted):
    saved(small("olmo2", rope_parameters=YARN | {"rope_theta": 5e5}), tmp_path)
    model, _ = samebits.pretrained(tmp_path, rope_parameters=keys)
    assert model.module.config.rope_parameters == {"rope_theta": 5e5} | wanted


@pytest.mark.slow
def test_rope_parameters_that_the_model_would_ignore_are_refused(tmp_path):
    bases = {kind: {"rope_type": "default", "rope_theta": 7.0} for kind in BOTH_KINDS}
    saved(small("gemma3_text", layer_types=BOTH_KINDS, rope_parameters=bases, **HEADS), tmp_path)
    for refusal, keys in {
        "each type": LINEAR,
        "no effect": {BOTH_KINDS[1]: {"factor": 3.0}},
    }.items():
        with pytest.raises(Refused, match=refusal):
            samebits.pretrained(tmp_path, rope_parameters=keys)
    model, _ = samebits.pretrained(tmp_path, rope_parameters={"full_attention": LINEAR})
    scaled = {"full_attention": LINEAR | {"rope_theta": 7.0}}
    assert model.module.config.rope_parameters == bases | scaled


def test_rope_parameters_take_in_the_earlier_keys_beside_them(tmp_path):
    saved(small("olmo2"), tmp_path)
    base = {"rope_theta": 9.0}
    for keys in (
        base | {"rope_parameters": LINEAR},
        {"rope_parameters": base, "rope_scaling": LINEAR},
    ):
        model, _ = samebits.pretrained(tmp_path, **keys)
        assert model.module.config.rope_parameters == LINEAR | base
    with pytest.raises(Refused, match="conflicts"):
        samebits.pretrained(tmp_path, rope_theta=8.0, rope_parameters=base)
    saved(small("olmo2", rope_parameters=LINEAR | base), tmp_path)
    model, _ = samebits.pretrained(tmp_path, rope_scaling=None, rope_parameters=base)
    assert model.module.config.rope_parameters["rope_type"] == "default"


def scaled_job(folder, keys, wrapped=False):
    model, weights = samebits.pretrained(folder, rope_parameters=keys)
    start = samebits.from_torch(WithLoss(model.module.bfloat16())) if wrapped else (model, weights)
    return model, job_of(*start, steps=2, lora=samebits.LoRA() if wrapped else None)


@pytest.mark.slow
@pytest.mark.parametrize("wrapped", [False, True])
def test_the_stored_job_resumes_a_run_that_lost_the_published_base(tmp_path, monkeypatch, wrapped):
    saved(small("olmo2", rope_parameters={"rope_theta": 5e5}), tmp_path)
    with monkeypatch.context() as earlier:
        earlier.setattr(samebits, "__version__", "0.5.0")
        _, job = scaled_job(tmp_path, LINEAR | {"rope_theta": 1e4}, wrapped)
    samebits.train_reference(job, tmp_path / "run", until=1)
    with pytest.raises(Refused, match="stored_job"):
        samebits.train_reference(scaled_job(tmp_path, LINEAR, wrapped)[1], tmp_path / "run")
    samebits.train_reference(samebits.stored_job(tmp_path / "run", job.data), tmp_path / "run")
    assert len(list(samebits.committed_steps(tmp_path / "run"))) == 2


@pytest.mark.slow
@pytest.mark.parametrize(("version", "base"), [("0.5.0", 9.0), ("0.6.0", 1e4)])
def test_but_not_one_whose_base_it_has_left_out_since(tmp_path, monkeypatch, version, base):
    saved(small("olmo2", rope_parameters={"rope_theta": 5e5}), tmp_path)
    monkeypatch.setattr(samebits, "__version__", version)
    _, job = scaled_job(tmp_path, LINEAR | {"rope_theta": base})
    samebits.train_reference(job, tmp_path / "run", until=1)
    with pytest.raises(Refused, match="another graph"):
        samebits.train_reference(scaled_job(tmp_path, LINEAR)[1], tmp_path / "run")


def test_tensors_with_the_modules_own_names_stay_there():
    class Student(torch.nn.Linear):
        def forward(self, x):
            return (super().forward(x) - self.teacher(x)).square().mean()

    (module := Student(3, 2, bias=False)).teacher = torch.nn.Linear(3, 2, bias=False)
    given = {"teacher.weight": np.ones((2, 3), "f")}
    with pytest.warns(match="values: weight"):
        job = job_of(samebits.from_torch(module)[0], given, {"x": np.eye(4, 3)})
    assert (job.weights.arrays()["teacher.weight"] == 1).all()
