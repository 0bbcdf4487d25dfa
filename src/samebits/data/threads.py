"""The sums of PyTorch and BLAS, and so a dataset's rows, depend on how many threads they have."""

import sys
import threading
from collections.abc import Iterator
from contextlib import AbstractContextManager, ExitStack, contextmanager, nullcontext
from functools import lru_cache
from traceback import walk_stack
from types import ModuleType

from threadpoolctl import LibController, ThreadpoolController


class _Reads:
    """The reads under way. Some thread counts are process-wide, so the last restores them."""

    def __init__(self) -> None:
        self.turn = threading.RLock()
        self.lock = threading.RLock()  # for the rest
        self.limited = 0
        self.unlimited = 0
        self.counts: dict[LibController, int] = {}
        self.torch_threads = 1  # before the first of the limited reads


_READS = _Reads()


@contextmanager
def one_thread() -> Iterator[None]:
    """In every pool of this process, unless within `callers_threads`."""
    with _turn(), ExitStack() as stack:
        with _READS.lock:
            if not _READS.unlimited:
                _limit(stack)
        yield


@contextmanager
def callers_threads() -> Iterator[None]:
    """Lets a read keep its caller's thread counts, as every read did in release 0.3.0."""
    with _turn():
        with _READS.lock:
            _READS.unlimited += 1
        try:
            yield
        finally:
            with _READS.lock:
                _READS.unlimited -= 1


def _turn() -> AbstractContextManager[object]:
    """Jobs in threads of one process take turns, since they may need different counts.

    A read that the user's own thread asks for can't wait, as a job's read may be waiting for it.
    """
    modules = (frame.f_globals.get("__name__") or "" for frame, _ in walk_stack(sys._getframe()))
    is_a_jobs = any(
        x.startswith("samebits.") and not x.startswith("samebits.data") for x in modules
    )
    return _READS.turn if is_a_jobs else nullcontext()


def _limit(undo: ExitStack) -> None:
    _READS.limited += 1
    undo.callback(_leave)
    # PyTorch also has pools that no library exports, and sets OpenMP's at its first use.
    torch = sys.modules.get("torch")
    if torch and (count := _torch_threads(torch)) > 1:
        undo.callback(torch.set_num_threads, count)
        torch.set_num_threads(1)
    for pool in _pools(len(sys.modules)):
        if (count := pool.num_threads or 1) > 1:
            if _is_per_thread(pool):
                undo.callback(_set_threads, pool, count)
            else:
                _READS.counts.setdefault(pool, count)
            _set_threads(pool, 1)


def _torch_threads(torch: ModuleType) -> int:
    """This thread's count. A new thread takes the last one that was set, which may be a limit."""
    if _READS.limited == 1:
        _READS.torch_threads = int(torch.get_num_threads())
        return _READS.torch_threads
    pools = list(filter(_is_per_thread, _pools(len(sys.modules))))
    before = [pool.num_threads for pool in pools]
    count: int = torch.get_num_threads()
    is_new = before != [pool.num_threads for pool in pools]
    return max(count, _READS.torch_threads) if is_new else count


def _leave() -> None:
    with _READS.lock:
        _READS.limited -= 1
        while _READS.counts and not _READS.limited:
            _set_threads(*_READS.counts.popitem())


def _is_per_thread(pool: LibController) -> bool:
    layer = getattr(pool, "threading_layer", None)
    return pool.internal_api in ("openmp", "mkl") or layer == "openmp"


def _set_threads(pool: LibController, count: int) -> None:
    """Sets a pool's number of threads, from any thread.

    Newer releases of threadpoolctl ignore all threads but the first that set OpenBLAS's.
    """
    clear = getattr(pool, "clear_controlling_thread", lambda force: None)
    clear(force=True)
    pool.set_num_threads(count)
    clear(force=True)


@lru_cache(maxsize=1)
def _pools(modules: int) -> list[LibController]:
    """The search takes milliseconds, so it is done again only after an import."""
    return list(ThreadpoolController().lib_controllers)
