"""An edit that hardly moves the outputs shows in the graph, and what changes none doesn't."""

import numpy as np
import pytest

import samebits
from samebits.interop.export import comparison
from tests.interop.export.modules import IDS, assert_refused, assert_stock, entropy, subclass
from tests.interop.pytorch.modules import small, torch
from tests.interop.pytorch.published import (
    BOTH_KINDS,
    HEADS,
    ROWS,
    WithLoss,
    deepseek,
    saved,
    trained,
    transformers,
    with_experts,
)

pytestmark = pytest.mark.slow
IN_A_NEW_PROCESS = comparison._in_a_new_process
load = transformers.AutoModelForCausalLM.from_pretrained
PADDED = {"input_ids": IDS, "attention_mask": np.tri(8, 6, 2, dtype=int), "labels": IDS}


def llama(**keys):
    return small("llama", num_hidden_layers=1, hidden_act="gelu", **keys)


def hooked(layer, function):
    layer.register_forward_hook(lambda _, x, y: function(y))


def exports(folder, module, options=None, **keys):
    run = trained(folder / "run", *samebits.from_torch(module, **options or {}), **keys)
    assert "gives the run's outputs" in samebits.export(run, folder / "out").notes[-1]


def with_one_layers_weight_in_another(module):
    mlp = module.model.layers[0].mlp
    mlp.up_proj.weight.data.copy_(mlp.gate_proj.weight.data)
    mlp.requires_grad_(False)
    mlp.forward = lambda x: mlp.down_proj(mlp.act_fn(mlp.up_proj(x)) * mlp.gate_proj(x))


EDITS = {
    "1e-06.*": lambda x: setattr(x.model.norm, "variance_epsilon", 2e-6),
    "other values": lambda x: x.model.rotary_emb.inv_freq[-1:].mul_(0.999),
    "gelu_tanh": lambda x: setattr(x.model.layers[0].mlp, "act_fn", torch.nn.GELU("tanh")),
    "multiply in lm_head": lambda x: hooked(x.lm_head, lambda y: y * 1.0005),
    "multiply": lambda x: hooked(x.lm_head, lambda y: 1e3 * (y / 1e3).tanh()),
    "in model.norm": lambda x: hooked(x.model.norm, lambda y: y.clamp(max=1e4)),
    "_proj.weight": with_one_layers_weight_in_another,
}


@pytest.mark.parametrize("found", EDITS)
def test_a_very_small_edit_is_no_stock_model(tmp_path, found):
    EDITS[found](module := llama())
    assert_refused(module, tmp_path, match=f"has another graph.*{found}")


def test_nor_is_one_that_leaves_out_the_last_operation(tmp_path):
    def forward(self, input_ids, labels):
        return entropy(self.lm_head(self.model(input_ids).last_hidden_state), labels)

    module = small("gemma2", final_logit_softcapping=1e4, **HEADS)
    assert_refused(subclass(module, forward), tmp_path, match="has another graph")


def test_a_new_process_gives_the_same_answers(tmp_path, monkeypatch):
    monkeypatch.setattr(comparison, "_in_a_new_process", IN_A_NEW_PROCESS)
    assert_stock(module := llama(), tmp_path / "plain", "LlamaForCausalLM")
    EDITS["multiply"](module)
    assert_refused(module, tmp_path, match="has another graph")


@pytest.mark.parametrize("dtype", ["float32", "bfloat16", "float16"])
@pytest.mark.parametrize("attention", ["sdpa", "eager"])
def test_either_attention_may_have_a_mask(tmp_path, attention, dtype):
    options = {"dtype": dtype, "attn_implementation": attention}
    module = load(saved(llama(), tmp_path / "a"), **options)
    assert_stock(module, tmp_path, "LlamaForCausalLM", PADDED)


def test_so_may_a_hybrid(tmp_path):
    module = small("lfm2", **FAMILIES["lfm2"])
    assert_stock(module, tmp_path, "Lfm2ForCausalLM", PADDED)


@pytest.mark.parametrize("dtype", ["half", "bfloat16"])
def test_a_cast_to_16_bits_is_no_edit(tmp_path, dtype):
    exports(tmp_path, getattr(llama(), dtype)())


def test_nor_are_other_splits(tmp_path):
    exports(tmp_path, small("gpt2"), {"splits": {"*.c_proj": "whole", "*.c_fc": "whole"}})


def test_nor_are_dropout_and_adapters(tmp_path):
    exports(tmp_path, llama(attention_dropout=0.1), lora=samebits.LoRA(dropout=0.1))


def test_nor_is_the_balancing_of_experts(tmp_path):
    exports(tmp_path / "bias", deepseek(), {"bias_rate": 0.01}, lora=samebits.LoRA())
    exports(tmp_path / "loss", with_experts("qwen3_moe"), {"balancing_loss": 0.01})


@pytest.mark.parametrize("is_frozen", [False, True])
def test_nor_is_the_field_that_gives_a_class_token_its_rows(tmp_path, is_frozen):
    sizes = {"hidden_size": 8, "intermediate_size": 8, "num_attention_heads": 2}
    config = transformers.ViTConfig(num_hidden_layers=1, image_size=8, patch_size=4, **sizes)
    module = transformers.ViTForImageClassification(config)
    module.vit.requires_grad_(not is_frozen)
    images = np.random.default_rng(0).random((4, 3, 8, 8))
    exports(tmp_path, module, data={"pixel_values": images, "labels": np.arange(4) % 2})


@pytest.mark.parametrize("family", ["gpt2", "gpt_neox"])
def test_nor_is_a_second_pass_through_a_fused_layer(tmp_path, family):
    class Twice(WithLoss):
        def forward(self, inputs, targets):
            return super().forward(inputs, targets) + super().forward(targets, inputs)

    exports(tmp_path, Twice(small(family)))


def test_nor_are_logits_for_the_last_positions_alone(tmp_path):
    class Last(WithLoss):
        def forward(self, inputs, targets):
            return entropy(self.policy(inputs, logits_to_keep=3).logits, targets[:, -3:])

    exports(tmp_path, Last(llama()))


FAMILIES = {
    "gpt2": {},
    "gpt_neox": {},
    "phi3": HEADS,
    "gemma3_text": HEADS | {"layer_types": BOTH_KINDS, "sliding_window": 4},
    "lfm2": HEADS | {"layer_types": ["conv", "full_attention"]},
    "opt": {"ffn_dim": 64, "word_embed_proj_dim": 32},
}


@pytest.mark.parametrize("family", FAMILIES)
def test_nor_are_packed_documents(tmp_path, family):
    documents = np.arange(8) // np.arange(2, 6)[:, None]
    exports(tmp_path, small(family, **FAMILIES[family]), data=ROWS | {"documents": documents})
