"""State outside samebits that a model written for PyTorch may rely on while it is traced."""

import os
import random
import sys
import traceback
from collections.abc import Callable, Iterable, Iterator, Sequence
from contextlib import contextmanager, nullcontext, suppress
from functools import partial
from types import FrameType, FunctionType
from typing import Any

import numpy as np

from samebits.errors import Refused
from samebits.graph.ops.base import require

_DRAWN_ONCE = (
    "The model drew random numbers from {} in forward. forward runs once, so every step would get "
    "the same draw. Use nn.dropout, or put the noise in the dataset, seeded with the row's index. "
    "If one draw for the whole run is what you want, make it in __init__."
)


def gradients_on() -> bool:
    """False under `torch.no_grad()` and its like. Only the user's code ever imports PyTorch."""
    torch = sys.modules.get("torch")
    return torch is None or bool(torch.is_grad_enabled())


@contextmanager
def as_in_training() -> Iterator[None]:
    """Turns PyTorch's gradients on, so that only what the model itself turns off is detached."""
    with nullcontext() if gradients_on() else sys.modules["torch"].enable_grad():
        yield


def _state_reader(value: object) -> Callable[[], object] | None:
    torch, kind = sys.modules.get("torch"), type(value)
    generator: Any = value
    if issubclass(kind, random.Random) and not issubclass(kind, random.SystemRandom):
        return partial(generator.getstate)
    if issubclass(kind, np.random.Generator):
        return lambda: str(generator.bit_generator.state)
    if issubclass(kind, np.random.RandomState):
        return partial(_legacy_state, generator)
    if torch is not None and issubclass(kind, torch.Generator):
        return lambda: generator.get_state().tolist()
    return None


def _legacy_state(generator: Any) -> str:
    return str(generator.get_state(legacy=False))


def in_reach(modules: Iterable[object]) -> Iterator[tuple[str, object]]:
    """The modules' attributes, and the globals and enclosed variables of their functions."""
    seen = set()
    for module in modules:
        yield from vars(module).items()
        for function in (getattr(module, "forward", None), *vars(module).values()):
            function = getattr(function, "__func__", function)
            if isinstance(function, FunctionType):
                cells = zip(function.__code__.co_freevars, function.__closure__ or (), strict=True)
                for name, cell in cells:
                    with suppress(ValueError):  # The variable has no value yet.
                        yield name, cell.cell_contents
                if id(function.__globals__) not in seen:
                    seen.add(id(function.__globals__))
                    yield from list(function.__globals__.items())


def _importing(frame: FrameType) -> bool:
    """A library that is first imported in forward may seed generators of its own."""
    names = (each.f_code.co_filename for each, _ in traceback.walk_stack(frame))
    return "<frozen importlib._bootstrap>" in names


@contextmanager
def without_draws(modules: Iterable[object]) -> Iterator[None]:
    """Refuses code that advances a lasting generator, or seeds a new one from the system."""
    readers: list[tuple[str, Callable[[], object]]] = [
        ("Python's random module", random.getstate),
        ("np.random", partial(_legacy_state, np.random)),
    ]
    torch_generator = getattr(sys.modules.get("torch"), "default_generator", None)
    for name, value in [("torch", torch_generator), *in_reach(modules)]:
        if (reader := _state_reader(value)) is not None:
            readers.append((name, reader))
    before, unseeded = [read() for _, read in readers], []

    def notice(frame: FrameType, event: str, called: object) -> None:
        if called is os.urandom and not _importing(frame):
            unseeded.append(event)

    profiled = sys.getprofile() is not None  # A thread has one profiler, and the user's stays.
    if not profiled:
        sys.setprofile(notice)
    try:
        yield
    finally:
        if not profiled:
            sys.setprofile(None)
    require(not unseeded, _DRAWN_ONCE.format("a generator without a seed"))
    for (name, read), state in zip(readers, before, strict=True):
        require(read() == state, _DRAWN_ONCE.format(name))


def _numbers_in(modules: Sequence[object]) -> dict[tuple[int, str], str]:
    return {
        (place, f"{type(module).__name__}.{name}"): repr(value)
        for place, module in enumerate(modules)
        for name, value in vars(module).items()
        if isinstance(value, int | float | np.number)
    }


@contextmanager
def without_counters(modules: Sequence[object], forward: Callable[[], object]) -> Iterator[None]:
    """A number that one forward pass changes may be a cache. If the next does too, it counts."""
    before = _numbers_in(modules)
    yield
    if (after := _numbers_in(modules)) == before:
        return
    with suppress(Refused):  # as when the cache holds tensors of the first pass
        forward()
    for key, value in _numbers_in(modules).items():
        require(
            after.get(key) == value,
            f"{key[1]} changes each time that forward runs. But forward runs once, so every step "
            "would see its first value. Put what depends on the step in the dataset.",
        )
