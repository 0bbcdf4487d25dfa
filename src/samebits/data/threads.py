"""The sums of PyTorch and BLAS, and so a dataset's rows, depend on how many threads they have."""

import sys
from collections.abc import Iterator
from contextlib import ExitStack, contextmanager
from functools import lru_cache

from threadpoolctl import LibController, ThreadpoolController


@contextmanager
def one_thread() -> Iterator[None]:
    """In every pool of this process, as a rank starts with."""
    with ExitStack() as stack:
        # PyTorch also has pools that no library exports, and sets OpenMP's at its first use.
        torch = sys.modules.get("torch")
        if torch and (count := torch.get_num_threads()) > 1:
            stack.callback(torch.set_num_threads, count)
            torch.set_num_threads(1)
        for pool in _pools(len(sys.modules)):
            if (count := pool.num_threads or 1) > 1:
                stack.callback(pool.set_num_threads, count)
                pool.set_num_threads(1)
        yield


@lru_cache(maxsize=1)
def _pools(modules: int) -> list[LibController]:
    """The search takes milliseconds, so it is done again only after an import."""
    return list(ThreadpoolController().lib_controllers)
