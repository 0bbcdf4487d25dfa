"""Decoding lets a token see all earlier ones. This refuses tokens for which the model doesn't.

A mask or documents that come from other fields of the data describe a training row, and not the
model. Those that a model makes from its tokens, as in `ids != PAD`, are part of its function.
So is a position that a fixed table hides whatever the data says.
"""

from collections.abc import Mapping, Sequence
from contextlib import suppress
from itertools import islice, product

import numpy as np

from samebits.arithmetic.floats import Array
from samebits.calls.group import Alone
from samebits.errors import Refused
from samebits.graph.graph import Graph, needed_nodes
from samebits.runtime.decoding import tokens_field
from samebits.runtime.program import Forward

_MOST_ROWS = 4096  # that are made up, to find one that shows each position


class HiddenKeys:
    def __init__(self, graph: Graph) -> None:
        self._graph, self._field = graph, tokens_field(graph)
        dropped = dropped_nodes(graph)
        self._masks = [
            index for index in dropped if self._reads_tokens(index) or self._has_fixed_edges(index)
        ]
        tables = (
            index for index in dropped if index not in self._masks and _has_table(graph, index)
        )
        hidden = [at for index in tables for at in _never_shown(graph, index)]
        self._first_hidden = min(hidden, default=None)

    def _has_fixed_edges(self, index: int) -> bool:
        """Whether it numbers documents, with a table that the model adds to the data's."""
        return self._graph.types[index].dtype == "int32" and _has_table(self._graph, index)

    def _reads_tokens(self, index: int) -> bool:
        sources = [self._graph.nodes[i] for i in needed_nodes(self._graph.nodes, [index])]
        if any(node.op == "parameter" for node in sources):
            raise Refused(
                "This model can't generate, because the mask or the documents of its attention "
                "depend on its parameters."
            )
        return any((node.op, node.name) == ("input", self._field) for node in sources)

    def require_none(self, sequences: Sequence[Sequence[int]], what: str) -> None:
        """`what` names a sequence by its number, as in "Prompt {}"."""
        for number, tokens in enumerate(sequences, 1):
            if self._first_hidden is not None and len(tokens) > self._first_hidden:
                raise Refused(
                    f"{what.format(number)} is too long: the model hides position "
                    f"{self._first_hidden} of every row from its attention, and generation can't "
                    "do that. Use predict, which takes whole rows."
                )
        if not self._masks:
            return
        graph = self._graph
        masks = Forward(graph, self._masks, graph.leaf_rows, Alone(), {})
        length = min(graph.types[index].shape[1] for index in self._masks)
        for number, tokens in enumerate(sequences, 1):
            # The pieces overlap, so that each pair of neighbours is in one.
            for start in range(0, max(len(tokens) - 1, 1), max(length - 1, 1)):
                piece = tokens[start : start + length]
                # Which value of another field means "no padding" isn't known.
                found = (masks.run(self._batch(piece, others)) for others in (1, 0))
                if not any(all(is_plain(x[0, : len(piece)]) for x in each) for each in found):
                    raise Refused(
                        f"{what.format(number)} has a token that the model hides from its "
                        "attention, or takes for the edge of a document, and generation can't do "
                        "that. Leave that token out of prompts, and give it as a stop."
                    )

    def _batch(self, piece: Sequence[int], others: int) -> Mapping[str, Array]:
        rows, fields = self._graph.leaf_rows, self._graph.fields
        batch = {name: np.full((rows, *x.shape), others, x.dtype) for name, x in fields.items()}
        batch[self._field][:] = piece[-1]
        batch[self._field][:, : len(piece)] = piece
        return batch


def dropped_nodes(graph: Graph) -> list[int]:
    """The masks and the numbers of documents that training reads, and decoding doesn't."""
    pairs = zip(graph.value_nodes, graph.decoded_nodes, strict=True)
    return sorted({i for node, decoded in pairs for i in node.inputs if i not in decoded.inputs})


def _has_table(graph: Graph, index: int) -> bool:
    kinds = (graph.types[i] for i in needed_nodes(graph.nodes, [index]))
    return any(not kind.batch and kind.size > 1 for kind in kinds)


def _never_shown(graph: Graph, mask: int) -> list[int]:
    """The positions that a mask hides with every value of its fields that may mean "no padding"."""
    sources = [graph.nodes[i] for i in needed_nodes(graph.nodes, [mask])]
    length = graph.types[mask].shape[1]
    constants = (graph.constants[node.ints[0]].array() for node in sources if node.op == "constant")
    numbers = [1, 0, length, 2 * length, *(each.item() for each in constants if each.size == 1)]
    choices = {}
    for name in sorted({node.name for node in sources if node.op == "input"}):
        field = graph.fields[name]
        width = field.shape[-1] if field.shape else 1
        # The last two are a row's positions and its two ends.
        rows = [*dict.fromkeys(numbers), np.arange(width), np.linspace(0, length, width)]
        shape = (graph.leaf_rows, *field.shape)
        with np.errstate(invalid="ignore"):
            choices[name] = [np.full(shape, row).astype(field.dtype) for row in rows]
    forward = Forward(graph, [mask], graph.leaf_rows, Alone(), {})
    shown = np.zeros(length, bool)
    for values in islice(product(*choices.values()), _MOST_ROWS):
        with suppress(Refused):  # as for an index that is out of range
            shown |= forward.run(dict(zip(choices, values, strict=True)))[0][0]
        if shown.all():
            break
    # If nothing was shown, the right values are others.
    return [at for at in range(length) if not shown[at]] if shown.any() else []


def is_plain(values: Array) -> bool:
    """A mask that hides nothing, or one document."""
    return bool(values.all() if values.dtype == bool else (values == values[0]).all())
