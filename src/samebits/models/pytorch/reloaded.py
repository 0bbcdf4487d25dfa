"""Compares the logits of an edited transformers model with those of the one that its config makes.

Most other attributes are harmless, such as a layer's number after an earlier one was removed.
"""

import inspect
from collections.abc import Mapping
from functools import partial
from types import BuiltinFunctionType, FunctionType
from typing import Any

import numpy as np
import torch

from samebits.graph.nodes import Field
from samebits.models.pytorch.capture import WithLoss

_ROUNDING = 1e-5  # of the largest logit
_TOKENS = ("input_ids", "decoder_input_ids")
_LAST_LAYERS = 8
_Named = dict[str, Any]


def computes_otherwise(plain: Any, wrapped: WithLoss, fields: Mapping[str, Field]) -> bool:
    """`plain` is on the meta device. The caller undoes the changes to the wrapped module."""
    module = wrapped.module
    is_subclass = type(plain) is not type(module)
    try:
        _compute_buffers(plain, module)
        is_alike = not is_subclass and _settings(plain) == _settings(module)
        if is_alike and _has_buffers_of(plain, module):
            return False
        own_row, plain_row = _made_up_row(wrapped, fields)
        embedded = _noting_tokens(module) if is_subclass and "input_ids" in plain_row else []
        found = _results(module, own_row)
        if len(embedded) == 1 and embedded[0].numel() < plain_row["input_ids"].numel():
            plain_row = {"input_ids": embedded[0]}  # It has cut off its last target.
    except Exception:  # Then nothing shows a difference.
        return False
    try:
        _share_weights(plain, module)
        accepted = inspect.signature(plain.forward).parameters if is_subclass else plain_row
        wanted = _results(plain, {k: x for k, x in plain_row.items() if k in accepted})
    except Exception:  # A subclass may take other arguments than its base.
        return not is_subclass
    return _ends_otherwise(found, wanted)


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
    for name in names.keys() & own.keys():
        if own[name].is_floating_point() and is_rounded(own[name], plain.get_buffer(name)):
            _put(plain, name, own[name])


def is_rounded(table: Any, exact: Any) -> bool:
    """Whether they differ by no more than a cast to 16 bits makes them."""
    return bool(torch.allclose(exact.float(), table.float(), rtol=1e-2, atol=1e-7))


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


def _made_up_row(wrapped: WithLoss, fields: Mapping[str, Field]) -> tuple[_Named, _Named]:
    """By the names of the module's own arguments, and by transformers' names."""
    draws, row, names = np.random.default_rng(0), {}, {}
    for argument, name in (wrapped.arguments or {"input_ids": "inputs"}).items():
        shape, dtype = (1, *fields[name].shape), np.dtype(fields[name].dtype)
        is_renamed = name in ("inputs", "input_ids") and argument not in (*_TOKENS, "labels")
        names[argument] = "input_ids" if is_renamed else argument
        if names[argument] in _TOKENS:
            config = wrapped.module.config.get_text_config()
            padding = [0, getattr(config, "pad_token_id", None) or 0]
            tokens = np.setdiff1d(np.arange(config.vocab_size), padding)
            row[argument] = draws.choice(tokens, shape).astype(dtype)
        elif dtype.kind == "f" and "mask" not in argument:
            row[argument] = draws.random(shape).astype(dtype)
        else:
            row[argument] = np.full(shape, "mask" in argument, dtype)
    own = wrapped.tensors(row)
    return own, {names[argument]: x for argument, x in own.items()}


def _noting_tokens(module: Any) -> list[Any]:
    """A list that gets the tokens of each call of its embedding."""
    tokens: list[Any] = []
    embedding = module.get_input_embeddings()
    embedding.register_forward_pre_hook(lambda _, inputs: tokens.extend(inputs[:1]))
    return tokens


def _results(module: Any, arguments: _Named) -> _Named:
    """What its last linear layers gave, in their order. The name "" has the logits it returns."""
    results: _Named = {}

    def note(name: str, layer: Any, inputs: Any, output: Any) -> None:
        results.setdefault(name, output.clone())
        if len(results) > _LAST_LAYERS:
            del results[next(iter(results))]

    for name, part in module.named_modules():
        part.training = False
        if isinstance(part, torch.nn.Linear):
            part.register_forward_hook(partial(note, name))
    with torch.no_grad():
        output = module(**arguments)
    logits = output.get("logits") if isinstance(output, Mapping) else None
    return results | ({"": logits} if isinstance(logits, torch.Tensor) else {})


def _ends_otherwise(found: _Named, wanted: _Named) -> bool:
    """By the last result that both have in one shape. A subclass may return only its loss."""
    for name, y in reversed(wanted.items()):
        if name in found and found[name].shape == y.shape:
            return bool((found[name].float() - y).abs().max() > _ROUNDING * y.abs().max())
    return False
