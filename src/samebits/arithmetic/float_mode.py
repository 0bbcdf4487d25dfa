"""The processor's floating-point mode, which each thread has and any library can change.

All arithmetic here assumes the standard mode: it rounds to nearest, and keeps subnormal numbers.
"""

import ctypes
import sys
from collections.abc import Callable
from typing import Any, TypeVar

from samebits.errors import Diverged

Result = TypeVar("Result")

_LIBM = ctypes.PyDLL(None)  # Python is linked with it. These calls keep the interpreter's lock.
_STANDARD = ctypes.c_void_p(-1)  # FE_DFL_ENV
_Environment = ctypes.c_char * 64  # larger than fenv_t


def reset() -> None:
    """Gives this thread the standard mode, whichever it has inherited."""
    _LIBM.fesetenv(_STANDARD)


def require_standard() -> None:
    if sys.float_info.min / 4 * 4 != sys.float_info.min:
        raise Diverged(
            "This process flushes subnormal numbers to zero, which changes bits. Something it "
            "loaded set that mode: torch.set_flush_denormal, or a library built with -ffast-math."
        )
    gap = sys.float_info.epsilon
    if 1 + gap / 4 != 1 or 1 + gap * 0.75 == 1:
        raise Diverged(
            "This process has a changed rounding mode, which changes bits. Something it loaded "
            "called fesetround."
        )


def is_standard() -> bool:
    try:
        require_standard()
    except Diverged:
        return False
    return True


class OwnMode:
    """For a user's code, which alone sees the mode that it sets, and keeps it between calls."""

    def __init__(self) -> None:
        self._mode: bytes | None = None

    def call(self, function: Callable[..., Result], *arguments: Any) -> Result:
        callers = _current()
        _LIBM.fesetenv(self._mode or _STANDARD)
        try:
            return function(*arguments)
        finally:
            self._mode = _current()
            _LIBM.fesetenv(callers)


def _current() -> bytes:
    environment = _Environment()
    _LIBM.fegetenv(environment)
    return environment.raw
