"""Runs a module in PyTorch itself, on real rows, for the check of its import."""

import copy
import tempfile
import warnings
from collections.abc import Callable, Iterator, Mapping
from contextlib import contextmanager
from functools import partial
from typing import Any

import numpy as np
import torch
from torch.utils._python_dispatch import TorchDispatchMode

from samebits.arithmetic.floats import Array
from samebits.errors import Refused
from samebits.models.pytorch.calls import Call
from samebits.models.pytorch.capture import WithLoss, current_line, without_caches
from samebits.models.pytorch.guards import without_state

_SHORT_FLOATS = (torch.float16, torch.bfloat16)
_PRODUCTS = ("mm", "addmm", "bmm", "baddbmm", "convolution")
_JITTER = 1e-6  # relative: about what another order of a long float32 sum changes
_HELD_BYTES = 2 << 30  # of activations. The rest wait for backward in temporary files.


class _Plain(TorchDispatchMode):  # type: ignore[misc]
    """No dropout and no 16-bit floats. With `jitter`, products are rounded in another way."""

    def __init__(self, jitter: bool) -> None:
        super().__init__()
        self._noise = torch.Generator().manual_seed(0) if jitter else None

    def __torch_dispatch__(
        self, function: Any, types: Any, args: Any = (), kwargs: Any = None
    ) -> Any:
        if function is torch.ops.aten.bernoulli_.float:  # Dropout divides its draws by this.
            return args[0].fill_(args[1] if len(args) > 1 else 0.5)
        if kwargs and kwargs.get("dtype") in _SHORT_FLOATS:
            kwargs = kwargs | {"dtype": torch.float32}
        result = function(*args, **(kwargs or {}))
        if self._noise and function.overloadpacket.__name__ in _PRODUCTS:
            result.mul_(torch.empty_like(result).normal_(1, _JITTER, generator=self._noise))
        return result


class _Output(torch.overrides.TorchFunctionMode):  # type: ignore[misc]
    """Notes an operand of one loss function, with NaN wherever the loss ignores it."""

    def __init__(self, loss: Call | None, operand: int) -> None:
        super().__init__()
        self._loss, self._operand = loss, operand
        self.found: list[Array] = []

    def __torch_function__(
        self, function: Any, types: Any, args: Any = (), kwargs: Any = None
    ) -> Any:
        run, loss = partial(function, **(kwargs or {})), self._loss
        named = loss and getattr(function, "__name__", "") in (loss.op, loss.op[: -len("_loss")])
        if loss and named and len(args) > 1 and current_line() == loss.line:
            operands = list(args)
            x = operands[self._operand] = args[self._operand].detach().requires_grad_()
            with torch.enable_grad():
                (gradient,) = torch.autograd.grad(run(*operands).sum(), x)
            self.found.append(x.detach().masked_fill(gradient == 0, torch.nan).numpy())
        return run(*args)


def _spilling(parameters: list[Any]) -> Any:
    """A large model's activations would not fit in memory beside its weights."""
    weights, held = {p.untyped_storage().data_ptr() for p in parameters}, 0

    def pack(x: Any) -> Any:
        nonlocal held
        if x.nbytes < 1 << 20 or x.untyped_storage().data_ptr() in weights:
            return x.detach()
        held += x.nbytes
        if held < _HELD_BYTES:
            return x.detach()
        like = torch.empty_like(x, device="meta")
        with tempfile.TemporaryFile() as file:
            dense = torch.empty_like(x).copy_(x.detach()).as_strided([x.numel()], [1])
            file.write(dense.view(torch.uint8).numpy())
            file.flush()
            stored = torch.from_numpy(np.memmap(file, np.uint8, "r+"))
        return stored.view(x.dtype).as_strided(like.shape, like.stride())

    return torch.autograd.graph.saved_tensors_hooks(pack, lambda x: x)


def _copied(attributes: dict[str, Any]) -> dict[str, Any]:
    """With copies of the containers, which hold the parameters, the buffers and the hooks."""
    return {k: copy.copy(v) if isinstance(v, dict | list) else v for k, v in attributes.items()}


class Eager:
    """Remembers the module as it is, since exports and a script's next job may change it."""

    def __init__(self, wrapped: WithLoss) -> None:
        self._wrapped = wrapped
        self._parts = {part: _copied(vars(part)) for part in wrapped.module.modules()}
        self._trains = {p: p.requires_grad for p in wrapped.parameters()}

    @contextmanager
    def as_captured(self) -> Iterator[None]:
        """Whatever runs the module does so inside this, which undoes its changes."""
        parts = {part: vars(part) for part in self._parts}
        tensors = [(p, p.data, p.grad, p.requires_grad) for p in self._trains]
        try:
            for part, attributes in self._parts.items():
                part.__dict__ = _copied(attributes)
            for p, trains in self._trains.items():
                p.grad, p.requires_grad = None, trains
            with without_caches(self._wrapped.module), warnings.catch_warnings(action="ignore"):
                yield
        finally:
            for part, attributes in parts.items():
                part.__dict__ = attributes
            for p, data, gradient, trains in tensors:
                p.grad = None
                p.data = data
                p.grad, p.requires_grad = gradient, trains

    def set_weights(self) -> dict[str, Array]:
        """Gives the module the weights for the comparison, and returns them."""
        draws = torch.Generator().manual_seed(0)
        for part in self._parts:
            for name, buffer in part._buffers.items():
                if buffer is not None and buffer.dtype in _SHORT_FLOATS:
                    part._buffers[name] = buffer.float()
        for p, trains in self._trains.items():
            if p.dtype in _SHORT_FLOATS:
                p.data = p.data.float()
            if trains and not p.any():  # Zeros would hide the gradients of earlier layers.
                p.data = torch.empty_like(p).normal_(0, 0.02, generator=draws)
        return {name: p.detach().numpy() for name, p in self._wrapped.module.named_parameters()}

    def train(
        self, batch: Mapping[str, Array], take: Callable[[str, Array], None], jitter: bool
    ) -> float:
        """The loss in the module's own mode. `take` gets each gradient, which is then freed."""

        def pass_on(name: str, p: Any) -> None:
            take(name, p.grad.to_dense().numpy())
            p.grad = None

        module = self._wrapped.module
        trained = {name: p for name, p in module.named_parameters() if p.requires_grad}
        hooks = [
            p.register_post_accumulate_grad_hook(partial(pass_on, name))
            for name, p in trained.items()
        ]
        try:
            with torch.enable_grad(), _Plain(jitter), _spilling(list(self._trains)):
                loss = without_state(module, partial(self._loss, batch))
                if loss.requires_grad:
                    loss.backward()
        finally:
            for hook in hooks:
                hook.remove()
        return float(loss.detach())

    def evaluate(
        self, batch: Mapping[str, Array], function: Call | None, operand: int, jitter: bool
    ) -> tuple[float, Array | None]:
        """The loss after `eval()`, and an operand of one of its loss functions."""
        for part in self._parts:
            part.training = False
        try:
            with torch.no_grad(), _Plain(jitter), _Output(function, operand) as output:
                loss = float(self._loss(batch))
            # Calls from one line can't be told apart.
            return loss, output.found[0] if len(output.found) == 1 else None
        finally:
            for part, attributes in self._parts.items():
                part.training = attributes["training"]

    def _loss(self, batch: Mapping[str, Array]) -> Any:
        floats = next(p.dtype for p in self._trains if p.is_floating_point())
        dtypes = {"f": floats, "i": torch.int64, "b": torch.bool}
        tensors = {k: torch.tensor(x, dtype=dtypes[x.dtype.kind]) for k, x in batch.items()}
        try:
            return self._wrapped.results(tensors)[0]
        except Refused:
            raise
        except Exception as error:  # It runs the user's code, which may raise anything.
            raise Refused(f"The module fails in PyTorch on rows of the data: {error!r}") from error
