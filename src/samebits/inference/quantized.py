"""The quantized copy of the weights that decoding keeps in int8."""

import math

from samebits.arithmetic import kernels, panels
from samebits.arithmetic.precision import PRECISIONS, Format
from samebits.calls.group import Alone
from samebits.graph.graph import Graph
from samebits.inference.weights import Weights
from samebits.runtime.decoder import Decoder
from samebits.system import shared


def require_room_to_quantize(graph: Graph, copies: float) -> None:
    if PRECISIONS[graph.precision].linear is Format.INT8:
        layers = (info for info in graph.parameters if info.name not in graph.expert_weights)
        matrices = (info.shape for info in layers if info.downcast)
        isa = kernels.instruction_set()
        sizes = (math.prod(panels.shape(n, [k], 1, Format.INT8, isa)) for n, k in matrices)
        shared.require_memory(int(4 * copies * sum(sizes)), "Quantizing the weights")


def quantize(graph: Graph, weights: Weights, quantized: Weights) -> None:
    """Fills `quantized` for decoders without TP, by passing one token through the model."""
    if PRECISIONS[graph.precision].linear is Format.INT8:
        decoder = Decoder(graph, Alone(), weights, quantized)
        (cache,) = decoder.open([1])
        next(decoder.logits([(cache, [0])]))
