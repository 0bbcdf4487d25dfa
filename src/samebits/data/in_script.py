"""A user's dataset class is read only in the script's process, and ranks ask that for its rows.

So no second copy of the object exists that could differ from it. The thread that started the ranks
answers between its events, as it does for a feed, since an object may work in no other thread.
"""

import math
import os
import pickle
import socket
import threading
import time
from collections.abc import Callable
from contextlib import closing
from functools import lru_cache, partial
from itertools import count
from typing import Any
from weakref import WeakValueDictionary

from samebits.data.chunks import Memo
from samebits.data.dataset import Batch, Dataset, Indices
from samebits.errors import SamebitsError, Unavailable
from samebits.system.interruption import TICK_SECONDS, call_until
from samebits.system.loop import Loop
from samebits.system.processes import portable
from samebits.transport.local_sockets import has_hung_up, is_same_user, listen_locally
from samebits.transport.pipes import Pipe

_ANSWERS_KEPT = 8  # A host's ranks ask for the same rows at about the same time.
_BEAT, _BEAT_SECONDS = ..., 0.25  # A rank is sent that while its rows are being read.


class _Starting(threading.local):
    """The server for the processes that this thread is forking, or pickling their work for."""

    address = b""


class _Answering(threading.local):
    """The rank whose rows this thread is reading, and when it is next told of that."""

    pipe: Pipe | None = None
    due = 0.0


_STARTING, _ANSWERING = _Starting(), _Answering()
_DATASETS = WeakValueDictionary[bytes, "InScript"]()


class InScript(Dataset):
    """Stands for `dataset` in the script, and in the processes that a `RowServer` answers."""

    beats = 0  # that this process has heard, for the watchdog

    def __init__(self, dataset: Dataset) -> None:
        self.fields, self.is_callers, self._rows = dataset.fields, dataset.is_callers, len(dataset)
        self._dataset = dataset
        self._address = b""  # of the server, outside the script
        self._register()

    def __getstate__(self) -> dict[str, Any]:
        if address := self._address or _STARTING.address:
            return vars(self) | {"_dataset": None, "_address": address}
        return vars(self)

    def __setstate__(self, state: dict[str, Any]) -> None:
        vars(self).update(state)
        if not self._address:  # The user has copied it, or sent it to another script.
            self._register()

    def __len__(self) -> int:
        return self._rows

    def read(self, indices: Indices) -> Batch:
        batch: Batch = self._call("read", indices)
        return batch

    def seal(self, memo: Memo | None = None) -> str:
        return str(self._call("seal"))

    def sample_of_stated(self) -> str | None:
        sample: str | None = self._call("sample_of_stated")
        return sample

    def as_the_callers(self) -> Dataset:
        return self if self.is_callers else InScript(self._dataset.as_the_callers())

    def _register(self) -> None:
        self._key = os.urandom(16)
        _DATASETS[self._key] = self

    def _call(self, method: str, *arguments: object) -> Any:
        if not self._address:
            return getattr(self._dataset, method)(*arguments)
        return _wait_for_the_script(self._address, pickle.dumps((self._key, method, arguments)))


def note_row() -> None:
    """Tells a waiting rank that the script has got on, so that slow rows are not called stuck."""
    if _ANSWERING.pipe and time.monotonic() > _ANSWERING.due:
        _ANSWERING.due = time.monotonic() + _BEAT_SECONDS
        _ANSWERING.pipe.send(_BEAT)


def _leave_the_script() -> None:
    """In a fork. It keeps each object, since freeing one could end what the script uses."""
    address, _STARTING.address = _STARTING.address, b""
    _ANSWERING.pipe = None
    for dataset in _DATASETS.values():
        dataset._address = dataset._address or address


os.register_at_fork(after_in_child=_leave_the_script)


def _wait_for_the_script(address: bytes, request: bytes) -> Any:
    gone = Unavailable("The script that reads the dataset's class has ended.")
    answers: list[object] = []

    def hear(message: object) -> None:
        if message is _BEAT:
            InScript.beats += 1
        else:
            answers.append(message)

    with closing(Loop()) as loop, socket.socket(socket.AF_UNIX) as server:
        server.settimeout(None)  # The script may have set a default.
        if server.connect_ex(address):
            raise gone
        Pipe(loop, server, hear, partial(answers.append, gone)).send(request)
        loop.run(lambda: answers)
    if isinstance(answers[0], SamebitsError):
        raise answers[0]
    return answers[0]


class ReadInterrupted(BaseException):
    """Raised inside a dataset's class, once nobody waits for its rows."""


class RowServer:
    """Answers the processes that this thread starts between now and `serve_in`.

    A read is interrupted once its rank is gone, if it has taken `patience` or the job is stopped.
    """

    def __init__(self, patience: float = math.inf) -> None:
        self._patience = patience
        self._listener = listen_locally()
        self._ranks: set[socket.socket] = set()
        self._answer = lru_cache(_ANSWERS_KEPT)(_answer)
        _STARTING.address = self._listener.getsockname()

    def serve_in(self, loop: Loop) -> None:
        _STARTING.address = b""
        loop.watch(self._listener, lambda _: self._accept(loop))

    def on_signal(self) -> None:
        self._patience = 0.0

    def close(self) -> None:
        _STARTING.address = b""
        self._answer.cache_clear()
        for each in self._listener, *self._ranks:
            each.close()

    def _accept(self, loop: Loop) -> None:
        rank = self._listener.accept()[0]
        if not is_same_user(rank):
            rank.close()
            return

        def hear(request: bytes) -> None:
            if not has_hung_up(rank):
                _ANSWERING.pipe, _ANSWERING.due = pipe, time.monotonic() + _BEAT_SECONDS
                try:
                    pipe.send(self._watched(rank, partial(self._answer, request)))
                finally:
                    _ANSWERING.pipe = None

        self._ranks.add(rank)
        pipe = Pipe(loop, rank, hear, partial(self._ranks.discard, rank))

    def _watched(self, rank: socket.socket, read: Callable[[], object]) -> object:
        seconds = count(TICK_SECONDS, TICK_SECONDS)

        def is_given_up() -> bool:
            return next(seconds) > self._patience and has_hung_up(rank)

        try:
            return call_until(is_given_up, ReadInterrupted, read)
        except KeyboardInterrupt:
            raise
        except BaseException as error:  # The user's code may raise anything.
            return portable(error, "The dataset's class")


def _answer(request: bytes) -> object:
    key, method, arguments = pickle.loads(request)
    return _DATASETS[key]._call(method, *arguments)
