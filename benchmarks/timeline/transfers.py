"""Prints each frame's and difference's way from a host, and how late that host's loop runs.

A transfer is its kind, step, shard, peer, bytes out and back, and the answer's kind. Then come the
times at which any frame was made, and at which it was queued, started and answered.
"""

import time
import weakref
from collections.abc import Callable
from typing import Any

from benchmarks.network.target import say
from samebits.fleet.host.outbox import Outbox
from samebits.fleet.host.process import HostProcess
from samebits.fleet.host.requests import Requests
from samebits.system.loop import Loop

SAY_SECONDS, TIMER_SECONDS = 2.0, 0.05


def install() -> None:
    begin, add, send = HostProcess.__init__, Outbox.add, Requests.send
    ended: list[list[object]] = []
    made = weakref.WeakKeyDictionary[object, dict[int, float]]()  # by parcel, and frame's identity

    def now() -> float:
        return round(time.time(), 3)

    def recorded_add(outbox: Outbox, parcel: Any, frame: Any, *more: Any) -> None:
        made.setdefault(parcel, {})[id(frame)] = now()
        add(outbox, parcel, frame, *more)

    def recorded_send(
        requests: Requests,
        host: str,
        request: Any,
        payload: Callable[[], Any],
        nbytes: int,
        then: Callable[[Any, Any], None],
        *more: Any,
        **named: Any,
    ) -> None:
        frame = getattr(request, "frame", None)
        step, shard = getattr(request, "step", 0), getattr(request, "shard", 0)
        if frame:
            step, shard = frame.id.step, frame.shard
        made_at = max((x[id(frame)] for x in made.values() if id(frame) in x), default=None)
        times = [made_at, now(), None]

        def started() -> Any:
            times[2] = now()
            return payload()

        def answered(answer: Any, data: Any) -> None:
            kind, outcome = type(request).__name__, type(answer).__name__
            ended.append([kind, step, shard, host, nbytes, len(data), outcome, *times, now()])
            then(answer, data)

        send(requests, host, request, started, nbytes, answered, *more, **named)

    def recorded_begin(host: HostProcess, loop: Loop, *arguments: Any, **named: Any) -> None:
        def on_timer(due: float) -> None:
            lateness.append(round(time.monotonic() - due, 4))
            if len(lateness) * TIMER_SECONDS >= SAY_SECONDS:
                say("Transfers", ended=ended, lateness=lateness)
                ended.clear()
                lateness.clear()
            due = time.monotonic() + TIMER_SECONDS
            loop.later(TIMER_SECONDS, lambda: on_timer(due))

        lateness: list[float] = []
        on_timer(time.monotonic())
        begin(host, loop, *arguments, **named)

    HostProcess.__init__, Outbox.add, Requests.send = recorded_begin, recorded_add, recorded_send
