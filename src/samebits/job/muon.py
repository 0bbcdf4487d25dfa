"""What a job with Muon needs of its model."""

import warnings

from samebits import nn
from samebits.errors import Refused
from samebits.graph.graph import Graph
from samebits.models.places import source_places
from samebits.text import first_few


def check_muon(graph: Graph, model: nn.Module) -> None:
    matrices = {info.name for info in graph.parameters if info.trainable} & graph.hidden_matrices
    if not matrices:
        raise Refused(
            "Muon is for the weights of hidden linear layers, and this model trains none. "
            'Set optimizer.kind = "adamw", which Muon would use for all of its parameters.'
        )
    places = source_places(model).items()
    if fused := sorted({part.tensor for name, part in places if part.start and name in matrices}):
        warnings.warn(
            "Muon takes each part of these fused layers as a matrix of its own, where "
            f"PyTorch's takes the layer as one: {first_few(fused, 3)}",
            stacklevel=4,
        )
