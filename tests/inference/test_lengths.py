"""An import reads more tokens than its rows had only where it is known what the module would do."""

import copy
import sys
import types

import numpy as np
import pytest

import samebits
from samebits import Refused, from_torch
from samebits.inference import opening
from tests.interop.pytorch import hybrids
from tests.interop.pytorch.modules import small, torch
from tests.interop.pytorch.published import (
    BOTH_KINDS,
    HEADS,
    IDS,
    gemma3,
    logits_of,
    saved,
    trained,
    transformers,
)

LONG = np.random.default_rng(1).integers(3, 30, 30).tolist()


def assert_generates_like(run, module, prompt=LONG):
    model = samebits.load(run, step=0, threads=1)
    (found,) = model.generate([prompt], max_tokens=1, stop=[], logits=True)
    np.testing.assert_allclose(found.logits[0], logits_of(module, [prompt])[0, -1], atol=2e-4)


def assert_keeps_to_its_rows(run):
    with pytest.raises(Refused, match="limit of 8 positions"):
        samebits.load(run, threads=1).generate([LONG], max_tokens=1)


@pytest.mark.slow
@pytest.mark.parametrize("edit", ["hook", "instance", "function"])
def test_a_hook_or_a_patch_may_hide_a_window(tmp_path, monkeypatch, edit):
    module = small("llama")
    layer, home = module.model.layers[0].self_attn, sys.modules[type(module).__module__]
    plain = home.create_causal_mask
    if edit == "hook":
        layer.register_forward_pre_hook(lambda *_: None)
    elif edit == "instance":
        layer.forward = types.MethodType(lambda x, **named: type(x).forward(x, **named), layer)
    else:
        monkeypatch.setattr(home, "create_causal_mask", lambda **named: plain(**named))
    assert_keeps_to_its_rows(trained(tmp_path, *from_torch(module)))


def test_so_may_a_dropped_layer(tmp_path):
    window = {"use_sliding_window": True, "sliding_window": 12, "layer_types": BOTH_KINDS}
    module = small("qwen3", use_cache=False, **HEADS | window)
    del module.model.layers[0]
    assert_keeps_to_its_rows(trained(tmp_path, *from_torch(module)))


@pytest.mark.slow
def test_so_may_layer_types_that_the_class_ignores(tmp_path):
    module = small("phi3", sliding_window=12, layer_types=BOTH_KINDS, use_cache=False)
    assert_keeps_to_its_rows(trained(tmp_path, *from_torch(module)))


def test_so_may_a_copied_layer(tmp_path):
    module = small("mistral", sliding_window=20, use_cache=False, **HEADS)
    module.model.layers[1] = copy.deepcopy(module.model.layers[0])
    module.config.sliding_window = 12
    assert_keeps_to_its_rows(trained(tmp_path, *from_torch(module)))


def qwen3_5(kind, **experts):
    text = hybrids.made(f"{kind}_text", hybrids.FAMILIES["qwen3_5"][1] | experts).config.to_dict()
    vision = {"depth": 1, "hidden_size": 16, "intermediate_size": 16, "num_heads": 2}
    config = transformers.AutoConfig.for_model(kind, text_config=text, vision_config=vision)
    module = transformers.AutoModelForImageTextToText.from_config(config)
    for parameter in module.parameters():
        parameter.data += 0.1 * torch.randn_like(parameter)
    return module


MULTIMODAL = {
    "gemma3": gemma3,
    "qwen3_5": lambda: qwen3_5("qwen3_5"),
    "qwen3_5_moe": lambda: qwen3_5("qwen3_5_moe", num_experts=4, num_experts_per_tok=2),
}


@pytest.mark.slow
@pytest.mark.filterwarnings("ignore:.*tensors are not used")
@pytest.mark.parametrize("kind", MULTIMODAL)
def test_a_multimodal_model_goes_as_far_as_its_text_model(tmp_path, kind):
    module = MULTIMODAL[kind]()
    assert_generates_like(trained(tmp_path, *from_torch(module)), module)


@pytest.mark.slow
@pytest.mark.parametrize("family", ["lfm2", "qwen3_5"])
def test_a_hybrid_that_trained_with_a_mask_generates(tmp_path, family):
    module, mask = hybrids.made(*hybrids.FAMILIES[family]), np.tri(4, 9, 5, dtype=int)
    data = {"input_ids": IDS, "attention_mask": mask, "labels": np.where(mask, IDS, -100)}
    assert_generates_like(trained(tmp_path, *from_torch(module), data=data), module)


@pytest.mark.parametrize("kind", ["gemma", "bloom"])
def test_a_folder_scores_as_many_tokens_as_it_has_positions(tmp_path, monkeypatch, kind):
    monkeypatch.setattr(opening, "_PUBLISHED_SEQ", 8)
    module = small(kind, **HEADS)
    _, found = samebits.load(saved(module, tmp_path), threads=1).score([LONG[:4], LONG])
    logs = torch.tensor(logits_of(module, [LONG])[0]).log_softmax(-1)
    assert found.log_likelihood == pytest.approx(logs[range(29), LONG[1:]].sum().item(), rel=1e-5)


def test_a_folder_whose_model_sees_its_targets_is_not_scored(tmp_path):
    with pytest.raises(Refused, match="sees the next token"):
        samebits.score(saved(small("olmo2", is_causal=False), tmp_path), [LONG], ranks=1)
