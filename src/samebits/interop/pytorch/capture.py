"""Runs torch.export on a module, for two sizes of batch, which shows what grows with the batch."""

import contextlib
import math
import os
import time
import warnings
from collections.abc import Container, Iterable, Mapping
from functools import partial
from itertools import zip_longest
from typing import Any

import numpy as np
import torch
from torch.fx._lazy_graph_module import _use_lazy_graph_module
from torch.fx.experimental.proxy_tensor import make_fx

from samebits.errors import Refused
from samebits.graph.nodes import Field
from samebits.interop.pytorch.calls import ONE_MODE, ROWS, Call
from samebits.interop.pytorch.folding import steady
from samebits.interop.pytorch.fx_nodes import by_name
from samebits.interop.pytorch.guards import require_capturable, require_own_memory
from samebits.interop.pytorch.installed_code import is_installed, is_users
from samebits.interop.pytorch.other_threads import compiling_only_here
from samebits.interop.pytorch.reading import Reader
from samebits.interop.pytorch.recurrences_hook import delta_rule_in_pieces
from samebits.interop.pytorch.with_loss import WithLoss, not_captured
from samebits.models.arrays import as_array
from samebits.nn.containers import Snapshot
from samebits.nn.purity import without_collections
from samebits.system import machine, processes

_WORTH_A_PROCESS = 1.0  # seconds of an export
_NO_STEPS = ("dropout", "detach", "alias", "clone", "contiguous")


def _simpler(node: Any) -> Any:
    """An operation as PyTorch defines it by others, as a graph that takes its tensors."""
    sources = node.all_input_nodes
    definition = torch._decomp.decomposition_table.get(node.target, node.target)

    def run(*tensors: Any) -> Any:
        given = dict(zip(sources, tensors, strict=True))
        args, kwargs = torch.fx.node.map_arg((node.args, node.kwargs), given.__getitem__)
        return definition(*args, **kwargs)

    try:
        types = [each.meta["val"] for each in sources]
        tensors = [torch.empty(each.shape, dtype=each.dtype) for each in types]
        with warnings.catch_warnings(action="ignore"), torch.backends.mkldnn.flags(enabled=False):
            graph = make_fx(run, tracing_mode="fake")(*tensors)
    except Exception:  # Then the operation is refused by its own name.
        return None
    return None if any(each.target is node.target for each in graph.graph.nodes) else graph


def attributes_of(parts: Iterable[Any], others: object = None) -> Snapshot:
    """A snapshot of the modules' attributes, which hold their parameters, buffers and hooks."""
    return Snapshot([others, *map(vars, parts)])


def export(wrapped: Any, fields: Mapping[str, Field], rows: int) -> Any:
    batch = wrapped.tensors({k: np.zeros((rows, *f.shape), f.dtype) for k, f in fields.items()})
    before = attributes_of(wrapped.module.modules())
    # Nothing reads PyTorch's own stack traces, which take a sixth of an export.
    traceless = torch.fx.config.do_not_emit_stack_traces
    torch.fx.config.do_not_emit_stack_traces = True
    try:
        # Export makes many objects that all stay alive, so collecting only costs time.
        with (
            without_collections(),
            compiling_only_here(),
            torch.fx.traceback.preserve_node_meta(),
            _use_lazy_graph_module(True),  # Nothing runs the graph, so it needs no Python code.
        ):
            return torch.export.export(wrapped, (batch,), strict=False)
    except Refused:
        raise
    except Exception as error:  # It runs the user's code, which may raise anything.
        raise not_captured(error) from error
    finally:
        torch.fx.config.do_not_emit_stack_traces = traceless
        before.restore()  # An export leaves copies in place of the module's containers.


def _follows(small: Any, large: Any, real: Any, rows: int) -> bool:
    """Whether an argument for a batch of `rows` is what those for the two small batches imply."""
    if isinstance(small, torch.fx.Node):
        return str(small) == str(real)
    if isinstance(small, dict):
        small, large, real = (list(each.values()) for each in (small, large, real))
    if isinstance(small, list | tuple):
        alike = isinstance(real, list | tuple) and len(small) == len(large) == len(real)
        return alike and all(map(_follows, small, large, real, [rows] * len(small)))
    if repr(small) == repr(large) or not isinstance(small, int | float):
        return repr(small) == repr(real)
    implied = (small + (large - small) * (rows - ROWS), small * ROWS / rows)
    return isinstance(real, int | float) and any(math.isclose(real, x) for x in implied)


def _require_alike(small: Any, large: Any, real: Any, rows: int) -> None:
    def nodes(program: Any) -> list[Any]:
        parts = program.graph_module.modules()
        return [node for part in parts for node in part.graph.nodes]

    def described(node: Any) -> list[Any]:
        return [node.target, node.args, node.kwargs, getattr(node.meta.get("val"), "shape", ())]

    advice = "Only a product or a quotient with the size, as a Python number, can be captured."
    for three in zip(*map(nodes, (small, large, real)), strict=False):
        first, second, third = map(described, three)
        if not _follows(first, second, third, rows):
            line = three[0].meta.get("custom", {}).get("line", "its end")
            raise Refused(f"The module depends on the size of the batch, at {line}. {advice}")
    if not all(_has_constants_of(small, each) for each in (large, real)):
        raise Refused(f"The module makes a tensor from the size of the batch. {advice}")


def _has_constants_of(first: Any, other: Any) -> bool:
    return all(
        np.array_equal(as_array(value), as_array(other.constants.get(name)), equal_nan=True)
        for name, value in first.constants.items()
    )


def _steps(program: Any) -> list[tuple[str, str]]:
    """Each operation that the results need, with its numbers and its line. Not those of dropout."""
    needed, steps = {program.graph.output_node()}, []
    for node in reversed(program.graph.nodes):
        if node not in needed:
            continue
        needed.update(node.all_input_nodes)
        name = str(node.target)
        if hasattr(node.target, "_schema") and not any(word in name for word in _NO_STEPS):
            numbers = {k: x for k, x in by_name(node).items() if isinstance(x, int | float)}
            line = node.meta.get("custom", {}).get("line", "")
            steps.append((f"{name} {numbers | {'dropout_p': 0}}", line))
    return steps[::-1]


class Capture:
    """A module's exported graphs, which can be read for a batch of any size."""

    def __init__(self, wrapped: WithLoss, fields: Mapping[str, Field]) -> None:
        module = wrapped.module
        require_capturable(module)
        small = export(wrapped, fields, ROWS)
        began = time.thread_time()
        large = export(wrapped, fields, ROWS + 1)
        self._seconds = time.thread_time() - began  # of an export
        self._checkers: dict[int, processes.Child] = {}  # by their batches
        self._wrapped, self._programs, self._fields = wrapped, (small, large), fields
        first_names = {id(value): name for name, value in module.named_parameters()}
        held = dict(wrapped.named_buffers(remove_duplicate=False)) | small.constants
        parameters = dict(wrapped.named_parameters(remove_duplicate=False))
        self._sources: list[tuple[str, dict[str, Any]]] = []
        names = iter(fields)
        for spec in small.graph_signature.input_specs:
            if spec.target in parameters:
                name = first_names[id(parameters[spec.target])]
                self._sources.append(("parameter", {"name": name}))
            elif spec.target in held:
                constant: dict[str, Any] = {"value": steady(as_array(held[spec.target]))}
                if spec.persistent:
                    constant["buffer"] = spec.target.removeprefix("module.")
                self._sources.append(("constant", constant))
            else:
                self._sources.append(("input", {"name": next(names)}))

    def again(self, fields: Mapping[str, Field] | None = None) -> "Capture":
        return Capture(self._wrapped, fields or self._fields)

    def calls(self, batch: int, known: Container[str]) -> tuple[Call, dict[str, Call]]:
        """The calls that give the module's loss and its metrics on `batch` rows."""
        small, large = self._programs
        reader = Reader(batch, known, _simpler)
        loss, *metrics = reader.read(small.graph_module, large.graph_module, self._sources)
        names = [name.removeprefix("train/") for name in small.call_spec.out_spec.context[1:]]
        return loss, dict(zip(names, metrics, strict=True))

    def in_linear_time(self) -> contextlib.AbstractContextManager[None]:
        """A context in which the module's delta rule takes time linear in the row's length."""
        return delta_rule_in_pieces(self._wrapped.module)

    def has_steps_of(self, program: Any) -> bool:
        """Whether another export for `ROWS` rows has the same operations and constants."""
        own = self._programs[0]
        graphs = [[str(x.graph) for x in each.graph_module.modules()] for each in (own, program)]
        return graphs[0] == graphs[1] and _has_constants_of(own, program)

    def require_one_mode(self, training: Container[Any]) -> None:
        """Refuses the user's own branch on the mode, which real rows might not show.

        `training` has the parts that were in that mode. It leaves the user's ones out of it.
        """
        parts = list(self._wrapped.module.modules())
        # Libraries' layers choose kernels and drop layers by the mode. Real rows check those.
        own = {part for part in parts if is_users(type(part).forward, is_installed)}
        if not any(part in training for part in own):
            return
        for part in parts:
            part.training = part in training and part not in own
        programs = self._programs[0], export(self._wrapped, self._fields, ROWS)
        for (step, line), (other, place) in zip_longest(*map(_steps, programs), fillvalue=("", "")):
            if step != other:
                lines = " and ".join(dict.fromkeys(filter(None, (line, place))))
                raise Refused(f"The module computes otherwise after eval(), at {lines}. {ONE_MODE}")

    def require_steady_constants(self) -> None:
        """Refuses a plain attribute that forward reads, if it is a view of a weight that trains."""
        parameters = dict(self._wrapped.module.named_parameters())
        for name, value in self._programs[0].constants.items():
            if isinstance(value, torch.Tensor):
                require_own_memory(parameters | {name.removeprefix("module."): value.detach()})

    def check_ahead(self, batches: Iterable[int], ending: contextlib.ExitStack) -> None:
        """Forks a process for each batch that `require_any_batch` will be asked about."""

        def check(batch: int, _: object) -> None:
            torch.set_num_threads(1)  # A fork has none of its parent's.
            try:
                self.require_any_batch(batch)
            except Exception:  # The parent then meets the same error, and reports it.
                os._exit(1)

        if self._seconds < _WORTH_A_PROCESS or machine.core_count() == 1:
            return
        for batch in batches:
            self._checkers[batch] = child = processes.fork("sb-export", partial(check, batch))
            ending.callback(child.end)
        ending.callback(self._checkers.clear)

    def require_any_batch(self, batch: int) -> None:
        """Refuses a module that treats this batch otherwise than the two small ones suggest."""
        child = self._checkers.get(batch)
        # A fork may wait for ever, for a lock that one of the user's other threads held.
        with contextlib.suppress(ChildProcessError):  # The caller's program ignores SIGCHLD.
            if child and child.ends_by(time.monotonic() + 3 * self._seconds) and child.code == 0:
                return
        small, large = self._programs
        rows = max(batch, ROWS + 1)
        real = large if rows == ROWS + 1 else export(self._wrapped, self._fields, rows)
        _require_alike(small, large, real, rows)
