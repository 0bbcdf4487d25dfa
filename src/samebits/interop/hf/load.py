"""Reads a model's settings and weights from a Hugging Face folder."""

import copy
import math
import os
from collections.abc import Collection, Mapping, Sequence
from functools import partial
from pathlib import Path
from typing import Any

import numpy as np
from numpy.typing import NDArray

from samebits import nn
from samebits.config import Table
from samebits.data import Memo, hub
from samebits.data.bucket import exists
from samebits.data.chunks import CheckedFiles, fingerprint_of
from samebits.data.links import LinkOutside, require_inside
from samebits.errors import Refused
from samebits.graph.nodes import ParameterInfo
from samebits.interop.hf import gpt2, llama
from samebits.interop.hf.common import ConfigJson, Place
from samebits.interop.hf.folder import ADAPTER_CONFIG, ADAPTER_WEIGHTS, CONFIG
from samebits.interop.hf.tensors import TYPES, HeaderEntry, read_header, transposed, upcast
from samebits.models.gpt2 import GPT2
from samebits.models.llama import Llama
from samebits.models.places import HEAD
from samebits.models.vocabulary import can_grow, grown, mean_row

WEIGHTS = "model.safetensors"
INDEX = "model.safetensors.index.json"
_EMBEDDING = "embed.weight"
_COMPARED_ROWS = 1024
_PICKLED = (
    "Pickled weights (pytorch_model.bin) are never read: load them in transformers and save them "
    "again with save_pretrained."
)
_LINEAR = nn.Linear | nn.ColumnLinear | nn.RowLinear


class NotNative(Refused):
    """We have no code of our own for this kind of model."""


class Folder:
    """A published model. Its weights are downloaded only once its settings have been accepted."""

    def __init__(self, source: str | os.PathLike[str], revision: str | None = None) -> None:
        self._source, self._revision = source, revision
        self._config = hub.fetch(source, ["config.json"], revision) / "config.json"

    def table(self, ignore: Collection[str] = ()) -> Table:
        """Our `[model]` table for it."""
        settings = ConfigJson(hub.read_json(self._config), self._config, ignore)
        model_type = settings.take("model_type")
        if model_type not in (known := (*llama.FAMILIES, "gpt2")):
            supported = f"Supported: {', '.join(known)}."
            raise NotNative(str(settings.refusal("model_type", model_type, supported)))
        table: Table = (gpt2 if model_type == "gpt2" else llama).read(settings, model_type)
        settings.finish()
        return table

    def download(self) -> Path:
        wanted = ["model*.safetensors", INDEX, ADAPTER_CONFIG, ADAPTER_WEIGHTS]
        wanted += hub.TOKENIZER_FILES
        return hub.fetch(self._source, wanted, self._revision)


class PublishedWeights:
    """A model's weights in safetensors files. Only the rows that are asked for are read."""

    def __init__(self, folder: Path, model: Llama | GPT2, origin: Table) -> None:
        self.origin = origin
        self.ambiguity = adapter_beside(folder, origin)
        self.flaw = link_outside(folder)
        family = gpt2 if isinstance(model, GPT2) else llama
        headers = [read_header(path) for path in weight_files(folder)]
        self._files = CheckedFiles([extent for extent, _ in headers])
        self._tensors: dict[str, tuple[int, HeaderEntry]] = {}
        for index, (_, entries) in enumerate(headers):
            for name, entry in entries.items():
                # A model that was saved without its output layer has no prefix on its names.
                prefix = "" if name.startswith((family.PREFIX, "lm_head.")) else family.PREFIX
                if not name.endswith(family.DERIVED):
                    self._tensors[prefix + name] = index, entry
        self._shapes = {name: tuple(value.shape) for name, value in model.named_parameters()}
        self._places = self._published = {name: family.place(name) for name in self._shapes}
        self._vocabularies = {_EMBEDDING, "head.weight"} & self._shapes.keys()
        self._means: dict[str, NDArray[np.float32]] = {}
        self._by_inputs = _stored_by_inputs(model)
        self._check(folder, llama.zero_biases(model.config) if isinstance(model, Llama) else ())
        self._last: tuple[str, NDArray[Any]] | None = None

    def __getstate__(self) -> dict[str, Any]:
        return self.__dict__ | {"_last": None}

    def __contains__(self, name: str) -> bool:
        return name in self._places

    def lacks(self, name: str) -> bool:
        if name not in self:
            return True
        grown = {self._published[each] for each in self._vocabularies if self._grows(each)}
        return self._places[name] in grown

    def _grows(self, name: str) -> bool:
        return can_grow(self._tensors[self._published[name].tensor][1].shape, self._shapes[name])

    def arrays(self) -> dict[str, NDArray[Any]]:
        """The tensors that the model takes, under transformers' names."""
        names = sorted({place.tensor for place in self._places.values()})
        return {name: upcast(self._rows(name, 0, None)) for name in names}

    def meant_for(self, model: nn.Module) -> "PublishedWeights":
        parameters = dict(model.named_parameters())
        names = self._matches({name: tuple(value.shape) for name, value in parameters.items()})
        if any(parameter.kept_name for parameter in parameters.values()):
            fresh = [name for name in names if not parameters[name].kept_name]
        else:  # It was built anew, so only a matrix that lies the other way shows a replacement.
            ours, theirs = _stored_by_inputs(model), self._by_inputs
            fresh = [
                n for n, old in names.items() if n in ours and ours[n] != theirs.get(old, False)
            ]
        if not fresh:
            return self
        rest = copy.copy(self)
        rest.origin = self.origin | {"fresh": sorted({*self._fresh, *fresh})}
        return rest

    @property
    def _fresh(self) -> Sequence[str]:
        """Parameters that have published names, but start from their initializers."""
        return list(self.origin.get("fresh", ()))

    @property
    def unused(self) -> list[str]:
        taken = set(self._places.values())
        return sorted({place.tensor for place in self._published.values() if place not in taken})

    def _matches(self, shapes: Mapping[str, tuple[int, ...]]) -> dict[str, str]:
        """The published name of each of these parameters that has one."""
        # A model that holds the published one as `base` calls its embedding `base.embed.weight`.
        prefixes = [
            name.removesuffix(_EMBEDDING)
            for name, shape in shapes.items()
            if f".{name}".endswith(f".{_EMBEDDING}") and shape == self._shapes[_EMBEDDING]
        ]
        names = {prefix + name: name for prefix in prefixes or [""] for name in self._shapes}
        return {new: old for new, old in names.items() if new in shapes}

    def fitted(self, parameters: Sequence[ParameterInfo]) -> "PublishedWeights":
        shapes, fresh = {info.name: info.real_shape for info in parameters}, set(self._fresh)
        names = {new: old for new, old in self._matches(shapes).items() if new not in fresh}
        if not names:
            raise Refused(
                f"None of the model's parameters is in {self.origin['pretrained']}, whose names "
                f"look like {', '.join(list(self._shapes)[:3])}."
            )
        for new, old in names.items():
            if shapes[new] != self._shapes[old]:
                raise Refused(
                    f"{new} has the shape {shapes[new]}, but its published weights have "
                    f"{self._shapes[old]}. To start a layer afresh, give it another name."
                )
        fitted = copy.copy(self)
        fitted._places = {new: self._published[old] for new, old in names.items()}
        return fitted

    def seal(self, memo: Memo | None = None) -> str:
        return fingerprint_of("safetensors", self._files.seal(memo), *self._fresh)

    def read(self, name: str, start: int, stop: int) -> NDArray[np.float32]:
        place = self._places[name]
        if not place.transposed:
            known = self._tensors[place.tensor][1].shape[0]
            rows = upcast(self._rows(place.tensor, min(start, known), min(stop, known)))
            if stop <= known:
                return rows
            if place.tensor not in self._means:
                self._means[place.tensor] = mean_row(partial(self._rows, place.tensor), known)
            return grown(rows, stop - start, self._means[place.tensor])
        # Our rows are its columns, which touch every chunk. Check those once, not once a block.
        last = self._last
        if last is None or last[0] != place.tensor:
            last = self._last = place.tensor, self._rows(place.tensor, 0, None)
        whole = last[1]
        first = whole.shape[-1] // place.parts * place.part
        return upcast(transposed(whole[..., first + start : first + stop]))

    def _rows(self, tensor: str, start: int, stop: int | None) -> NDArray[Any]:
        index, entry = self._tensors[tensor]
        stop = entry.shape[0] if stop is None else stop
        dtype, first = TYPES[entry.dtype], entry.data_offsets[0]
        row = math.prod(entry.shape[1:]) * dtype.itemsize
        data = self._files.peek(index, first + start * row, first + stop * row)
        return np.frombuffer(data, dtype).reshape(stop - start, *entry.shape[1:])

    def _check(self, folder: Path, zeros: Collection[str]) -> None:
        for name, place in self._places.items():
            if place.tensor not in self._tensors:
                raise Refused(
                    f"The weights in {folder} have no {place.tensor}. "
                    "Check that its config.json belongs to them."
                )
            entry = self._tensors[place.tensor][1]
            if entry.dtype not in TYPES:
                raise Refused(
                    f"{place.tensor} in {folder} is {entry.dtype}. Supported: {', '.join(TYPES)}."
                )
            expected = published_shape(place, self._shapes[name])
            grows = name in self._vocabularies and self._grows(name)
            if entry.shape != expected and not grows:
                raise Refused(
                    f"{place.tensor} in {folder} has the shape {entry.shape}, but the model's "
                    f"settings need {expected}."
                )
        unused = self._tensors.keys() - {place.tensor for place in self._places.values()}
        # A tied model may have been saved with a second copy of its embedding.
        compared = HEAD in unused and HEAD not in self.origin.get("ignore", ())
        if compared and not self._is_copy(HEAD, self._places[_EMBEDDING].tensor):
            raise Refused(
                f"{HEAD} in {folder} differs from the embedding, but tie_word_embeddings says "
                "that they are one. Set model.tied = false to keep both, or drop it with "
                f'model.ignore = ["{HEAD}"].'
            )
        for name in sorted(unused.intersection(zeros)):
            if self._tensors[name][1].dtype not in TYPES or upcast(self._rows(name, 0, None)).any():
                raise Refused(
                    f"{name} in {folder} is not zero. attention_bias = True is supported only for "
                    "queries, keys and values."
                )
        if unused := unused - {HEAD, *zeros}:
            raise Refused(
                f"The weights in {folder} have {min(unused)}, which the model has no place for. "
                "Check that its config.json belongs to them."
            )

    def _is_copy(self, copied: str, original: str) -> bool:
        """Whether every value is equal. A few rows may be all that was trained apart."""
        entry, shape = self._tensors[copied][1], self._tensors[original][1].shape
        if entry.shape != shape or entry.dtype not in TYPES:
            return False
        for start in range(0, shape[0], _COMPARED_ROWS):
            stop = min(start + _COMPARED_ROWS, shape[0])
            a, b = (upcast(self._rows(name, start, stop)) for name in (copied, original))
            if not np.array_equal(a.view(np.uint32), b.view(np.uint32)):
                return False
        return True


def _stored_by_inputs(model: nn.Module) -> dict[str, bool]:
    """For the weight of each linear layer, whether it is `[inputs, outputs]`."""
    layers = [part for _, part in model.named_parts() if isinstance(part, _LINEAR)]
    by_inputs = {id(layer.weight): isinstance(layer, nn.RowLinear) for layer in layers}
    return {name: by_inputs[id(p)] for name, p in model.named_parameters() if id(p) in by_inputs}


def published_shape(place: Place, shape: tuple[int, ...]) -> tuple[int, ...]:
    """The shape of the tensor that holds a parameter of `shape`."""
    return (*shape[:0:-1], shape[0] * place.parts) if place.transposed else shape


def adapter_beside(folder: Path, origin: Table) -> str | None:
    """Why a published model's folder doesn't say what to start from, if it doesn't."""
    if not exists(folder / ADAPTER_CONFIG):
        return None
    return (
        f"{origin['pretrained']} holds an adapter beside the model. To start from both, "
        f'set model.weights = "{folder}" too. Otherwise merge it, or move it away.'
    )


def link_outside(folder: Path, paths: Sequence[Path] = ()) -> str | None:
    """The refusal of a link that leaves `folder`, among `paths` or else its model's files."""
    paths = paths or [folder / CONFIG, folder / INDEX, *weight_files(folder)]
    try:
        require_inside(folder, paths)
    except LinkOutside as refusal:
        return str(refusal)
    return None


def weight_files(folder: Path) -> list[Path]:
    if exists(folder / WEIGHTS):
        return [folder / WEIGHTS]
    if not (folder / INDEX).exists():
        raise Refused(f"{folder} has no {WEIGHTS}. {_PICKLED}")
    files = hub.read_json(folder / INDEX).get("weight_map")
    names = files.values() if isinstance(files, dict) else ()
    if not names or not all(isinstance(name, str) and Path(name).name == name for name in names):
        raise Refused(f"{folder / INDEX} has no weight_map that names files beside it.")
    if other := [name for name in names if not name.endswith(".safetensors")]:
        raise Refused(f"{folder / INDEX} names {other[0]}, no safetensors file. {_PICKLED}")
    return [folder / name for name in sorted(set(names))]
