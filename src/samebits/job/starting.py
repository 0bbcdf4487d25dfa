"""What a job takes from its starting weights, and what its run records for reading them back."""

from collections.abc import Mapping
from operator import itemgetter
from os import PathLike, fspath
from pathlib import Path
from typing import Any

import msgspec
from msgspec.structs import replace

from samebits import models, nn
from samebits.config import Table
from samebits.errors import Refused
from samebits.graph.graph import Graph
from samebits.interop.hf.load import PublishedWeights
from samebits.interop.hf.settings import EARLIER_ROPE_KEYS, positions_in
from samebits.interop.pytorch.model import Imported
from samebits.interop.pytorch.module_weights import with_modules_own
from samebits.interop.pytorch.transformers_models import chosen_length, chosen_tokens
from samebits.models.architecture import built_in_parts, table_of
from samebits.models.arrays import FromArrays
from samebits.models.lazy_arrays import unread_state
from samebits.models.peft import FromAdapter
from samebits.models.published_parts import changing_weights, from_each_source
from samebits.models.renaming import by_models_names
from samebits.models.trained import lineage
from samebits.models.trained.naming import StateDict, starting_arrays
from samebits.sources import Sources


def as_weights(
    given: models.Weights | Mapping[str, Any] | str | PathLike[str] | None, model: nn.Module
) -> models.Weights | None:
    if given is None:
        return None
    if isinstance(given, Mapping):
        handed_on = [given.lineage()] if isinstance(given, StateDict) else []
        given = FromArrays(given)
        given.lineage = handed_on
    elif isinstance(given, str | PathLike):
        given, table = starting_arrays(models.resolve({"weights": fspath(given)}, Path.cwd()))
        given.origin = given.origin | table
    elif not hasattr(given, "fitted"):
        raise Refused(
            "weights come from samebits.pretrained or from_torch, or are a dict of arrays or "
            f"a path, not a {type(given).__name__}."
        )
    if type(given) is FromArrays:
        given = by_models_names(model, given)
    return from_each_source(model, given)


def meant_for(model: nn.Module, weights: models.Weights, seed: int) -> models.Weights:
    """`weights` for a traced model. An import supplies what they lack."""
    weights = weights.meant_for(model)
    if isinstance(model, Imported) and isinstance(weights, FromArrays):
        read = {place.tensor for place in model.places.values()}
        return with_modules_own(model.module, weights.with_seed(seed), read)
    return weights


def with_inherited(
    model: nn.Module, graph: Graph, weights: models.Weights | None, sources: Sources
) -> Sources:
    """`sources` with what comes with the run's weights, or else with its published model."""
    if weights is None:
        return sources
    origin = sources.model
    if "pretrained" not in origin:
        origin = _published_origin(model, graph) or origin
    handed_on = [*getattr(weights, "lineage", ()), lineage.of_published(origin)]
    lineage.require_no_other_tokens(sources, handed_on[0])
    keys = lineage.inherited(sources, *handed_on)
    if isinstance(model, Imported) and (
        own := positions_in(model.origin or {}) or chosen_length(model.module)
    ):
        keys = replace(keys, context_length=own)  # The user has set it.
    tables = (graph.nodes[x.inputs[1]].name for x in graph.nodes if x.op == "embedding")
    if any(map(weights.lacks, tables)):
        keys = replace(keys, token_mark=None)  # New embeddings may be for other tokens.
        if "vocab" in origin:
            keys = replace(keys, tokenizer={})  # It lacks the added tokens.
    return sources | keys | Sources(generation=lineage.base_generation(origin))


def _published_origin(model: nn.Module, graph: Graph) -> Table | None:
    """The `[model]` table of the part that trains, if `pretrained` gave it."""
    if isinstance(model, Imported):
        return model.origin
    changing = changing_weights(graph)
    marks = [(name not in changing, p.source) for name, p in model.named_parameters() if p.source]
    return msgspec.json.decode(min(marks, key=itemgetter(0))[1], type=Table) if marks else None


def flaw_of(weights: models.Weights | None) -> str | None:
    """Why no new run may start from these."""
    if isinstance(weights, FromArrays | PublishedWeights):
        return weights.flaw or weights.ambiguity
    return None


def parts_and_ties(model: nn.Module, weights: models.Weights | None) -> Sources:
    """The part of a run's sources by which `state_dict` and `export` name its tensors."""
    parts = [{"prefix": prefix, "model": table_of(part)} for prefix, part in built_in_parts(model)]
    return Sources(
        architecture=parts[0] if parts and models.to_table(model) is None else {},
        other_architectures=parts[1:],
        tied=msgspec.to_builtins(weights.tied) if isinstance(weights, FromArrays) else {},
        drawn_with=weights.seed if isinstance(weights, FromArrays) else 0,
        foreign_tensors=_foreign_tensors(model, weights),
        edited_settings=_edited_settings(model, weights),
        adapter_held=sorted(weights.held) if isinstance(weights, FromAdapter) else [],
    )


def _foreign_tensors(model: nn.Module, weights: models.Weights | None) -> list[str]:
    """The starting tensors that an imported module has no place for."""
    if not (isinstance(model, Imported) and isinstance(weights, FromArrays)):
        return []
    return sorted(set(weights.unused) - unread_state(model.module).keys())


def _edited_settings(model: nn.Module, weights: models.Weights | None) -> Table:
    """The keys of a published module's config that a script has set."""
    if not (isinstance(model, Imported) and isinstance(weights, FromArrays)):
        return {}
    before, now = weights.loaded_config, model.sources.transformers
    keys = sorted(before.keys() | now.keys()) if before and now else ()
    edited = {key: now.get(key) for key in keys if now.get(key) != before.get(key)}
    origin = model.origin or {}  # The run records that only with the published weights.
    given = (origin.keys() - weights.origin.keys()) & {*now, *EARLIER_ROPE_KEYS}
    return chosen_tokens(model.module) | {key: origin[key] for key in sorted(given)} | edited
