"""Reads a model's weights into the working copies that inference computes with."""

import math
import pickle
import socket
import threading
import warnings
from collections.abc import Callable, Mapping, Sequence
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from typing import Any, NamedTuple

import numpy as np
from msgspec.structs import replace
from numpy.typing import NDArray

from samebits import text
from samebits.arithmetic import kernels
from samebits.calls.group import Alone, Group
from samebits.errors import SamebitsError
from samebits.graph.graph import Graph
from samebits.graph.nodes import ParameterInfo
from samebits.interop.hf.load import PublishedWeights
from samebits.models.trained.model import WeightReader
from samebits.runtime.program import private_arena
from samebits.runtime.weights import copy_bytes, lay_out
from samebits.store.checkpoints.masters import OnRead
from samebits.system import disk_arrays, local_disk, machine, processes

Weights = dict[str, NDArray[Any]]
_LOAD_ELEMENTS = 1 << 20  # so that a part's temporary arrays are reused, and stay in cache
_LOAD_THREADS = 4
_MOST_OF_MEMORY = 0.9  # Larger weights would leave no room for a pass.


class Read(NamedTuple):
    """A message for `on_read`, from the process that loads."""

    done: int
    total: int


class _Part(NamedTuple):
    """Rows of a working copy, whose first is row `first` of its parameter."""

    name: str
    start: int
    stop: int
    first: int

    def read(self, source: WeightReader, out: NDArray[Any]) -> None:
        rows = source.read(self.name, self.first + self.start, self.first + self.stop)
        kernels.convert(out, rows.reshape(-1))

    def of(self, weights: Weights) -> NDArray[Any]:
        return weights[self.name][self.start : self.stop].reshape(-1)


class _OnDisk(Weights):
    """Weights that don't fit in memory, with the checksums of their parts."""

    def __init__(self, arrays: Weights) -> None:
        super().__init__(arrays)
        self.checksums: dict[_Part, int] = {}


def require_unchanged(weights: Mapping[str, NDArray[Any]]) -> None:
    """Call it after a use and before its results go anywhere, as the weights may be in a file."""
    if isinstance(weights, _OnDisk):
        for part, written in weights.checksums.items():
            local_disk.require_unchanged(part.of(weights).data, written)


def _note_written(weights: Weights, part: _Part) -> None:
    if isinstance(weights, _OnDisk):
        weights.checksums[part] = local_disk.checksum(part.of(weights).data)


def load_weights(
    graph: Graph,
    source: WeightReader,
    threads: int,
    on_read: OnRead = lambda done, total: None,
    hosts: Group | None = None,
) -> Weights:
    """The working copies, in private memory, which gets huge pages where shared memory doesn't.

    If a TP group of `hosts` splits the model, they have only this host's rows.
    """
    hosts = hosts or Alone()
    weights = _room_for([_held(info, hosts.size) for info in graph.parameters])

    def load(part: _Part) -> None:
        part.read(source, part.of(weights))
        _note_written(weights, part)

    _for_each(_parts(graph, hosts), load, threads, on_read)
    return weights


def load_apart(graph: Graph, source: WeightReader, threads: int, on_read: OnRead) -> Weights:
    """Loads the weights in a process that will fork. A child reads any that may be in a bucket.

    A bucket's client has threads and event queues that belong to its whole process. No client
    works in a fork of that process.
    """
    if isinstance(source, PublishedWeights):
        return load_weights(graph, source, threads, on_read)
    weights, count = _room_for(graph.parameters), len(_parts(graph, Alone()))
    child = processes.fork("sb-weights", partial(_send_parts, graph, source, threads, weights))
    with child.sock, child.sock.makefile("rb") as sent:
        try:
            for done in range(1, count + 1):
                part = pickle.load(sent)
                if isinstance(part, SamebitsError):
                    raise part
                room = part.of(weights)
                if sent.readinto(room.data) < room.nbytes:
                    raise EOFError
                _note_written(weights, part)
                on_read(done, count)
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
        part.read(source, values)
        with sending:
            sock.sendall(pickle.dumps(part))
            sock.sendall(values.data)

    try:
        _for_each(_parts(graph, Alone()), send, threads, lambda done, total: None)
    except Exception as error:
        sock.sendall(pickle.dumps(processes.portable(error, "Reading the weights")))


def _for_each(
    parts: list[_Part], function: Callable[[_Part], None], threads: int, on_read: OnRead
) -> None:
    with ThreadPoolExecutor(min(threads, _LOAD_THREADS)) as pool:
        for done, _ in enumerate(pool.map(function, parts), 1):
            on_read(done, len(parts))


def _held(info: ParameterInfo, hosts: int) -> ParameterInfo:
    return replace(info, shape=(info.shape[0] // hosts, *info.shape[1:])) if info.split else info


def _room_for(parameters: Sequence[ParameterInfo]) -> Weights:
    nbytes = copy_bytes(parameters)
    if nbytes <= _MOST_OF_MEMORY * (free := machine.available_memory()):
        return lay_out(parameters, private_arena(nbytes))
    disk_arrays.require_disk(nbytes, f"With only {text.size(free)} of memory free, the model")
    warnings.warn(
        f"The weights take {text.size(nbytes)}, and this machine has {text.size(free)} of memory "
        "free. So they are kept on disk, where each batch and each generated token reads them.",
        stacklevel=2,
    )
    (room,) = disk_arrays.on_disk({"weights": (nbytes,)}, np.uint8).values()
    return _OnDisk(lay_out(parameters, room))


def _parts(graph: Graph, hosts: Group) -> list[_Part]:
    parts = []
    for info in graph.parameters:
        most = max(1, _LOAD_ELEMENTS // math.prod(info.shape[1:]))
        held = _held(info, hosts.size).shape[0]
        first = hosts.index * held if info.split else 0
        rows = min(held, info.rows - first)  # without the padding
        for start in range(0, rows, most):
            parts.append(_Part(info.name, start, min(start + most, rows), first))
    return parts
