"""What a fork of the user's script needs, so that their code behaves there as in the script."""

import gc
import io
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
        with suppress(ValueError):  # It is closed.
            if file.writable():
                file.flush()


def close_dead_pools() -> bool:
    """In a fork: makes the pools whose threads it lacks raise, not hang. Says if there are any."""
    pools = _instances(Pool)
    executors = [
        each
        for each in _instances(ThreadPoolExecutor, ProcessPoolExecutor)
        if getattr(each, "_threads", None) or getattr(each, "_processes", None)
    ]
    for pool in pools:
        pool.close()
    for executor in executors:
        executor.shutdown(wait=False)
    return bool(pools or executors)


def _instances(*kinds: type) -> list[Any]:
    # `isinstance` would ask each object for its class, which wakes lazy proxies.
    return [each for each in gc.get_objects() if issubclass(type(each), kinds)]
