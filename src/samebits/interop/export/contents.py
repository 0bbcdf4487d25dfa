"""The tensors that an export holds, and their bytes."""

import dataclasses
from collections.abc import Callable, Iterator, Mapping, Sequence
from dataclasses import dataclass
from functools import lru_cache, partial
from itertools import product
from typing import Any

import numpy as np
from msgspec.structs import replace

from samebits.arithmetic.floats import Array
from samebits.compat.old_exports import earlier_tensors, first_edition_tensors
from samebits.config import Table
from samebits.errors import Damaged, Refused
from samebits.interop.export.adapter import for_peft, require_called
from samebits.interop.export.base import lacking
from samebits.interop.export.built_in import BuiltIn, built_in_model, computes, trained_parts
from samebits.interop.export.class_names import NamedClass, refusal_to_claim
from samebits.interop.export.imported import imported_contents, uncompiled, unrounded_tensors
from samebits.interop.export.loss_terms import why_unclear
from samebits.interop.export.predictions import predictions
from samebits.interop.hf import tensors
from samebits.interop.hf.llama import saved_names, sparse_family
from samebits.models import LanguageModel
from samebits.models.llama import Llama
from samebits.models.lora import layer_of
from samebits.models.peft import PREFIX
from samebits.models.places import SourceRows
from samebits.models.trained import naming
from samebits.models.trained.combining import combined
from samebits.models.trained.model import Trained
from samebits.text import first_few

EDITION = 4  # of the rules for an export's tensors: 1 up to 0.3.0, 2 in 0.4.0, and 3 in 0.5.0
_NO_CLASS = "No class of transformers has these experts together with the model's other options."


@dataclass(frozen=True)
class ExportContents:
    """A built-in `model` is still to be described. Any other has its `config`, or none."""

    named: dict[str, naming.LazyTensor]
    model: LanguageModel | None = None
    config: Table | None = None
    by_inputs: tuple[str, ...] = ()  # linear layers that stay [inputs, outputs], unlike PyTorch's
    claims_stock: bool = False  # whether `config` is true only if a comparison says so
    hides_type: bool = False  # whether only the user's class may load it, and not `AutoModel`
    merged: "ExportContents | None" = None  # for an adapter of a transformers model
    prefix: str = ""  # of an imported model's tensors in its module
    unrounded: frozenset[str] = frozenset()  # the tensors that stay float32 in any export

    def with_zeros(self, shapes: Mapping[str, tuple[int, ...]]) -> "ExportContents":
        zeros = {
            name: naming.LazyTensor(shape, partial(np.zeros, shape, np.float32))
            for name, shape in shapes.items()
        }
        return dataclasses.replace(self, named=self.named | zeros)

    def encoded(
        self, dtype: tensors.FloatName, on_progress: Callable[[int, int], None]
    ) -> Iterator[bytes | memoryview]:
        """The safetensors file, a tensor at a time. `dtype` is for those that hold floats."""
        floats = dict.fromkeys(self.named, dtype)
        floats.update(dict.fromkeys(self.unrounded, "float32"))
        types = {name: _held(x, floats[name]) for name, x in self.named.items()}
        # Larger types go first, so that each tensor's place in the file suits its type.
        named = dict(sorted(self.named.items(), key=lambda item: -types[item[0]].itemsize))
        yield tensors.header({name: each.shape for name, each in named.items()}, types)
        for done, (name, each) in enumerate(named.items(), 1):
            if each.dtype.kind == "f":
                values = tensors.downcast(each.read().astype(np.float32, copy=False), floats[name])
            else:
                values = each.read().astype(types[name], order="C")
            yield values.reshape(-1).view(np.uint8).data
            on_progress(done, len(self.named))


def _held(tensor: naming.LazyTensor, floats: tensors.FloatName) -> np.dtype[Any]:
    """The type that a file has the tensor in."""
    if tensor.dtype.kind == "f":
        return tensors.TYPES["F32" if floats == "float32" else "BF16"]
    wide_unsigned = tensor.dtype.kind == "u" and tensor.dtype.itemsize > 1
    return np.dtype("<i8") if wide_unsigned else tensor.dtype


def contents_of(
    checkpoints: Sequence[Trained],
    adapter: bool,
    chosen: NamedClass | None,
    notes: list[str],
    edition: int = EDITION,
) -> ExportContents:
    """The export of one checkpoint or of the mean of several. `notes` get what it lacks."""
    contents = _contents_of(checkpoints, adapter, chosen, notes, edition)
    if edition < 4:
        return contents
    start = PREFIX if adapter else ""
    own = (name.removeprefix(contents.prefix) for name in unrounded_tensors(checkpoints[-1]))
    contents = dataclasses.replace(
        contents, unrounded=frozenset(start + uncompiled(x) for x in own)
    )
    saved_as = checkpoints[-1].sources.saved_as.get(contents.prefix)
    if isinstance(model := contents.model, Llama) and (family := sparse_family(model.config)):
        saved_as = saved_names(model.config.layers, family)
    return (
        _as_published(contents, saved_as)
        if saved_as and (contents.config or contents.model) and not adapter
        else contents
    )


def _as_published(contents: ExportContents, saved_as: Mapping[str, list[str]]) -> ExportContents:
    """With the saved names and a tensor for each expert, which transformers 4 and servers need."""
    saved_as = {uncompiled(name): list(map(uncompiled, x)) for name, x in saved_as.items()}
    whole = lru_cache(1)(lambda name: contents.named[name].read())

    def read(name: str, expert: int, part: int) -> Array:
        return np.split(whole(name)[expert], len(saved_as[name]))[part]

    named = {}
    for name, tensor in contents.named.items():
        if "{}" not in (parts := saved_as.get(name, [name]))[0]:
            named[parts[0]] = tensor
            continue
        experts, rows, columns = tensor.shape
        for expert, part in product(range(experts), range(len(parts))):
            piece = naming.LazyTensor(
                (rows // len(parts), columns), partial(read, name, expert, part)
            )
            named[parts[part].format(expert)] = piece
    unrounded = frozenset(saved_as.get(name, [name])[0] for name in contents.unrounded)
    return dataclasses.replace(contents, named=named, unrounded=unrounded)


def _contents_of(
    checkpoints: Sequence[Trained],
    adapter: bool,
    chosen: NamedClass | None,
    notes: list[str],
    edition: int,
) -> ExportContents:
    trained = checkpoints[-1] if adapter else combined(checkpoints)
    found = None if trained.imported else _built_in(trained, chosen, edition)
    if found and not _has_stock_class(found.model):
        if chosen:
            raise Refused(
                f"{_NO_CLASS} Leave out --as-class to get its tensors by their own names."
            )
        notes.append(_NO_CLASS)
        found = None
    places = found.places if found else {}
    if found and (rest := [name for name in trained.base_parameters if name not in places]):
        notes.append(f"Left out, since the logits don't depend on them: {first_few(rest, 8)}.")
    if found and trained.graph.output is None and not predictions(trained.graph):
        notes.append("The model marks no output, so this gives the logits of its output layer.")
    if adapter:
        if len(checkpoints) > 1:
            raise Refused("A mean of adapters is no adapter. Average the merged model.")
        return _adapter_contents(trained, found, chosen, edition)
    if found:
        return ExportContents(naming.tensors_at(trained, places), model=found.model)
    return _other_contents(trained, chosen, notes, edition)


def _adapter_contents(
    trained: Trained, built_in: BuiltIn | None, chosen: NamedClass | None, edition: int
) -> ExportContents:
    """The export of a LoRA adapter alone, for PEFT."""
    places = (built_in.places if built_in else {}) or naming.source_places(trained)
    if edition > 1 and trained.imported and trained.lora:
        require_called(trained, places)
    merged, prefix = None, ""
    new = lacking(trained, places) if edition > 1 else set()
    whole = naming.source_tensors(trained) if edition > 1 and trained.imported else {}
    rest = trained.starting.index.rest if trained.starting else {}
    buffers = {name: x for name, x in whole.items() if name in rest}
    resized = set(trained.sources.resized_tensors)
    has_configs = trained.sources.transformers or trained.sources.transformers_models
    if edition > 2 and trained.imported and has_configs:
        merged = contents_of([trained], False, chosen, [], edition)
    if edition > 3 and merged and merged.config:  # PEFT gets the model without its wrappers.
        prefix = merged.prefix
        names = {x: uncompiled(x.removeprefix(prefix)) for x in whole if x.startswith(prefix)}
        places = {
            k: replace(x, tensor=names[x.tensor]) for k, x in places.items() if x.tensor in names
        }
        buffers = {names[name]: x for name, x in buffers.items() if name in names}
        new = {names[name] for name in new & names.keys()}
        resized = {names[name] for name in resized & names.keys()}
    named, config = for_peft(trained, places, new, buffers, resized)
    if edition < 4:  # Those adapters had no parameters of a layer but its weight and its bias.
        others = {PREFIX + x.tensor for x in places.values() if layer_of(x.tensor) == x.tensor}
        named = {name: x for name, x in named.items() if name not in others}
    config |= _task(merged, chosen, bool(built_in))
    return ExportContents(named, config=config, merged=merged, prefix=prefix)


def _other_contents(
    trained: Trained, chosen: NamedClass | None, notes: list[str], edition: int
) -> ExportContents:
    """The export of a model that is not built in: an import, or the user's own."""
    if trained.lost and edition == 1:
        raise Damaged(trained.lost)
    if trained.starting and edition == 1:
        return ExportContents(first_edition_tensors(trained))
    if trained.imported and edition < 3:
        return ExportContents(earlier_tensors(trained))
    if trained.imported:
        return ExportContents(**imported_contents(trained, chosen, notes, edition)._asdict())
    if edition > 2 and not chosen:
        _require_clear_output(trained)
    notes.append("This is a user's own model, so its tensors keep their names and shapes.")
    named = naming.tensors_at(trained, {name: SourceRows(name) for name in trained.base_parameters})
    return ExportContents(named, by_inputs=tuple(sorted(trained.named_by_inputs & named.keys())))


def _has_stock_class(model: LanguageModel) -> bool:
    return (
        not isinstance(model, Llama)
        or not model.config.experts
        or bool(sparse_family(model.config))
    )


def _built_in(trained: Trained, chosen: NamedClass | None, edition: int) -> BuiltIn | None:
    """The Llama or GPT-2 to export, unless the model goes out under its own names."""
    if edition < 3:
        earlier = trained.trained_architecture() if edition > 1 else trained.architecture()
        return BuiltIn(*earlier) if earlier else None
    if chosen and not chosen.is_stock:
        return None
    if (found := built_in_model(trained)) or not chosen:
        return found
    if len(parts := trained_parts(trained)) != 1:
        raise Refused(
            f"The run trained {len(parts)} whole Llamas or GPT-2s, so it can't be exported as one "
            f"{chosen.name}. Leave out --as-class to get its tensors under their own names."
        )
    return parts[0]


def _require_clear_output(trained: Trained) -> None:
    """Refuses a model that may predict with other values than its Llama's logits."""
    parts = [] if built_in_model(trained) else trained_parts(trained)
    if len(parts) == 1 and computes(parts[0], trained, trained.graph.output):
        reason = why_unclear(trained.graph) or "Its loss takes a softmax of other logits."
        raise refusal_to_claim(
            "The model marks no output, and it isn't clear that it predicts with the logits of "
            f"its Llama or GPT-2. {reason}"
        )


def _task(merged: ExportContents | None, chosen: NamedClass | None, built_in: bool) -> Table:
    """What tells PEFT's `AutoPeftModel` which class to load the base with."""
    kind = ""
    if merged and merged.config and (not chosen or chosen.is_stock):
        (kind,) = merged.config["architectures"]
    if built_in or kind.endswith("ForCausalLM"):
        return {"task_type": "CAUSAL_LM"}
    mapping = {"base_model_class": kind, "parent_library": "transformers"}
    return {"task_type": None, "auto_mapping": mapping if kind else None}
