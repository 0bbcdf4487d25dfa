"""Runs torch.export on a module, for two sizes of batch, which shows what grows with the batch."""

import contextlib
import inspect
import math
import os
import time
import traceback
import warnings
from collections.abc import Container, Iterable, Mapping
from functools import partial
from itertools import takewhile, zip_longest
from types import CodeType, FrameType
from typing import Any

import numpy as np
import torch
from torch.fx._lazy_graph_module import _use_lazy_graph_module
from torch.fx.experimental.proxy_tensor import make_fx
from torch.fx.experimental.symbolic_shapes import GuardOnDataDependentSymNode

from samebits.arithmetic.floats import Array
from samebits.errors import Refused
from samebits.graph.nodes import Field
from samebits.interop.pytorch import gradients
from samebits.interop.pytorch.arguments import arguments_beside_tokens, match_arguments
from samebits.interop.pytorch.calls import ONE_MODE, ROWS, Call
from samebits.interop.pytorch.experts_hook import experts_as_one_operation
from samebits.interop.pytorch.folding import steady
from samebits.interop.pytorch.fx_nodes import by_name
from samebits.interop.pytorch.guards import HOOK, require_capturable, require_own_memory
from samebits.interop.pytorch.installed_code import is_installed, is_users
from samebits.interop.pytorch.other_threads import compiling_only_here
from samebits.interop.pytorch.reading import HIDDEN, Reader
from samebits.interop.pytorch.recurrences_hook import (
    delta_rule_in_pieces,
    recurrences_as_one_operation,
)
from samebits.interop.pytorch.rewriting import as_called
from samebits.interop.pytorch.small_integers import types_in_question
from samebits.interop.pytorch.source_lines import Frames, callers_line, current_line, users_own_line
from samebits.models.arrays import as_array
from samebits.nn.containers import Snapshot
from samebits.nn.purity import without_collections
from samebits.system import machine, processes

# In these packages, an autograd.Function has the backward that its forward implies.
_TRUE_GRADIENTS = ("torch.", "transformers.models.")
_IGNORED = -100
_WORTH_A_PROCESS = 1.0  # seconds of an export
_NO_STEPS = ("dropout", "detach", "alias", "clone", "contiguous")
_ASKS_IF_TRACED = {"is_compiling", "is_exporting", "is_dynamo_compiling"}


class WithLoss(torch.nn.Module):  # type: ignore[misc]
    """The module, as a function from the batch to its loss and metrics, by the log's names."""

    def __init__(
        self, module: Any, fields: Mapping[str, Field], renamed: Mapping[str, str], adapted: bool
    ) -> None:
        super().__init__()
        self._adapted = adapted
        self.module = module
        self.arguments = match_arguments(module, fields, renamed)
        self.beside = arguments_beside_tokens(module, fields, renamed)
        self.own_lines: set[str] = set()  # the user's that have called PyTorch
        self.small_types: set[Any] = set()  # of integers, on which the user's code may branch

    def tensors(self, batch: Mapping[str, Array]) -> dict[str, Any]:
        """Floats have the type of the parameters, and integers 64 bits."""
        floats = next((p.dtype for p in self.parameters() if p.is_floating_point()), torch.float32)
        dtypes = {"f": floats, "i": torch.int64, "b": torch.bool}
        return {name: torch.tensor(x, dtype=dtypes[x.dtype.kind]) for name, x in batch.items()}

    def forward(self, batch: dict[str, Any]) -> dict[str, Any]:
        watch = _Watch(gradients.Learning(self._adapted), self.own_lines, self.small_types)
        experts = experts_as_one_operation(self.module)
        recurrences = recurrences_as_one_operation(self.module)
        try:
            with watch, gradients.without_checkpoints(), experts, recurrences:
                return self.results(batch)
        except GuardOnDataDependentSymNode as error:  # For this, export would print its graph.
            raise _not_captured(error) from error

    def results(self, batch: dict[str, Any]) -> dict[str, Any]:
        if self.arguments is not None:
            output = self.module(**{k: batch[field] for k, field in self.arguments.items()})
            metrics = {f"train/{name}": x for name, x in _metrics_in(output).items()}
            return {"loss": loss_in(output)} | metrics
        beside = {name: batch[field] for name, field in self.beside.items()}
        logits, targets = self.module(input_ids=batch["inputs"], **beside).logits, batch["targets"]
        targets = targets.masked_fill(~batch["mask"], _IGNORED) if "mask" in batch else targets
        return {"loss": torch.nn.functional.cross_entropy(logits.flatten(0, 1), targets.flatten())}


def _metrics_in(output: Any) -> Mapping[str, Any]:
    found = output.get("metrics") if isinstance(output, Mapping) else getattr(output, "metrics", {})
    if found is not None and not isinstance(found, Mapping):
        raise Refused(f"An output's metrics must be a dict, not a {type(found).__name__}.")
    for name, value in (found or {}).items():
        if not isinstance(value, torch.Tensor) or value.numel() != 1:
            raise Refused(f"The metric {name} must be a tensor of one number, such as a mean.")
    return found or {}


def loss_in(output: Any) -> Any:
    named = output.get("loss") if isinstance(output, Mapping) else getattr(output, "loss", None)
    given = (
        [named] if named is not None else output if isinstance(output, tuple | list) else [output]
    )
    scalars = [x for x in given if isinstance(x, torch.Tensor) and x.numel() == 1]
    if len(scalars) != 1:
        raise Refused(
            "The module's forward must return a loss: a scalar, a tuple with one scalar, or an "
            f"output with a `loss`. It returned a {type(output).__name__} without one. A "
            "transformers model needs a field named labels."
        )
    return scalars[0]


def _frames_in_module(frame: FrameType | None) -> Frames:
    """The stack from `frame` out to the module's forward."""
    stack = traceback.walk_stack(frame)
    return takewhile(lambda each: each[0].f_code is not WithLoss.results.__code__, stack)


def _require_one_path(code: CodeType) -> None:
    """Refuses the user's code if it asks whether it is being traced.

    The libraries' own branches for tracing only skip shortcuts, and the check covers them.
    """
    asks = _ASKS_IF_TRACED.intersection(code.co_names)
    if asks and not is_installed(code.co_filename):
        raise Refused(
            f"{code.co_qualname} in {code.co_filename} asks {min(asks)}(), so "
            "it may be captured as something else than PyTorch runs. Keep only one branch."
        )


def _is_in_trusted_function(here: FrameType | None) -> bool:
    """Whether an autograd.Function is running. Refuses one whose backward may be its own."""
    found = False
    for frame, _ in traceback.walk_stack(here):
        if frame.f_code is not torch.autograd.Function.apply.__code__:
            continue
        function = frame.f_locals["cls"]
        if not function.__module__.startswith(_TRUE_GRADIENTS):
            raise Refused(
                f"Can't import {function.__name__} at {callers_line(traceback.walk_stack(frame))}. "
                "torch.export leaves out the backward of an autograd.Function. Write it with "
                "detach, as in `x + (x.sign() - x).detach()`."
            )
        found = True
    return found


class _Watch(torch.overrides.TorchFunctionMode):  # type: ignore[misc]
    """Notes the line behind each operation, and refuses a backward that export would drop."""

    def __init__(
        self, learning: gradients.Learning, own_lines: set[str], small_types: set[Any]
    ) -> None:
        super().__init__()
        self._learning, self._own_lines = learning, own_lines
        self._small_types = small_types
        self._checked: dict[int, CodeType] = {}  # by id(), since hashing code is slow

    def _check_callers(self, frame: FrameType | None) -> None:
        """Checks each function on the stack, out to the module's forward, when it is first met."""
        outermost = WithLoss.results.__code__
        while frame and (code := frame.f_code) is not outermost:
            if id(code) not in self._checked:
                _require_one_path(code)
                self._checked[id(code)] = code
            frame = frame.f_back

    def __torch_function__(
        self, function: Any, types: Any, args: Any = (), kwargs: Any = None
    ) -> Any:
        here = inspect.currentframe()
        self._check_callers(here)
        if line := users_own_line(_frames_in_module(here)):
            self._own_lines.add(line)
        self._small_types.update(types_in_question(function, args))
        if function in (
            torch.Tensor.register_hook,
            torch.Tensor.register_post_accumulate_grad_hook,
        ):
            raise Refused(f"Can't import the backward hook at {current_line()}. {HOOK}")
        if function == torch.Tensor.data.__set__:
            raise Refused(f"Can't import the change of `.data` at {current_line()}. {HIDDEN}")
        if function == torch.Tensor.data.__get__:
            function = torch.Tensor.detach
        trusted = not torch.is_grad_enabled() and _is_in_trusted_function(here)
        with torch.fx.traceback.annotate({"line": current_line()}):
            function = as_called(function, args, kwargs or {})
            if trusted:
                return self._learning.call(function, args, kwargs or {})
            return gradients.call(function, args, kwargs or {}, self._learning)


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
        raise _not_captured(error) from error
    finally:
        torch.fx.config.do_not_emit_stack_traces = traceless
        before.restore()  # An export leaves copies in place of the module's containers.


def _not_captured(error: Exception) -> Refused:
    line = callers_line(reversed(list(traceback.walk_tb(error.__traceback__))))
    reason = f"{type(error).__name__}: {str(error).strip().partition(chr(10))[0]}"
    if "DataDependent" in reason:
        reason = "Python can't branch on a tensor's value there. Use torch.where"
    return Refused(f"torch.export can't capture the module{line and ' at '}{line}. {reason}.")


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
