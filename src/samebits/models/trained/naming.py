"""A trained model's weights under the names and shapes that their source used."""

import os
from collections.abc import Callable, Mapping, Sequence
from functools import partial
from pathlib import Path
from typing import Any, NamedTuple

import msgspec
import numpy as np
from msgspec.structs import replace
from numpy.typing import NDArray

from samebits.config import Table
from samebits.data.bucket import File, exists, file_at
from samebits.data.downloads import folder_on_disk
from samebits.data.hub import TOKENIZER_FILES
from samebits.errors import Damaged, Refused
from samebits.graph.nodes import Shape
from samebits.interop.hf.folder import ADAPTER_CONFIG, PROVENANCE
from samebits.models.arrays import FromArrays
from samebits.models.files import from_files
from samebits.models.peft import FromAdapter
from samebits.models.places import HEAD, SourceRows, published_places
from samebits.models.trained import lineage
from samebits.models.trained.addresses import holds_weights
from samebits.models.trained.combining import combined
from samebits.models.trained.model import Trained
from samebits.sources import Sources
from samebits.store.log.records import has_log


class LazyTensor(NamedTuple):
    """Read only when it is needed, so that an export holds one tensor at a time."""

    shape: Shape
    read: Callable[[], NDArray[Any]]
    dtype: np.dtype[Any] = np.dtype(np.float32)


def tensors_at(trained: Trained, places: Mapping[str, SourceRows]) -> dict[str, LazyTensor]:
    """The tensors that the parameters in `places` make up, in the order of their names."""
    infos = {info.name: info for info in trained.graph.parameters}
    parts: dict[str, list[str]] = {}
    for name in sorted(places, key=lambda name: (places[name].tensor, places[name].start)):
        parts.setdefault(places[name].tensor, []).append(name)

    def read(names: Sequence[str]) -> NDArray[Any]:
        rows = [trained.weights.read(name, 0, infos[name].rows) for name in names]
        whole = np.concatenate(rows) if len(rows) > 1 else rows[0]
        return places[names[0]].as_in_source(whole)

    found = {}
    for tensor, names in parts.items():
        shape = sum(infos[name].rows for name in names), *infos[names[0]].shape[1:]
        found[tensor] = LazyTensor(places[names[0]].source_shape(shape), partial(read, names))
    return found


def source_places(trained: Trained) -> dict[str, SourceRows]:
    """Where its source had each parameter. By default, a linear layer is [outputs, inputs]."""
    if trained.lost:
        raise Damaged(trained.lost)
    by_inputs = trained.named_by_inputs
    own = {name: SourceRows(name, name in by_inputs) for name in trained.base_parameters}
    if _holds_several(trained):
        found = trained.trained_architecture()
        return own | published_places(*found) if found else own
    if not trained.starting:
        published = "pretrained" in trained.sources.model
        found = trained.architecture() if published else None
        return own | published_places(*found) if found else own
    given = {name: place for name, place in trained.starting.index.places.items() if name in own}
    if trained.imported:
        return own | given
    renamed = {name: place for name, place in given.items() if place.tensor != name}
    theirs = published_places("", model) if (model := trained.model()) else {}
    # What a source with transformers' names lacked, such as an added layer, gets those names too.
    by_transformers = any(theirs.get(name) == place for name, place in renamed.items())
    return own | theirs if by_transformers else own | renamed


def _embeddings(trained: Trained) -> list[str]:
    return [name for name in trained.base_parameters if f".{name}".endswith(".embed.weight")]


def _holds_several(trained: Trained) -> bool:
    """Whether it has several Llamas or GPT-2s, of which one had transformers' names.

    The one that trains then gets those, so that a next stage takes no teacher for it.
    """
    parts = _embeddings(trained)
    if trained.imported or len(parts) < 2 or not trained.sources.architecture:
        return False
    given = trained.starting.index.places if trained.starting else {}
    renamed = any(place.tensor != name for name, place in given.items() if name in parts)
    origin = trained.sources.model
    return renamed or ("pretrained" in origin and "weights" not in origin)


def source_tensors(trained: Trained) -> dict[str, LazyTensor]:
    """Every tensor of the source once, but for an import only those of its module."""
    places, starting = source_places(trained), trained.starting
    if starting is None:
        return tensors_at(trained, places)
    index, foreign = starting.index, set(trained.sources.foreign_tensors)
    found = {
        name: LazyTensor(e.shape, partial(starting.rest, name), np.dtype(e.dtype))
        for name, e in index.rest.items()
        if name not in foreign
    }
    for name, tied in _tied(trained, places).items():
        if name in found:
            found |= tensors_at(trained, tied)
    for name, each in tensors_at(trained, places).items():
        found[name] = each._replace(shape=()) if index.shapes.get(name) == () else each
    return found


def _tied(trained: Trained, places: Mapping[str, SourceRows]) -> dict[str, dict[str, SourceRows]]:
    """For each tensor that repeats parameters under another name, where it has them."""
    recorded = msgspec.convert(trained.sources.tied, dict[str, list[SourceRows]])
    part = trained.sources.architecture
    if part and part["model"].get("tied") and f"{part['prefix']}head.weight" not in places:
        for head in (HEAD, f"{part['prefix']}head.weight"):
            recorded.setdefault(f"{part['prefix']}embed.weight", []).append(SourceRows(head))
    # Earlier releases recorded no ties. They show as an unused copy of one parameter's matrix.
    if trained.starting and not trained.imported and not trained.sources.mended:
        index = trained.starting.index
        for tensor, entry in index.rest.items():
            same = [name for name, each in index.parameters.items() if each == entry]
            if len(same) == 1 and len(entry.shape) == 2:
                recorded.setdefault(same[0], []).append(SourceRows(tensor))
    tensors: dict[str, dict[str, SourceRows]] = {}
    for name in recorded.keys() & places.keys():
        for place in recorded[name]:
            tensors.setdefault(place.tensor, {})[name] = place
    if HEAD in tensors and _holds_several(trained):  # It goes with the embedding of that name.
        renamed = (name for name in _embeddings(trained) if places[name].tensor != name)
        tensors[HEAD] = dict.fromkeys(renamed, SourceRows(HEAD))
    return tensors


def state_dict(run: str | os.PathLike[str], step: int | None = None) -> dict[str, NDArray[Any]]:
    """The weights of the last checkpoint, or that of `step`, as their source named and shaped them.

    For a model from `from_torch`, these are the keys of the module's own `state_dict()`.
    The adapters of `LoRA` are merged.
    """
    trained = Trained.from_run(run, step)
    arrays = StateDict(_arrays(trained))
    arrays.lineage = partial(lineage.of_run, trained.sources, trained.graph)
    return arrays


def starting_arrays(table: Table) -> tuple[FromArrays, Table]:
    """The arrays that a `[model]` table names: a safetensors file or folder, an adapter or a run.

    For a run, the table comes back with the step that gave them.
    """
    source, step = table["weights"], table.get("weights_step")
    if step is not None and (type(step) is not int or step < 0):
        raise Refused(f"model.weights_step must be a step, not {step!r}.")
    if not holds_weights(source) and ("://" in source or has_log(Path(source))):
        trained = Trained.from_run(source, step)
        if step is None and not trained.step:
            raise Refused(
                f"{source} has no checkpoint, so it has no trained weights. Train it first. For "
                "those that it began with, set model.weights_step = 0, or in Python pass "
                "samebits.state_dict(run, 0)."
            )
        arrays = FromArrays(_arrays(trained))
        handed_on = lineage.of_run(trained.sources, trained.graph)
        arrays.lineage = [replace(handed_on, weights_digest=trained.digest)]
        return arrays, table | {"weights_step": trained.step}
    if step is not None:
        raise Refused(f"{source} is not a run, so it has no step {step}.")
    path = _on_disk(file_at(source))
    if exists(path / ADAPTER_CONFIG):
        arrays = FromAdapter(path, table)
        arrays.lineage = [lineage.of_sources(Sources(model=arrays.base))]
    else:
        arrays = from_files(path)
    arrays.lineage.insert(0, lineage.of_folder(path, source))
    return arrays, table


def _on_disk(weights: File) -> Path:
    if weights.is_file():
        return folder_on_disk(weights.parent, [weights.name, PROVENANCE]) / weights.name
    return folder_on_disk(weights, ["*.safetensors", "*.json", *TOKENIZER_FILES])


class StateDict(dict[str, NDArray[Any]]):
    """A run's arrays by name, with what they hand on to a job that starts from them."""

    lineage: Callable[[], Sources] = Sources  # It may ask the hub.

    def __reduce__(self) -> tuple[Any, ...]:
        return dict, (dict(self),)  # A file of them loads without samebits.


def _arrays(trained: Trained) -> dict[str, NDArray[Any]]:
    trained = combined([trained])
    tensors = source_tensors(trained)
    arrays = {name: each.read().reshape(each.shape) for name, each in tensors.items()}
    trained.require_proven()
    aliases = trained.starting.index.aliases if trained.starting else {}
    return arrays | {name: arrays[first] for name, first in aliases.items() if first in arrays}
