"""The published model that a run's adapters were trained on, and what that model lacks."""

import re
from collections.abc import Mapping
from pathlib import Path

import numpy as np

from samebits import models
from samebits.config import Table
from samebits.data import hub
from samebits.errors import Denied, Refused, unless_absent
from samebits.interop.export.built_in import built_in_model
from samebits.interop.hf.common import SPECIAL_TOKENS
from samebits.interop.hf.folder import CONFIG
from samebits.interop.hf.load import Folder
from samebits.interop.hf.settings import earlier_rope_keys
from samebits.models.architecture import table_of
from samebits.models.arrays import drawn
from samebits.models.files import from_files
from samebits.models.places import HEAD, SourceRows
from samebits.models.table import build
from samebits.models.trained.model import Trained
from samebits.models.trained.naming import source_places, tensors_at

# Keys of `[model]` with which a model still computes, in inference, what its base does with the
# layers that an adapter holds.
_SAME_BASE = re.compile(
    r"pretrained|revision|commits|ignore|fresh|beside|splits|vocab|init_std|initializer_range"
    r"|balancing_loss|bias_rate"
    r"|num_labels|id2label|label2id|problem_type|use_cache|pad_token(_id)?|\w*(drop|implementation)\w*"
)
_REWRITTEN = {"dtype", "torch_dtype", "transformers_version", "_name_or_path", "vocab_size"}
_NOT_COMPUTED = {*_REWRITTEN, *SPECIAL_TOKENS, "architectures"}
_PADDING = "pad_token_id"
_COMPARED = 8  # values, by which a matrix is known for one that was drawn


def base_keys(trained: Trained, notes: list[str]) -> Table:
    """The name and commit of the base for `adapter_config.json`, if it is a published model."""
    origin, unnamed = _origin(trained), {"base_model_name_or_path": None}
    if "weights" in origin or not (name := origin.get("pretrained")):
        return unnamed
    if not trained.imported and not built_in_model(trained):
        notes.append(f"The adapter names no base, since the model is no longer that of {name}.")
        return unnamed
    commit = hub.pinned(name, origin.get("revision"), origin.get("commits", {}))
    if changed := _changed_settings(trained, origin, commit):
        settings = ", ".join(f"{key} = {value!r}" for key, value in changed.items())
        notes.append(f"The adapter names no base. It is for {name} with {settings}.")
        return unnamed
    if trained.forked and (doubt := _other_weights(trained, origin)):
        notes.append(f"The adapter names no base. The run is a fork, and {doubt}")
        return unnamed
    if "beside" in origin and (tensor := _from_another_model(trained, origin)):
        notes.append(f"The adapter names no base. Its frozen {tensor} may not be that of {name}.")
        return unnamed
    if hub.is_local(name, commit) and (tensor := _replaced(trained, origin)):
        notes.append(f"The adapter names no base. {name} has another {tensor} than it trained on.")
        return unnamed
    return {"base_model_name_or_path": name, "revision": commit}


def lacking(trained: Trained, places: Mapping[str, SourceRows]) -> set[str]:
    """The tensors that the base hasn't, such as a new head's. They may be frozen all the same."""
    origin = _origin(trained)
    found = {places[name].tensor for name in origin.get("fresh", ()) if name in places}
    found.update(trained.sources.adapter_held)
    seeds = {0, trained.sources.drawn_with}
    deviation = trained.sources.transformers.get("initializer_range", 0.02)
    for info in trained.graph.parameters:
        if info.name not in places or len(info.shape) != 2:
            continue
        place = places[info.name]
        if trained.imported and trained.starting and not place.start:
            rows = trained.starting.read(info.name, 0, min(info.rows, _COMPARED))
            first = (rows.T if place.transposed else rows)[0, :_COMPARED]
            draws = (drawn(seed, place.tensor, len(first), deviation) for seed in seeds)
            if any(np.array_equal(first, each) for each in draws):
                found.add(place.tensor)
    return found


def _origin(trained: Trained) -> Table:
    return dict(trained.sources.adapter_base or trained.sources.model)


def _changed_settings(trained: Trained, origin: Table, commit: str | None) -> Table:
    """The run's settings that differ from its base model's, or all if the base is gone."""
    ours, theirs = origin, {}
    config = trained.sources.transformers
    # A decoder that classifies finds each row's last token by the padding.
    pools = "".join(config.get("architectures", ())).endswith("ForSequenceClassification")

    def is_inert(key: str) -> bool:
        return bool(_SAME_BASE.fullmatch(key)) and not (pools and key == _PADDING)

    try:
        if found := built_in_model(trained):
            folder = Folder(origin["pretrained"], commit)
            theirs = table_of(build(folder.table(origin.get("ignore", ()))))
            ours = table_of(found.model)
        elif trained.sources.adapter_base or not all(map(is_inert, origin)):
            theirs = hub.read_json(hub.fetch(origin["pretrained"], [CONFIG], commit) / CONFIG)
            if trained.sources.adapter_base:  # Its model came from elsewhere.
                theirs |= _rope_keys(theirs)
                ours = _plain_settings(config | _rope_keys(config), theirs) | origin
    except Denied:
        raise
    except Refused:
        pass
    if theirs.get(_PADDING) is None:  # Such a base asks for one when it gets several rows.
        ours = {key: value for key, value in ours.items() if key != _PADDING}
    changed = {key: x for key, x in ours.items() if not is_inert(key) and x != theirs.get(key)}
    edited = {k: x for k, x in trained.sources.edited_settings.items() if x != theirs.get(k, ...)}
    changed |= {key: x for key, x in edited.items() if not (is_inert(key) or key in _NOT_COMPUTED)}
    if HEAD in origin.get("ignore", ()):  # transformers would load that from the base.
        changed["ignore"] = [HEAD]
    return changed


def _rope_keys(config: Table) -> Table:
    """Its rotary settings as plain keys, whichever release of transformers wrote them."""
    keys = config | earlier_rope_keys(config)
    scaling = keys.get("rope_scaling") or {}
    kind = scaling.get("rope_type", scaling.get("type", "default"))
    return earlier_rope_keys(config) | scaling | {"rope_type": kind}


def _plain_settings(config: Table, published: Table) -> Table:
    """The settings in both configs that transformers doesn't fill in or rewrite on loading."""
    return {
        key: config[key]
        for key in sorted((config.keys() & published.keys()) - _REWRITTEN)
        if isinstance(published[key], int | float | str) and config[key] is not None
    }


def _replaced(trained: Trained, origin: Table) -> str | None:
    """A frozen tensor that has other values in the base's folder, unless that is gone."""
    trainable = {info.name for info in trained.graph.parameters if info.trainable}
    with unless_absent():
        if not trained.starting:
            return _other_parameter(trained, models.from_table(origin, Path())[1])
        places, held = source_places(trained), trained.sources.adapter_held
        changed = {places[name].tensor for name in trainable & places.keys()}.union(held)
        theirs = from_files(hub.fetch(origin["pretrained"], ["*.safetensors", "*.json"])).arrays()
        for name, ours in tensors_at(trained, places).items():
            # A base without a head lacks the first part of each name.
            found = theirs.get(name, theirs.get(name.partition(".")[2]))
            if name in changed or found is None or found.shape != ours.shape:
                continue
            if not np.array_equal(ours.read(), found, equal_nan=True):
                return name
    return None


def _from_another_model(trained: Trained, origin: Table) -> str | None:
    """A frozen parameter of the exported part that the base can't be shown to have."""
    found, theirs = built_in_model(trained), None
    with unless_absent():
        keys = {key: value for key, value in origin.items() if key != "beside"}
        theirs = models.from_table(keys, Path())[1]
    for info in trained.graph.parameters:
        if found and info.name in found.places and not info.trainable:
            name = info.name.removeprefix(found.prefix)
            ours = trained.weights.read(info.name, 0, info.rows)
            if theirs is None or name not in theirs:
                return name
            if not np.array_equal(ours, theirs.read(name, 0, info.rows), equal_nan=True):
                return name
    return None


def _other_parameter(trained: Trained, weights: models.Weights | None) -> str | None:
    """A frozen parameter that has other values in `weights`."""
    weights = weights and weights.fitted(trained.graph.parameters)
    own = set(trained.base_parameters)
    for info in trained.graph.parameters:
        if weights and info.name in own and info.name in weights and not info.trainable:
            ours, theirs = (x.read(info.name, 0, info.rows) for x in (trained.weights, weights))
            if not np.array_equal(ours, theirs, equal_nan=True):
                return info.name
    return None


def _other_weights(trained: Trained, origin: Table) -> str | None:
    """A fork has its parent's frozen weights, whichever starting weights its own job named."""
    try:
        weights = trained.starting or models.from_table(origin, Path())[1]
        if name := _other_parameter(trained, weights):
            return f"its frozen {name} is not that of {origin['pretrained']}."
    except Denied:
        raise
    except Refused as refusal:
        return f"its frozen weights can't be compared with the base's. {refusal}"
    return None
