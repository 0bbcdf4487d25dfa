"""Maps a function over a stream on all cores, in order and in bounded memory."""

import os
import pickle
import socket
from collections import deque
from collections.abc import Callable, Generator, Iterable, Iterator
from concurrent.futures import Future, ThreadPoolExecutor
from functools import partial
from itertools import chain, islice
from queue import SimpleQueue
from typing import Any, TypeVar

from samebits.errors import Unavailable
from samebits.system import machine, processes

Item = TypeVar("Item")
Result = TypeVar("Result")

_FEW = 32  # items, which are done sooner than processes would start
_MOST_WORKERS = 64  # The one process that reads can't feed more.


def in_order(
    function: Callable[[Item], Result], items: Iterable[Item]
) -> Generator[Result, None, None]:
    """`function` of each item. If there are many, it runs in new processes, so it must pickle."""
    items = iter(items)
    first = list(islice(items, _FEW + 1))
    count = min(machine.core_count(), _MOST_WORKERS)
    if len(first) <= _FEW or count < 2:
        yield from map(function, chain(first, items))
        return
    children: list[processes.Child] = []
    pool = ThreadPoolExecutor(count)
    try:
        for _ in range(count):
            children.append(processes.spawn("samebits", partial(_serve, function)))
        yield from _shared_out(chain(first, items), children, pool)
    finally:
        processes.end_all(children)  # This wakes the threads that wait for them.
        pool.shutdown(cancel_futures=True)
        for child in children:
            child.sock.close()


def _shared_out(
    items: Iterator[Any], children: list[processes.Child], pool: ThreadPoolExecutor
) -> Iterator[Any]:
    idle: SimpleQueue[processes.Child] = SimpleQueue()
    for child in children:
        idle.put(child)

    def ask(item: object) -> object:
        child = idle.get()
        try:
            child.sock.sendall(pickle.dumps(item))
            with child.sock.makefile("rb") as replies:
                reply = pickle.load(replies)
        except (OSError, EOFError, pickle.UnpicklingError):
            raise Unavailable("A tokenizing process was killed. Check the free memory.") from None
        finally:
            idle.put(child)
        if isinstance(reply, BaseException):
            raise reply
        return reply

    pending: deque[Future[object]] = deque()
    for item in items:
        pending.append(pool.submit(ask, item))
        if len(pending) > 3 * len(children):
            yield pending.popleft().result()
    yield from (future.result() for future in pending)


def _serve(function: Callable[[Any], object], parent: socket.socket) -> None:
    os.environ["TOKENIZERS_PARALLELISM"] = "false"  # Each core has a process already.
    requests = parent.makefile("rb")
    while requests.peek(1):
        item = pickle.load(requests)
        try:
            reply = function(item)
        except Exception as error:
            reply = processes.portable(error, "The tokenizer")
        parent.sendall(pickle.dumps(reply))
