"""Lets callers on several threads share a decoder's passes, which read all the weights anyway.

There is no thread for it. Each caller asks for its next logits, and one of them computes all that
have been asked for. A caller chooses its own tokens, and runs its own callbacks.
"""

import threading
from collections.abc import Callable, Iterator, Mapping, Sequence
from contextlib import AbstractContextManager, contextmanager, nullcontext

import numpy as np

from samebits.arithmetic.floats import Array
from samebits.calls.caches import Cache
from samebits.calls.group import Group
from samebits.graph.graph import Graph
from samebits.inference.prefixes import Prefixes
from samebits.runtime.decoder import Decoder, Tokens, Work
from samebits.runtime.decoding import cache_bytes, logits_node, prefix_bytes
from samebits.system import machine

Lock = Callable[[], AbstractContextManager[object]]

_MOST_SEQUENCES = 64  # Callers with more wait for others to finish.
_PATIENCE = 0.01  # the seconds for which a pass waits for the callers of the one before


class Caller:
    """One call's caches, and its open question or the answer to it."""

    def __init__(self, count: int, nbytes: int) -> None:
        self.count, self.nbytes = count, nbytes
        self.caches: list[Cache] = []
        self.work: Work = ()
        self.logits: Array | None = None


class SharedDecoder:
    """Whoever uses the `decoder` or the `prefixes` directly must hold the `lock`."""

    def __init__(self, decoder: Decoder, prefixes: Prefixes, lock: Lock) -> None:
        self.decoder, self.prefixes, self._lock = decoder, prefixes, lock
        self._changed = threading.Condition()
        self._callers: list[Caller] = []
        self._last_served: list[Caller] = []
        self._computing: Caller | None = None

    @contextmanager
    def join(self, capacities: Sequence[int]) -> Iterator[Caller]:
        """A caller with a cache for each of these numbers of tokens, once there is room."""
        nbytes = sum(cache_bytes(self.decoder.graph, each) for each in capacities)
        caller = Caller(len(capacities), nbytes)
        try:
            with self._changed:
                self._changed.wait_for(lambda: self._has_room(caller))
                self._callers.append(caller)
            with self._lock():
                caller.caches = self.decoder.open(capacities)
            yield caller
        finally:
            with self._changed:
                self._callers = [each for each in self._callers if each is not caller]
                self._changed.notify_all()
            with self._lock():
                self.decoder.pool.close(caller.caches)

    def _has_room(self, caller: Caller) -> bool:
        if not self._callers:
            return True
        together = [*self._callers, caller]
        if sum(each.count for each in together) > _MOST_SEQUENCES:
            return False
        return sum(each.nbytes for each in together) <= machine.available_memory()

    def next_logits(self, caller: Caller, work: Work) -> Array:
        """The logits that follow each of these whole sequences, whose caches hold their starts."""
        try:
            with self._changed:
                caller.work, caller.logits = work, None
                self._changed.notify_all()
                self._changed.wait_for(lambda: not (caller.work and self._computing))
                if caller.logits is not None:
                    return caller.logits
                self._computing = caller
                self._changed.wait_for(self._all_have_asked, _PATIENCE)
            with self._lock():
                return self._serve()[caller]
        finally:
            with self._changed:
                if self._computing is caller:
                    self._computing = None
                    self._changed.notify_all()

    def finish(self, cache: Cache, tokens: Tokens) -> None:
        """Empties a cache for another sequence. Its own is kept, as a chat may go on from it."""
        with self._lock():
            self.prefixes.keep(cache, tokens)
            cache.length = 0

    def _all_have_asked(self) -> bool:
        return all(each.work for each in self._last_served if each in self._callers)

    def _serve(self) -> dict[Caller, Array]:
        with self._changed:
            self._last_served = served = [each for each in self._callers if each.work]
        work = [sequence for each in served for sequence in each.work]
        answers = {}
        try:
            logits = self._compute(work)
            with self._changed:
                for each in served:
                    answers[each], logits = logits[: len(each.work)], logits[len(each.work) :]
                    each.work, each.logits = (), answers[each]
        except BaseException:  # as for this thread's interrupt. The others then compute anew.
            for cache, _ in work:
                cache.length = 0
            raise
        return answers

    def _compute(self, work: Work) -> Array:
        self.prefixes.fill([(cache, x[:-1]) for cache, x in work if cache.length < len(x) - 1])
        parts = list(self.decoder.logits([(cache, tokens[-1:]) for cache, tokens in work]))
        return parts[0] if len(parts) == 1 else np.concatenate(parts)


class Decoders:
    """A rank's decoder for each output of its model. They share one copy of quantized weights."""

    def __init__(
        self,
        group: Group,
        weights: Mapping[str, Array],
        lock: Lock = nullcontext,
        replicas: int = 1,
    ) -> None:
        self._group, self._weights, self._lock = group, weights, lock
        self.quantized: dict[str, Array] = {}
        nbytes = sum(each.nbytes for each in weights.values())
        self._prefix_bytes = prefix_bytes(nbytes) // replicas
        self._made: dict[int, SharedDecoder] = {}

    def get(self, graph: Graph) -> SharedDecoder:
        if (key := logits_node(graph)) not in self._made:
            decoder = Decoder(graph, self._group, self._weights, self.quantized)
            prefixes = Prefixes(decoder, self._prefix_bytes)
            self._made.setdefault(key, SharedDecoder(decoder, prefixes, self._lock))
        return self._made[key]

    def weights_changed(self) -> None:
        """Drops all that was computed from the weights. The programs stay."""
        for each in self._made.values():
            each.prefixes.clear()
        for key, array in self.quantized.items():
            if key.startswith("packed/"):
                array[...] = False
