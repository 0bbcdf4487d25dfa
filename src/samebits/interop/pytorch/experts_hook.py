"""Makes transformers' experts export as one operation, through the interface that they share.

Their own implementations sort the tokens, or loop over the experts, which no graph can hold.
"""

import sys
from collections.abc import Iterator
from contextlib import ExitStack, contextmanager
from typing import Any

import torch

from samebits.errors import Refused

_NAME = "samebits"
_CHOSEN = "_experts_implementation_internal"  # The property would change the sub-configs too.

# It has only a shape, since nothing but an export ever calls it.
_LIBRARY = torch.library.Library(_NAME, "FRAGMENT")
_LIBRARY.define(
    "expert_linear(Tensor x, Tensor weight, Tensor chosen, bool transposed, bool summed, int parts,"
    " bool interleaved) -> Tensor"
)
expert_linear = torch.ops.samebits.expert_linear


def _result(x: Any, weight: Any, chosen: Any, transposed: bool, summed: bool, *_: int) -> Any:
    tokens = chosen.shape[:-1] if summed else chosen.shape
    return x.new_empty(*tokens, weight.shape[2 if transposed else 1])


torch.library.register_fake(f"{_NAME}::expert_linear", _result, lib=_LIBRARY)


def _forward(experts: Any, x: Any, chosen: Any, weights: Any) -> Any:
    """What the decorator `use_experts_implementation` says that an experts module computes."""
    gated, weights = getattr(experts, "has_gate", True), weights.unsqueeze(-1)
    first = "gate_up_proj" if gated else "up_proj"
    interleaved = not getattr(experts, "is_concatenated", True)

    def linear(name: str, x: Any, summed: bool = False, parts: int = 1) -> Any:
        weight = getattr(experts, name)
        return expert_linear(x, weight, chosen, experts.is_transposed, summed, parts, interleaved)

    def bias(name: str) -> Any:
        return torch.nn.functional.embedding(chosen, getattr(experts, f"{name}_bias"))

    hidden = linear(first, x, parts=2 if gated else 1)
    hidden = hidden + bias(first) if experts.has_bias else hidden
    hidden = experts._apply_gate(hidden) if gated else experts.act_fn(hidden)
    if getattr(experts, "has_post_expert_norm", False):
        each = linear("down_proj", hidden)
        each = each + bias("down_proj") if experts.has_bias else each
        return (experts._apply_post_expert_norm(each, chosen) * weights).sum(-2).to(x.dtype)
    total = linear("down_proj", hidden * weights, summed=True)
    return (total + (bias("down_proj") * weights).sum(-2) if experts.has_bias else total).to(
        x.dtype
    )


def has_shared_interface(part: Any) -> bool:
    """Whether the decorator made this module."""
    return {"config", "has_bias", "is_transposed"}.issubset(vars(part))


@contextmanager
def experts_as_one_operation(module: Any) -> Iterator[None]:
    moe: Any = sys.modules.get("transformers.integrations.moe")
    configs = {
        id(part.config): part.config for part in module.modules() if has_shared_interface(part)
    }
    with ExitStack() as undo:
        if moe and configs:
            moe.ALL_EXPERTS_FUNCTIONS[_NAME] = _forward
            undo.callback(moe.ALL_EXPERTS_FUNCTIONS.pop, _NAME)
            for config in configs.values():
                _require_no_batch_loss(config)
                undo.callback(setattr, config, _CHOSEN, getattr(config, _CHOSEN))
                setattr(config, _CHOSEN, _NAME)
        yield


def _require_no_batch_loss(config: Any) -> None:
    if getattr(config, "output_router_logits", False):
        raise Refused(
            "Can't import transformers' load-balancing loss, which output_router_logits turns on. "
            "It multiplies two means over the batch, and a rank holds only some rows. Set "
            "output_router_logits to false. For such a loss over each row, pass balancing_loss to "
            "from_torch, or set model.balancing_loss."
        )
