"""The sums of PyTorch and BLAS, and so a dataset's rows, depend on how many threads they have."""

import sys
import threading
from collections.abc import Iterator
from contextlib import ExitStack, contextmanager
from functools import lru_cache

from threadpoolctl import LibController, ThreadpoolController

READING = threading.RLock()  # The counts are the whole process's, so its threads take turns.


@contextmanager
def one_thread() -> Iterator[None]:
    """In every pool of this process, as a rank starts with."""
    with READING, ExitStack() as stack:
        # PyTorch also has pools that no library exports, and sets OpenMP's at its first use.
        torch = sys.modules.get("torch")
        if torch and (count := torch.get_num_threads()) > 1:
            stack.callback(torch.set_num_threads, count)
            torch.set_num_threads(1)
        for pool in _pools(len(sys.modules)):
            if (count := pool.num_threads or 1) > 1:
                stack.callback(_set_threads, pool, count)
                _set_threads(pool, 1)
        yield


def _set_threads(pool: LibController, count: int) -> None:
    """Newer releases of threadpoolctl ignore all threads but the first that set OpenBLAS's."""
    clear = getattr(pool, "clear_controlling_thread", lambda force: None)
    clear(force=True)
    pool.set_num_threads(count)
    clear(force=True)


@lru_cache(maxsize=1)
def _pools(modules: int) -> list[LibController]:
    """The search takes milliseconds, so it is done again only after an import."""
    return list(ThreadpoolController().lib_controllers)
