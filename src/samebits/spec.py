"""The spec: everything that decides a run's bits, resolved once and stored with the run."""

from collections.abc import Iterator
from typing import Any

import msgspec
from blake3 import blake3

from samebits.config import Optimizer, Schedule, Train
from samebits.errors import Damaged, Refused
from samebits.nn import Graph

ARITHMETIC = 1


class _Versioned(msgspec.Struct):
    arithmetic: int


class Spec(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    """`data` and `weights` are content fingerprints; `model` describes a built-in model."""

    arithmetic: int
    train: Train
    optimizer: Optimizer
    schedule: Schedule
    graph: Graph
    data: str
    weights: str | None = None
    model: dict[str, Any] | None = None

    def encode(self) -> bytes:
        return msgspec.json.encode(self, order="sorted")

    @staticmethod
    def decode(raw: bytes) -> "Spec":
        try:
            version = msgspec.json.decode(raw, type=_Versioned).arithmetic
            if version != ARITHMETIC:
                raise Refused(
                    f"The run uses arithmetic version {version}, and this release of samebits "
                    f"knows only version {ARITHMETIC}. Use a newer release."
                )
            return msgspec.json.decode(raw, type=Spec)
        except (msgspec.DecodeError, UnicodeDecodeError, RecursionError) as error:
            raise Damaged(f"The stored spec can't be read: {error}.") from None

    @property
    def hash(self) -> str:
        return blake3(self.encode()).hexdigest()


_FINGERPRINTS = {"data": "data (fingerprint)", "weights": "starting weights (fingerprint)"}


def differences(a: Spec, b: Spec) -> list[str]:
    """A line such as `train.seed: 0 against 1` for each field that differs."""
    left, right = (msgspec.json.decode(spec.encode()) for spec in (a, b))
    graphs = left.pop("graph"), right.pop("graph")
    lines = list(_differing("", left, right))
    # Most settings change the graph too. Name it only where nothing else explains the change.
    if not any(line.startswith(("model", "train.")) for line in lines):
        first = next(_differing("graph", *graphs), None)
        if first:
            lines.append(f"the model's traced operations, first at {first}")
    return lines


def _differing(path: str, a: Any, b: Any) -> Iterator[str]:
    if isinstance(a, dict) and isinstance(b, dict):
        for key in sorted(a.keys() | b.keys()):
            yield from _differing(f"{path}.{key}".lstrip("."), a.get(key), b.get(key))
    elif isinstance(a, list) and isinstance(b, list):
        for index, pair in enumerate(zip(a, b, strict=False)):
            yield from _differing(f"{path}[{index}]", *pair)
        if len(a) != len(b):
            yield f"{path}: {len(a)} items against {len(b)}"
    elif repr(a) != repr(b):  # by repr, since 0.0 == -0.0
        yield f"{_FINGERPRINTS.get(path, path)}: {_brief(a)} against {_brief(b)}"


def _brief(value: Any) -> str:
    text = msgspec.json.encode(value).decode()
    return text if len(text) <= 80 else f"{text[:77]}..."
