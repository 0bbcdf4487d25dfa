"""Chooses what LoRA adapts in a job's model, and what it trains in full."""

from samebits import models, nn
from samebits.graph.graph import Graph
from samebits.models.architecture import built_in_parts
from samebits.models.lora import chosen, networks
from samebits.models.places import published_places, source_places
from samebits.nn.mending import mended, mended_layout

Layers = tuple[list[str], list[str]]  # the weights to adapt, and the parameters to train in full


def layers_for(
    model: nn.Module, plain: Graph, lora: models.LoRA, weights: models.Weights | None
) -> tuple[Layers, Layers]:
    """The choice, and that of a stored run in which LoRA left new tokens frozen."""
    names = {name: part.tensor for name, part in source_places(model).items()}
    for each in built_in_parts(model) if mended_layout() else ():  # A pattern is for all of them.
        names |= {name: part.tensor for name, part in published_places(*each).items()}
    every = {info.name for info in plain.parameters}
    training = {info.name for info in plain.parameters if info.trainable}
    absent = {name for name in every if weights is not None and name not in weights}
    new = {name for name in every if weights is not None and weights.lacks(name)}
    earlier = chosen(plain, lora, names, absent & training)
    # Freezing a base that is to adapt only does LoRA's work, and isn't meant for what was added
    # to it as it was loaded. Freezing only that, or a layer of the user's own, is meant.
    for network in networks(plain) if mended() else ():
        if not network.isdisjoint(earlier[0]) and network - new - training:
            training = training | (network & new) - absent
    # A layer that lora.layers names learns its new values through its adapter.
    named = earlier[0] if lora.layers else ()
    return chosen(plain, lora, names, (new & training).difference(named)), earlier
