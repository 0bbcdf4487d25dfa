"""The tensors that an export holds, and their bytes."""

import dataclasses
from collections.abc import Callable, Iterator, Mapping, Sequence
from dataclasses import dataclass
from functools import partial

import numpy as np

from samebits.config import Table
from samebits.errors import Refused
from samebits.exporting.adapter import for_peft
from samebits.models import LanguageModel
from samebits.models.arrays import SourceRows, published_places
from samebits.models.hf import tensors
from samebits.trained_model import naming
from samebits.trained_model.combining import combined
from samebits.trained_model.model import Trained


@dataclass(frozen=True)
class ExportContents:
    """A built-in `model` is still to be described. Any other has its `config`, or none."""

    named: dict[str, naming.LazyTensor]
    model: LanguageModel | None = None
    config: Table | None = None
    by_inputs: tuple[str, ...] = ()  # linear layers that stay [inputs, outputs], unlike PyTorch's

    def with_zeros(self, shapes: Mapping[str, tuple[int, ...]]) -> "ExportContents":
        zeros = {
            name: naming.LazyTensor(shape, partial(np.zeros, shape, np.float32))
            for name, shape in shapes.items()
        }
        return dataclasses.replace(self, named=self.named | zeros)

    def encoded(
        self, dtype: tensors.FloatName, on_progress: Callable[[int, int], None]
    ) -> Iterator[bytes | memoryview]:
        """The safetensors file, a tensor at a time."""
        yield tensors.header({name: each.shape for name, each in self.named.items()}, dtype)
        for done, each in enumerate(self.named.values(), 1):
            values = tensors.downcast(each.read().astype(np.float32, copy=False), dtype)
            yield values.reshape(-1).view(np.uint8).data
            on_progress(done, len(self.named))


def contents_of(checkpoints: Sequence[Trained], adapter: bool, notes: list[str]) -> ExportContents:
    """The export of one checkpoint or of the mean of several. `notes` get what it lacks."""
    trained = checkpoints[-1] if adapter else combined(checkpoints)
    found = trained.architecture()
    places = published_places(*found) if found else {}
    if found and (rest := [name for name in trained.base_parameters if name not in places]):
        notes.append(f"Left out, since the logits don't depend on them: {', '.join(rest)}.")
    if found and trained.graph.output is None:
        notes.append("The model marks no output, so this gives the logits of its output layer.")
    if adapter:
        if len(checkpoints) > 1:
            raise Refused("A mean of adapters is no adapter. Average the merged model.")
        named, config = for_peft(trained, places or naming.source_places(trained))
        return ExportContents(named, config=config | _task(trained, bool(found)))
    if found:
        return ExportContents(naming.tensors_at(trained, places), model=found[1])
    if trained.starting:
        return ExportContents(
            naming.source_tensors(trained), config=trained.sources.get("transformers")
        )
    notes.append("This is a user's own model, so its tensors keep their names and shapes.")
    named = naming.tensors_at(trained, {name: SourceRows(name) for name in trained.base_parameters})
    return ExportContents(named, by_inputs=tuple(sorted(trained.by_inputs & named.keys())))


def _task(trained: Trained, built_in: bool) -> Table:
    """What tells PEFT's `AutoPeftModel` which class to load the base with."""
    (kind,) = trained.sources.get("transformers", {}).get("architectures", [""])
    if built_in or kind.endswith("ForCausalLM"):
        return {"task_type": "CAUSAL_LM"}
    mapping = {"base_model_class": kind, "parent_library": "transformers"}
    return {"task_type": None, "auto_mapping": mapping if kind else None}
