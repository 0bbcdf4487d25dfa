"""A stored graph on another number of rows, where that is the graph that its model would give."""

import copy
import warnings
from collections.abc import Container, Iterator, Mapping
from contextlib import ExitStack, contextmanager
from functools import cached_property

from msgspec.structs import replace

from samebits import nn
from samebits.config import Train
from samebits.errors import Refused
from samebits.graph.graph import Graph
from samebits.graph.nodes import Field
from samebits.interop.pytorch.model import Imported
from samebits.models.trained.model import Trained
from samebits.sources import Sources
from samebits.spec import Spec

_FAR = 1024  # rows, at least, in the largest batch that is tried


def with_batch(graph: Graph, batch: int) -> Graph:
    """The same operations on another number of rows."""
    nodes = list(graph.nodes)
    for index, node in enumerate(nodes):
        if node.op == "reshape" and graph.types[index].batch:
            rows, *rest = node.ints
            nodes[index] = replace(node, ints=(rows // graph.batch * batch, *rest))
    return replace(graph, batch=batch, nodes=tuple(nodes))


class OtherBatches:
    """Traces a job's model at other sizes, as `graph` was. No other process gets it."""

    def __init__(
        self,
        model: nn.Module,
        fields: Mapping[str, Field],
        train: Train,
        graph: Graph,
        thawed: Container[str],
    ) -> None:
        self._model = model
        self._fields, self._train, self._graph, self._thawed = fields, train, graph, thawed
        self._most = 4 * train.batch + (_FAR // train.leaf_rows + 1) * train.leaf_rows

    def __reduce__(self) -> tuple[type, tuple[()]]:
        return type(None), ()

    @contextmanager
    def exported_ahead(self) -> Iterator[None]:
        """Meanwhile, other processes make the exports that `span` and an import's check need."""
        with ExitStack() as ending:
            if isinstance(model := self._model, Imported):
                with model.eager.as_captured():
                    model.capture.check_ahead([self._train.batch, self._most], ending)
            yield

    @cached_property
    def span(self) -> tuple[int, int]:
        """The least and most rows at which `with_batch` gives what the model traces to.

        A number of rows that the model uses shows at either end, and so does a threshold.
        """
        batch, leaf = self._train.batch, self._train.leaf_rows
        if not self._holds(self._most, far=True):
            return batch, batch
        # Code with squeeze(), say, may need more than one row.
        small = (rows for rows in (leaf, 2 * leaf) if rows < batch and self._holds(rows))
        return next(small, batch), self._most

    @cached_property
    def by_the_first_rules(self) -> Graph:
        """The graph that the model had in releases up to 0.5.0, but for its routers' balancing."""
        with warnings.catch_warnings(action="ignore"):
            if isinstance(model := self._model, Imported):
                model = copy.copy(model)
                model.rules = 1
                model.read(self._train.batch)
            return nn.trace(model, self._fields, self._train, self._thawed, rules=1)

    def _holds(self, rows: int, far: bool = False) -> bool:
        model, train = self._model, replace(self._train, batch=rows, ramp=())
        try:
            with warnings.catch_warnings(action="ignore"):
                if isinstance(model, Imported):
                    (model := copy.copy(model)).read(rows)
                graph = nn.trace(model, self._fields, train, self._thawed)
            if graph != with_batch(self._graph, rows):
                return False
            if far and isinstance(model, Imported):
                with model.eager.as_captured():
                    model.capture.require_any_batch(rows)
        except Exception:  # A model's own code may raise anything at a size that it doesn't take.
            return False
        return True


def graph_for(train: Train, old: Spec, sources: Sources) -> Graph:
    """The graph that a fork would have, which differs from `old` only in its recipe."""
    if train.batch % old.graph.leaf_rows:
        raise Refused(f"train.batch must be a multiple of train.leaf_rows, {old.graph.leaf_rows}.")
    sizes = {train.batch} - {old.train.batch}
    if sources.captured_with and train.ramp != old.train.ramp:  # It is to follow PyTorch.
        sizes |= {rows for _, rows in train.ramp}
    least, most = sources.batches or (old.train.batch,) * 2
    if (
        all(least <= rows <= most for rows in sizes)
        or Trained.at_start("", old, Sources(), None).table
    ):
        return with_batch(old.graph, train.batch)
    if sources.batches is None:
        cause = "The release that began the run didn't check whether its model uses"
    elif least == most:
        cause = "The run's model uses"
    else:
        cause = f"Only from {least} to {most} rows is it known that the run's model doesn't use"
    raise Refused(
        f"{cause} the number of rows, as a sum does, or a penalty that an empty batch would lose. "
        "For another batch or ramp, fork the run."
    )
