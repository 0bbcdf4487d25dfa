"""Starting weights from one of PEFT's LoRA adapters, and from the model that it adapts."""

import math
import re
import warnings
from collections.abc import Mapping
from pathlib import Path
from typing import Any

import numpy as np
from numpy.typing import NDArray

from samebits.arithmetic import kernels
from samebits.config import Table
from samebits.data import hub
from samebits.errors import Refused
from samebits.graph.graph import Graph
from samebits.interop.hf.folder import ADAPTER_CONFIG, ADAPTER_WEIGHTS
from samebits.interop.hf.load import PublishedWeights, link_outside
from samebits.models import lora, table
from samebits.models.arrays import FromArrays
from samebits.models.files import read_arrays
from samebits.models.places import SourceRows
from samebits.text import first_few

PREFIX = "base_model.model."
Floats = NDArray[np.float32]
# Settings that only say where adapters went or how they began, or that `_scale` reads.
_HANDLED = re.compile(
    r"task_type|peft_\w+|auto_mapping|base_model_name_or_path|revision|inference_mode|r|bias"
    r"|lora_(alpha|dropout)|(target|exclude)_modules|modules_to_save|layers_(to_transform|pattern)"
    r"|(rank|alpha)_pattern|fan_in_fan_out|use_rslora|megatron_core|qalora_group_size|eva_config"
)
_WRAPPERS = re.compile(r"\.(base_layer|modules_to_save)\.")
_BASE_UNCHANGED = (True, False, "gaussian", "eva", "orthogonal")  # of init_lora_weights


class FromAdapter(FromArrays):
    """`keys` are a `[model]` table. Without `pretrained`, the base is the one the adapter names."""

    def __init__(self, folder: Path, keys: Table) -> None:
        self._folder, self._settings = folder, _settings(folder)
        name, revision = map(self._settings.get, ("base_model_name_or_path", "revision"))
        if not (name or "pretrained" in keys):
            raise Refused(f"The adapter in {folder} names no base. Set model.pretrained.")
        if keys.get("pretrained", name) == name and revision:
            keys = {"revision": revision} | keys
        own = {
            _WRAPPERS.sub(".", name.removeprefix(PREFIX)): array.astype(np.float32)
            for name, array in read_arrays(folder / ADAPTER_WEIGHTS).items()
            if ".original_module." not in name  # the base's layer, beside the copy that trained
        }
        if "pretrained" not in keys:
            keys = _named(name, keys) | self._labels(own)
        base = table.from_table(keys, Path())[1]
        assert isinstance(base, FromArrays | PublishedWeights)
        arrays, self.base = base.arrays(), base.origin
        self._factors = {
            name: (own.pop(down), own.pop(up))
            for name in arrays
            for down, up in [lora.factors(name)]
            if name.endswith(".weight") and down in own and up in own
        }
        if strange := own.keys() - arrays.keys():
            raise Refused(
                f"The adapter in {folder} has {min(strange)}, which is no weight or linear layer's "
                f"adapter in {base.origin['pretrained']}. Check the base, or merge it in PEFT."
            )
        super().__init__(arrays | own)
        self.new_tensors = set(own) | (base.new_tensors if isinstance(base, FromArrays) else set())
        self.held = set(own)  # the tensors that it has whole
        if isinstance(base, FromArrays):
            self.absent = {name: why for name, why in base.absent.items() if name not in own}
            self.lacking_buffers = base.lacking_buffers
            self.drawn = base.drawn - own.keys() - base.absent.keys()
        self._copies = {name for name in own if self._is_copy(lora.layer_of(name))}
        self.flaw = link_outside(folder, [folder / ADAPTER_CONFIG, folder / ADAPTER_WEIGHTS])
        self.flaw = self.flaw or base.flaw

    def _labels(self, own: Mapping[str, Floats]) -> Table:
        """What makes a classifier of the base. Its last layer is the smallest one held whole."""
        kind = (self._settings.get("auto_mapping") or {}).get("base_model_class", "")
        classifies = self._settings.get("task_type") == "SEQ_CLS" or "SequenceClass" in kind
        rows = [len(x) for name, x in own.items() if x.ndim == 2 and ".lora_" not in name]
        return {"num_labels": min(rows)} if classifies and rows else {}

    def _is_copy(self, layer: str) -> bool:
        """Whether PEFT trained a copy of a layer, which is tied to no other."""
        return layer.endswith(tuple(self._settings.get("modules_to_save") or ()))

    def placed(self, graph: Graph, config: lora.LoRA | None) -> "FromAdapter":
        """The adapters of `graph` go on from this one's. If it has none, this one is merged."""
        placed = self._copy()
        placed._arrays, placed._places = dict(self._arrays), dict(self._places)
        placed._rows = dict(self._rows)
        by_inputs = graph.by_inputs
        if missing := sorted(self.drawn & {part.tensor for part in self._places.values()}):
            warnings.warn(
                f"{len(missing)} parameters are missing from both the adapter and its base, and "
                f"start from their initializers: {first_few(missing, 5)}",
                stacklevel=3,
            )
        for name in _tied_embeddings(graph):
            if name in self and (tensor := self._places[name].tensor) in self._copies:
                placed.flaw = self.flaw or (
                    f"The adapter in {self._folder} has trained {tensor} apart from the output "
                    "layer, to which it is tied in the model. Merge the adapter in PEFT, save "
                    "that with tie_word_embeddings = False, and start from it."
                )
        for tensor, (down, up) in self._factors.items():
            parts = [name for name, part in self._places.items() if part.tensor == tensor]
            parts.sort(key=lambda name: self._places[name].start)
            flipped = any(self._places[name].transposed != (name in by_inputs) for name in parts)
            place = SourceRows(tensor, flipped)
            shape = place.stored_shape(self._arrays[tensor].shape)
            if (len(up), *down.shape[1:]) != shape or up.shape[1:] != down.shape[:1]:
                raise Refused(f"The adapter in {self._folder} doesn't fit the shape of {tensor}.")
            scale = self._scale(lora.layer_of(tensor), len(down))
            if config is None:
                whole, product = self._at(place), np.empty(shape, np.float32)
                kernels.matmul(product, up, down * np.float32(scale))
                placed._arrays[tensor] = (whole + product).T if flipped else whole + product
                continue
            up = up * np.float32(scale / (config.alpha / config.rank))
            for name in parts:
                rows = (
                    up if name in by_inputs else up[self._places[name].start :][: self._rows[name]]
                )
                if len(parts) > 1 and up.any() and not rows.any():
                    continue
                a, b = _block(down, rows, config.rank)
                if len(a) != config.rank or name not in lora.adapted(graph):
                    raise Refused(
                        f"{self._folder} adapts {lora.layer_of(tensor)} at rank {len(a)}. Put that "
                        "in lora.layers and lora.rank, or leave out [lora] to merge it."
                    )
                values = a.T if name in by_inputs else a, b
                for factor, value in zip(lora.factors(name), values, strict=True):
                    placed._arrays[factor], placed._rows[factor] = value, len(value)
                    placed._places[factor] = SourceRows(factor)
        return placed

    def _scale(self, layer: str, rank: int) -> float:
        patterns = (self._settings.get("alpha_pattern") or {}).items()
        own = (alpha for key, alpha in patterns if re.fullmatch(rf"(.*\.)?({key})", layer))
        alpha = float(next(own, self._settings.get("lora_alpha", 8)))
        return alpha / (math.sqrt(rank) if self._settings.get("use_rslora") else rank)


def _tied_embeddings(graph: Graph) -> set[str]:
    nodes = graph.nodes
    reads = {(node.op, nodes[i].name) for node in nodes for i in node.inputs}
    return {name for op, name in reads if op == "embedding" and ("linear", name) in reads}


def _named(name: object, keys: Table) -> Table:
    return {"pretrained": name} | {key: keys[key] for key in ("revision",) if key in keys}


def _settings(folder: Path) -> Mapping[str, Any]:
    keys = hub.read_json(folder / ADAPTER_CONFIG)
    other = {key: value for key, value in keys.items() if value and not _HANDLED.fullmatch(key)}
    if other.get("init_lora_weights") in _BASE_UNCHANGED:
        del other["init_lora_weights"]
    if keys.get("peft_type") != "LORA":
        other = {"peft_type": keys.get("peft_type")}
    for key, value in other.items():
        raise Refused(
            f"The adapter in {folder} has {key} = {value!r}, so it is no plain LoRA. "
            "Merge it in PEFT, and start from the merged model."
        )
    return keys


def _block(down: Floats, up: Floats, rank: int) -> tuple[Floats, Floats]:
    """An export joins the adapters of a fused layer's parts. This takes one of them out again."""
    first = int(up.any(0).argmax()) // rank * rank
    own = slice(first, first + rank)
    is_separable = len(down) > rank and np.count_nonzero(up[:, own]) == np.count_nonzero(up)
    return (down[own], up[:, own]) if is_separable else (down, up)
