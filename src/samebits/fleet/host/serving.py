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


class _Difference(NamedTuple):
    leads_to: bytes  # the hash of what the later step reads
    payload: Future[list[Buffer]]


class WeightServer:
    """One shard's. It keeps each difference until the step that it leads to is committed."""

    def __init__(self, workers: Workers, files: StateFiles) -> None:
        self._workers, self._files = workers, files
        self._differences: dict[tuple[int, int], _Difference] = {}

    def forget_through(self, step: int) -> None:
        self._differences = {key: x for key, x in self._differences.items() if abs(key[0]) > step}

    def serve(self, request: FetchWeights, states: Sequence[State], reply: Reply) -> None:
        """Of what the prepared state alone has, only its masters are read before the commit."""
        step, since = request.step, request.since
        fitting = (x for x in _versions(step, states) if request.hash in (x.hash, b""))
        if not (new := next(fitting, None)):
            reply(Later(), ())
            return
        # No step follows the last one, so the way to its masters leads from the earlier state.
        old = next(_versions(since, [new.state, *states] if step < 0 else [new.state]), None)
        if since is None or not (payload := self._difference((step, since), old, new)):
            rows = partial(new.state.reads, new.later)
            since, payload = None, self._workers.answers.submit(lambda: weight_coding.whole(rows()))
        self._files.then(payload, partial(reply, Weights(since)), partial(reply, Later(), ()))

    def _difference(
        self, steps: tuple[int, int], old: _Version | None, new: _Version
    ) -> Future[list[Buffer]] | None:
        known = self._differences.get(steps)
        if known and known.leads_to == new.hash:
            return known.payload
        if not old:
            return None
        quanta = (x.state.quanta(x.later) for x in (old, new))
        runs = (x.state.reads_by_run(x.later) for x in (old, new))
        payload = self._workers.answers.submit(partial(weight_coding.of_runs, quanta, *runs))
        self._differences[steps] = _Difference(new.hash, payload)
        return payload


def _versions(step: int | None, states: Sequence[State]) -> Iterator[_Version]:
    for state in states:
        if (later := state.later_for(step)) is not None:
            yield _Version(state, later, state.hash_of(later))
