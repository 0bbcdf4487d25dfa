"""How many tokens a model reads at once.

An import's graph is for one length of row, and shows no longer window or branch on the length.
"""

from samebits.config import Table
from samebits.errors import Refused
from samebits.interop.hf import llama
from samebits.models.llama import Llama
from samebits.models.trained.lineage import MIXING, inherited_length
from samebits.models.trained.model import Trained
from samebits.runtime.decoding import position_limit

# The families of transformers whose logits past their training rows were compared with PyTorch's,
# by journal/experiments/idiom_sweep/families.py or by the tests of hybrids and of experts.
# A graph has their `sliding_window`.
_COMPARED = (
    "arcee biogpt bitnet cwm deepseek_v3 exaone exaone4 falcon gemma gemma2 gemma3_text gpt2 "
    "gpt_bigcode gpt_neo gpt_neox granite hyperclovax internlm3 iquestcoder jais2 lfm2 llama "
    "ministral mistral nemotron olmo olmo2 olmo3 opt persimmon phi phi3 qwen2 qwen3 qwen3_5_text "
    "gpt_oss qwen3_5_moe_text qwen3_moe qwen3_next seed_oss smollm3 stablelm starcoder2 vaultgemma"
)
_MULTIMODAL = ("gemma3", "qwen3_5", "qwen3_5_moe")  # On text, these are their text models.
MAX_POSITIONS = 1 << 20


def context_length(trained: Trained) -> int:
    """The longest text that the model is meant for, as its export states it."""
    if limit := position_limit(trained.graph):
        return limit
    try:
        inherited = inherited_length(trained.sources)
    except Refused as error:
        raise Refused(
            f"{trained.name} has no record of its context length. {error} Restore that, or give "
            "the length as max_length."
        ) from None
    rows = 0 if inherited and trained.step is None else trained.seq
    if (found := trained.trained_architecture()) and isinstance(model := found[1], Llama):
        return llama.context_length(model.config, rows, inherited)
    return max(rows, inherited)


def decoded_limit(trained: Trained) -> int:
    """The most positions that the decoder computes rightly."""
    limits = position_limit(trained.graph), captured_limit(trained), MAX_POSITIONS
    return min(filter(None, limits))


def captured_limit(trained: Trained) -> int | None:
    """The most positions for which the graph computes what the module would."""
    graph, keys = trained.graph, trained.sources.transformers
    mixing = [node for node in graph.nodes if node.op in MIXING]
    if not trained.imported or not mixing:
        return None
    rows = min(graph.types[node.inputs[0]].shape[1] for node in mixing)
    # Releases up to 0.3.0 recorded none of these keys, so their runs may have any code.
    sources = trained.sources
    edits = sources.own_code, sources.own_lines, sources.moved_layers
    may_be_edited = sources.unfed_arguments is None or any(edits)
    if may_be_edited or not _is_compared(keys):
        return rows
    window = keys.get("window_size")
    return max(rows, window) if window else None


def _is_compared(keys: Table) -> bool:
    (name,) = keys.get("architectures", [""])
    if keys.get("model_type") in _MULTIMODAL:
        return bool(name.endswith("ForConditionalGeneration"))
    published = name.endswith(("ForCausalLM", "LMHeadModel"))
    return published and keys.get("model_type") in _COMPARED.split()
