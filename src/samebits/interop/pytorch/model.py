"""A PyTorch module as an `nn.Module`, whose forward records the module's captured calls."""

import copy
import math
import sys
from collections.abc import Container, Mapping
from contextlib import suppress
from typing import TYPE_CHECKING, Any

from blake3 import blake3
from msgspec.structs import replace

from samebits import nn
from samebits.arithmetic.floats import Array
from samebits.config import Table, Train
from samebits.errors import Refused
from samebits.graph.graph import NEWEST_RULES, Rules
from samebits.graph.nodes import Field
from samebits.graph.ops.base import require
from samebits.interop.pytorch import router_biases, splits
from samebits.interop.pytorch.buffers import with_buffers
from samebits.interop.pytorch.calls import UNFORESEEN, Call, unforeseen
from samebits.interop.pytorch.freezing import ModuleParameter
from samebits.interop.pytorch.installed_code import runs_users_code
from samebits.interop.pytorch.module_weights import require_unchanged, weights_of
from samebits.interop.pytorch.parameters import declared
from samebits.interop.pytorch.recognition import READ_WHOLE, has_unclear_windows, recognized
from samebits.interop.pytorch.saved_experts import recorded_names
from samebits.interop.pytorch.scope import Scope
from samebits.interop.pytorch.transformers_models import (
    layers_that_do_more,
    recorded_configs,
    recorded_tensors,
)
from samebits.interop.pytorch.translation import Translation
from samebits.interop.pytorch.unfed_arguments import OF_TOKENIZERS, unfed_arguments
from samebits.models.arrays import FromArrays
from samebits.models.lazy_arrays import LazyArray
from samebits.models.places import Placed
from samebits.sources import Sources

if TYPE_CHECKING:
    from samebits.interop.pytorch.capture import Capture

_NO_CACHE = (
    "It works without transformers' cache, which needs the layers numbered in their order. Set "
    "module.config.use_cache = False."
)


def from_torch(
    module: Any,
    *,
    splits: Mapping[str, str] | None = None,
    arguments: Mapping[str, str] | None = None,
    balancing_loss: float = 0.0,
    bias_rate: float = 0.0,
) -> tuple["Imported", FromArrays]:
    """A PyTorch module as a model for `Job`, and a copy of its weights.

    Its `forward` gets the batch's fields by name, and returns a loss or an output that has one.
    That output's `metrics`, a dict of means over the batch, go to the log.
    `arguments` gives the field for an argument of another name. `splits` maps patterns of layer
    names to "column", "row", "vocabulary" or "whole", in place of what `print(model)` shows.
    `balancing_loss` and `bias_rate` even out the loads of its experts, as in `nn.Router`.
    """
    torch = sys.modules.get("torch")
    if torch is None or not isinstance(module, torch.nn.Module):
        raise Refused(f"from_torch takes a torch.nn.Module, not a {type(module).__name__}.")
    lazy = any(map(torch.nn.parameter.is_lazy, module.parameters()))
    require(not lazy, "The module has lazy layers, with no weights yet. Call it once on a batch.")
    require(
        not any(p.is_inference() and p.requires_grad for p in module.parameters()),
        "The module was made under torch.inference_mode(), so it can't train. Make it outside.",
    )
    for name, value in {"balancing_loss": balancing_loss, "bias_rate": bias_rate}.items():
        require(
            isinstance(value, int | float) and 0 <= value < math.inf,
            f"{name} must be a number of at least 0, not {value!r}.",
        )
    model = Imported(module, splits or {}, arguments or {})
    model.balancing_loss = balancing_loss
    model.bias_rate = bias_rate
    weights = weights_of(module, model.aliases)
    model.copied = weights.arrays()
    return model, weights


class Imported(Placed):
    """It is captured when a `Job` gives it its data's shapes. `splits` then shows the choice."""

    balancing_loss = 0.0
    bias_rate = 0.0
    needs_weight = False  # whether a batch without weight would lose the loss's penalty
    rules: Rules = NEWEST_RULES  # by which `read` recognizes layers
    uncut: frozenset[str] = frozenset()  # the fused weights that `read` must leave whole
    origin: Table | None = None  # the `[model]` table of a published one

    def __init__(
        self, module: Any, wishes: Mapping[str, str], arguments: Mapping[str, str]
    ) -> None:
        self._module, self._wishes, self._arguments = module, dict(wishes), dict(arguments)
        self._calls: list[Call] = []
        self._metrics: dict[str, Call] = {}
        # Until a Job declares the real ones, these only show the module's names and flags.
        self._parameters = {
            name: nn.Parameter(tuple(p.shape) or 1)
            for name, p in module.named_parameters()
            if p.numel()
        }
        for name, parameter in self._parameters.items():
            parameter.kept_name = name
        # from_torch's weights, until a Job has seen them
        self.copied: Mapping[str, Array | LazyArray] = {}
        self.splits: dict[str, splits.Split] = {}
        self.places = {}
        # The loss function and its operand that `predict` returns, if laid out as in PyTorch.
        self.predicted: tuple[Call, int] | None = None
        first = {id(value): name for name, value in module.named_parameters()}
        every = module.named_parameters(remove_duplicate=False)
        self.aliases = {name: first[id(p)] for name, p in every if name != first[id(p)]}
        self.buffers = {name for name, _ in module.named_buffers(remove_duplicate=False)}
        self._show_the_modules_flags()

    @property
    def module(self) -> Any:
        """The PyTorch module. Its parameters' `requires_grad` says which of them train."""
        return self._module

    @property
    def options(self) -> tuple[object, ...]:
        """What `from_torch` was given beside the module."""
        balancing = self.balancing_loss, self.bias_rate
        return self._wishes, self._arguments, *(balancing if any(balancing) else ())

    def _show_the_modules_flags(self) -> None:
        sources = {name: place.tensor for name, place in self.places.items()}
        self._parameters = {
            name: ModuleParameter(plain, self._module, sources.get(name, name))
            for name, plain in self._parameters.items()
            if name not in self.buffers
        }

    def __repr__(self) -> str:
        title = f"{type(self._module).__name__}, from PyTorch"
        if not self._calls:
            return f"{title}. Its splits are chosen when a Job is made of it."
        width = max(map(len, self.splits), default=0)
        return "\n".join([title, *(f"  {k:{width}}  {split}" for k, split in self.splits.items())])

    def for_a_job(
        self, fields: Mapping[str, Field], train: Train, weights: object, adapted: bool
    ) -> "Imported":
        """A captured copy, which later freezing and later jobs leave as it is.

        If it is to be `adapted`, any of its frozen layers may come to learn.
        """
        from samebits.interop.pytorch.eager import ONE_AT_A_TIME

        model = copy.copy(self)
        with ONE_AT_A_TIME:  # Another thread's job changes the module's flags for a while.
            # Only for the first job: after it, a script may load what it trained into the module.
            if isinstance(weights, FromArrays) and weights.arrays() is self.copied:
                require_unchanged(self._module, self.copied)
            model.copied = {}
            model._capture(fields, train, weights, adapted)
            vars(self).update(vars(model))
            self._show_the_modules_flags()
        return model

    def with_fields(self, fields: Mapping[str, Field], batch: int) -> "Imported":
        """A copy of a captured model, captured again for rows of other shapes."""
        other = copy.copy(self)
        other.fields = fields
        with self.eager.as_captured():
            other.capture = self.capture.again(fields)
        other.read(batch)
        return other

    def without_balancing(self, batch: int) -> "Imported":
        """A copy of a captured model that computes only what PyTorch's module does."""
        other = copy.copy(self)
        other.balancing_loss = other.bias_rate = 0.0
        if self.bias_rate:
            other.read(batch)
        return other

    def _capture(
        self, fields: Mapping[str, Field], train: Train, weights: object, adapted: bool
    ) -> None:
        from samebits.interop.pytorch.eager import Eager
        from samebits.interop.pytorch.unsupported import naming_the_layer
        from samebits.interop.pytorch.with_loss import WithLoss

        self.fields = fields
        self._rounds = train.precision != "fp32"
        self._integer_sums = train.gradients == "integer"
        wrapped = WithLoss(self._module, fields, self._arguments, adapted)
        self.on_tokens = wrapped.arguments is None
        arrays = weights.arrays() if isinstance(weights, FromArrays) else {}
        with with_buffers(self._module, arrays):
            self.eager = Eager(wrapped)
        with naming_the_layer(self._module):
            self.capture = self._exported(wrapped, fields)
            self.read(train.batch)
        with self.eager.as_captured():
            self.sources = self._recorded() | recorded_tensors(self._module, adapted)
        lines = "\n".join(sorted(wrapped.own_lines))
        self.sources |= Sources(
            unfed_arguments=self._unfed(fields, adapted),
            not_only_linear=layers_that_do_more(self._calls) if adapted else [],
            own_lines=blake3(lines.encode()).hexdigest() if wrapped.own_lines else None,
        )

    def _exported(self, wrapped: Any, fields: Mapping[str, Field]) -> "Capture":
        from samebits.interop.pytorch.capture import Capture

        try:
            with self.eager.as_captured():
                return Capture(wrapped, fields)
        except Refused as error:
            advice = ""
            if self.eager.configs_with_a_cache():
                with suppress(Refused), self.eager.as_captured(), self.eager.without_cache():
                    Capture(wrapped, fields)
                    advice = f" {_NO_CACHE}"
            raise Refused(f"{error}{advice}") from error

    def _unfed(self, fields: Mapping[str, Field], adapted: bool) -> list[str]:
        """Without those of a tokenizer's fields that the user's own code would ignore."""
        from samebits.interop.pytorch.ignored import ignores
        from samebits.interop.pytorch.with_loss import WithLoss

        names = unfed_arguments(self._module, {*fields, *self._arguments})
        if self.on_tokens or not self.has_own_code():
            return names
        for name in sorted(OF_TOKENIZERS.intersection(names)):
            wrapped = WithLoss(self._module, fields, self._arguments, adapted)
            with self.eager.as_captured():
                if ignores(name, wrapped, fields, self.capture):
                    names.remove(name)
        return names

    def has_own_code(self) -> bool:
        return runs_users_code(self._module)

    def _recorded(self) -> Sources:
        libraries = [name for name in ("samebits", "torch", "transformers") if name in sys.modules]
        versions = {name: str(sys.modules[name].__version__) for name in libraries}
        configs = recorded_configs(self._module)
        return replace(
            configs,
            captured_with=versions,
            own_code=bool(configs.transformers) and self.has_own_code(),
            moved_layers=has_unclear_windows(self._module, self._calls),
            saved_as=recorded_names(self._module),
        )

    def read(self, batch: int) -> None:
        """Takes the captured calls, for a batch of this size."""
        from samebits.interop.pytorch.eager import ONE_AT_A_TIME

        try:
            with ONE_AT_A_TIME:
                self._read(batch)
        except UNFORESEEN as error:
            name = type(self._module).__name__
            raise Refused(f"Can't import {name}. {unforeseen(error)}") from error

    def _read(self, batch: int) -> None:
        loss, self._metrics = self.capture.calls(batch, READ_WHOLE)
        if self.bias_rate:
            router_biases.recognize(self._module, loss)
        self._calls = recognized(
            self._module, loss, self._metrics.values(), self._rounds, self.rules, self.uncut
        )
        self.splits = splits.choose(self._calls, self._wishes)
        self._parameters, self.places = declared(self._module, self._calls, self.splits)

    @property
    def positions(self) -> int | None:
        """The longest row that a transformers model takes, if it says."""
        return getattr(self._module.config.get_text_config(), "max_position_embeddings", None)

    @property
    def vocab(self) -> int:
        """How many tokens a transformers model has."""
        return int(getattr(self._module.config.get_text_config(), "vocab_size", 0))

    def packs_rows(self, fields: Container[str]) -> bool:
        """Whether it is a transformers model whose layers get the data's `documents` from us."""
        return self.on_tokens and "documents" in fields

    def forward(self, batch: Mapping[str, nn.Tensor]) -> nn.Loss:
        from samebits.interop.pytorch.unsupported import naming_the_layer

        require(self._calls, "A model from from_torch can only be given to a Job, as it is.")
        scope = Scope(batch, self._parameters, self.splits, self.balancing_loss, self.bias_rate)
        scope.documents = batch["documents"] if self.packs_rows(batch) else None
        translation = Translation(self._calls, self._metrics, self.places)
        with naming_the_layer(self._module):
            loss = translation.loss(scope, self._integer_sums)
        self.predicted = translation.predicted
        self.needs_weight = translation.needs_weight
        return loss
