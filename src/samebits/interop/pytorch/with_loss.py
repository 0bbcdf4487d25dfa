"""A PyTorch module as a function from a batch to its loss, which is watched while it runs."""

import inspect
import traceback
from collections.abc import Mapping
from itertools import takewhile
from types import CodeType, FrameType
from typing import Any

import torch
from torch.fx.experimental.symbolic_shapes import GuardOnDataDependentSymNode

from samebits.arithmetic.floats import Array
from samebits.errors import Refused
from samebits.graph.nodes import Field
from samebits.interop.pytorch import gradients
from samebits.interop.pytorch.arguments import arguments_beside_tokens, match_arguments
from samebits.interop.pytorch.experts_hook import experts_as_one_operation
from samebits.interop.pytorch.guards import HOOK
from samebits.interop.pytorch.installed_code import is_installed
from samebits.interop.pytorch.reading import HIDDEN
from samebits.interop.pytorch.recurrences_hook import recurrences_as_one_operation
from samebits.interop.pytorch.rewriting import as_called
from samebits.interop.pytorch.small_integers import types_in_question
from samebits.interop.pytorch.source_lines import Frames, callers_line, current_line, users_own_line

# In these packages, an autograd.Function has the backward that its forward implies.
_TRUE_GRADIENTS = ("torch.", "transformers.models.")
_IGNORED = -100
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
            raise not_captured(error) from error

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


def not_captured(error: Exception) -> Refused:
    line = callers_line(reversed(list(traceback.walk_tb(error.__traceback__))))
    reason = f"{type(error).__name__}: {str(error).strip().partition(chr(10))[0]}"
    if "DataDependent" in reason:
        reason = "Python can't branch on a tensor's value there. Use torch.where"
    return Refused(f"torch.export can't capture the module{line and ' at '}{line}. {reason}.")
