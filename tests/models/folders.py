"""Published models for tests: small random ones that transformers saves, and a real one."""

import json
import shutil

import numpy as np

from samebits.data import hub
from samebits.errors import Unavailable
from tests import needs

DISTIL = "distilbert/distilgpt2"

_CHAT = (
    "{% for m in messages %}{{ m.role }}:\n{{ m.content }}{{ eos_token }}{% endfor %}"
    "{% if add_generation_prompt %}assistant:\n{% endif %}"
)
_LLAMA = {
    "hidden_size": 48,
    "num_hidden_layers": 2,
    "num_attention_heads": 6,
    "num_key_value_heads": 2,
    "intermediate_size": 72,
    "vocab_size": 409,
    "max_position_embeddings": 128,
}
_ROPE = {
    "rope_type": "llama3",
    "rope_theta": 500.0,
    "factor": 8.0,
    "low_freq_factor": 1.0,
    "high_freq_factor": 4.0,
    "original_max_position_embeddings": 16,
}
_YARN = {
    "rope_type": "yarn",
    "rope_theta": 30.0,
    "factor": 2.0,
    "original_max_position_embeddings": 64,
}
_TUNED_YARN = {"beta_fast": 6.0, "beta_slow": 2.0, "truncate": False, "attention_factor": 1.3}
_SOME_SLIDE = {"use_sliding_window": True, "sliding_window": 5, "max_window_layers": 1}
_SMOLLM3 = {"no_rope_layer_interval": 2, "pad_token_id": None, "bos_token_id": 0, "eos_token_id": 0}
_GPT2 = {"n_embd": 48, "n_layer": 2, "n_head": 6, "vocab_size": 409, "n_positions": 32}
FAMILIES = {
    "llama3": ("llama", _LLAMA | {"rope_parameters": _ROPE, "head_dim": 16}),
    "qwen2": ("qwen2", _LLAMA | {"tie_word_embeddings": True}),
    "qwen3": ("qwen3", _LLAMA | _SOME_SLIDE | {"head_dim": 16, "rope_parameters": _YARN}),
    "mistral": ("mistral", _LLAMA | {"sliding_window": 7}),
    "smollm3": ("smollm3", _LLAMA | _SMOLLM3 | {"rope_parameters": _YARN | _TUNED_YARN}),
    "gpt2": ("gpt2", _GPT2 | {"bos_token_id": 0, "eos_token_id": 0}),
}


def saved(folder, family, dtype="float32", shard="1GB"):
    """Saves a model in which every parameter is random, the biases and gains too."""
    torch, transformers = needs.module("torch"), needs.module("transformers")
    model_type, keys = FAMILIES[family]
    config = transformers.AutoConfig.for_model(model_type, **keys)
    model = transformers.AutoModelForCausalLM.from_config(config)
    generator = np.random.default_rng(0)
    for name, parameter in model.named_parameters():
        is_gain = parameter.ndim == 1 and name.endswith("weight")
        values = generator.normal(is_gain, 0.15, parameter.shape)
        parameter.data.copy_(torch.from_numpy(values))
    model.to(getattr(torch, dtype)).save_pretrained(folder, max_shard_size=shard)
    return folder


def loaded(source):
    """The model as transformers runs it, with nothing missing and nothing left over."""
    torch, transformers = needs.module("torch"), needs.module("transformers")
    torch.set_num_threads(2)
    model, report = transformers.AutoModelForCausalLM.from_pretrained(
        source, dtype=torch.float32, output_loading_info=True
    )
    assert not report["missing_keys"] and not report["mismatched_keys"]
    assert all(key.endswith(".attn.bias") for key in report["unexpected_keys"])
    return model.eval()


def downloaded(name):
    from samebits.models import pretrained

    needs.module("huggingface_hub")
    try:
        pretrained(name)
    except Unavailable as error:
        needs.missing(str(error))
    return name


def stand_in(folder):
    """A copy of distilgpt2 that can chat and has no dropout, like the model that the docs name.

    A folder comes before a hub's model of the same name, and not every mirror has that model.
    """
    source = hub.fetch(downloaded(DISTIL), hub.TOKENIZER_FILES, None)
    shutil.copytree(source, folder, ignore=shutil.ignore_patterns("*.safetensors"))
    (folder / "model.safetensors").symlink_to(source / "model.safetensors")
    (folder / "chat_template.jinja").write_text(_CHAT)
    edit_config(folder, attn_pdrop=0.0, embd_pdrop=0.0, resid_pdrop=0.0)


def edit_config(folder, **keys):
    path = folder / "config.json"
    path.write_text(json.dumps(json.loads(path.read_text()) | keys))
