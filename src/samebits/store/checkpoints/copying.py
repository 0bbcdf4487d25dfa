"""Copies a run's files to another store. It never writes damage, nor replaces a sound file."""

from collections.abc import Callable, Sequence
from contextlib import suppress
from functools import partial
from pathlib import PurePosixPath

from blake3 import blake3

from samebits.errors import Damaged, Unavailable
from samebits.store.backends.files import Buffer, Store, in_threads, read_twice
from samebits.store.checkpoints.manifests import COPIED, Manifest, decode_manifest, manifest_name
from samebits.store.checkpoints.self_description import decode_description, description_name
from samebits.store.checkpoints.shards import Shard, check_bytes
from samebits.store.log.parts import Checkpoint

Check = Callable[[Store, bytes | None], object]  # raises `Damaged` unless those bytes are right

_MOST_BYTES = 1 << 40


def copy_file(source: Store, target: Store, name: str, check: Check) -> None:
    """Makes the target's file sound. Raises the source's `Damaged` if neither has it so."""
    with suppress(Damaged):
        read_checked(target, name, check)
        return
    write_checked(target, name, [read_checked(source, name, check)], check)


def write_checked(target: Store, name: str, parts: Sequence[Buffer], check: Check) -> None:
    for _ in range(2):
        target.create(name, parts)
        with suppress(Damaged):
            read_checked(target, name, check)
            return
        target.delete(name)
    raise Unavailable(f"{target.path(name)} doesn't hold what was just written to it. Try again.")


@read_twice
def read_checked(store: Store, name: str, check: Check) -> bytes:
    data = store.read(name, _MOST_BYTES)
    check(store, data)
    return data or b""


def check_named_by_hash(name: str, store: Store, data: bytes | None) -> None:
    """The `Check` of a spec, sources, a piece of starting weights, or a step's fed rows."""
    if data is None or not PurePosixPath(name).stem.endswith(blake3(data).hexdigest()):
        raise Damaged(f"{store.path(name)} is {'missing' if data is None else 'damaged'}.")


class CheckpointCopier:
    """Copies checkpoints with their chains, and looks at the files of each only once.

    `undescribed` says what is wrong with the `run.json` of those that can be loaded all the same.
    """

    def __init__(self, source: Store, target: Store) -> None:
        self._source, self._target = source, target
        self._problems: dict[Checkpoint, list[str]] = {}
        self._frozen: set[Shard] = set()
        self.undescribed: dict[Checkpoint, str] = {}

    def copy(self, checkpoint: Checkpoint) -> list[str]:
        """Copies all that it can. Names each file that a load from the target would still lack."""
        try:
            chain = self._manifest(checkpoint)[0].chain if checkpoint.is_increment else ()
        except Damaged as error:
            return [str(error)]
        for part in *chain, checkpoint:
            if part not in self._problems:
                self._problems[part] = self._copy_folder(part)
        return [problem for part in (*chain, checkpoint) for problem in self._problems[part]]

    def _copy_folder(self, checkpoint: Checkpoint) -> list[str]:
        """The mark goes first. The manifest goes last, if the target has all of its shards."""
        target, name = self._target, manifest_name(checkpoint)
        try:
            manifest, data = self._manifest(checkpoint)
        except Damaged as error:
            return [str(error)]
        if data is not None:
            target.create(f"{checkpoint.folder}/{COPIED}", [b"\n"])
        if problems := [each for each in in_threads(self._copy_shard, manifest.shards) if each]:
            return problems
        if manifest.run:
            check = partial(_check_description, manifest)
            if problem := self._problem_copying(description_name(manifest), check):
                self.undescribed[checkpoint] = problem
        if data is not None:
            target.ensure(name, data)
        return []

    def _manifest(self, checkpoint: Checkpoint) -> tuple[Manifest, bytes | None]:
        """The manifest, and its bytes unless the target has them."""
        name, check = manifest_name(checkpoint), partial(_check_manifest, checkpoint)
        with suppress(Damaged):
            data = read_checked(self._target, name, check)
            return decode_manifest(self._target, checkpoint, data), None
        data = read_checked(self._source, name, check)
        return decode_manifest(self._source, checkpoint, data), data

    def _copy_shard(self, shard: Shard) -> str | None:
        if shard in self._frozen:
            return None
        problem = self._problem_copying(shard.name, partial(check_bytes, shard))
        if shard.frozen and not problem:
            self._frozen.add(shard)
        return problem

    def _problem_copying(self, name: str, check: Check) -> str | None:
        try:
            copy_file(self._source, self._target, name, check)
        except Damaged as error:
            return str(error)
        return None


def _check_manifest(checkpoint: Checkpoint, store: Store, data: bytes | None) -> None:
    decode_manifest(store, checkpoint, data)


def _check_description(manifest: Manifest, store: Store, data: bytes | None) -> None:
    decode_description(store, manifest, data)
