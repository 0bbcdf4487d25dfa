"""An owner's answers to `FetchWeights`. Every host asks for the same, so each is coded once."""

from collections.abc import Callable, Iterator, Sequence
from concurrent.futures import Future
from functools import partial
from typing import NamedTuple

from samebits.fleet import weight_coding
from samebits.fleet.host.state import State
from samebits.fleet.host.state_files import StateFiles
from samebits.fleet.host.workers import Workers
from samebits.fleet.transfers import Answer, FetchWeights, Later, Weights
from samebits.store.backends.files import Buffer

Reply = Callable[[Answer, Sequence[Buffer]], None]


class _Version(NamedTuple):
    state: State
    later: int
    hash: bytes


class _Way(NamedTuple):
    """From what step `since` reads to the weights with that `hash`, which `step` may need."""

    step: int
    since: int
    hash: bytes


class WeightServer:
    """One shard's. It keeps each difference until the step that it leads to is committed."""

    def __init__(self, workers: Workers, files: StateFiles) -> None:
        self._workers, self._files = workers, files
        self._differences: dict[_Way, Future[list[Buffer]]] = {}

    def forget_through(self, step: int) -> None:
        self._differences = {way: x for way, x in self._differences.items() if way.step > step}

    def code_ahead(self, old: State, new: State) -> None:
        """Without a delay, the next difference needs the `old` state, which its commit drops."""
        before, after = (_Version(x, 0, x.hash_of(0)) for x in (old, new))
        if before.hash != after.hash:
            self._difference(_Way(new.step + 1, new.step, after.hash), before, after)

    def serve(self, request: FetchWeights, states: Sequence[State], reply: Reply) -> None:
        """A prepared state is among the `states`, for its held-out pass and the step ahead."""
        step, since = request.step, request.since
        fitting = (x for x in _versions(step, states) if request.hash in (x.hash, b""))
        if not (new := next(fitting, None)):
            reply(Later(), ())
            return
        old = next(_versions(since, [new.state, *states]), None)
        payload = since and self._difference(_Way(abs(step), since, new.hash), old, new)
        if not payload:
            rows = partial(new.state.reads, new.later)
            since, payload = None, self._workers.answers.submit(lambda: weight_coding.whole(rows()))
        self._files.then(payload, partial(reply, Weights(since)), partial(reply, Later(), ()))

    def _difference(
        self, way: _Way, old: _Version | None, new: _Version
    ) -> Future[list[Buffer]] | None:
        if old and way not in self._differences:
            quanta = (x.state.quanta(x.later) for x in (old, new))
            runs = (x.state.reads_by_run(x.later) for x in (old, new))
            code = partial(weight_coding.of_runs, quanta, *runs)
            self._differences[way] = self._workers.answers.submit(code)
        return self._differences.get(way)


def _versions(step: int | None, states: Sequence[State]) -> Iterator[_Version]:
    for state in states:
        if (later := state.later_for(step)) is not None:
            yield _Version(state, later, state.hash_of(later))
