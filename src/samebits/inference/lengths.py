"""How far an imported model may generate.

Its graph is for one length of row, and shows neither a longer window nor a branch on the length.
"""

from samebits.config import Table
from samebits.models.pytorch.unfed_arguments import UNFED
from samebits.trained_model.model import Trained

# The families of transformers whose logits past their training rows were compared with PyTorch's,
# by journal/experiments/idiom_sweep/families.py or by the tests of hybrids and of experts.
# A graph has their `sliding_window`.
_COMPARED = (
    "arcee biogpt bitnet cwm deepseek_v3 exaone exaone4 falcon gemma gemma2 gemma3_text gpt2 "
    "gpt_bigcode gpt_neo gpt_neox granite hyperclovax internlm3 iquestcoder jais2 lfm2 llama "
    "ministral mistral nemotron olmo olmo2 olmo3 opt persimmon phi phi3 qwen2 qwen3 qwen3_5_text "
    "gpt_oss qwen3_5_moe_text qwen3_moe qwen3_next seed_oss smollm3 stablelm starcoder2 vaultgemma"
)


def captured_limit(trained: Trained) -> int | None:
    """The most positions for which the graph computes what the module would."""
    graph, keys = trained.graph, trained.sources.get("transformers", {})
    mixing = [node for node in graph.nodes if node.op in ("attention", "causal_conv", "delta_rule")]
    if not trained.imported or not mixing:
        return None
    rows = min(graph.types[node.inputs[0]].shape[1] for node in mixing)
    # Releases up to 0.3.0 recorded neither of these keys, so their runs may have any code.
    may_have_own_code = UNFED not in trained.sources or trained.sources.get("own_code")
    if may_have_own_code or not _is_compared(keys):
        return rows
    window = keys.get("window_size")
    return max(rows, window) if window else None


def _is_compared(keys: Table) -> bool:
    (name,) = keys.get("architectures", [""])
    published = name.endswith(("ForCausalLM", "LMHeadModel"))
    return published and keys.get("model_type") in _COMPARED.split()
