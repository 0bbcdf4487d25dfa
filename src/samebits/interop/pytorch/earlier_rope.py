"""Gives a script's published model the rotary settings that it had in a run of 0.5.0 or earlier.

There, `rope_parameters` replaced the published table, and the keys that it lacked got defaults.
"""

import copy
import sys
from typing import Any

from samebits.config import Table
from samebits.interop.hf.settings import ROPE, text_settings
from samebits.interop.pytorch.model import NEW_RUN_FLAW
from samebits.interop.pytorch.transformers_models import MODELS, models_in

GIVEN_ROPE = "_samebits_rope"  # on a published module: the user's own `rope_parameters`
_FLAW = (
    "To resume a run of an earlier release, this model got that run's {} = {}. For a new run, "
    "give samebits.pretrained the whole table that you mean."
)


def restore_rope(module: Any, own: Table, recorded: Table) -> bool:
    """Whether a job with the sources `own` must be traced again for the run with the `recorded`.

    The module stays changed, since the script may load the trained weights into it.
    """
    version = recorded.get("captured_with", {}).get("samebits", "0.0")
    if [int(part) for part in version.split(".")[:2] if part.isdigit()] > [0, 5]:
        return False
    now, then, is_changed = _tables(own), _tables(recorded), False
    for prefix, model in models_in(module):
        if now.get(prefix) == then.get(prefix) or not (given := vars(model).get(GIVEN_ROPE)):
            continue
        config = model.config.get_text_config()
        table = getattr(config.from_dict(config.to_dict() | {ROPE: copy.deepcopy(given)}), ROPE)
        layers = [x for x in model.modules() if "rope_type" in vars(x) and x.config is config]
        if table == then.get(prefix) and all(map(_rounded_to, layers)):
            _set_table(model, layers, table)
            setattr(model, NEW_RUN_FLAW, _FLAW.format(ROPE, table))
            is_changed = True
    return is_changed


def _tables(sources: Table) -> dict[str, Table | None]:
    configs = {"": sources.get("transformers", {})}
    configs |= {each["prefix"]: each["config"] for each in sources.get(MODELS, ())}
    return {prefix: text_settings(config).get(ROPE) for prefix, config in configs.items()}


def _rounded_to(layer: Any) -> Any:
    """The type in which a layer has the frequencies of its config, or None if they were edited."""
    torch, built = sys.modules["torch"], dict(type(layer)(layer.config).named_buffers())
    for dtype in (torch.float32, torch.bfloat16, torch.float16):
        if all((layer.get_buffer(name) == x.to(dtype)).all() for name, x in built.items()):
            return dtype
    return None


def _set_table(model: Any, layers: list[Any], table: Table) -> None:
    """Changes the rotary `layers`' frequencies, and each setting that any layer takes from it."""
    before = _built_settings(model)
    dtypes = {layer: _rounded_to(layer) for layer in layers}
    setattr(model.config.get_text_config(), ROPE, table)
    parts = dict(model.named_modules())
    for part, name, value in _built_settings(model) - before:
        if part in parts:
            setattr(parts[part], name, value)
    for layer in layers:
        for name, value in type(layer)(layer.config).named_buffers(remove_duplicate=False):
            setattr(layer, name, value.to(dtypes[layer]).to(layer.get_buffer(name)))


def _built_settings(model: Any) -> set[tuple[str, str, object]]:
    with sys.modules["torch"].device("meta"):
        parts = type(model)(copy.deepcopy(model.config)).named_modules()
    every = ((part, name, x) for part, layer in parts for name, x in vars(layer).items())
    return {each for each in every if isinstance(each[2], int | float | str)}
