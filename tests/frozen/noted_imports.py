"""How noted_imports/ was made, once, with log format 5. Don't make it again.

Each run's sources have the `KEYS` beside its name. It stopped at step 2 of 4, and NAME.txt has all
four. NAME.json has the tensors of its export.
"""

import json
import shutil
import socket
from pathlib import Path

import numpy as np
from blake3 import blake3

import samebits
from samebits import Job, LoRA, Train
from tests import needs
from tests.frozen.later_runs import steps_of
from tests.frozen.unlike_config import DATA

torch, transformers = needs.module("torch"), needs.module("transformers")
STORED, MADE_IN = Path(__file__).with_suffix(""), Path("/tmp/noted-imports")
KEYS = {
    "DeepseekV3ForCausalLM": {"float32_tensors", "saved_as"},
    "Qwen3ForCausalLM": {"moved_layers", "own_branch"},
    "GemmaForSequenceClassification": {"drawn_with", "edited_settings"},
    "GemmaForCausalLM": {"resized_tensors"},
}
_SIZES = {"hidden_size": 8, "intermediate_size": 8, "vocab_size": 7, "use_cache": False}
_SIZES |= {"num_attention_heads": 1, "num_key_value_heads": 1, "num_hidden_layers": 1}
_HOOK = compile("lambda layer, inputs, output: output.clamp(max=50)", "train.py", "eval")


def data_of(name):
    labelled = {"input_ids": DATA["inputs"] % 6 + 1, "labels": np.arange(4) % 2}
    return labelled if "Classification" in name else DATA


def exported(run, out):
    """The type and hash of each tensor of a run's export, which is an adapter if it can be."""
    options = {"adapter": True} if "Gemma" in run.name else {"dtype": "bfloat16"}
    samebits.export(run, out, as_class=f"transformers.{run.name}", **options)
    (file,) = out.glob("*.safetensors")
    tensors = sorted(needs.module("safetensors").deserialize(file.read_bytes()))
    return {name: f"{x['dtype']} {blake3(bytes(x['data'])).hexdigest(8)}" for name, x in tensors}


def _experts(data):
    experts = {"n_routed_experts": 4, "num_experts_per_tok": 2, "moe_intermediate_size": 4}
    experts |= {"n_group": 1, "topk_group": 1, "first_k_dense_replace": 0}
    widths = "q_lora_rank", "kv_lora_rank", "qk_rope_head_dim", "qk_nope_head_dim", "v_head_dim"
    config = transformers.DeepseekV3Config(**_SIZES, **experts, **dict.fromkeys(widths, 4))
    model, weights = samebits.from_torch(transformers.DeepseekV3ForCausalLM(config))
    return Job(model, data, Train(4, 2), weights=weights)


def _edited(data):
    layers = {"num_hidden_layers": 2, "layer_types": ["full_attention", "sliding_attention"]}
    window = {"use_sliding_window": True, "sliding_window": 12, "head_dim": 8}
    module = transformers.Qwen3ForCausalLM(transformers.Qwen3Config(**_SIZES | layers, **window))
    del module.model.layers[0]
    module.model.layers[0].mlp.register_forward_hook(eval(_HOOK))
    model, weights = samebits.from_torch(module)
    return Job(model, data, Train(4, 2), weights=weights)


def _classifier(data):
    config = transformers.GemmaConfig(**_SIZES, head_dim=8)
    transformers.GemmaForCausalLM(config).save_pretrained(MADE_IN / "base")
    model, weights = samebits.pretrained(MADE_IN / "base", num_labels=2)
    model.module.config.id2label = {0: "no", 1: "yes"}
    return Job(model, data, Train(4, 2, seed=5), weights=weights, lora=LoRA(2))


def _resized(data):
    module = transformers.GemmaForCausalLM.from_pretrained(MADE_IN / "base")
    module.resize_token_embeddings(9, mean_resizing=False)
    model, weights = samebits.from_torch(module)
    return Job(model, data, Train(4, 2), weights=weights, lora=LoRA(2))


def freeze():
    socket.gethostname = lambda: "host"
    for name, make in zip(KEYS, (_experts, _edited, _classifier, _resized), strict=True):
        samebits.train_reference(job := make(data_of(name)), run := MADE_IN / name, until=2)
        shutil.copytree(run, STORED / name, ignore=shutil.ignore_patterns("cluster"))
        tensors = exported(run, MADE_IN / f"{name}-export")
        (STORED / f"{name}.json").write_text(json.dumps(tensors, indent=1) + "\n")
        samebits.train_reference(job, run)
        (STORED / f"{name}.txt").write_text(steps_of(run))
    shutil.rmtree(MADE_IN)


if __name__ == "__main__":
    freeze()
