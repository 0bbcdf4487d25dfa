"""Small folders like those of published models, and short runs of them in this process."""

import json

import numpy as np

import samebits
from tests import needs
from tests.interop.pytorch.modules import small, torch

transformers = needs.module("transformers")
IDS = np.random.default_rng(0).integers(3, 30, (4, 9))
ROWS = {"inputs": IDS[:, :-1], "targets": IDS[:, 1:]}
HEADS = {"num_key_value_heads": 4, "head_dim": 8}
BOTH_KINDS = ["sliding_attention", "full_attention"]
_DEEPSEEK = {
    "q_lora_rank": 8,
    "kv_lora_rank": 8,
    "v_head_dim": 8,
    "num_key_value_heads": 4,
    "qk_rope_head_dim": 4,
    "qk_nope_head_dim": 4,
    "first_k_dense_replace": 1,
    "n_routed_experts": 4,
    "num_experts_per_tok": 2,
    "n_group": 2,
    "topk_group": 1,
}
BIAS = "model.layers.1.mlp.gate.e_score_correction_bias"


def deepseek():
    return small("deepseek_v3", moe_intermediate_size=8, **_DEEPSEEK)


def with_experts(kind):
    sizes = {"num_experts": 4, "moe_intermediate_size": 8} if kind == "qwen3_moe" else {}
    return small(kind, num_hidden_layers=1, num_experts_per_tok=2, **HEADS | sizes)


def multimodal(kind, text, **keys):
    """A model with a small vision tower around the config of `text`."""
    vision = {"hidden_size": 16, "intermediate_size": 16, "num_hidden_layers": 1}
    vision |= {"num_attention_heads": 2, "image_size": 16, "patch_size": 8}
    config = transformers.AutoConfig.for_model(
        kind,
        text_config=text.config.to_dict(),
        vision_config=vision | {"model_type": "siglip_vision_model"},
        image_token_index=1,
        **keys,
    )
    module = transformers.AutoModelForImageTextToText.from_config(config).eval()
    for parameter in module.parameters():
        parameter.data += 0.1 * torch.randn_like(parameter)
    return module


def gemma3():
    text = small("gemma3_text", layer_types=BOTH_KINDS, sliding_window=12, **HEADS)
    return multimodal("gemma3", text, mm_tokens_per_image=4)


def saved(module, folder):
    module.save_pretrained(folder)
    return folder


def config_in(folder, name="config.json"):
    return json.loads((folder / name).read_text())


def job_of(model, weights, data=ROWS, steps=1, **options):
    train, optimizer = samebits.Train(steps, 4), samebits.Optimizer(lr=0.01)
    constant = samebits.Schedule(kind="constant")
    return samebits.Job(model, data, train, optimizer, constant, weights=weights, **options)


def trained(run, model, weights, **options):
    samebits.train_reference(job_of(model, weights, **options), run)
    return run


def logits_of(module, ids=ROWS["inputs"]):
    with torch.no_grad():
        return module.eval()(input_ids=torch.tensor(ids)).logits.numpy()


def assert_same_logits(run, module, **options):
    ours = samebits.load(run, threads=1, **options).predict(ROWS)
    np.testing.assert_allclose(ours, logits_of(module), atol=2e-4)


class WithLoss(torch.nn.Module):
    def __init__(self, policy):
        super().__init__()
        self.policy = policy

    def forward(self, inputs, targets):
        logits = self.policy(input_ids=inputs).logits
        return torch.nn.functional.cross_entropy(logits.flatten(0, 1), targets.flatten())
