"""Runs torch.export on a module, for two sizes of batch, which shows what grows with the batch."""

import inspect
import re
import traceback
from collections.abc import Iterator, Mapping
from contextlib import contextmanager
from pathlib import Path
from typing import Any

import torch

from samebits.errors import Refused
from samebits.graph.nodes import Field
from samebits.models.arrays import as_array
from samebits.models.pytorch.calls import MIXES_ROWS, ROWS, Call
from samebits.models.pytorch.folding import steady
from samebits.models.pytorch.reading import Reader

_FRAME = re.compile(r'File "([^"]+)", line (\d+), in .*\n\s*(.*)')
_NOT_THE_USERS = (str(Path(torch.__file__).parent), str(Path(__file__).parent), "<")
_IGNORED = -100


class _WithLoss(torch.nn.Module):  # type: ignore[misc]
    """The module, as a function from the batch to its loss."""

    def __init__(self, module: Any, arguments: Mapping[str, str] | None) -> None:
        super().__init__()
        self.module, self.arguments = module, arguments

    def forward(self, batch: dict[str, Any]) -> Any:
        if self.arguments is not None:
            return _loss_in(self.module(**{k: batch[field] for k, field in self.arguments.items()}))
        logits, targets = self.module(input_ids=batch["inputs"]).logits, batch["targets"]
        targets = targets.masked_fill(~batch["mask"], _IGNORED) if "mask" in batch else targets
        return torch.nn.functional.cross_entropy(logits.flatten(0, 1), targets.flatten())


def _loss_in(output: Any) -> Any:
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


def _arguments(
    module: Any, fields: Mapping[str, Field], renamed: Mapping[str, str]
) -> dict[str, str] | None:
    """The field for each argument of forward. None is for a transformers model on `Tokens`."""
    accepted = inspect.signature(module.forward).parameters
    unfed = "input_ids" in accepted.keys() - fields.keys() - renamed.keys()
    if unfed and {"inputs", "targets"} <= fields.keys() and hasattr(module, "config"):
        return None
    takes_any = any(each.kind is each.VAR_KEYWORD for each in accepted.values())
    rest = [name for name in fields if name not in renamed.values()]
    arguments = {name: name for name in rest if takes_any or name in accepted} | dict(renamed)
    needed = [
        name
        for name, each in accepted.items()
        if each.default is each.empty and each.kind not in (each.VAR_KEYWORD, each.VAR_POSITIONAL)
    ]
    for name in [*needed, *renamed]:
        if arguments.get(name) not in fields:
            raise Refused(
                f"{type(module).__name__}.forward takes {name}, but the data has "
                f"{', '.join(fields)}. Name its field: from_torch(module, "
                f'arguments={{"{name}": "{next(iter(fields))}"}}).'
            )
    return arguments


@contextmanager
def _without_caches(module: Any) -> Iterator[None]:
    """A transformers model would fill a cache of keys and values, which training never reads."""
    configs = (getattr(part, "config", None) for part in module.modules())
    caching: list[Any] = [each for each in configs if getattr(each, "use_cache", None) is True]
    for config in caching:
        config.use_cache = False
    try:
        yield
    finally:
        for config in caching:
            config.use_cache = True


def users_line(trace: str) -> str:
    """The last frame of a stack trace that is outside PyTorch."""
    frames = [each for each in _FRAME.findall(trace) if not each[0].startswith(_NOT_THE_USERS)]
    return "{}:{} (`{}`)".format(*frames[-1]) if frames else ""


def _export(wrapped: Any, fields: Mapping[str, Field], rows: int) -> Any:
    floats = next((p.dtype for p in wrapped.parameters() if p.is_floating_point()), torch.float32)
    dtypes = {"float32": floats, "int32": torch.int64, "bool": torch.bool}
    batch = {k: torch.zeros(rows, *f.shape, dtype=dtypes[f.dtype]) for k, f in fields.items()}
    try:
        with torch.enable_grad():
            return torch.export.export(wrapped, (batch,), strict=False)
    except Refused:
        raise
    except Exception as error:  # It runs the user's code, which may raise anything.
        line = users_line("".join(traceback.format_tb(error.__traceback__)))
        reason = f"{type(error).__name__}: {str(error).strip().partition(chr(10))[0]}"
        if "DataDependent" in reason:
            reason = "Python can't branch on a tensor's value there. Use torch.where"
        raise Refused(
            f"torch.export can't capture the module{line and ' at '}{line}. {reason}."
        ) from error


def capture(
    module: Any, fields: Mapping[str, Field], batch: int, renamed: Mapping[str, str]
) -> Call:
    """The call that gives the module's loss on `batch` rows of these fields."""
    for name, part in module.named_modules():
        if isinstance(part, torch.nn.modules.batchnorm._BatchNorm) and part.training:
            raise Refused(
                f"Can't import {name}, a {type(part).__name__}. {MIXES_ROWS} Use LayerNorm or "
                "GroupNorm, or call its eval() to keep its running statistics fixed."
            )
    wrapped = _WithLoss(module, _arguments(module, fields, renamed))
    with _without_caches(module):
        small, large = (_export(wrapped, fields, rows) for rows in (ROWS, ROWS + 1))
    first_names = {id(value): name for name, value in module.named_parameters()}
    held = dict(wrapped.named_buffers(remove_duplicate=False)) | small.constants
    parameters = dict(wrapped.named_parameters(remove_duplicate=False))
    sources: list[tuple[str, dict[str, Any]]] = []
    names = iter(fields)
    for spec in small.graph_signature.input_specs:
        if spec.target in parameters:
            sources.append(("parameter", {"name": first_names[id(parameters[spec.target])]}))
        elif spec.target in held:
            sources.append(("constant", {"value": steady(as_array(held[spec.target]))}))
        else:
            sources.append(("input", {"name": next(names)}))
    return Reader(batch, users_line).read(small.graph_module, large.graph_module, sources)
