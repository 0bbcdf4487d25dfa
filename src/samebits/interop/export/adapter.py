"""A run's low-rank adapters, as the tensors and the settings that PEFT loads."""

import re
from collections import Counter
from collections.abc import Collection, Mapping, Sequence
from functools import partial

import numpy as np

from samebits.config import Table
from samebits.errors import Refused
from samebits.graph.graph import LINEAR
from samebits.models import lora
from samebits.models.peft import PREFIX
from samebits.models.places import SourceRows
from samebits.models.trained import naming
from samebits.models.trained.combining import combined, read_factors
from samebits.models.trained.model import Trained
from samebits.optim.optimizer import Floats


def for_peft(
    trained: Trained,
    places: dict[str, SourceRows],
    new: Collection[str],
    buffers: Mapping[str, naming.LazyTensor],
    resized: Collection[str],
) -> tuple[dict[str, naming.LazyTensor], Table]:
    """The tensors, and the keys of `adapter_config.json`. `places` are the base model's.

    The `new` tensors, which the base lacks, are held whole, with any adapters merged into them.
    PEFT wants the `buffers` of such a layer too. Frozen `resized` embeddings replace the base's.
    """
    if (config := trained.lora) is None:
        raise Refused(
            f"{trained.name} was trained without [lora], so it has no adapter. Leave out --adapter."
        )
    if experts := trained.graph.expert_weights.keys() & set(lora.adapted(trained.graph)):
        raise Refused(
            f"The experts in {min(experts)} have adapters, which can't be written for PEFT. Export "
            "the merged model, or name only other layers in lora.layers."
        )
    whole = naming.tensors_at(combined([trained]), places)
    infos = {info.name: info for info in trained.graph.parameters}
    layers = _adapted_weights(trained, places, new)
    tensors, ranks, by_inputs = {}, {}, False
    for tensor, weights in layers.items():
        transposed = places[weights[0]].transposed != (weights[0] in trained.by_inputs)
        by_inputs |= transposed
        outputs, inputs = whole[tensor].shape[:: -1 if transposed else 1]
        rank = ranks[lora.layer_of(tensor)] = config.rank * len(weights)
        down, up = (PREFIX + name for name in lora.factors(tensor))
        tensors[down] = naming.LazyTensor((rank, inputs), partial(_stacked, trained, weights))
        starts = [places[weight].start for weight in weights]
        read = partial(_diagonal, trained, weights, starts, (outputs, rank))
        tensors[up] = naming.LazyTensor((outputs, rank), read)
    held = [name for name, part in places.items() if infos[name].trainable or part.tensor in new]
    routers = {
        places[x].tensor.rpartition(".")[0] for x in held if x in trained.graph.router_biases
    }
    held = [name for name in held if name not in trained.graph.router_biases]
    _require_untied(trained, held)
    changed = {places[name].tensor for name in held}
    full = routers | {lora.layer_of(name) for name in changed if not name.endswith(".bias")}
    if both := full & ranks.keys():
        raise Refused(
            f"Part of {min(both)} was trained in full and part has an adapter, which PEFT can't "
            "hold. Export the merged model."
        )
    tensors = _of_layers(buffers, full) | tensors | _of_layers(whole, full)
    biases = sorted(layer for layer in map(lora.layer_of, changed) if layer not in full)
    replaced = sorted(x for x in whole.keys() & resized if lora.layer_of(x) not in full)
    for name in (*(f"{layer}.bias" for layer in biases), *replaced):
        layer, _, kind = name.rpartition(".")
        inner = f"{layer}.base_layer" if layer in ranks else layer
        tensors[f"{PREFIX}{inner}.{kind}"] = whole[name]
    fused = {re.escape(layer): rank for layer, rank in ranks.items() if rank != config.rank}
    keys = {"bias": "all"} if biases else {}
    return tensors, keys | {
        "peft_type": "LORA",
        "r": config.rank,
        "lora_alpha": config.alpha,
        "lora_dropout": config.dropout,
        "target_modules": sorted(ranks),
        "modules_to_save": sorted(full) or None,
        "rank_pattern": fused,
        "alpha_pattern": {key: config.alpha * (rank // config.rank) for key, rank in fused.items()},
        "fan_in_fan_out": by_inputs,
    }


def _of_layers(
    tensors: Mapping[str, naming.LazyTensor], layers: Collection[str]
) -> dict[str, naming.LazyTensor]:
    return {PREFIX + name: x for name, x in tensors.items() if name.rpartition(".")[0] in layers}


def _stacked(trained: Trained, weights: Sequence[str]) -> Floats:
    """The parts of a fused layer each have an adapter. Together they are one of a higher rank."""
    return np.concatenate([read_factors(trained, weight)[0] for weight in weights])


def _diagonal(
    trained: Trained, weights: Sequence[str], starts: Sequence[int], shape: tuple[int, int]
) -> Floats:
    joined = np.zeros(shape, np.float32)
    for number, (weight, start) in enumerate(zip(weights, starts, strict=True)):
        rows, rank = (up := read_factors(trained, weight)[1]).shape
        joined[start : start + rows, number * rank : (number + 1) * rank] = up
    return joined


def _adapted_weights(
    trained: Trained, places: dict[str, SourceRows], new: Collection[str]
) -> dict[str, list[str]]:
    """For each of the base model's tensors, those of its weights that have adapters."""
    layers: dict[str, list[str]] = {}
    for weight in sorted(places.keys() & set(lora.adapted(trained.graph))):
        if places[weight].tensor not in new:
            layers.setdefault(places[weight].tensor, []).append(weight)
    if not layers:
        raise Refused(
            "Only layers that the base model lacks have adapters. Export the merged model."
        )
    return layers


def require_called(trained: Trained, places: dict[str, SourceRows]) -> None:
    """Refuses an adapted weight unless only its own plain layer uses it, as PEFT assumes."""
    adapted, nodes = set(lora.adapted(trained.graph)), trained.graph.nodes
    for node in (node for node in nodes if node.op in LINEAR):
        weight = nodes[node.inputs[1]].name
        if weight in adapted and places[weight].tensor != f"{node.layer}.weight":
            raise Refused(
                f"{places[weight].tensor} has an adapter, but is used by "
                f"{node.layer or 'the model itself'}, where PEFT would ignore that. Export the "
                "merged model, or train with other lora.layers."
            )
        if weight in adapted and node.layer in trained.sources.not_only_linear:
            raise Refused(
                f"{node.layer} does more than multiply by its weight, and PEFT would add its "
                "adapter outside all of that. Export the merged model."
            )


def _require_untied(trained: Trained, names: Sequence[str]) -> None:
    """Refuses a fully trained weight that isn't one layer's alone, as PEFT replaces layers."""
    uses = Counter(use.parameter for use in trained.graph.uses)
    for name in names:
        if uses[name] > 1 or lora.layer_of(name) == name:
            raise Refused(
                f"{name} was trained in full, but isn't the weight of one layer alone, so an "
                "adapter can't hold it. Export the merged model."
            )
