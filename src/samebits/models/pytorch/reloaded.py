"""Compares the logits of an edited transformers model with those of the one that its config makes.

Most other attributes are harmless, such as a layer's number after an earlier one was removed.
"""

from collections.abc import Mapping
from types import BuiltinFunctionType, FunctionType
from typing import Any

import numpy as np
import torch

from samebits.graph.nodes import Field
from samebits.models.pytorch.capture import WithLoss

_ROUNDING = 1e-5  # of the largest logit
_TOKENS = ("input_ids", "decoder_input_ids")


def computes_otherwise(plain: Any, wrapped: WithLoss, fields: Mapping[str, Field]) -> bool:
    """`plain` is on the meta device. The caller undoes the changes to the wrapped module."""
    module = wrapped.module
    try:
        _compute_buffers(plain, module)
        is_alike = type(plain) is type(module) and _settings(plain) == _settings(module)
        if is_alike and _has_buffers_of(plain, module):
            return False
        arguments = _made_up_row(wrapped, fields)
        found = _logits(module, arguments)
    except Exception:  # Then nothing shows a difference.
        return False
    try:
        _share_weights(plain, module)
        pairs = zip(found, _logits(plain, arguments), strict=True)
        return any((x - y).abs().max() > _ROUNDING * y.abs().max() for x, y in pairs)
    except Exception:
        return True


def _unsaved_buffers(module: Any) -> dict[str, Any]:
    return {
        f"{name}.{key}".lstrip("."): buffer
        for name, part in module.named_modules()
        for key, buffer in part.named_buffers(recurse=False)
        if key in part._non_persistent_buffers_set
    }


def _put(module: Any, name: str, tensor: Any) -> None:
    owner, _, key = name.rpartition(".")
    setattr(module.get_submodule(owner), key, tensor)


def _compute_buffers(plain: Any, module: Any) -> None:
    """As transformers does after it has loaded the weights."""
    own, names = dict(module.named_buffers(remove_duplicate=False)), _unsaved_buffers(plain)
    for name in names.keys() & own.keys():
        _put(plain, name, own[name].clone())
    with torch.random.fork_rng(devices=[]), torch.no_grad():
        for owner in {name.rpartition(".")[0] for name in names}:
            plain._init_weights(plain.get_submodule(owner))


def _has_buffers_of(plain: Any, module: Any) -> bool:
    buffers = _unsaved_buffers(plain).items()
    return all(torch.equal(x, module.get_buffer(name)) for name, x in buffers)


def _settings(module: Any) -> dict[str, dict[str, Any]]:
    """Each part's plain attributes."""
    kinds = (int, str, type(None), FunctionType, BuiltinFunctionType)

    def is_plain(key: str, value: Any) -> bool:
        items = value if isinstance(value, list | tuple) else [value]
        is_public = key != "training" and not key.startswith("_")
        return is_public and all(isinstance(x, kinds) for x in items)

    return {
        name: {key: value for key, value in vars(part).items() if is_plain(key, value)}
        for name, part in module.named_modules(remove_duplicate=False)
    }


def _share_weights(plain: Any, module: Any) -> None:
    """What the module has left out, such as a pooler, is zero."""
    saved = module.state_dict(keep_vars=True)
    for name, empty in plain.state_dict().items():
        if name in saved:
            _put(plain, name, saved[name])
        else:
            zeros = torch.zeros(empty.shape, dtype=module.dtype)
            _put(plain, name, torch.nn.Parameter(zeros))


def _made_up_row(wrapped: WithLoss, fields: Mapping[str, Field]) -> dict[str, Any]:
    draws, row = np.random.default_rng(0), {}
    for argument, name in (wrapped.arguments or {"input_ids": "inputs"}).items():
        shape, dtype = (1, *fields[name].shape), np.dtype(fields[name].dtype)
        if argument in _TOKENS:
            vocab = wrapped.module.config.get_text_config().vocab_size
            row[argument] = draws.integers(vocab, size=shape).astype(dtype)
        elif dtype.kind == "f" and "mask" not in argument:
            row[argument] = draws.random(shape).astype(dtype)
        else:
            row[argument] = np.full(shape, "mask" in argument, dtype)
    return wrapped.tensors(row)


def _logits(module: Any, arguments: Mapping[str, Any]) -> list[Any]:
    for part in module.modules():
        part.training = False
    with torch.no_grad():
        output = module(**arguments)
    return [x.float() for name, x in output.items() if name.endswith("logits")]
