"""What the other hosts would have computed. It has the real sizes, and takes little memory."""

import math
import time
from collections.abc import Sequence
from functools import cache, lru_cache
from pathlib import Path

import numpy as np
from msgspec.structs import replace
from xxhash import xxh3_128

from samebits.fleet import coding, hashes, weight_coding
from samebits.fleet.host.memory import Memory
from samebits.fleet.host.state import State
from samebits.fleet.messages import TryId
from samebits.fleet.transfers import Frame, HandedShard, Part
from samebits.fleet.weight_coding import Rows
from samebits.interop.hf.tensors import downcast
from samebits.optim.optimizer import Decision, state_shapes
from samebits.optim.state_shards import StateShard, shards_of
from samebits.spec import Spec
from samebits.store.backends.files import Buffer, Store, as_bytes
from samebits.store.checkpoints.manifests import Manifest, manifest_name
from samebits.store.checkpoints.shards import BlockRange, Draft, Shard, cut
from samebits.store.checkpoints.sums import SumsRecorder
from samebits.store.hashed import MANIFEST_FORMAT, encode_hashed
from samebits.store.log.parts import Checkpoint
from samebits.system import pages
from samebits.zero.integer.coding import AT_ONCE

FIRST_BYTES, USUAL_BYTES, TOTAL_BYTES = 1.6, 0.6, 1.1  # for each value of a frame, and of a total
STORE_RATE = 100e6  # bytes a second, for each upload
Kind = tuple[tuple[int, ...], np.dtype]


def kind_of(shard: StateShard) -> Kind:
    return shard.shape, np.dtype(shard.info.copy_dtype)


class Weights:
    """All shards of a kind have the same rows, which take two values in turn and new quanta."""

    def __init__(self, largest: int) -> None:
        random = np.random.default_rng(0)
        self._drawn = 0.02 * random.standard_normal(1_000_003, np.float32)
        rounded = downcast(self._drawn, "bfloat16")
        moves = np.rint(1.5 * random.standard_normal(len(rounded))).astype(np.int16)
        moved = (rounded.view(np.int16) + moves).view(rounded.dtype)
        self._rounded = [np.resize(each, largest) for each in (rounded, moved)]
        self.hash = cache(lambda kind, step: self.rows(kind, step).hash())
        self.difference = lru_cache(16)(
            lambda kind, since, step: weight_coding.difference(
                self.rows(kind, since), self.rows(kind, step)
            )
        )

    def rows(self, kind: Kind, step: int) -> Rows:
        shape, dtype = kind
        if dtype == np.float32:
            weights = np.resize(self._drawn + (len(shape) == 1), shape)
        else:
            weights = self._rounded[step % 2][: math.prod(shape)].view(dtype).reshape(shape)
        return Rows(weights, np.full(shape[0], step, np.float32))


def sums(shape: tuple[int, ...], value_bytes: float) -> np.ndarray:
    """Their code has about so many bytes for each."""
    spread = 2 ** (8 * value_bytes - 2.3)
    return np.rint(spread * np.random.default_rng(0).standard_normal(shape)).astype(np.int32)


@cache
def _coded(shape: tuple[int, ...], value_bytes: float) -> tuple[np.ndarray, Part, bytes]:
    values = sums(shape, value_bytes)
    return values, *coding.encode(values, 0)


def frame_code(shard: StateShard, value_bytes: float) -> tuple[tuple[Part, ...], list, bytes]:
    """A frame's parts, their codes, and its checksum."""
    rows = max(1, AT_ONCE // math.prod(shard.shape[1:]))
    parts, codes, hasher = [], [], xxh3_128()
    for start in range(shard.rows.start, shard.rows.stop, rows):
        stop = min(start + rows, shard.rows.stop)
        values, part, code = _coded((stop - start, *shard.shape[1:]), value_bytes)
        parts.append(replace(part, start=start, stop=stop, sum=hashes.of_sums(values, start)))
        codes.append(code)
        hasher.update(code)
    return tuple(parts), codes, hasher.digest()


class _Untouched(Memory):
    """Pages that are only read take no memory."""

    def empty(self, nbytes: int) -> np.ndarray:
        return pages.zeros(nbytes)


def zero_state(spec: Spec, shard: StateShard, step: int) -> State:
    return State(spec, shard, step, _Untouched(0))


def state_bytes(spec: Spec, shard: StateShard) -> int:
    return 4 * sum(map(math.prod, state_shapes(spec, shard.info, shard.shape[0])))


def handed(spec: Spec, shard: StateShard, step: int) -> tuple[HandedShard, list[bytes]]:
    """A state of zeros, and totals that are of no open try."""
    digest = zero_state(spec, shard, step).seal().hashes.digest
    parts, codes, checksum = frame_code(shard, TOTAL_BYTES)
    total = Frame(TryId(0, b""), shard.number, (), 0, parts, checksum)
    return HandedShard(((step, hashes.of_state(digest)),), (total, total)), 2 * codes


class Sink(Store):
    """It reads as any store does, but drops what it is given, at the pace of a bucket."""

    def create(self, name: str, parts: Sequence[Buffer], private: bool = False) -> bool:
        time.sleep(sum(len(as_bytes(part)) for part in parts) / STORE_RATE)
        return True

    def replace(self, name: str, data: bytes) -> None:
        self.create(name, [data])

    def with_patience(self, patience: float) -> Store:
        return self


class SparseStore(Store):
    """Pages of zeros take no room on its disk."""

    def create(self, name: str, parts: Sequence[Buffer], private: bool = False) -> bool:
        data, path = np.frombuffer(b"".join(map(as_bytes, parts)), np.uint8), Path(self.path(name))
        path.parent.mkdir(parents=True, exist_ok=True)
        starts = np.arange(0, len(data), 4096)
        with path.open("wb") as file:
            for start in starts[np.maximum.reduceat(data, starts) > 0]:
                file.seek(start)
                file.write(data[start : start + 4096])
            file.truncate(len(data))
        return True


def write_chain(
    store: Store, spec: Spec, shards: Sequence[StateShard], decision: Decision
) -> tuple[Checkpoint, Checkpoint]:
    """A full save of step 0 and an increment of step 1, with files for only these shards."""
    states, increments = [], []
    for shard in shards:
        arrays = shard.by_block(zero_state(spec, shard, 0).arrays)
        for part, blocks in enumerate(cut([(x.id, each) for x, each in arrays.items()])):
            states.append(Draft(blocks).write_by_checksum(store, 0, 1, shard.number, part, False))
        recorder = SumsRecorder(spec, describes=shard is shards[0])
        row = sums(shard.shape[1:], TOTAL_BYTES)
        recorder.add_sums(shard.blocks, np.broadcast_to(row, shard.shape).view(_Contiguous))
        recorder.add_decision(decision)
        for part, blocks in enumerate(cut(recorder.take())):
            increments.append(
                Draft(blocks).write_by_checksum(store, 1, 1, shard.number, part, True)
            )
    for shard in shards_of(spec):
        if shard.number not in [each.number for each in shards]:
            blocks = (BlockRange(shard.blocks[0].id, len(shard.blocks), 0),)
            states.append(Shard(0, 1, shard.number, 0, "0" * 32, blocks))
    base = _write(store, Manifest(spec.hash, 0, 1, "", tuple(states), interim=True))
    return base, _write(store, Manifest(spec.hash, 1, 1, "", tuple(increments), chain=(base,)))


def _write(store: Store, manifest: Manifest) -> Checkpoint:
    data, hash = encode_hashed(manifest, MANIFEST_FORMAT)
    store.create(manifest_name(checkpoint := manifest.checkpoint(hash)), [data])
    return checkpoint


class _Contiguous(np.ndarray):
    """A broadcast array, whose rows are copied as they are read."""

    def __getitem__(self, rows: object) -> np.ndarray:
        return np.array(super().__getitem__(rows), order="C")
