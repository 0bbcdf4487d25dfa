"""Spreads tasks over all hosts that share a scratch store, with no leader and no time-out.

A rank takes an unfinished part that the fewest others have taken. So once every part is taken, idle
ranks repeat those that are still open, and a host that is dead, paused or slow delays nobody.
See journal/running-across-hosts.md.
"""

import random
import time
from collections import Counter
from collections.abc import Callable, Iterator, Sequence
from contextlib import suppress
from functools import partial
from itertools import pairwise
from typing import Any, NamedTuple

from samebits.errors import Damaged
from samebits.inference.ranks import RankState, Result
from samebits.inference.scratch import Results
from samebits.inference.weights import require_unchanged
from samebits.system import processes

Run = Callable[[Callable[[RankState], None], Callable[[Any], None]], object]

LEAST_PARTS = 64
_MOST_PARTS = 4096  # Ranks list them.
_PART_FLOPS = 3 * 10**11  # so that a part's requests to the store take little of its time
_LOOK_SECONDS = 0.2, 5.0  # at first, and at most
_TRIES = 3


class Tasks(NamedTuple):
    """Work that is cut in the same way on every host. `work(rank, number)` does one task."""

    work: Callable[[RankState, int], Any]
    rows: Sequence[int]  # of each task
    flops: int  # of training on all, as `Graph.flops` counts


class _AllDone(Exception):
    """Ends the ranks, which may still be repeating parts."""


def spread(
    results: Results,
    tasks: Tasks,
    kind: type[Result],
    run: Run,
    on_progress: Callable[[int, int], None],
) -> list[Result]:
    """Each task's result, in order. `run(work, on_message)` starts this host's ranks."""
    count = min(max(tasks.flops // _PART_FLOPS, LEAST_PARTS), _MOST_PARTS, len(tasks.rows))
    edges = [number * len(tasks.rows) // count for number in range(count + 1)]
    parts = {str(number): range(*ends) for number, ends in enumerate(pairwise(edges))}
    rows = {name: sum(tasks.rows[task] for task in part) for name, part in parts.items()}

    def on_message(message: list[str] | BaseException) -> None:
        if isinstance(message, BaseException):
            raise message
        on_progress(sum(rows.values()) - sum(rows[name] for name in message), sum(rows.values()))
        if not message:
            raise _AllDone

    def read(name: str) -> list[Result] | None:
        return results.get(f"done/{name}", list[kind])  # type: ignore[no-any-return, valid-type]

    for _ in range(_TRIES):
        with suppress(_AllDone):
            on_message(_unfinished(results, parts))
            run(partial(_work, results, parts, tasks.work), on_message)
        found = results.store.each(read, list(parts))
        results.require_no_dispute()
        if None not in found:
            return [result for part in found for result in part or ()]
    raise Damaged(f"{results.store.url} keeps losing or damaging results. Use another --scratch.")


def _work(
    results: Results,
    parts: dict[str, range],
    work: Callable[[RankState, int], Any],
    rank: RankState,
) -> None:
    def watch() -> None:
        began, (least, most) = time.monotonic(), _LOOK_SECONDS
        while True:
            time.sleep(min(least + (time.monotonic() - began) / 50, most))
            rank.tell(_unfinished(results, parts))

    if rank.replica == 0:
        processes.in_background(watch, lambda error: rank.tell(processes.portable(error)))
    for name in _taken(results, parts):
        found = [work(rank, task) for task in parts[name]]
        require_unchanged(rank.weights)
        results.put(f"done/{name}", found)
    rank.tell([])


def _taken(results: Results, parts: dict[str, range]) -> Iterator[str]:
    """The parts that this rank takes. The file `taken/PART.N` is that of a part's Nth taker."""
    while unfinished := _unfinished(results, parts):
        takers: Counter[str] = Counter()
        for file in results.names("taken"):
            name, _, number = file.partition(".")
            if number.isdecimal():
                takers[name] = max(takers[name], int(number))
        fewest = min(takers[name] for name in unfinished)
        choices = [name for name in unfinished if takers[name] == fewest]
        random.SystemRandom().shuffle(choices)  # Forks share the state of `random` itself.
        for name in choices:
            if not results.store.create(f"{results.folder}/taken/{name}.{fewest + 1}", [b"taken"]):
                break  # The listing is out of date.
            yield name
            if fewest:  # The other open parts have probably been finished meanwhile.
                break


def _unfinished(results: Results, parts: dict[str, range]) -> list[str]:
    return list(parts.keys() - results.names("done"))
