"""What transformers and PEFT need to know of a module: its configs, heads and saved names."""

import json
import re
import sys
from collections.abc import Iterator, Sequence
from typing import Any

import msgspec

from samebits.config import Table
from samebits.interop.hf.common import SPECIAL_TOKENS
from samebits.interop.hf.settings import POSITIONS, positions_in, text_settings
from samebits.interop.pytorch.calls import Call
from samebits.models.lazy_arrays import unread_state
from samebits.sources import Sources

_LINEAR = ("dense", "parameter", "constant", "reshape", "permute", "cast", "detach")
_LOADED = "_is_hf_initialized"  # on each parameter that transformers has read from a file
_TASKS = ("Classification", "QuestionAnswering", "MultipleChoice")


class TransformersModel(msgspec.Struct, frozen=True):
    """A model of transformers in a module, or the module itself if the `prefix` is empty.

    `stock_class` is the class of transformers that it is, derives from or is named after. It is
    only a candidate, which an export compares with the trained model.
    """

    prefix: str
    config: Table
    stock_class: str | None
    has_stock_type: bool  # whether `AutoModel` knows its `model_type` without the user's code


def recorded_configs(module: Any) -> Sources:
    """The part of a run's sources that has a module's config, and those of the models in it."""
    models = msgspec.to_builtins([_described(*each) for each in models_in(module)])
    if hasattr(getattr(module, "config", None), "to_json_string"):
        return Sources(transformers=config_of(module), transformers_models=models)
    return Sources(transformers_models=models or None)


def recorded_tensors(module: Any, adapted: bool) -> Sources:
    """The part of a run's sources that names the tensors which an export treats specially."""
    unrounded, resized = [], []
    for prefix, model in models_in(module):
        kept = getattr(model, "_keep_in_fp32_modules_strict", None) or ()
        names = model.state_dict(keep_vars=True)
        unrounded += [prefix + name for name in names if any(re.search(x, name) for x in kept)]
        if adapted and _was_resized(model):
            layers = filter(None, (model.get_input_embeddings(), model.get_output_embeddings()))
            own = {id(parameter) for layer in layers for parameter in layer.parameters()}
            resized += [prefix + name for name, x in model.named_parameters() if id(x) in own]
    return Sources(float32_tensors=unrounded, resized_tensors=resized)


def _was_resized(model: Any) -> bool:
    """Whether it has other tokens than the folder that it was loaded from, or that is unknown."""
    if not model.name_or_path or not hasattr(text := model.config.get_text_config(), "vocab_size"):
        return False
    return bool(_first_value(model, "vocab_size") != text.vocab_size)


def chosen_length(module: Any) -> int:
    """The context length that a script gave the models that train in a module, or 0."""
    lengths = set()
    for model in _training(module):
        own = positions_in(config_of(model))
        lengths.add(own if own and _first_value(model, POSITIONS) not in (None, own) else 0)
    return lengths.pop() if len(lengths) == 1 else 0


def chosen_tokens(module: Any) -> Table:
    """The special tokens that a script has changed in the one loaded model that trains."""
    if len(models := _training(module)) != 1 or not (model := models[0]).name_or_path:
        return {}
    own = text_settings(config_of(model))
    changed = (
        key for key in SPECIAL_TOKENS if _first_value(model, key) not in (None, own.get(key))
    )
    return {key: own.get(key) for key in changed}


def _training(module: Any) -> list[Any]:
    """Its models of transformers that train, or all of them if they wait for adapters."""
    models = [model for _, model in models_in(module)]
    return [x for x in models if any(p.requires_grad for p in x.parameters())] or models


def _first_value(model: Any, key: str) -> object:
    """A text model's setting in the folder that it came from, or by default. None if unknown."""
    options = {"local_files_only": True, "revision": getattr(model.config, "_commit_hash", None)}
    try:
        written = {}
        if model.name_or_path:
            written = text_settings(model.config.get_config_dict(model.name_or_path, **options)[0])
        return written.get(key, getattr(type(model.config.get_text_config())(), key, None))
    except (OSError, ValueError, TypeError):
        return None


def config_of(module: Any) -> Table:
    keys: Table = json.loads(module.config.to_json_string())
    return keys | {"architectures": [type(module).__name__]}


def models_in(module: Any, prefix: str = "") -> Iterator[tuple[str, Any]]:
    """The outermost models of transformers in a module, with the prefixes of their tensors."""
    if isinstance(module, _pretrained_model()):
        yield prefix, module
        return
    for name, child in module.named_children():
        yield from models_in(child, f"{prefix}{name}.")


def _described(prefix: str, module: Any) -> TransformersModel:
    transformers = sys.modules["transformers"]
    names = (kind.__name__ for kind in type(module).__mro__)
    stock = (
        x for x in names if hasattr(transformers, x) and _is_complete(getattr(transformers, x))
    )
    types = transformers.models.auto.configuration_auto.CONFIG_MAPPING_NAMES
    config = config_of(module)
    return TransformersModel(prefix, config, next(stock, None), config.get("model_type") in types)


def _pretrained_model() -> Any:
    """The base class of transformers' models, or nothing if no such model has been imported."""
    return getattr(sys.modules.get("transformers.modeling_utils"), "PreTrainedModel", ())


def _is_complete(kind: Any) -> bool:
    is_a_model = isinstance(kind, type) and issubclass(kind, _pretrained_model())
    return is_a_model and not kind.__name__.endswith("PreTrainedModel")


def layers_that_do_more(calls: Sequence[Call]) -> list[str]:
    """The linear layers whose forward computes something besides their product and their bias."""

    def does_more(call: Call) -> bool:
        bias = call.op == "add" and any(x.op in ("parameter", "constant") for x in call.inputs())
        return call.op not in _LINEAR and not bias

    weights = [(x.layer, x["weight"]) for x in calls if x.op == "dense"]
    owners = {layer for layer, x in weights if (x["of"] or x["name"]) == f"{layer}.weight"}
    return sorted({x.layer for x in calls if x.layer in owners and does_more(x)})


def drawn_heads(module: Any) -> set[str]:
    """The parameters of tasks' heads that transformers' `from_pretrained` found in no file."""
    kind = _pretrained_model()
    tasks = [x for x in module.modules() if isinstance(x, kind) and not x.can_generate()]
    drawn = {id(p) for task in tasks for p in _drawn_head(task)}
    return {name for name, p in module.named_parameters() if id(p) in drawn}


def _drawn_head(task: Any) -> list[Any]:
    parameters, body = dict(task.named_parameters()), f"{task.base_model_prefix}."
    head = [p for name, p in parameters.items() if not name.startswith(body) or ".pooler." in name]
    if len(head) == len(parameters):
        return []
    if any(hasattr(p, _LOADED) for p in parameters.values()):
        return [p for p in head if not hasattr(p, _LOADED)]
    # A deep copy has lost the marks, but its config says which class was saved.
    name, saved = type(task).__name__, task.config.architectures
    return head if name.endswith(_TASKS) and saved and name not in saved else []


def names_by_saved_name(module: Any) -> dict[str, str]:
    """transformers saves some models, such as ViT, with the names of its earlier releases."""
    saving = sys.modules.get("transformers.modeling_utils")
    if not saving or not isinstance(module, saving.PreTrainedModel):
        return {}
    empty = sys.modules["torch"].empty  # `empty_like` would read a lazy tensor.
    state = {
        name: empty(x.shape, dtype=x.dtype, device="meta")
        for name, x in unread_state(module).items()
    }
    names = {id(x): name for name, x in state.items()}
    try:
        saved = saving.revert_weight_conversion(module, state)
    except Exception:  # It converts values too, and needs them.
        return {}
    return {key: names[id(x)] for key, x in saved.items() if id(x) in names}
