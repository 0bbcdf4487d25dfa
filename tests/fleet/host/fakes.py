"""A loop with a clock of its own, threads that run when a test says so, and recorded requests."""

import heapq
from itertools import count
from typing import NamedTuple


class FakeLoop:
    def __init__(self):
        self.now, self._timers, self._order = 0.0, [], count()

    def later(self, seconds, callback):
        heapq.heappush(self._timers, (self.now + seconds, next(self._order), callback))

    def soon(self, callback):
        self.later(0, callback)

    def run(self, seconds=0.0):
        end = self.now + seconds
        while self._timers and self._timers[0][0] <= end:
            self.now, _, callback = heapq.heappop(self._timers)
            callback()
        self.now = end


class FakeThreads:
    """Each piece of work takes so many `seconds`."""

    def __init__(self, loop, seconds=0.0):
        self._loop, self.seconds = loop, seconds

    def run(self, work, then=lambda _: None, order=0):
        self._loop.later(self.seconds, lambda: then(work()))


class Sent(NamedTuple):
    host: str
    request: object
    payload: object
    then: object


class FakeRequests:
    def __init__(self):
        self._sent = []

    def ask(self, host, request, then, urgent=True):
        self.send(host, request, list, 0, then)

    def send(self, host, request, payload, nbytes, then, rank=0):
        self._sent.append(Sent(host, request, payload, then))

    def take(self):
        sent, self._sent = self._sent, []
        return sent
