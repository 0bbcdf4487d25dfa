"""How far an imported model may generate.

Its graph is for one length of row, and shows neither a longer window nor a branch on the length.
"""

from samebits.config import Table
from samebits.graph.ops.attention import Settings
from samebits.trained_model.model import Trained

# The families of transformers whose logits past their training rows were compared with PyTorch's,
# by journal/experiments/idiom_sweep/families.py. A new graph has their `sliding_window`.
_COMPARED = (
    "arcee biogpt bitnet cwm exaone exaone4 falcon gemma gemma2 gemma3_text gpt2 gpt_bigcode "
    "gpt_neo gpt_neox granite hyperclovax internlm3 iquestcoder jais2 lfm2 llama ministral mistral "
    "nemotron olmo olmo2 olmo3 opt persimmon phi phi3 qwen2 qwen3 seed_oss smollm3 stablelm "
    "starcoder2 vaultgemma"
)


def captured_limit(trained: Trained) -> int | None:
    """The most positions for which the graph computes what the module would."""
    graph, keys = trained.graph, trained.sources.get("transformers", {})
    attentions = [node for node in graph.nodes if node.op == "attention"]
    if not trained.imported or not attentions:
        return None
    rows = min(graph.types[node.inputs[0]].shape[1] for node in attentions)
    if not _is_compared(keys) or trained.sources.get("own_code"):
        return rows
    missing = keys.get("window_size")
    if not any(Settings(*node.ints).window for node in attentions):  # as in a run of 0.2.0
        missing = missing or keys.get("sliding_window")
    return max(rows, missing) if missing else None


def _is_compared(keys: Table) -> bool:
    """A run of an earlier release shows a user's own class only by its name."""
    (name,) = keys.get("architectures", [""])
    published = name.endswith(("ForCausalLM", "LMHeadModel"))
    return published and keys.get("model_type") in _COMPARED.split()
