"""Trains small causal models of transformers on rows of 6 tokens, and generates further."""

# ruff: noqa: SIM905

import sys
import tempfile
import warnings

import numpy as np
import torch
import transformers

import samebits

KINDS = """
gpt2 gpt_neo gpt_neox gptj opt bloom falcon mpt phi phi3 gemma gemma3_text qwen2 qwen3 olmo
olmo2 olmo3 cohere cohere2 granite stablelm starcoder2 gpt_bigcode xglm biogpt ministral exaone4
smollm3 helium nemotron""".split()
SIZES = {"vocab_size": 50, "hidden_size": 32, "intermediate_size": 64, "num_hidden_layers": 2}
SIZES |= {"num_attention_heads": 4, "num_key_value_heads": 4, "initializer_range": 0.3}
SIZES |= {"pad_token_id": 0, "bos_token_id": 1, "eos_token_id": 2}
WINDOW = {"sliding_window": 8, "head_dim": 8}
OWN = {
    "gpt_neo": {"attention_types": [[["global", "local"], 1]], "num_layers": 2, "window_size": 8},
    "gptj": {"rotary_dim": 4},
    "qwen2": WINDOW | {"use_sliding_window": True, "max_window_layers": 1},
    "qwen3": WINDOW | {"use_sliding_window": True, "max_window_layers": 1},
    **dict.fromkeys("phi3 gemma3_text olmo3 starcoder2 ministral exaone4".split(), WINDOW),
    "cohere2": {"sliding_window": 8},
    "helium": {"head_dim": 8},
    "smollm3": WINDOW | {"use_sliding_window": True, "no_rope_layer_interval": 2},
}
# With a smaller share, which is their default, these keep a table of positions.
WHOLE_ROTARY = dict.fromkeys("phi stablelm nemotron persimmon".split(), "partial_rotary_factor")
WHOLE_ROTARY["gpt_neox"] = "rotary_pct"


def verdict(kind, run):
    torch.manual_seed(0)
    whole = {WHOLE_ROTARY[kind]: 1.0} if kind in WHOLE_ROTARY else {}
    config = transformers.AutoConfig.for_model(kind, **SIZES | OWN.get(kind, {}) | whole)
    module = transformers.AutoModelForCausalLM.from_config(config).train()
    ids = np.random.default_rng(0).integers(3, 50, (8, 6))
    model, weights = samebits.from_torch(module)
    data = {"input_ids": ids, "labels": ids}
    samebits.train_reference(samebits.Job(model, data, samebits.Train(1, 8), weights=weights), run)
    print("trains", end=", ")
    module.load_state_dict({k: torch.tensor(x) for k, x in samebits.state_dict(run).items()})
    (ours,) = samebits.generate(run, [[5]], max_tokens=14, stop=[], logits=True, ranks=1)
    theirs = module.eval()(input_ids=torch.tensor([[5, *ours.tokens]])).logits[0, :-1]
    gap = np.abs(ours.logits - theirs.detach().numpy()).max() / float(theirs.abs().max())
    return f"{'agrees' if gap < 1e-4 else 'silent'} {gap:.1g}"


if __name__ == "__main__":
    warnings.simplefilter("ignore")
    for kind in sys.argv[1:] or KINDS:
        print(kind, end=": ")
        try:
            with tempfile.TemporaryDirectory() as run:
                print(verdict(kind, run), flush=True)
        except Exception as error:
            print(repr(error)[:330], flush=True)
