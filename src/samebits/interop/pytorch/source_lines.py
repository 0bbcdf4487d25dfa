"""Finds the line of source that called PyTorch, for error messages and for the model's hash."""

import contextlib
import inspect
import linecache
import traceback
from collections.abc import Iterable
from pathlib import Path
from types import FrameType

import torch

from samebits.interop.pytorch.installed_code import is_installed

Frames = Iterable[tuple[FrameType, int]]  # with their line numbers, innermost first

_NOT_THE_USERS = (*torch.__path__, str(Path(__file__).parent), contextlib.__file__)


def _callers_path(frame: FrameType) -> str | None:
    """The file of a frame's code, or None if the code is PyTorch's, ours or generated."""
    path = frame.f_code.co_filename
    # Code without a file was generated, unless the user typed it in.
    is_generated = path.startswith("<") and frame.f_globals.get("__name__") != "__main__"
    return None if is_generated or path.startswith(_NOT_THE_USERS) else path


def callers_line(frames: Iterable[tuple[FrameType, int]]) -> str:
    """The file, number and text of the first line that is outside PyTorch."""
    for frame, number in frames:
        if path := _callers_path(frame):
            return f"{path}:{number} (`{linecache.getline(path, number).strip()}`)"
    return ""


def current_line() -> str:
    return callers_line(traceback.walk_stack(inspect.currentframe()))


def users_own_line(frames: Iterable[tuple[FrameType, int]]) -> str:
    """The text of the line that called PyTorch, unless it is an installed library's."""
    for frame, number in frames:
        if path := _callers_path(frame):
            return "" if is_installed(path) else linecache.getline(path, number).strip()
    return ""
