"""An owner's answers to `FetchWeights`. Every host asks for the same, so each is coded once."""

from collections.abc import Callable, Sequence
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


class _Difference(NamedTuple):
    leads_to: bytes  # the hash of what the later step reads
    payload: Future[list[Buffer]]


class WeightServer:
    """One shard's. It keeps each difference until the step that it leads to is committed."""

    def __init__(self, workers: Workers, files: StateFiles) -> None:
        self._workers, self._files = workers, files
        self._differences: dict[tuple[int, int], _Difference] = {}

    def forget_through(self, step: int) -> None:
        self._differences = {key: x for key, x in self._differences.items() if key[0] > step}

    def serve(self, request: FetchWeights, states: Sequence[State], reply: Reply) -> None:
        """Only a host that has heard of a commit asks for what the prepared state alone has."""
        step, since = request.step, request.since
        reads = (
            (x, x.hashes.weights[step - x.step - 1]) for x in states if step - x.step in (1, 2)
        )
        if not (state := next((x for x, hash in reads if request.hash in (hash, b"")), None)):
            reply(Later(), ())
            return
        if since is None or not (payload := self._difference(state, step, since)):
            rows = partial(state.reads, step - state.step - 1)
            since, payload = None, self._workers.answers.submit(lambda: weight_coding.whole(rows()))
        self._files.then(payload, partial(reply, Weights(since)), partial(reply, Later(), ()))

    def _difference(self, state: State, step: int, since: int) -> Future[list[Buffer]] | None:
        old, new = since - state.step - 1, step - state.step - 1
        known, hash = self._differences.get((step, since)), state.hashes.weights[new]
        if known and known.leads_to == hash:
            return known.payload
        if old not in (0, 1):
            return None
        quanta, runs = map(state.quanta, (old, new)), map(state.reads_by_run, (old, new))
        payload = self._workers.answers.submit(partial(weight_coding.of_runs, quanta, *runs))
        self._differences[step, since] = _Difference(hash, payload)
        return payload
