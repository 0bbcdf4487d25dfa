"""Which tensors of a PyTorch module an export holds, and with which config."""

from typing import NamedTuple

import msgspec

from samebits.config import Table
from samebits.errors import Refused
from samebits.graph.graph import LINEAR
from samebits.interop.export.class_names import NamedClass, refusal_to_claim
from samebits.interop.hf.common import NEEDS_CLASS
from samebits.interop.hf.settings import (
    TIED,
    earlier_keys,
    text_settings,
    with_positions,
    without_lost_layers,
)
from samebits.interop.pytorch.transformers_models import TransformersModel
from samebits.models.places import HEAD
from samebits.models.published_parts import changing_weights
from samebits.models.trained import naming
from samebits.models.trained.lineage import longest_row
from samebits.models.trained.model import Trained

Tensors = dict[str, naming.LazyTensor]
_NAME_CODE = ("auto_map", "custom_pipelines")  # which an export never has


class ImportedContents(NamedTuple):
    named: Tensors
    config: Table | None = None
    claims_stock: bool = False  # whether the config names a class that the user hasn't named
    hides_type: bool = False  # whether to keep `AutoModel` from taking it for a stock model
    prefix: str = ""  # of the model's tensors in the module


def imported_contents(
    trained: Trained, chosen: NamedClass | None, notes: list[str], edition: int
) -> ImportedContents:
    """The transformers model that is all that trained, or else the whole module."""
    found = _chosen_contents(trained, chosen, notes)
    if edition < 4 or not found.config:
        return found
    named = {uncompiled(name): x for name, x in found.named.items()}
    return found._replace(named=named, config=_for_readers(found.config, trained, found.prefix))


def uncompiled(name: str) -> str:
    """A tensor's name without what `torch.compile` adds to it."""
    return ".".join(part for part in name.split(".") if part != "_orig_mod")


def unrounded_tensors(trained: Trained) -> set[str]:
    """The tensors whose small differences matter, and which transformers keeps in float32."""
    names = trained.starting.index.shapes if trained.starting else ()
    # A run from before 0.6.0 has no record of them, so its routers' biases go by their names.
    by_name = (name for name in names if name.endswith(("correction_bias", "expert_bias")))
    return {*trained.sources.float32_tensors, *by_name, *trained.graph.router_biases}


def _for_readers(config: Table, trained: Trained, prefix: str) -> Table:
    """A module's config, so that every reader of the folder finds the trained model in it."""
    length = max(longest_row(trained.graph), trained.sources.context_length)
    text = with_positions(without_lost_layers(text_settings(config)), length)
    text |= earlier_keys(text)
    is_nested = text_settings(config) is not config
    config = config | {"text_config": text} if is_nested else text
    aliases = _aliases(trained)
    if prefix + HEAD in trained.rows and prefix + HEAD not in aliases.values():
        for keys in (config, text):
            if keys.get(TIED):  # transformers 4 and servers would drop the output layer.
                keys[TIED] = False
    return {key: value for key, value in config.items() if key not in _NAME_CODE}


def _chosen_contents(
    trained: Trained, chosen: NamedClass | None, notes: list[str]
) -> ImportedContents:
    models = _recorded_models(trained)
    whole = next((model for model in models if not model.prefix), None)
    if chosen and not chosen.is_stock:
        if not whole:
            return ImportedContents(naming.source_tensors(trained))
        notes.append(f"Load it with {chosen.name}.from_pretrained.")
        return _of_model(trained, whole, chosen.name)._replace(hides_type=whole.has_stock_type)
    if chosen:
        found = [whole] if whole else [x for x in models if _changed_in(trained, x.prefix)]
        if len(found) != 1:
            raise Refused(
                f"The run trained {len(found)} models of transformers, so it can't be exported as "
                f"one {chosen.name}. Leave out --as-class to get all of the module's tensors."
            )
        notes.append(f"It is a {chosen.name} by your word, and was not compared with that class.")
        return _of_model(trained, found[0], chosen.name)
    if whole and not whole.has_stock_type:
        return _of_model(trained, whole, *whole.config["architectures"])
    changed = _changed_in(trained, "")
    found = [x for x in models if x.has_stock_type and _changed_in(trained, x.prefix) == changed]
    if len(found) != 1:
        if models or trained.sources.transformers:
            notes.append(
                "There is no config.json, since no one model of transformers has all that trained. "
                "Load the tensors into your module. To export only the transformers model in it, "
                "pass --as-class transformers.NAME."
            )
        return ImportedContents(naming.source_tensors(trained))
    if not (name := found[0].stock_class):
        (own,) = found[0].config["architectures"]
        raise refusal_to_claim(f"{own} derives from no class of transformers that could load it.")
    return _of_model(trained, found[0], name)._replace(claims_stock=True)


def _recorded_models(trained: Trained) -> list[TransformersModel]:
    if trained.sources.transformers_models is not None:
        return msgspec.convert(trained.sources.transformers_models, list[TransformersModel])
    if config := trained.sources.transformers:  # Before 0.5.0, only the module's own.
        return [TransformersModel("", config, config["architectures"][0], has_stock_type=True)]
    return []


def _aliases(trained: Trained) -> dict[str, str]:
    return trained.starting.index.aliases if trained.starting else {}


def _changed_in(trained: Trained, prefix: str) -> set[str]:
    """The tensors that train, of those that have a name with this prefix."""
    places = naming.source_places(trained)
    changed = {places[name].tensor for name in changing_weights(trained.graph) & places.keys()}
    shared = {first for name, first in _aliases(trained).items() if name.startswith(prefix)}
    return {name for name in changed if name.startswith(prefix) or name in shared}


def _of_model(trained: Trained, model: TransformersModel, class_name: str) -> ImportedContents:
    config = {key: value for key, value in model.config.items() if key != NEEDS_CLASS}
    config["architectures"] = [class_name]
    return ImportedContents(tensors_of(trained, model.prefix, config), config, prefix=model.prefix)


def tensors_of(trained: Trained, prefix: str, config: Table) -> Tensors:
    """transformers draws what was tied by hand, unless it is there under each of its names."""
    nodes, named = trained.graph.nodes, naming.source_tensors(trained)
    tables = {nodes[node.inputs[1]].name for node in nodes if node.op == "embedding"}
    heads = {nodes[node.inputs[1]].name for node in nodes if node.op in LINEAR}
    tied = tables & heads if config.get("tie_word_embeddings", True) else ()
    for name, first in _aliases(trained).items():
        if first not in tied or not first.startswith(prefix):
            named[name] = named[first]
    return {name.removeprefix(prefix): x for name, x in named.items() if name.startswith(prefix)}
