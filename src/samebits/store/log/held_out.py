"""Which held-out data a run's steps had. No bit depends on it, so a restart may bring other."""

from collections.abc import Iterator, Sequence
from contextlib import suppress
from itertools import chain, product
from pathlib import Path

import msgspec
from blake3 import blake3
from msgspec import UNSET, Struct, UnsetType
from msgspec.structs import replace

from samebits.config import Table
from samebits.data.chunks import fingerprint_of
from samebits.data.recorded import Move
from samebits.data.table import held_out_files
from samebits.errors import Damaged, Refused
from samebits.sources import Sources
from samebits.spec import vocab_of
from samebits.store.backends.files import Store
from samebits.store.checkpoints.manifests import read_manifest
from samebits.store.checkpoints.self_description import read_description
from samebits.store.log.description import read_by_hash, write_by_hash
from samebits.store.log.entries import Generation
from samebits.store.log.parts import Checkpoint
from samebits.store.log.run_log import RunLog
from samebits.userfiles import opened


class HeldOut(Struct, frozen=True):
    """`table` is a `[data]` table that names held-out files. With none, it is the rows, if any,
    that the training data holds out. `tables` and `sets` are the named sets and their fingerprints.

    It is the hosts' `own` if neither the run's start nor an amendment has that `fingerprint`. Its
    `text` is then a hash of its text files, which needs no tokenizer.

    Hosts whose script brought other sets leave all that as it was, for a later start with no
    config. `scripted` then has the fingerprints of their own sets, by the prefix of their metrics.
    """

    fingerprint: str | None
    table: Table | None
    tables: Table
    sets: dict[str, str]
    own: bool = False
    text: str | None = None
    scripted: dict[str, str] | UnsetType = UNSET

    @property
    def by_prefix(self) -> dict[str, str]:
        """Each set's fingerprint, by the prefix of its metrics."""
        named = {f"eval/{name}": each for name, each in self.sets.items()}
        return {"eval": self.fingerprint} | named if self.fingerprint else named

    @staticmethod
    def of(sources: Sources) -> "HeldOut":
        table = sources.data
        return HeldOut(
            sources.held_out,
            table if isinstance(table.get("held_out"), list) else None,
            sources.held_out_tables,
            sources.held_out_sets,
        )


def with_its_text(held_out: HeldOut) -> HeldOut:
    table = held_out.table or {}
    if not (held_out.own and table.get("kind") == "text"):
        return held_out
    hashes = []
    for path in filter(Path.is_file, map(Path, table["held_out"])):
        with opened(path) as file:
            hashes.append(blake3(file.read()).hexdigest())
    return replace(held_out, text=fingerprint_of(*hashes))


def with_held_out(store: Store, entry: Generation, held_out: HeldOut | None) -> Generation:
    """The entry of a generation whose hosts brought other held-out data than the run's start."""
    if held_out is None:
        return entry
    return replace(entry, held_out=write_by_hash(store, "sources", msgspec.json.encode(held_out)))


def held_out_in(store: Store, generation: Generation | None) -> HeldOut | None:
    if generation is None or generation.held_out is None:
        return None
    try:
        data = read_by_hash(store, "sources", generation.held_out, later=True)
        return msgspec.json.decode(data, type=HeldOut)
    except (msgspec.DecodeError, UnicodeDecodeError, RecursionError) as error:
        raise Damaged(f"The file in {store.path('sources')} is malformed: {error}.") from None


def held_out_at(log: RunLog, sources: Sources, checkpoint: Checkpoint) -> HeldOut:
    """What was measured at a checkpoint's step, which had these `sources`."""
    own = next((each for each in generations_of(log) if each.number == checkpoint.generation), None)
    held_out = held_out_for(log, sources, _described_generation(log.store, checkpoint) or own)
    amended = as_amended(log, held_out, sources) if held_out.own else held_out
    # Only what hosts brought has a fingerprint, by which a reader refuses changed files.
    return amended if amended is not held_out and _is_there(log, held_out) else held_out


def _described_generation(store: Store, checkpoint: Checkpoint) -> Generation | None:
    """The generation that saved it. A restored log may lack that, or have another of its number."""
    with suppress(Damaged):
        if description := read_description(store, read_manifest(store, checkpoint)):
            return description.state.current
    return None


def held_out_for(
    log: RunLog, sources: Sources, generation: Generation | None, search: bool = True
) -> HeldOut:
    """What the hosts of `generation` measure at steps with these `sources`.

    A `search` for files that have moved reads them.
    """
    recorded, brought = HeldOut.of(sources), held_out_in(log.store, generation)
    if brought and (brought.own or _are_one_set(brought, recorded)):
        return _as_it_can_be_read(log, brought, sources) if search else brought
    if brought:
        recorded = replace(recorded, tables=brought.tables, sets=brought.sets)
    if not search:
        return recorded
    if brought and brought.table:
        return as_moved(log, recorded, brought.fingerprint, brought.table["held_out"])
    return as_moved(log, recorded, None, ())


def _as_it_can_be_read(log: RunLog, brought: HeldOut, sources: Sources) -> HeldOut:
    """The form of the hosts' set that has its fingerprint.

    A text whose tokenizer was amended away and deleted has none. It takes the new tokenizer, and
    a new fingerprint if it is the same text.
    """
    amended = as_amended(log, brought, sources)
    found = _first_there(log, brought, [replace(amended, fingerprint=brought.fingerprint)])
    folder = Path((found.table or {}).get("tokenizer") or "")
    is_text = (found.table or {}).get("kind") == "text"
    if not (is_text and folder.is_absolute()) or folder.exists():
        return found
    is_unchanged = brought.text in (None, with_its_text(brought).text)
    return amended if is_unchanged else replace(amended, fingerprint=brought.fingerprint)


def _are_one_set(brought: HeldOut, recorded: HeldOut) -> bool:
    """Release 0.1.0 recorded only the paths of held-out files, and no fingerprint."""
    if recorded.fingerprint is None and recorded.table and brought.table:
        return bool(recorded.table["held_out"] == brought.table["held_out"])
    return brought.fingerprint == recorded.fingerprint


def as_amended(log: RunLog, own: HeldOut, sources: Sources) -> HeldOut:
    """The hosts' files, cut as at steps with these `sources` if they were cut as at others."""
    if not (table := own.table) or not (data := sources.data):
        return own
    others = [each.data for each in _sources_of_each_era(log)]

    def is_another_eras(key: str) -> bool:
        value = table.get(key)
        return value != data.get(key) and any(value == other.get(key) for other in others)

    keys = {"documents"} if is_another_eras("documents") else set()
    if table.get("kind") == "text" and is_another_eras("tokenizer"):
        keys |= {key for key in table | data if key.startswith(("tokenizer", "commits"))}
    if not keys:
        return own
    kept = {key: value for key, value in table.items() if key not in keys}
    amended = {key: value for key, value in data.items() if key in keys}
    return replace(own, fingerprint=None, table=kept | amended)


def as_moved(log: RunLog, recorded: HeldOut, named: str | None, files: Sequence[str]) -> HeldOut:
    """Hosts give the `files` of one set, whose fingerprint is `named`.

    Those that are `recorded` for other steps may have moved with them. They may also need the
    keys of the era that first had them, since an amendment of the training data doesn't read
    held-out files that the hosts had replaced.
    """
    if recorded.table is None:
        return recorded
    every = [(each.fingerprint, each.table) for each in _of_each_era(log) if each.table]
    brought = [table for key, table in every if files and key == named]
    moves = sorted({Move.of(min(table["held_out"]), min(files)) for table in brought})
    own = [table for key, table in every if key == recorded.fingerprint]
    guesses = []
    for move, table in product(moves, [recorded.table, *own]):
        keys = filter(table.get, ("held_out", "held_out_mask"))
        guesses.append(recorded.table | {key: list(map(move.applied, table[key])) for key in keys})
    if recorded.fingerprint:
        guesses += [table for table in own if _reading_keys(table) != _reading_keys(recorded.table)]
    return _first_there(log, recorded, [replace(recorded, table=table) for table in guesses])


def _reading_keys(table: Table) -> Table:
    """The keys of a `[data]` table that may decide how its held-out files are read."""
    return {key: table[key] for key in table.keys() - {"files", "mask", "sources"}}


def _first_there(log: RunLog, recorded: HeldOut, others: Sequence[HeldOut]) -> HeldOut:
    """The first form of one set that gives its fingerprint. With no `others`, nothing is read."""
    forms = [each for at, each in enumerate(others) if each not in (recorded, *others[:at])]
    if not forms:
        return recorded
    return next((each for each in (recorded, *forms) if _is_there(log, each)), recorded)


def held_out_fingerprints(log: RunLog) -> Iterator[str | None]:
    """The fingerprint of every held-out set on record. The log is read only as far as asked."""
    brought = filter(None, (held_out_in(log.store, each) for each in generations_of(log)))
    for each in chain(_of_each_era(log), brought):
        yield each.fingerprint
        yield from each.sets.values()


def _is_there(log: RunLog, held_out: HeldOut) -> bool:
    with suppress(Refused):
        found = held_out_files(held_out.table or {}, vocab_of(log.spec_after(())))
        return held_out.fingerprint in (found.seal(), None)
    return False


def _of_each_era(log: RunLog) -> Iterator[HeldOut]:
    return map(HeldOut.of, _sources_of_each_era(log))


def _sources_of_each_era(log: RunLog) -> Iterator[Sources]:
    amendments = log.state.all_amendments
    return (log.sources(amendments[:count]) for count in range(len(amendments) + 1))


def generations_of(log: RunLog) -> Iterator[Generation]:
    """The newest first."""
    entries = (record.entry for record in log.generations())
    return (entry for entry in entries if isinstance(entry, Generation))
