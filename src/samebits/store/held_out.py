"""Which held-out data a run's steps had. No bit depends on it, so a restart may bring other."""

import msgspec
from msgspec import Struct
from msgspec.structs import replace

from samebits.config import Table
from samebits.errors import Damaged
from samebits.store.description import read_by_hash, write_by_hash
from samebits.store.entries import Checkpoint, Generation
from samebits.store.files import Store
from samebits.store.log import RunLog


class HeldOut(Struct, frozen=True):
    """`table` is a `[data]` table that names held-out files. With none, it is the rows, if any,
    that the training data holds out. `tables` and `sets` are the named sets and their fingerprints.

    It is the hosts' `own` if neither the run's start nor an amendment has that `fingerprint`.
    """

    fingerprint: str | None
    table: Table | None
    tables: Table
    sets: dict[str, str]
    own: bool = False

    @staticmethod
    def of(sources: Table) -> "HeldOut":
        table = sources.get("data", {})
        return HeldOut(
            sources.get("held_out"),
            table if isinstance(table.get("held_out"), list) else None,
            sources.get("held_out_tables", {}),
            sources.get("held_out_sets", {}),
        )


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


def held_out_at(log: RunLog, sources: Table, checkpoint: Checkpoint) -> HeldOut:
    """What was measured at a checkpoint's step, which had these `sources`."""
    entries = (record.entry for record in log.records(reversed(log.state.elections)))
    generations = (entry for entry in entries if isinstance(entry, Generation))
    own = next((each for each in generations if each.number == checkpoint.generation), None)
    return held_out_for(log.store, sources, own)


def held_out_for(store: Store, sources: Table, generation: Generation | None) -> HeldOut:
    """What the hosts of `generation` measure at steps with these `sources`."""
    recorded, brought = HeldOut.of(sources), held_out_in(store, generation)
    if brought is None:
        return recorded
    if brought.own or brought.fingerprint == recorded.fingerprint:
        return brought
    return replace(recorded, tables=brought.tables, sets=brought.sets)
