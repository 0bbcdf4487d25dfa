"""Reads a model's weights into the working copies that inference computes with."""

import math
import pickle
import socket
import threading
import warnings
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from typing import Any, NamedTuple

import numpy as np
from numpy.typing import NDArray

from samebits import text
from samebits.arithmetic import kernels
from samebits.errors import SamebitsError
from samebits.graph.graph import Graph
from samebits.interop.hf.load import PublishedWeights
from samebits.models.trained.model import WeightReader
from samebits.runtime.program import private_arena
from samebits.runtime.weights import copy_bytes, lay_out
from samebits.system import disk_arrays, machine, processes

Weights = dict[str, NDArray[Any]]
_LOAD_ELEMENTS = 1 << 20  # so that a part's temporary arrays are reused, and stay in cache
_LOAD_THREADS = 4
_MOST_OF_MEMORY = 0.9  # Larger weights would leave no room for a pass.


class _Part(NamedTuple):
    name: str
    start: int
    stop: int

    def of(self, weights: Weights) -> NDArray[Any]:
        return weights[self.name][self.start : self.stop].reshape(-1)


def load_weights(graph: Graph, source: WeightReader, threads: int) -> Weights:
    """The working copies, in private memory, which gets huge pages where shared memory doesn't."""
    weights = _room_for(graph)

    def read(part: _Part) -> None:
        kernels.convert(part.of(weights), source.read(*part).reshape(-1))

    _for_each_part(graph, read, threads)
    return weights


def load_apart(graph: Graph, source: WeightReader, threads: int) -> Weights:
    """Loads the weights in a process that will fork. A child reads any that may be in a bucket.

    A bucket's client has threads and event queues that belong to its whole process. No client
    works in a fork of that process.
    """
    if isinstance(source, PublishedWeights):
        return load_weights(graph, source, threads)
    weights = _room_for(graph)
    child = processes.fork("sb-weights", partial(_send_parts, graph, source, threads, weights))
    with child.sock, child.sock.makefile("rb") as sent:
        try:
            for _ in _parts(graph):
                part = pickle.load(sent)
                if isinstance(part, SamebitsError):
                    raise part
                room = part.of(weights)
                if sent.readinto(room.data) < room.nbytes:
                    raise EOFError
        except (EOFError, pickle.UnpicklingError):
            raise SamebitsError(f"The process that reads the weights {child.end(1)}.") from None
        finally:
            child.end()
    return weights


def _send_parts(
    graph: Graph, source: WeightReader, threads: int, like: Weights, sock: socket.socket
) -> None:
    """Each part, pickled, and then its bytes. An error takes the place of a part."""
    sending = threading.Lock()

    def send(part: _Part) -> None:
        values = np.empty_like(part.of(like))
        kernels.convert(values, source.read(*part).reshape(-1))
        with sending:
            sock.sendall(pickle.dumps(part))
            sock.sendall(values.data)

    try:
        _for_each_part(graph, send, threads)
    except Exception as error:
        sock.sendall(pickle.dumps(processes.portable(error, "Reading the weights")))


def _for_each_part(graph: Graph, function: Callable[[_Part], None], threads: int) -> None:
    with ThreadPoolExecutor(min(threads, _LOAD_THREADS)) as pool:
        list(pool.map(function, _parts(graph)))


def _room_for(graph: Graph) -> Weights:
    nbytes = copy_bytes(graph.parameters)
    if nbytes <= _MOST_OF_MEMORY * (free := machine.available_memory()):
        return lay_out(graph.parameters, private_arena(nbytes))
    disk_arrays.require_disk(nbytes, f"With only {text.size(free)} of memory free, the model")
    warnings.warn(
        f"The weights take {text.size(nbytes)}, and this machine has {text.size(free)} of memory "
        "free. So they are kept on disk, where each batch and each generated token reads them.",
        stacklevel=2,
    )
    (room,) = disk_arrays.on_disk({"weights": (nbytes,)}, np.uint8).values()
    return lay_out(graph.parameters, room)


def _parts(graph: Graph) -> list[_Part]:
    parts = []
    for info in graph.parameters:
        most = max(1, _LOAD_ELEMENTS // math.prod(info.shape[1:]))
        for start in range(0, info.rows, most):
            parts.append(_Part(info.name, start, min(start + most, info.rows)))
    return parts
