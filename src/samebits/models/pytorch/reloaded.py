"""Compares the logits of an edited transformers model with those of the one that its config makes.

Most other attributes are harmless, such as a layer's number after an earlier one was removed.
"""

import inspect
from collections.abc import Container, Mapping, Sequence
from contextlib import suppress
from types import BuiltinFunctionType, FunctionType
from typing import Any

import numpy as np
import torch

from samebits.graph.nodes import Field
from samebits.models.pytorch.calls import Call, behind, in_order
from samebits.models.pytorch.capture import WithLoss
from samebits.models.pytorch.logits import ends_otherwise, results_of
from samebits.models.pytorch.unfed import OF_TOKENIZERS

_TOKENS = ("input_ids", "decoder_input_ids")
_Named = dict[str, Any]


def computes_otherwise(
    plain: Any,
    wrapped: WithLoss,
    fields: Mapping[str, Field],
    calls: Sequence[Call],
    in_doubt: bool,
) -> bool:
    """`plain` is on the meta device. The caller undoes the changes to the wrapped module."""
    module = wrapped.module
    is_subclass = type(plain) is not type(module)
    try:
        _compute_buffers(plain, module)
        is_alike = not (is_subclass or in_doubt) and _settings(plain) == _settings(module)
        if (
            is_alike
            and not any(map(_is_hooked, module.modules()))
            and _has_buffers_of(plain, module)
        ):
            return False
        of_tokens = _token_fields(module, calls) if is_subclass else ()
        own_row, plain_row = _made_up_row(wrapped, fields, of_tokens)
        _replace_zeros(module, calls)
        passed = _Passed(module)
        found = results_of(module, own_row)
        if is_subclass:
            plain_row = passed.instead_of(plain_row, _has_own_fields(plain, wrapped, calls))
    except Exception:  # Then nothing shows whether they differ.
        return in_doubt
    try:
        _share_weights(plain, module)
        accepted = inspect.signature(plain.forward).parameters if is_subclass else plain_row
        wanted = results_of(plain, {k: x for k, x in plain_row.items() if k in accepted})
    except Exception:  # A subclass may take other arguments than its base.
        return not is_subclass
    return ends_otherwise(found, wanted)


def _replace_zeros(module: Any, calls: Sequence[Call]) -> None:
    """They hide an edit until they have trained. A frozen matrix may get an adapter."""
    read = {call["of"] or call["name"] for call in calls if call.op == "parameter"}
    draws = torch.Generator().manual_seed(0)
    for name, p in module.named_parameters():
        may_train = name in read and (p.requires_grad or p.ndim > 1) and not p.is_inference()
        if may_train and not p.any():
            p.data = torch.empty_like(p).normal_(0, 0.02, generator=draws)


def _is_hooked(part: Any) -> bool:
    return bool(part._forward_hooks or part._forward_pre_hooks or "forward" in vars(part))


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


def _token_fields(module: Any, calls: Sequence[Call]) -> set[str]:
    """Those whose values reach its embedding as they are, or cut or joined."""

    def sources(call: Call) -> set[str]:
        call = behind(call, "slice", "select", "reshape", "permute", "cast", "masked_fill")
        if call.op == "cat":
            return {name for part in call.inputs() for name in sources(part)}
        return {call["name"]} if call.op == "input" else set()

    lookups = [x for x in calls if x.op == "embedding" and x[0].op == "parameter"]
    table = module.get_input_embeddings().weight if lookups else None
    names = {name for name, x in module.named_parameters() if x is table}
    return {name for x in lookups if x[0]["name"] in names for name in sources(x[1])}


def _has_own_fields(plain: Any, wrapped: WithLoss, calls: Sequence[Call]) -> bool:
    """Whether its layers read more than tokens by arguments that its base class lacks."""
    layers = [call for call in calls if call.op == "dense"]
    read = {x["name"] for last in layers[-1:] for x in in_order(last) if x.op == "input"}
    read -= _token_fields(wrapped.module, calls) | {"inputs", "input_ids"}
    known = {*inspect.signature(plain.forward).parameters, *OF_TOKENIZERS}
    return any(name in read for key, name in (wrapped.arguments or {}).items() if key not in known)


def _made_up_row(
    wrapped: WithLoss, fields: Mapping[str, Field], of_tokens: Container[str]
) -> tuple[_Named, _Named]:
    """By the names of the module's own arguments, and by transformers' names.

    All its fields have the same tokens, so any of the module's passes can be compared.
    """
    row, names = {}, {}
    for argument, name in (wrapped.arguments or {"input_ids": "inputs"}).items():
        shape, dtype = (1, *fields[name].shape), np.dtype(fields[name].dtype)
        draws = np.random.default_rng(0)
        is_renamed = name in ("inputs", "input_ids") and argument not in (*_TOKENS, "labels")
        names[argument] = "input_ids" if is_renamed else argument
        if names[argument] in _TOKENS or name in of_tokens:
            config = wrapped.module.config.get_text_config()
            padding = [0, getattr(config, "pad_token_id", None) or 0]
            tokens = np.setdiff1d(np.arange(config.vocab_size), padding)
            row[argument] = draws.choice(tokens, shape).astype(dtype)
        elif argument == "position_ids":
            row[argument] = np.indices(shape, dtype)[-1]
        elif dtype.kind == "f" and "mask" not in argument:
            row[argument] = draws.random(shape).astype(dtype)
        else:
            row[argument] = np.full(shape, "mask" in argument, dtype)
    own = wrapped.tensors(row)
    return own, {names[argument]: x for argument, x in own.items()}


def _hides_some(passed: Any, given: Any) -> bool:
    """Whether one token, such as [MASK], stands in the place of some that were given."""
    return passed.shape == given.shape and len(passed[passed != given].unique()) == 1


class _Passed:
    """Notes what a subclass passes on, which it may have renamed or cut."""

    def __init__(self, module: Any) -> None:
        self._module = module
        self._tokens: list[Any] = []  # of each call of its embedding
        self._arguments: list[_Named] = []  # of each call of a model inside it
        with suppress(NotImplementedError, AttributeError):  # It takes no tokens.
            table = module.get_input_embeddings().weight
            for part in module.modules():
                if isinstance(part, torch.nn.Embedding) and part.weight is table:
                    part.register_forward_pre_hook(lambda _, args: self._tokens.extend(args[:1]))
                elif part is not module and hasattr(part, "main_input_name"):
                    part.register_forward_pre_hook(self._note, with_kwargs=True)

    def _note(self, part: Any, args: Any, kwargs: _Named) -> None:
        names = inspect.signature(part.forward).parameters
        self._arguments.append(dict(zip(names, args, strict=False)) | kwargs)

    def instead_of(self, row: _Named, has_own_fields: bool) -> _Named:
        """What a caller of its base class would have as data.

        That is its positions and masks too, if it joins rows or may make them of its own fields.
        """
        if not self._tokens or self._module.main_input_name != "input_ids":
            return row
        is_pair = self._module.config.is_encoder_decoder
        passed = dict(zip(_TOKENS[: 1 + is_pair], self._tokens, strict=False))
        given = self._arguments[0] if self._arguments else {}
        if (embedded := given.get("inputs_embeds")) is not None:
            joined = torch.cat([x.flatten() for x in self._tokens])
            if joined.numel() == embedded.shape[:-1].numel():
                passed["input_ids"] = joined.view(embedded.shape[:-1])
        tokens = passed["input_ids"]
        sizes = [x.numel() for x in row.values() if not x.is_floating_point()]
        arranges = has_own_fields or tokens.numel() > max(sizes)
        if "input_ids" in row:
            arranges |= tokens.numel() > row["input_ids"].numel()
            is_cut = tokens.numel() < row["input_ids"].numel() and len(self._tokens) == len(passed)
            if not (arranges or is_cut or _hides_some(tokens, row["input_ids"])):
                return row
        for name, x in given.items():
            if name in OF_TOKENIZERS and torch.is_tensor(x):
                is_data = name == "attention_mask" or (
                    name in row and torch.isin(x, row[name]).all()
                )
                if arranges or (is_data and x.shape == tokens.shape):
                    passed[name] = x
        return passed | {name: x for name, x in row.items() if name == "pixel_values"}
