"""Lets the user's other threads run their models during an export.

An export sets `is_compiling()` for the whole process. transformers and kernels then keep the state
of all threads in one variable, since Dynamo can't follow a context variable. This export doesn't
use Dynamo, so they needn't know of it.
"""

import sys
import threading
import traceback
from collections.abc import Iterator
from contextlib import contextmanager
from itertools import islice

import torch
import torch._dynamo

_SHARING = "CompileableContextVar."  # the class, in both packages


@contextmanager
def compiling_only_here() -> Iterator[None]:
    plain, thread = torch.compiler.is_compiling, threading.get_ident()
    # Dynamo's tables keep the function that they first find.
    torch._dynamo.trace_rules.get_torch_obj_rule_map()
    torch._dynamo.variables.torch.tracing_state_functions()

    def is_compiling() -> bool:
        if torch.compiler.is_dynamo_compiling():
            return True
        callers = islice(traceback.walk_stack(sys._getframe(1)), 2)
        is_sharing = any(frame.f_code.co_qualname.startswith(_SHARING) for frame, _ in callers)
        return threading.get_ident() == thread and not is_sharing and bool(plain())

    torch.compiler.is_compiling = is_compiling
    try:
        yield
    finally:
        torch.compiler.is_compiling = plain
