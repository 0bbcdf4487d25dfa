"""What a fork of the user's script needs, so that their code behaves there as in the script."""

import gc
import io
import queue
import threading
from collections.abc import Iterable
from concurrent.futures import ProcessPoolExecutor, ThreadPoolExecutor
from contextlib import suppress
from multiprocessing.pool import Pool
from typing import Any

import threadpoolctl

_PAUSE_SOFT = 1  # omp_pause_soft, which keeps OpenMP's settings


def end_openmp_threads() -> None:
    """GNU's OpenMP would wait for ever for the threads that a fork lacks. It starts new ones."""
    for library in threadpoolctl.ThreadpoolController().select(prefix="libgomp").lib_controllers:
        if pause := getattr(library.dynlib, "omp_pause_resource_all", None):
            pause(_PAUSE_SOFT)


def buffered_files() -> list[io.IOBase]:
    return _instances(io.TextIOWrapper, io.BufferedWriter, io.BufferedRandom)


def flush(files: Iterable[io.IOBase]) -> None:
    for file in files:
        with suppress(ValueError, BrokenPipeError):  # It is closed, at one end or the other.
            if file.writable():
                file.flush()


def renew_thread_pools() -> None:
    """In a fork: has each pool start new threads. It has no public way to forget its old ones."""
    for pool in _instances(ThreadPoolExecutor):
        pool._threads = set()
        pool._work_queue = queue.SimpleQueue()
        pool._idle_semaphore = threading.Semaphore(0)


def close_process_pools() -> bool:
    """In a fork: makes the script's pools of processes raise, not hang. Says if there are any."""
    pools = _instances(Pool)
    executors = [each for each in _instances(ProcessPoolExecutor) if each._processes]
    for pool in pools:
        pool.close()
    for executor in executors:
        executor.shutdown(wait=False)
    return bool(pools or executors)


def _instances(*kinds: type) -> list[Any]:
    # `isinstance` would ask each object for its class, which wakes lazy proxies.
    return [each for each in gc.get_objects() if issubclass(type(each), kinds)]
