"""Runs a module in PyTorch itself, on real rows, for the check of its import."""

import inspect
import os
import re
import tempfile
import threading
import warnings
from collections.abc import Callable, Collection, Container, Iterable, Iterator, Mapping
from contextlib import ExitStack, contextmanager, nullcontext, suppress
from functools import partial
from typing import Any, NamedTuple
from weakref import WeakSet

import numpy as np
import torch
from torch.autograd.graph import saved_tensors_hooks
from torch.utils._python_dispatch import TorchDispatchMode

from samebits.arithmetic.floats import Array
from samebits.errors import Refused
from samebits.interop.pytorch.calls import Call, sample
from samebits.interop.pytorch.capture import Capture, attributes_of
from samebits.interop.pytorch.gradients import steps_back
from samebits.interop.pytorch.lazy_tensors import LazyTensor
from samebits.interop.pytorch.memory import remembers
from samebits.interop.pytorch.near_ties import SameChoices
from samebits.interop.pytorch.own_loss import may_have_own_loss, require_causal, require_plain_loss
from samebits.interop.pytorch.rewriting import as_called
from samebits.interop.pytorch.small_integers import AsSmallIntegers
from samebits.interop.pytorch.source_lines import current_line
from samebits.interop.pytorch.with_loss import WithLoss
from samebits.models.lazy_arrays import LazyArray, lazy_values
from samebits.nn.purity import Watch
from samebits.system import machine

_SHORT_FLOATS = (torch.float16, torch.bfloat16)
_PRODUCTS = ("mm", "addmm", "bmm", "baddbmm", "convolution")
_JITTER = 1e-6  # relative: about what another order of a long float32 sum changes
# PyTorch's export and some of its modes are the process's, and not a thread's.
ONE_AT_A_TIME = threading.RLock()


class _Plain(TorchDispatchMode):  # type: ignore[misc]
    """No dropout and no short floats. With `jitter`, products are rounded in another way.

    The short floats that are `ignored` stand for the run's precision. Any other is refused.
    """

    def __init__(self, training: bool, ignored: Container[Any], jitter: bool) -> None:
        super().__init__()
        self._training, self._ignored = training, ignored
        self._noise = torch.Generator().manual_seed(0) if jitter else None

    def __torch_dispatch__(
        self, function: Any, types: Any, args: Any = (), kwargs: Any = None
    ) -> Any:
        if function is torch.ops.aten.bernoulli_.float:  # Dropout divides its draws by this.
            if not self._training:
                raise Refused(
                    f"The dropout at {current_line()} stays on after eval(), but a run evaluates "
                    "without dropout. Pass training=self.training, or a rate of 0 after eval()."
                )
            return args[0].fill_(args[1] if len(args) > 1 else 0.5)
        dtype = (kwargs or {}).get("dtype") or torch.float32
        if dtype.is_floating_point and dtype.itemsize < 4:
            if dtype not in self._ignored:
                raise Refused(
                    f"The module rounds to {dtype} at {current_line()}, which a run doesn't do. "
                    'Remove the cast. To compute in 16 bits, set train.precision = "bf16".'
                )
            kwargs = kwargs | {"dtype": torch.float32}
        result = function(*args, **(kwargs or {}))
        if self._noise and function.overloadpacket.__name__ in _PRODUCTS:
            result.mul_(torch.empty_like(result).normal_(1, _JITTER, generator=self._noise))
        return result


class _Output(torch.overrides.TorchFunctionMode):  # type: ignore[misc]
    """Notes some of an operand of one loss function, with NaN wherever the loss ignores it."""

    def __init__(self, predicted: tuple[Call, int]) -> None:
        super().__init__()
        self._predicted = predicted
        self.found: list[Array] = []

    def __torch_function__(
        self, function: Any, types: Any, args: Any = (), kwargs: Any = None
    ) -> Any:
        run = partial(as_called(function, args, kwargs or {}), **(kwargs or {}))
        loss, at = self._predicted
        name = getattr(function, "__name__", "").replace("nll_loss", "cross_entropy")
        named = name in (loss.op, loss.op.removesuffix("_loss"))
        if named and len(args) > 1 and current_line() == loss.line:
            operands = list(args)
            x = operands[at] = args[at].detach().requires_grad_()
            with torch.enable_grad():
                (gradient,) = torch.autograd.grad(run(*operands).sum(), x)
            ignored = sample(gradient.numpy()) == 0
            self.found.append(np.where(ignored, np.nan, sample(x.detach().numpy())))
        return run(*args)


@contextmanager
def _spilling(parameters: Iterable[Any]) -> Iterator[None]:
    """Activations past a quarter of the free memory wait for backward in a temporary file."""
    kept, room = WeakSet(p.untyped_storage() for p in parameters), machine.available_memory() // 4

    def pack(x: Any) -> Callable[[], Any]:
        nonlocal room
        if isinstance(x, LazyTensor):
            return partial(torch.detach, x.detach())
        storage = x.untyped_storage()
        if storage not in kept and storage.nbytes() <= room:
            kept.add(storage)
            room -= storage.nbytes()
        if storage in kept or x.nbytes < 1 << 20:
            return partial(torch.detach, x.detach())
        at, size, dtype = file.seek(0, os.SEEK_END), storage.nbytes(), x.dtype
        view = x.shape, x.stride(), x.storage_offset()
        file.write(torch.empty(0, dtype=torch.uint8).set_(storage).numpy())

        def read() -> Any:
            file.seek(at)
            return torch.from_numpy(np.fromfile(file, np.uint8, size)).view(dtype).as_strided(*view)

        return read

    with tempfile.TemporaryFile() as file, saved_tensors_hooks(pack, lambda read: read()):
        yield


class _Computing(TorchDispatchMode):  # type: ignore[misc]
    """Notes whether any operation ran."""

    happened = False

    def __torch_dispatch__(
        self, function: Any, types: Any, args: Any = (), kwargs: Any = None
    ) -> Any:
        self.happened = True
        return function(*args, **(kwargs or {}))


@contextmanager
def _without_callers_modes() -> Iterator[None]:
    with (
        torch.inference_mode(False),
        torch.enable_grad(),
        torch.autocast("cpu", enabled=False),
        torch.compiler.set_stance("force_eager"),
    ):
        yield


def _has_own_modes(part: Any) -> bool:
    methods = type(part).train, type(part).eval
    return not all(each.__module__.startswith(("torch.", "transformers.")) for each in methods)


def _switches_modes(part: Any) -> bool:
    """False if its `train` or `eval` is something else, such as a loop over a loader."""
    if not _has_own_modes(part):
        return True
    train, evaluate = (inspect.signature(x).parameters.values() for x in (part.train, part.eval))
    return bool(train) and all(map(_is_flag, (*train, *evaluate)))


def _is_flag(parameter: inspect.Parameter) -> bool:
    rest = parameter.kind in (parameter.VAR_POSITIONAL, parameter.VAR_KEYWORD)
    named = re.fullmatch(r"mode|flag|(is_)?train(ing)?", parameter.name)
    return bool(rest or named or isinstance(parameter.default, bool))


def _convert(parameter: Any, function: Callable[[Any], Any]) -> None:
    with torch.inference_mode(parameter.is_inference()):  # It works only with data of its kind.
        parameter.data = function(parameter.data)


class _Pass(NamedTuple):
    results: list[float]
    steps_back: list[str]

    def is_like(self, other: "_Pass") -> bool:
        if (len(self.results), self.steps_back) != (len(other.results), other.steps_back):
            return False
        return np.allclose(self.results, other.results, equal_nan=True)


class Eager:
    """Remembers the module as it is, since exports and a script's next job may change it."""

    def __init__(self, wrapped: WithLoss) -> None:
        self._wrapped = wrapped
        self.choices: list[Array] = []  # the experts that samebits chose for the rows to compare
        self._ignored: Collection[Any] = ()  # the types to which casts are left out
        self._parts = list(wrapped.module.modules())
        self._attributes = attributes_of(self._parts)
        self._trains = {p: p.requires_grad for p in wrapped.module.parameters()}

    def configs_with_a_cache(self) -> list[Any]:
        configs = [getattr(part, "config", None) for part in self._parts]
        return [config for config in configs if getattr(config, "use_cache", None) is True]

    @contextmanager
    def without_cache(self) -> Iterator[None]:
        with ExitStack() as undo:
            for config in self.configs_with_a_cache():
                undo.callback(setattr, config, "use_cache", True)
                config.use_cache = False
            yield

    @contextmanager
    def _undoing_changes(self) -> Iterator[None]:
        before = attributes_of(self._parts, self._attributes.containers)
        tensors = [(p, p.data, p.grad, p.requires_grad) for p in self._trains]
        try:
            yield
        finally:
            before.restore()
            for p, data, gradient, trains in tensors:
                p.grad = None
                p.data = data
                p.grad, p.requires_grad = gradient, trains

    @contextmanager
    def as_captured(self) -> Iterator[None]:
        """Whatever runs the module does so inside this, which undoes its changes."""
        quiet = warnings.catch_warnings(action="ignore")
        with ONE_AT_A_TIME, self._undoing_changes(), _without_callers_modes(), quiet:
            self._attributes.restore()
            for p, trains in self._trains.items():
                p.grad, p.requires_grad = None, trains
            yield

    @contextmanager
    def _after_eval(self) -> Iterator[bool]:
        """Gives whether `eval()` computed something, as it does to merge adapters into weights."""
        module, training = self._wrapped.module, self._wrapped.module.training
        with self._undoing_changes():
            if not all(map(_switches_modes, self._parts)):
                for part in self._parts:
                    part.training = False
                yield False
                return
            for p in {p for x in self._parts if _has_own_modes(x) for p in x.parameters()}:
                _convert(p, torch.clone)
            try:
                with _Computing() as computing:
                    module.eval()
                yield computing.happened
            finally:
                module.train(training)  # for what it changed outside the module's own attributes

    def require_one_mode(self, capture: Capture) -> None:
        try:
            self._require_one_mode(capture)
        except Refused:
            if not self.configs_with_a_cache():
                raise
            # Gradient checkpointing turns the cache off in one mode alone.
            with self.as_captured(), self.without_cache():
                self._require_one_mode(capture.again())

    def _require_one_mode(self, capture: Capture) -> None:
        """Refuses a module whose own code runs other operations after `eval()`.

        If `eval()` changes weights, those may make up for other operations, which only real rows
        can then show.
        """
        training = {part for part in self._parts if part.training}
        with self._after_eval() as computed:
            if not computed:
                capture.require_one_mode(training)
                return
        capture.require_one_mode(training)

    def require_plain_loss(self, batch: Mapping[str, Array]) -> None:
        if self._wrapped.arguments is not None:
            return
        tensors = self._wrapped.tensors(batch)
        beside = {name: tensors[field] for name, field in self._wrapped.beside.items()}

        def run(**given: Any) -> Any:
            with _Plain(True, self._ignored, jitter=False):
                return self._wrapped.module(**given, **beside)

        with self._undoing_changes():
            require_causal(self._wrapped.module, run, tensors)
            if any(map(may_have_own_loss, self._parts)):
                require_plain_loss(self._wrapped.module, run, tensors)

    def set_weights(self, precision: str) -> dict[str, Array | LazyArray]:
        """Gives the module the weights for the comparison, and returns them."""
        self._ignored = {p.dtype for p in self._trains if precision == "fp32"} or _SHORT_FLOATS
        draws = torch.Generator().manual_seed(0)
        for part in self._parts:
            for name, buffer in part._buffers.items():
                if buffer is not None and buffer.dtype in _SHORT_FLOATS:
                    part._buffers[name] = buffer.float()
        for p, trains in self._trains.items():
            if p.dtype in _SHORT_FLOATS:
                _convert(p, torch.Tensor.float)
            # Zeros would hide the gradients of earlier layers. The first values usually tell.
            if trains and not (p.flatten()[:64].any() or p.any()):
                p.data = torch.empty_like(p).normal_(0, 0.02, generator=draws)
        named = self._wrapped.module.named_parameters()
        return {name: lazy_values(p) or p.detach().numpy() for name, p in named}

    def train(
        self, batch: Mapping[str, Array], take: Callable[[str, Array], None], jitter: bool
    ) -> dict[str, Array]:
        """The results in the module's own mode. `take` gets each gradient before it is freed."""

        def pass_on(name: str, p: Any) -> None:
            if p.numel():
                take(name, p.grad.to_dense().numpy())
            p.grad = None

        module = self._wrapped.module
        watch = Watch(list(module.named_modules(prefix=type(module).__name__)))
        with ExitStack() as undo, _spilling(self._trains):
            for name, p in module.named_parameters():
                if p.requires_grad:
                    undo.enter_context(p.register_post_accumulate_grad_hook(partial(pass_on, name)))
            with _Plain(True, self._ignored, jitter):
                results = watch.run(partial(self._results, batch))
                if results["loss"].requires_grad:
                    results["loss"].backward()
        if not jitter:
            watch.require_pure(partial(self._forward_only, batch))
        return {name: np.array(x.item(), float) for name, x in results.items()}

    def remembers(self, batch: Mapping[str, Array]) -> bool:
        trained = [p for p, trains in self._trains.items() if trains]
        return remembers(self._parts, trained, self._forward_only, batch)

    def require_any_integers(self, batch: Mapping[str, Array]) -> None:
        def run(small: Any, told: Any) -> _Pass | None:
            with suppress(Refused), AsSmallIntegers(small, told):  # It may refuse a type itself.
                return self._forward_only(batch)
            return None

        for small in sorted(self._wrapped.small_types, key=str):
            found, wide = run(small, small), run(small, torch.int64)
            if not found or not wide or found.is_like(wide):
                continue
            # A mere test for int64, which tells labels from scores, treats all others alike.
            unnamed = run(small, torch.int7)  # No data has this type.
            if not unnamed or not found.is_like(unnamed):
                raise Refused(
                    f"The module does something else if a tensor's type is {small}, but it gets "
                    "all the data's integers as int64. Keep only the branch that your data needs."
                )

    def _forward_only(self, batch: Mapping[str, Array]) -> _Pass:
        with _spilling(self._trains), _Plain(True, self._ignored, jitter=False):
            results = self._results(batch)
        return _Pass([x.item() for x in results.values()], steps_back(results["loss"]))

    def evaluate(
        self, batch: Mapping[str, Array], predicted: tuple[Call, int] | None, jitter: bool
    ) -> dict[str, Array]:
        """The results after `eval()`, with a sample of an operand of a loss function."""
        output = predicted and _Output(predicted)
        plain = _Plain(False, self._ignored, jitter)
        with self._after_eval(), torch.no_grad(), plain, output or nullcontext():
            results = {k: np.array(x.item(), float) for k, x in self._results(batch).items()}
        if output and len(output.found) == 1:  # Calls from one line can't be told apart.
            results["output"] = output.found[0]
        return results

    def _results(self, batch: Mapping[str, Array]) -> dict[str, Any]:
        try:
            with SameChoices(self.choices) if self.choices else nullcontext():
                return self._wrapped.results(self._wrapped.tensors(batch))
        except Refused:
            raise
        except Exception as error:  # It runs the user's code, which may raise anything.
            raise Refused(f"The module fails in PyTorch on rows of the data: {error!r}") from error
