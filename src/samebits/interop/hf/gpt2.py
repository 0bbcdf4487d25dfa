"""GPT-2 in Hugging Face's terms."""

from samebits.config import Table
from samebits.interop.hf.common import ConfigJson, Place
from samebits.models.gpt2 import GPT2Config

PREFIX = "transformer."
DERIVED = (".attn.bias", ".attn.masked_bias")

# Published matrices are [inputs, outputs], and query, key and value lie side by side in one.
_MODULES = {
    "embed": Place("transformer.wte"),
    "positions": Place("transformer.wpe"),
    "norm": Place("transformer.ln_f"),
    "head": Place("lm_head"),
    "attention_norm": Place("ln_1"),
    "attention.query": Place("attn.c_attn", True, 0, 3),
    "attention.key": Place("attn.c_attn", True, 1, 3),
    "attention.value": Place("attn.c_attn", True, 2, 3),
    "attention.out": Place("attn.c_proj"),
    "mlp_norm": Place("ln_2"),
    "mlp.up": Place("mlp.c_fc", True),
    "mlp.down": Place("mlp.c_proj"),
}


def place(name: str) -> Place:
    module, _, kind = name.rpartition(".")
    prefix = ""
    if module.startswith("blocks."):
        _, layer, module = module.split(".", 2)
        prefix = f"transformer.h.{layer}."
    found = _MODULES[module]
    return found._replace(tensor=f"{prefix}{found.tensor}.{kind}")


def read(settings: ConfigJson, model_type: str) -> Table:
    """Our `[model]` table for a `config.json`."""
    settings.only("activation_function", "gelu_new", "gelu_pytorch_tanh", "gelu_fast")
    settings.only("scale_attn_weights", True)
    settings.only("scale_attn_by_inverse_layer_idx", False)
    settings.only("add_cross_attention", False)
    settings.skip("n_ctx", "reorder_and_upcast_attn")  # we always take scores in float32
    settings.skip("summary_type", "summary_use_proj", "summary_activation")  # for other heads
    settings.skip("summary_proj_to_labels", "summary_first_dropout")
    settings.skip("pad_token_id")  # Its embedding has no padding row.
    settings.skip("n_special", "predict_special_tokens")  # published, but never read
    dropout, at_start = settings.take("resid_pdrop", 0.1), settings.take("embd_pdrop", 0.1)
    if at_start != dropout:
        raise settings.refusal("embd_pdrop", at_start, f"It must equal resid_pdrop, {dropout}.")
    return {
        "kind": "gpt2",
        "dim": settings.take("n_embd", 768),
        "layers": settings.take("n_layer", 12),
        "heads": settings.take("n_head", 12),
        "vocab": settings.take("vocab_size", 50257),
        "positions": settings.take("n_positions", 1024),
        "ffn": settings.take("n_inner", None),
        "tied": settings.take("tie_word_embeddings", True),
        "norm_eps": settings.take("layer_norm_epsilon", 1e-5),
        "dropout": dropout,
        "attention_dropout": settings.take("attn_pdrop", 0.1),
        "init_std": settings.take("initializer_range", 0.02),
    }


def write(config: GPT2Config) -> Table:
    """The `config.json` for one of our models."""
    return {
        "architectures": ["GPT2LMHeadModel"],
        "model_type": "gpt2",
        "n_embd": config.dim,
        "n_layer": config.layers,
        "n_head": config.heads,
        "vocab_size": config.vocab,
        "n_positions": config.positions,
        "n_inner": config.ffn,
        "tie_word_embeddings": config.tied,
        "activation_function": "gelu_new",
        "layer_norm_epsilon": config.norm_eps,
        "resid_pdrop": config.dropout,
        "embd_pdrop": config.dropout,
        "attn_pdrop": config.attention_dropout,
        "initializer_range": config.init_std,
    }
