"""Loads a model's weights once, and forks ranks that all read that one copy."""

from collections.abc import Callable, Hashable, Mapping
from functools import partial
from typing import Any, NamedTuple, TypeVar

from numpy.typing import NDArray

from samebits.arithmetic import kernels, selftest
from samebits.calls.group import Alone, Group
from samebits.errors import Refused
from samebits.graph.graph import Graph
from samebits.inference.batching import Decoders
from samebits.inference.quantized import quantize, require_room_to_quantize
from samebits.inference.weights import Read, Weights, load_apart, require_unchanged
from samebits.models.trained.model import WeightReader
from samebits.runtime.likelihood import Term
from samebits.runtime.program import Forward
from samebits.runtime.scoring import Scorer
from samebits.store.checkpoints.masters import OnRead
from samebits.system import machine, processes
from samebits.tensor_parallel.shared_memory import GroupMemory, SharedGroup
from samebits.training.spawn import RankProcess, run_ranks

Result = TypeVar("Result")
_MICRO_BATCH_TARGETS = 512
_PROGRAMS = 4  # each holds its activations


class Arrangement(NamedTuple):
    """`replicas` groups of `tp` ranks, each with `threads` threads."""

    replicas: int
    tp: int
    threads: int


class Programs:
    """The last few programs that a rank made. Making one takes longer than a short request."""

    def __init__(self) -> None:
        self._made: dict[Hashable, Any] = {}

    def get(self, key: Hashable, make: Callable[[], Result]) -> Result:
        found: Result | None = self._made.pop(key, None)
        if len(self._made) == _PROGRAMS:
            del self._made[next(iter(self._made))]
        self._made[key] = program = make() if found is None else found
        return program


class RankState(NamedTuple):
    """What one rank works with. `tell` sends a message to the caller's `on_message`."""

    replica: int
    group: Group
    weights: Mapping[str, NDArray[Any]]
    tell: Callable[[Any], None]
    programs: Programs
    decoders: Decoders

    def scorer(
        self,
        graph: Graph,
        rows: int,
        term: Term | None,
        metrics: bool = False,
        misses: bool = False,
    ) -> Scorer:
        """The runner keeps its graphs, so no other takes this one's identity."""
        make = partial(
            Scorer, graph, rows, self.group, self.weights, None, term, metrics, misses=misses
        )
        return self.programs.get(("score", id(graph), rows, term, metrics, misses), make)

    def forward(self, graph: Graph, node: int, rows: int) -> Forward:
        make = partial(Forward, graph, [node], rows, self.group, self.weights)
        return self.programs.get(("predict", id(graph), node, rows), make)


def arrange(
    graph: Graph, ranks: int | None, tp: int | None, threads: int | None, tasks: int
) -> Arrangement:
    """Fills in what the user left open, for work that comes in `tasks` independent parts.

    Replicas never wait for each other, so they come first; then TP, then threads.
    """
    if any(count is not None and count < 1 for count in (ranks, tp, threads)):
        raise Refused(f"ranks, tp and threads must be at least 1, not {ranks}, {tp} and {threads}.")
    cores = machine.core_count()
    if ranks is None:
        ranks = (tp or 1) * max(1, min(tasks, cores // ((tp or 1) * (threads or 1))))
    processes.require_ranks(ranks)
    if tp is None:
        fitting = [degree for degree in graph.degrees if ranks % degree == 0]
        tp = min((degree for degree in fitting if ranks // degree <= tasks), default=max(fitting))
    graph.check_degree(tp)
    if ranks % tp:
        raise Refused(f"{ranks} ranks don't make whole groups of {tp}. Change --ranks or --tp.")
    return Arrangement(ranks // tp, tp, threads or max(1, cores // ranks))


def micro_batch(graph: Graph, leaves: int, replicas: int) -> int:
    """How many of `leaves` a replica takes at a time: enough to pay for packing the weights."""
    targets = graph.types[graph.mask].size // graph.leaves
    return max(1, min(_MICRO_BATCH_TARGETS // targets, graph.leaves, leaves // replicas))


def run_on_ranks(
    graph: Graph,
    source: WeightReader,
    layout: Arrangement,
    work: Callable[[RankState], Result],
    on_message: Callable[[Any], None],
    on_read: OnRead,
    decodes: bool = False,
) -> list[Result]:
    """What `work` returns for each replica."""
    count = layout.replicas * layout.tp
    loaded: list[Weights] = []  # The ranks inherit both.
    quantized: Weights = {}
    if decodes:
        require_room_to_quantize(graph, 1 if layout.tp == 1 else layout.replicas)

    def load(tell: Callable[[Any], None]) -> None:
        threads = count * layout.threads
        weights = load_apart(graph, source, threads, lambda *read: tell(Read(*read)))
        loaded.append(weights)
        if decodes and layout.replicas > 1 and layout.tp == 1:
            quantize(graph, weights, quantized)

    def prepare(host: int) -> list[GroupMemory]:
        return [GroupMemory(layout.tp) for _ in range(layout.replicas)]

    def be_rank(host: int, rank: int, groups: list[GroupMemory], process: RankProcess) -> Result:
        kernels.configure(threads=layout.threads)
        selftest.check()
        (weights,) = loaded
        replica, index = divmod(rank, layout.tp)
        group = SharedGroup(groups[replica], index, process.spin) if layout.tp > 1 else Alone()
        tell = process.tell if index == 0 else lambda _: None
        decoders = Decoders(group, weights, replicas=layout.replicas)
        decoders.quantized.update(quantized)
        result = work(RankState(replica, group, weights, tell, Programs(), decoders))
        require_unchanged(weights)
        return result

    def hear(message: Any) -> None:
        if isinstance(message, Read):
            on_read(*message)
        else:
            on_message(message)

    results = run_ranks(
        [count], prepare, be_rank, threads=layout.threads, on_message=hear, before=load
    )
    return results[:: layout.tp]
