"""Documents that are tokens already, with the fields that Hugging Face's tools put beside them."""

import re
from collections.abc import Mapping
from typing import Any, NamedTuple

import numpy as np
from numpy.typing import NDArray

from samebits.errors import Refused

_IGNORED = -100  # a label that is no target
_TARGETS = ("completion_mask", "assistant_masks")
# Tools disagree on whether the first is shifted. The others pack documents into one row.
_UNREAD = ("loss_mask", "seq_lengths", "cu_seqlens")
BESIDE_TOKENS = ("attention_mask", "labels", "position_ids", *_TARGETS, *_UNREAD)
_NUMBERS = re.compile(r"[-\[\]\s,.\d]+")


class TokenList(NamedTuple):
    """`targets` is None unless the record says which tokens are."""

    tokens: NDArray[np.int64]
    targets: NDArray[np.bool_] | None


def require_unquoted(record: Mapping[str, Any], field: str, where: str) -> None:
    """A CSV file turns lists into text, and text in a field for tokens would be tokenized again."""
    value = record.get(field)
    if field.endswith(("ids", "tokens")) and isinstance(value, str) and _NUMBERS.fullmatch(value):
        raise _no_list(where, field, value)


def _no_list(where: str, name: str, value: object) -> Refused:
    return Refused(f"{where} has {value!r:.40} in its field {name!r}. Save that as a list.")


def _is_class(label: object) -> bool:
    """Of a whole document, as a classifier's data has it."""
    return not (isinstance(label, str) and _NUMBERS.fullmatch(label) and not label.isdigit())


def tokens_in(record: Mapping[str, Any], field: str, where: str) -> TokenList | None:
    """The record's tokens without any padding, if its `field` is a list of numbers."""
    value = record.get(field)
    if not (isinstance(value, list) and any(type(each) in (int, float) for each in value[:8])):
        return None
    tokens = _integers(record, field, where, len(value))
    beside = []
    for name in BESIDE_TOKENS:
        if name == field or (other := record.get(name)) is None:
            continue
        if isinstance(other, list):
            beside.append(name)
        elif name != "labels" or not _is_class(other):
            raise _no_list(where, name, other)
    if unread := [name for name in _UNREAD if name in beside]:
        raise Refused(
            f"{where} has the field {unread[0]!r}, which samebits doesn't read. Give each document "
            f"a row of its own, with labels that are {_IGNORED} where a token is no target."
        )
    lists = {name: _integers(record, name, where, len(tokens)) for name in beside}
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
