"""Documents that are tokens already, with the fields that Hugging Face's tools put beside them."""

import re
from collections.abc import Mapping
from functools import lru_cache
from typing import Any, NamedTuple

import numpy as np
from numpy.typing import NDArray

from samebits.errors import Refused

_IGNORED = -100  # a label that is no target
_TARGETS = ("completion_mask", "assistant_masks")
# Tools disagree on whether the first is shifted. The others pack documents into one row.
_UNREAD = ("loss_mask", "seq_lengths", "cu_seqlens")
_KNOWN = ("attention_mask", "labels", "position_ids", *_TARGETS, *_UNREAD)
# A tokenizer's `special_tokens_mask` says nothing of the targets.
_MASK = re.compile(r"(?i)(?!special_tokens_mask)(.*_)?masks?|.*_labels")
_IDS = "input_ids"
_NUMBERS = re.compile(r"[-\[\]\s,.\d]+")


class TokenList(NamedTuple):
    """`targets` is None unless the record says which tokens are."""

    tokens: NDArray[np.int64]
    targets: NDArray[np.bool_] | None


def require_unquoted(record: Mapping[str, Any], field: str, where: str) -> None:
    """A CSV file turns lists into text, and text in a field for tokens would be tokenized again."""
    value = record.get(field)
    if not (field.lower().endswith(("ids", "tokens")) and isinstance(value, str) and value):
        return
    if field.lower().endswith("_ids") or "\0" in value or _NUMBERS.fullmatch(value):
        raise _no_list(where, field, value)


@lru_cache(16)
def beside_tokens(names: tuple[str, ...], field: str, new: bool) -> dict[str, str]:
    """The fields that tell of the tokens in `field`, each with its role.

    `chosen_labels` are the labels of `chosen_input_ids`. Stored runs read only the plain names.
    """
    if not new:
        return {name: name for name in names if name in _KNOWN and name != field}
    own = field.removesuffix(_IDS) if field.endswith(_IDS) else ""
    prefixes = {own, *(name.removesuffix(_IDS) for name in names if name.endswith(_IDS))}
    roles = {}
    for name in names:
        if name in _KNOWN:  # `completion_mask` is not of `completion_input_ids`.
            prefix, role = "" if "" in prefixes else own, name
        else:
            prefix = max(filter(name.startswith, prefixes), key=len, default=own)
            role = name.removeprefix(own)
        if name != field and prefix == own and (role in _KNOWN or _MASK.fullmatch(role)):
            roles[name] = role
    return roles


def _no_list(where: str, name: str, value: object) -> Refused:
    return Refused(f"{where} has {value!r:.40} in its field {name!r}. Save that as a list.")


def _is_class(label: object) -> bool:
    """Of a whole document, as a classifier's data has it."""
    if not isinstance(label, str):
        return True
    return "\0" not in label and (label.isdigit() or not _NUMBERS.fullmatch(label))


def _is_a_note(value: object) -> bool:
    """A flag, a number or some words can't be a mask, whatever their field is called."""
    if not isinstance(value, list):
        return isinstance(value, int | float)
    words = (each for each in value if isinstance(each, str) and not _NUMBERS.fullmatch(each))
    return not value or any(each.lower() not in ("true", "false") for each in words)


def tokens_in(record: Mapping[str, Any], field: str, where: str, new: bool) -> TokenList | None:
    """The record's tokens without any padding, if its `field` is a list of numbers."""
    value = record.get(field)
    if not (isinstance(value, list) and any(type(each) in (int, float) for each in value[:8])):
        return None
    tokens = _integers(record, field, where, len(value))
    lists = {}
    for name, role in beside_tokens(tuple(record), field, new).items():
        is_known = role in _KNOWN
        if (other := record[name]) is None or (not is_known and _is_a_note(other)):
            continue
        if not isinstance(other, list):
            if role.endswith("labels") and _is_class(other):
                continue
            raise _no_list(where, name, other)
        if role in _UNREAD or not is_known or role in lists:
            raise Refused(
                f"{where} has the field {name!r}, which samebits doesn't read. Give each document "
                f"a row of its own, with labels that are {_IGNORED} where a token is no target, "
                "and drop that field."
            )
        lists[role] = _integers(record, name, where, len(tokens))
    for name in lists.keys() & {"attention_mask", *_TARGETS}:
        if (lists[name] >> 1).any():
            raise Refused(f"{where} has other values than 0 and 1 in its field {name!r}.")
    kept = lists["attention_mask"] > 0 if "attention_mask" in lists else np.ones(len(tokens), bool)
    if "position_ids" in lists and (np.diff(lists["position_ids"][kept]) != 1).any():
        raise Refused(f"{where} has position_ids of several documents. Give each a row of its own.")
    masks = [lists[name] > 0 for name in _TARGETS if name in lists]
    if "labels" in lists:
        masks.append(lists["labels"] != _IGNORED)
        if (lists["labels"] != tokens)[masks[-1] & kept].any():
            raise Refused(
                f"{where} has labels that are neither its own tokens nor {_IGNORED}. Don't shift "
                "them, or drop that field."
            )
    return TokenList(tokens[kept], np.all(masks, axis=0)[kept] if masks else None)


def _integers(record: Mapping[str, Any], name: str, where: str, length: int) -> NDArray[np.int64]:
    values = record[name]
    if len(values) != length:
        raise Refused(f"{where} has {length} tokens, but {len(values)} values in {name!r}.")
    allowed = {int, bool} if name.endswith(("mask", "masks")) else {int}
    if not allowed.issuperset(map(type, values)):
        other = next(each for each in values if type(each) not in allowed)
        raise Refused(f"{where} has {other!r:.40} in its field {name!r}, among whole numbers.")
    try:
        return np.array(values, np.int64)
    except OverflowError:
        raise Refused(f"{where} has a number of over 64 bits in its field {name!r}.") from None
