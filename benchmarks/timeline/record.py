"""Prints what a host hears in the leader's tables and says in its reports, as it first does."""

import inspect
import os
import threading
import time
from collections import Counter
from collections.abc import Callable
from pathlib import Path
from typing import Any

from benchmarks.network.target import TICKS, say, ticks_of
from samebits.cluster.host.store_client import StoreClient
from samebits.fleet import messages as m
from samebits.fleet.host.acquire import Rebuilder
from samebits.fleet.host.process import HostProcess
from samebits.store import Store

THREAD_SECONDS = 2.0  # between readings of the threads' CPU time


class Recorder:
    def __init__(self) -> None:
        self._said: set[tuple[object, ...]] = set()
        threading.Thread(target=_watch_threads, name="timeline", daemon=True).start()

    def hear(self, table: m.Table) -> None:
        if table.commit:
            self._once("committed", table.commit.step)
        if table.commit and table.commit.ahead:
            self._once("ahead", table.commit.ahead.id.step)
        if table.decided:
            self._once("decided", table.decided.id.step)
        for save in table.saves or ():
            self._once("saving", save.step)
        for claim in table.claims:
            for leaf in claim.leaves:
                self._once("claimed", claim.id.step, leaf=leaf)

    def report(self, report: m.Report) -> None:
        for step in report.ready:
            self._once("ready", step)
        ago = 0.0  # A parcel's results come together, when its last leaf has ended.
        for leaf in reversed(report.leaves):
            if leaf.result and (key := ("computed", leaf.id, leaf.leaf)) not in self._said:
                self._said.add(key)
                seconds = leaf.result.seconds
                times = {"seconds": seconds, "ago": ago if leaf.among > 1 else 0.0}
                say("Moment", what="computed", step=leaf.id.step, leaf=leaf.leaf, **times)
                ago += seconds
            if not leaf.coming:
                self._once("dropped", leaf.id.step, leaf=leaf.leaf)
        for fact in report.facts:
            kind = type(fact).__name__.lower()
            if isinstance(fact, m.Settled | m.Written):
                self._once(kind, fact.step, shard=fact.shard)
            elif not isinstance(fact, m.Added):
                self._once(kind, fact.id.step, shard=fact.shard)

    def _once(self, what: str, step: int, **facts: object) -> None:
        key = (what, step, *facts.values())
        if key not in self._said:
            self._said.add(key)
            say("Moment", what=what, step=step, **facts)


def _watch_threads() -> None:
    """Each kind of work has threads of its own name."""
    before: dict[int | None, int] = {}
    while True:
        time.sleep(THREAD_SECONDS)
        used = Counter[str]()
        for thread in threading.enumerate():
            # After a fork, Python still has the parent's number for the main thread.
            task = os.getpid() if thread is threading.main_thread() else thread.native_id
            ticks = ticks_of(Path(f"/proc/self/task/{task}"))
            used[thread.name] += max(ticks - before.get(task, 0), 0)
            before[task] = ticks
        say("Threads", cpu={name: ticks / TICKS for name, ticks in used.items() if ticks})


def _time(owner: type, method: str, describe: Callable[..., str]) -> None:
    """Each call prints how long it took, once it has ended."""
    real = getattr(owner, method)

    def timed(self: object, *arguments: Any, **named: Any) -> object:
        began = time.monotonic()
        try:
            return real(self, *arguments, **named)
        finally:
            say("Took", what=describe(*arguments), seconds=round(time.monotonic() - began, 3))

    setattr(owner, method, timed)


def _describe_request(request: object) -> str:
    entry = getattr(request, "entry", None)
    return " ".join(type(each).__name__ for each in (request, entry) if each)


def install() -> None:
    _time(StoreClient, "perform", _describe_request)
    _time(Store, "retry", lambda kind, name, _: f"{kind} {name}")
    _time(Rebuilder, "_base", lambda shard, *_: f"base {shard.number}")
    _time(Rebuilder, "_go_forward", lambda state, *_: f"forward {state.shard.number}")
    begin, follow = HostProcess.__init__, HostProcess.follow
    recorders: dict[HostProcess, Recorder] = {}

    def recorded_begin(host: HostProcess, *arguments: object, **named: object) -> None:
        bound = inspect.signature(begin).bind(host, *arguments, **named)
        send: Callable[[object], None] = bound.arguments["send"]
        recorders[host] = Recorder()

        def recorded_send(message: object) -> None:
            if isinstance(message, m.Report):
                recorders[host].report(message)
            send(message)

        bound.arguments["send"] = recorded_send
        begin(*bound.args, **bound.kwargs)

    def recorded_follow(host: HostProcess, table: m.Table) -> None:
        recorders[host].hear(table)
        follow(host, table)

    HostProcess.__init__, HostProcess.follow = recorded_begin, recorded_follow
