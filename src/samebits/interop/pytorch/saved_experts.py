"""The names under which transformers saves a model's tensors, and the parts of fused experts."""

import sys
from typing import Any

from samebits.config import Table
from samebits.interop.pytorch.transformers_models import models_in, names_by_saved_name

# In the sources: for each model's prefix, the saved names of its tensors. A name with "{}" stands
# for one tensor of each expert. Several such names take equal parts of an expert's rows.
_ROWS, _COLUMNS = 12, 2  # of the stand-in for an expert's matrix


def recorded_names(module: Any) -> Table:
    """The names of each model in `module` that is published with other tensors, by its prefix."""
    return {prefix: names for prefix, model in models_in(module) if (names := _saved_names(model))}


def _saved_names(model: Any) -> dict[str, list[str]]:
    fused = {k: len(x) for k, x in model.named_parameters() if x.ndim == 3 and ".experts." in k}
    names = {own: [saved] for saved, own in names_by_saved_name(model).items() if own != saved}
    names |= {name: _parts(model, name, fused[name]) for name in fused if name not in names}
    return names if all(names.values()) else {}


def _parts(model: Any, name: str, experts: int) -> list[str]:
    """Saves a small stand-in with numbered values. Empty unless that is only cut into pieces."""
    torch, saving = sys.modules["torch"], sys.modules["transformers.modeling_utils"]
    whole = torch.arange(experts * _ROWS * _COLUMNS).reshape(experts, _ROWS, _COLUMNS)
    try:
        saved = saving.revert_weight_conversion(model, {name: whole})
    except Exception:  # A conversion may depend on the real shape.
        return []
    in_order = sorted(saved, key=lambda key: saved[key].min())
    parts = [".{}.".join(key.rsplit(".0.", 1)) for key in in_order[: len(saved) // experts]]
    if in_order != [part.format(expert) for expert in range(experts) for part in parts]:
        return []
    pieces = whole.flatten(0, 1).chunk(len(saved))
    return parts if all(map(torch.equal, map(saved.get, in_order), pieces)) else []
