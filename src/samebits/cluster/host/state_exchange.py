"""Loading a checkpoint from the state that the last generation's ranks left in their hosts' memory.

Only what no host has is read from the checkpoint's files. The digest checks all of it.
"""

from collections.abc import Callable, Iterable, Set
from functools import partial

from msgspec.structs import replace

from samebits.arithmetic.floats import Array
from samebits.cluster.host.block_exchange import BlockExchange, Offers
from samebits.cluster.host.direction_exchange import DirectionExchange
from samebits.graph.blocks import Block
from samebits.graph.nodes import ParameterInfo
from samebits.optim.optimizer import is_muon
from samebits.store.checkpoints.shards import size_of
from samebits.system import processes
from samebits.training.going_forward import Stale
from samebits.training.host_memory import HostMemory
from samebits.training.kept_state import ROUNDS
from samebits.training.totals import Totals
from samebits.training.worker import Worker
from samebits.transport.mesh import Transfer
from samebits.zero.partition import Piece

Blocks = list[tuple[Block, list[Array]]]
Load = Callable[[Stale, Callable[[], None] | None], None]  # as `StateLoader.read_chain` ends


class StateExchange(BlockExchange):
    SUBJECT = "kept blocks"

    def __init__(self, worker: Worker, memory: HostMemory, began: float) -> None:
        super().__init__(worker, memory.relayed[worker.rank], began)
        self._worker, self._left, self._here = worker, memory.left, memory.left.blocks
        self._memory = memory
        self._is_tight = bool(memory.state and memory.state.is_tight)
        self._is_first = worker.rank == worker.layout.ranks_on(memory.host).start

    def read(self, step: int, goes_forward: bool, load: Load, is_handover: bool = False) -> bool:
        """Fills the optimizer's blocks, and returns True, if hosts have kept anything that helps.

        If any rank lacks some, all call `load`, while the rest moves. After an update that was
        never committed, no host has any, but Muon's held directions still spare most of the work.
        """
        worker, here = self._worker, self._here
        blocks = worker.optimizer.blocks()
        # A new host reads its part of a full checkpoint from the store, and so shows that it can.
        # But a leaver can't wait for that.
        asks_others = here or goes_forward or is_handover
        asked = {block.id for block, _ in blocks} if asks_others else set()
        offers = self._locate(step, asked - here.keys(), here)
        found = {*here, *(id for ids in offers.values() for id in ids)}
        lacking = frozenset(block.parameter for block, _ in blocks if block.id not in found)
        ours = Totals("kept state", worker.rank, count=len(here), stale=lacking)
        total = worker.all_reduce(replace(ours, flags=int(self._is_tight)))
        stale = self._agree_on_stale(found, total.stale, goes_forward)
        if not (total.count or stale.directions):
            return False
        stale_ids = stale.ids
        kept = [(block, arrays) for block, arrays in blocks if block.id not in stale_ids]
        if not total.flags:
            moving = self._move_in_background(step, offers, kept)
            if total.stale:
                load(stale, None)
            moving.wait()
        elif total.stale:  # Rounds all-reduce, so they must end before the ranks go forward.
            load(stale, partial(self._move_in_rounds, step, offers, kept))
        else:
            self._move_in_rounds(step, offers, kept)
        return True

    def _agree_on_stale(self, found: Set[int], lacking: Set[str], goes_forward: bool) -> Stale:
        """Some rank lacks rows of the `lacking` parameters."""
        worker, spec = self._worker, self._worker.job.spec
        names = {info.name for info in spec.graph.parameters}
        matrices = {x.name for x in spec.graph.parameters if is_muon(spec, x)} & lacking
        lost = self._stale_pieces(found, whole=set())
        if not (goes_forward and matrices):
            return Stale(lost, names)
        exchange = DirectionExchange(worker, self._memory)
        unheld = exchange.locate([piece for piece in lost if piece.info.name in matrices])
        whole = worker.all_reduce(Totals("held directions", worker.rank, stale=unheld)).stale
        held = matrices - whole
        fetch = partial(exchange.fetch, [piece for piece in lost if piece.info.name in held])
        return Stale(self._stale_pieces(found, whole), names - whole, fetch if held else None)

    def _stale_pieces(self, found: Set[int], whole: Set[str]) -> list[Piece]:
        """From each parameter's first block that wasn't `found` to its last, or else it `whole`."""
        pieces = []
        for name, (piece, _) in self._worker.optimizer.pieces.items():
            places = [at for at, block in enumerate(piece.blocks) if block.id not in found]
            if name in whole:
                pieces.append(piece)
            elif places:
                pieces.append(piece._replace(blocks=piece.blocks[places[0] : places[-1] + 1]))
        return pieces

    def _move_in_rounds(self, step: int, offers: Offers, kept: Blocks) -> None:
        """Hosts whose memory is tight give back what has moved, before much more comes."""
        for parameters in _even_groups(self._worker.job.spec.graph.parameters, ROUNDS):
            self._move(step, offers, [each for each in kept if each[0].parameter in parameters])
            self._worker.all_reduce(Totals("a round of kept state", self._worker.rank))
            if self._is_tight and self._is_first:
                self._left.release(parameters)

    def _move_in_background(self, step: int, offers: Offers, kept: Blocks) -> Transfer:
        moving, end = self._mesh.pending()

        def move() -> None:
            self._move(step, offers, kept)
            end()

        processes.in_background(move, self._mesh.fail)
        return moving

    def _move(self, step: int, offers: Offers, kept: Blocks) -> None:
        here, wanted = self._here, {block.id: arrays for block, arrays in kept}
        offers = {relay: [id for id in ids if id in wanted] for relay, ids in offers.items()}
        arriving = self._request(step, offers, wanted)
        self._serve(step, lambda id: size_of(here[id]), here.__getitem__)
        own = wanted.keys() & here.keys()
        for id in own:
            for array, source in zip(wanted[id], here[id], strict=True):
                array[...] = source  # NumPy skips this where they are the same memory.
        self.own += self._source(wanted, own)
        for transfer, _ in arriving:
            transfer.wait()
        self.peers += self._source(wanted, wanted.keys() - own)


def _even_groups(parameters: Iterable[ParameterInfo], count: int) -> list[set[str]]:
    groups, sizes = [set[str]() for _ in range(count)], [0] * count
    for info in sorted(parameters, key=lambda info: -info.copy_bytes):
        smallest = sizes.index(min(sizes))
        groups[smallest].add(info.name)
        sizes[smallest] += info.copy_bytes
    return groups
