"""An increment's files: its steps' coded integer sums, and what each step's totals decided.

They are shards. A block of one is a run of a parameter's blocks, under the id of the first, and
holds one code for each step. Two more blocks hold the decisions and the spec that they had.
"""

import math
import zlib
from bisect import bisect_right
from collections.abc import Mapping, Sequence
from itertools import accumulate
from typing import NamedTuple

import msgspec
import numpy as np
from blake3 import blake3
from msgspec import Struct

from samebits.arithmetic import _native
from samebits.arithmetic.floats import Array
from samebits.errors import Damaged
from samebits.graph.blocks import BLOCK_ELEMENTS, Block
from samebits.optim import quanta
from samebits.optim.optimizer import Decision, Floats
from samebits.optim.state_shards import shards_of
from samebits.spec import Spec
from samebits.store.backends.files import Store
from samebits.store.checkpoints.manifests import Manifest
from samebits.store.checkpoints.shards import BlockReader, Blocks, batches
from samebits.system import pages

DECISIONS, SPEC = 2**40, 2**40 + 1  # the ids of those two blocks
# A reader in another layout takes whole runs, and a manifest has a line for each. So a run is about
# this part of the model, within so many blocks.
RUN_SHARE, MOST_RUN_BLOCKS = 1 / 512, 64
SHARED_INCREMENT_BYTES = 16 << 20  # over all ranks, after which no further step joins an increment
CODE_SLACK = bytes(48)  # as in job.h: the decoder reads past the last byte that it needs


def most_code_bytes(values: int) -> int:
    return 5 * (values + 256) + len(CODE_SLACK)


class _Decisions(Struct, frozen=True):
    """`spec` is the hash of the spec's bytes, so a reader that has that spec needs no copy."""

    spec: str
    steps: list[Decision]


def _hash_of(spec: Spec) -> str:
    """A hash of the spec that, unlike `Spec.hash`, changes with an amendment."""
    return blake3(spec.encode()).hexdigest()


def _run_blocks(spec: Spec) -> int:
    return min(max(int(RUN_SHARE * spec.graph.trained_values / BLOCK_ELEMENTS), 1), MOST_RUN_BLOCKS)


def blocks_by_shard(spec: Spec) -> dict[int, str]:
    """The blocks of an increment whose sums were recorded shard by shard, and what each holds."""
    found = {DECISIONS: "its decisions", SPEC: "their spec"}
    run = _run_blocks(spec)
    for shard in shards_of(spec):
        for block in map(shard.blocks.__getitem__, range(0, len(shard.blocks), run)):
            if shard.uses:
                found[block.id] = f"the sums of {block.parameter} from row {block.start} on"
    return found


class SumsRecorder:
    """Collects one owner's sums until they are saved. One owner of a job also `describes` them."""

    def __init__(self, spec: Spec, describes: bool) -> None:
        self._describes = describes
        self.run_blocks = _run_blocks(spec)
        self._spec_hash = _hash_of(spec) if describes else ""
        self._spec = zlib.compress(spec.encode()) if describes else b""
        self._room = np.empty(0, np.uint8)
        self._codes: dict[int, list[bytes]] = {}
        self._decisions: list[Decision] = []
        self.nbytes = 0

    def add_sums(self, blocks: Sequence[Block], sums: Array) -> None:
        """`sums` are the whole batch's, for these consecutive blocks of one parameter."""
        first = blocks[0].start
        for at in range(0, len(blocks), self.run_blocks):
            run = blocks[at : at + self.run_blocks]
            values = sums[run[0].start - first : run[-1].stop - first].reshape(-1)
            if len(self._room) < most_code_bytes(len(values)):
                self._room = np.empty(most_code_bytes(len(values)), np.uint8)
            size = _native.encode_integers(values, self._room)
            self._codes.setdefault(run[0].id, []).append(self._room[:size].tobytes())
            self.nbytes += size

    def drop_sums(self) -> None:
        """Forgets the last step's, which is computed again."""
        self.nbytes -= sum(len(codes.pop()) for codes in self._codes.values())

    def add_decision(self, decision: Decision) -> None:
        if self._describes:
            self._decisions.append(decision)

    def take(self) -> Blocks:
        """The blocks of all steps since the last call."""
        blocks = sorted(self._codes.items())
        if self._describes:
            decisions = msgspec.msgpack.encode(_Decisions(self._spec_hash, self._decisions))
            blocks += [(DECISIONS, [zlib.compress(decisions, 1)]), (SPEC, [self._spec])]
        self._codes, self._decisions, self.nbytes = {}, [], 0
        return blocks


class CodedRun:
    """The codes of some `rows` of a parameter, of which each call decodes the next step's."""

    def __init__(self, rows: range, code: memoryview, where: str) -> None:
        self.rows, self._code, self._where = rows, code, where

    def next_sums(self, row_shape: Sequence[int]) -> Array:
        sums = np.zeros(len(self.rows) * math.prod(row_shape), np.int32)
        try:
            self._code = self._code[_native.add_integers(sums, self._code) :]
        except ValueError as error:
            raise Damaged(f"{self._where} has sums that don't fit the model: {error}.") from None
        return sums.reshape(len(self.rows), *row_shape)


class CodedRows(NamedTuple):
    """The `runs` that cover consecutive rows of a parameter, from `start` on."""

    parameter: str
    start: int
    runs: list[CodedRun]

    def write_next(self, gradient: Floats, state: Sequence[Floats], decision: Decision) -> None:
        """Writes the next step's gradient. `state` has these rows as they are before that step."""
        if not self.runs:  # The loss doesn't depend on the parameter.
            gradient.fill(0)
        sizes = decision.attempt.quanta(self.parameter, state[-1][:, 0])
        for run in self.runs:
            sums = run.next_sums(gradient.shape[1:])
            first = max(run.rows.start, self.start)
            stop = min(run.rows.stop, self.start + len(gradient))
            ours = slice(first - self.start, stop - self.start)
            theirs = slice(first - run.rows.start, stop - run.rows.start)
            quanta.gradient(gradient[ours], sums[theirs], sizes[ours])


class LoggedSteps:
    """The steps of one increment: their `decisions`, their `spec`, and any rows of their sums.

    `spec` is any of the run's, and `blocks` are its graph's. A reader of one tensor after another
    should give a `window`: so many bytes are then read at once, and kept for the next call.
    """

    def __init__(
        self,
        store: Store,
        spec: Spec,
        blocks: Mapping[str, Sequence[Block]],
        manifest: Manifest,
        window: int = 0,
        checks_headers: bool = True,
    ) -> None:
        self.manifest = manifest
        self._blocks = blocks
        self._where = f"The checkpoint {store.path(manifest.folder)}"
        self._reader = BlockReader(store, manifest.shards, checks_headers)
        self._sizes = self._reader.sizes()
        self._starts = sorted(self._sizes)
        if self._starts[-2:] != [DECISIONS, SPEC]:
            raise Damaged(f"{self._where} lacks its decisions or their spec.")
        self._kept: dict[int, memoryview] = {}
        runs = self._starts[:-2] if window else []
        windows = (runs[each] for each in batches([self._sizes[id] for id in runs], window))
        self._window_of = {id: ids for ids in windows for id in ids}
        try:
            logged = msgspec.msgpack.decode(self._unpacked(DECISIONS), type=_Decisions)
            is_same = logged.spec == _hash_of(spec)
            self.spec = spec if is_same else Spec.decode(self._unpacked(SPEC))
        except (msgspec.DecodeError, zlib.error) as error:
            raise Damaged(f"{self._where} has malformed decisions: {error}.") from None
        self.decisions = logged.steps
        due = range(manifest.chain[-1].step + 1, manifest.step + 1)
        if len(self.decisions) != len(due) or [each.step for each in self.decisions] != [*due]:
            raise Damaged(f"{self._where} doesn't hold steps {due.start} to {due.stop - 1}.")

    def check_spec(self) -> None:
        """Reads the spec's copy even if it isn't needed, so that some reader sees each byte."""
        self._read([SPEC])

    def read(self, pieces: Sequence[Sequence[Block]]) -> list[CodedRows]:
        """The sums of each piece, which is consecutive blocks of one trainable parameter."""
        runs = [self._runs_over(piece) for piece in pieces]
        codes = self._with_windows([id for each in runs for id in each])
        return [
            CodedRows(
                piece[0].parameter,
                piece[0].start,
                [CodedRun(rows, codes[id], self._where) for id, rows in each.items()],
            )
            for piece, each in zip(pieces, runs, strict=True)
        ]

    def _runs_over(self, piece: Sequence[Block]) -> dict[int, range]:
        """The rows of each run of blocks that overlaps `piece`, by the id of its first block.

        A run ends where the next begins, or else with its parameter.
        """
        whole, starts = self._blocks[piece[0].parameter], self._starts
        first = whole[0].id
        runs = {}
        for at in range(bisect_right(starts, piece[0].id) - 1, bisect_right(starts, piece[-1].id)):
            if at >= 0 and starts[at] >= first:
                last = min(starts[at + 1] - 1, whole[-1].id)
                runs[starts[at]] = range(whole[starts[at] - first].start, whole[last - first].stop)
        return runs

    def _with_windows(self, ids: Sequence[int]) -> dict[int, memoryview]:
        """Reads the whole windows of these blocks, and keeps the last."""
        kept = self._kept
        if not (ids and self._window_of):
            return self._read(ids)
        lacking = {other for id in ids if id not in kept for other in self._window_of[id]}
        codes = kept | self._read(sorted(lacking)) if lacking else kept
        if lacking:  # as copies, so that the rest's memory is freed
            self._kept = {id: memoryview(bytes(codes[id])) for id in self._window_of[max(ids)]}
        return codes

    def _unpacked(self, id: int) -> bytes:
        return zlib.decompress(self._read([id])[id][: self._sizes[id]])

    def _read(self, ids: Sequence[int]) -> dict[int, memoryview]:
        """Each block's bytes, and the slack that a decoder needs.

        They get pages of their own, since the allocator would keep so many small arrays' memory.
        """
        ends = list(accumulate((self._sizes[id] + len(CODE_SLACK) for id in ids), initial=0))
        memory = pages.zeros(ends[-1]).data
        codes = {id: memory[ends[at] : ends[at + 1]] for at, id in enumerate(ids)}
        wanted = {id: [code[: self._sizes[id]]] for id, code in codes.items()}
        self._reader.read_into(wanted)
        return codes
