"""How a module differs from what transformers would build or load, and PEFT adapt."""

import copy
import math
import sys
from collections.abc import Mapping, Sequence, Set
from typing import Any

import torch
from torch.nn.utils.parametrize import type_before_parametrizations

from samebits.graph.nodes import Field
from samebits.models.pytorch.calls import Call, in_order
from samebits.models.pytorch.capture import WithLoss
from samebits.models.pytorch.gradient_hooks import shows_on_any_row
from samebits.models.pytorch.origins import is_known, is_users
from samebits.models.pytorch.patches import unpatched
from samebits.models.pytorch.reloaded import computes_otherwise, is_rounded
from samebits.nn.containers import contents

_LINEAR = ("dense", "parameter", "constant", "reshape", "permute", "cast", "detach")
_LOADED = "_is_hf_initialized"  # on each parameter that transformers has read from a file
_TASKS = ("Classification", "QuestionAnswering", "MultipleChoice")
_LIBRARIES = ("torch.", "transformers.")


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
    kind = getattr(sys.modules.get("transformers.modeling_utils"), "PreTrainedModel", ())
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
    state = {name: torch.empty_like(x, device="meta") for name, x in module.state_dict().items()}
    names = {id(x): name for name, x in state.items()}
    try:
        saved = saving.revert_weight_conversion(module, state)
    except Exception:  # It converts values too, and needs them.
        return {}
    return {key: names[id(x)] for key, x in saved.items() if id(x) in names}


def _users_operations(calls: Sequence[Call], plain: Any) -> set[Call]:
    """From a hook or a patch. Those of a loss come after the last layer, and outside any."""
    layers = [call for call in calls if call.op == "dense"]
    parts = {name for name, _ in plain.named_modules() if name}
    found = [*(in_order(layers[-1]) if layers else ()), *(x for x in calls if x.layer in parts)]
    return {x for x in found if x.line and not is_known(x.line.partition(" (`")[0])}


def _built(kind: Any, config: Any) -> Any:
    try:
        with torch.random.fork_rng(devices=[]), torch.device("meta"):
            return kind(copy.deepcopy(config))
    except Exception:  # The class takes more than a config, or refuses this one.
        return None


def unlike_its_base(wrapped: WithLoss, fields: Mapping[str, Field], calls: Sequence[Call]) -> bool:
    """Whether a user's class has other logits than the model that its config's type names."""
    module = wrapped.module
    kinds = type(module).__mro__
    if not any(x.__module__ == "transformers.modeling_utils" for x in kinds):
        return False
    base = next((x for x in kinds if x.__module__.startswith("transformers.models.")), None)
    if base is type(module):
        return False
    is_abstract = base is None or base.__name__.endswith("PreTrainedModel")
    plain = _loaded_instead_of(module) if is_abstract else _built(unpatched(base), module.config)
    return plain is not None and computes_otherwise(plain, wrapped, fields, calls, in_doubt=False)


def _loaded_instead_of(module: Any) -> Any:
    """transformers' model of that name or task, or else its language model, if the tensors fit."""
    transformers = sys.modules["transformers"]
    try:  # The config's class may be a copy too.
        config = transformers.CONFIG_MAPPING[module.config.model_type].from_dict(
            module.config.to_dict()
        )
    except Exception:  # Then no loader takes its export.
        return None
    kind = getattr(transformers, type(module).__name__, None)
    if getattr(kind, "config_class", None) is not type(config):
        task = f"AutoModelFor{type(module).__name__.rpartition('For')[2]}"
        loader = getattr(transformers, task, transformers.AutoModelForCausalLM)
        kind = loader._model_mapping.get(type(config), None)
        kind = kind or transformers.MODEL_FOR_CAUSAL_LM_MAPPING.get(type(config), None)
    config._attn_implementation = module.config._attn_implementation
    if not kind or kind is type(module) or (plain := _built(kind, config)) is None:
        return None
    shapes = {name: x.shape for name, x in module.named_parameters(remove_duplicate=False)}
    fits = all(shapes.get(name) == x.shape for name, x in plain.named_parameters())
    return plain if fits else None


def unlike_config(
    wrapped: WithLoss, fields: Mapping[str, Field], read: Set[str], calls: Sequence[Call]
) -> bool:
    """`read` has the parameters that its loss reads. A user's subclass is taken to load itself."""
    module = wrapped.module
    transformers = sys.modules.get("transformers")
    if not transformers or not isinstance(module, transformers.PreTrainedModel):
        return True
    if not type(module).__module__.startswith("transformers."):
        return False
    if (plain := _built(type(module), module.config)) is None:
        return True
    operations = _users_operations(calls, plain)
    if (operations and not shows_on_any_row(operations, calls)) or _has_other_layers(module, plain):
        return True
    if any(map(_has_other_frequencies, module.modules())):
        return True
    if not read <= dict(plain.named_parameters(remove_duplicate=False)).keys():
        return True
    own = dict(module.named_parameters(remove_duplicate=False))
    # A whole part may be left out, as a pooler is, if nothing is in its place.
    needed = {name: x.shape for name, x in plain.named_parameters() if _has_place(module, name)}
    if any(name not in own or own[name].shape != shape for name, shape in needed.items()):
        return True
    if (kind := unpatched(type(module))) is not type(module):
        plain = _built(kind, module.config) or plain
    return computes_otherwise(plain, wrapped, fields, calls, in_doubt=bool(operations))


def _has_other_layers(module: Any, plain: Any) -> bool:
    """By their classes and such numbers as a scale. The user's own show by their operations."""
    own = dict(module.named_modules(remove_duplicate=False))
    for name, part in plain.named_modules():
        if name not in own or isinstance(part, torch.nn.Dropout):
            continue
        # A parametrized layer, as with weight_norm, has a class for itself alone.
        kind, plain_kind = map(type_before_parametrizations, (own[name], part))
        replaced = kind is not plain_kind and kind.__module__.startswith(_LIBRARIES)
        if replaced and not _is_same_activation(own[name], part):
            return True
        numbers = {k: x for k, x in vars(part).items() if type(x) is float and "drop" not in k}
        for key, number in numbers.items():
            found = getattr(own[name], key, number)
            if isinstance(found, int | float) and not math.isclose(found, number, rel_tol=1e-6):
                return True
    return False


def _is_same_activation(own: Any, plain: Any) -> bool:
    if own.state_dict() or plain.state_dict():
        return False
    try:
        found, wanted = (part.forward(torch.linspace(-30, 30, 601)) for part in (own, plain))
        return bool(torch.allclose(found, wanted, atol=1e-6))
    except Exception:  # It is no function of one tensor.
        return False


def _has_other_frequencies(part: Any) -> bool:
    """Rotary frequencies are never saved: transformers computes them from the config."""
    tables = {k: x for k, x in part.named_buffers(recurse=False) if k.endswith("inv_freq")}
    if not tables:
        return False
    makers = getattr(sys.modules.get("transformers.modeling_rope_utils"), "ROPE_INIT_FUNCTIONS", {})
    kinds = [x for x in contents(getattr(part, "rope_type", None)) if isinstance(x, str)]
    if any(is_users(makers[kind]) for kind in kinds if kind in makers):
        return True
    try:
        plain = type(part)(part.config)
        return not all(is_rounded(x, plain.get_buffer(name)) for name, x in tables.items())
    except Exception:  # It takes more than a config.
        return False


def _has_place(module: Any, name: str) -> bool:
    for step in name.split(".")[:-1]:
        if (module := getattr(module, step, False)) is None:
            return False
    return True
