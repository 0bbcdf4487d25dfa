"""The two files that describe a run, its spec and its sources. Each is named by its hash."""

import shlex
from collections.abc import Sequence

import msgspec
from blake3 import blake3
from msgspec.structs import replace

from samebits.compat.old_sources import bring_up_to_date
from samebits.errors import Damaged, Refused
from samebits.sources import Sources
from samebits.spec import Place, Spec
from samebits.store.backends.files import MAX_DOCUMENT_BYTES, Store, read_twice
from samebits.store.log.enclosures import enclosed
from samebits.store.log.entries import Amended, Start


def write_by_hash(store: Store, folder: str, data: bytes) -> str:
    if len(data) > MAX_DOCUMENT_BYTES:
        raise Refused(f"A file in {folder} would have {len(data):,} bytes. The limit is 64 MiB.")
    hash = blake3(data).hexdigest()
    store.ensure(f"{folder}/{hash}.json", data)
    return hash


def describe(store: Store, spec: Spec, sources: Sources) -> tuple[str, str]:
    """Stores the files that an amendment names, and returns their hashes.

    The spec has no place in the data, since an earlier amendment's step may still be open. Release
    0.3.0 stored one, and a run of that release gets a lost file back from a new run.
    """
    if spec != unplaced(spec):
        write_by_hash(store, "specs", spec.encode())
    spec_hash = write_by_hash(store, "specs", unplaced(spec).encode())
    return spec_hash, write_by_hash(store, "sources", msgspec.json.encode(sources))


def unplaced(spec: Spec) -> Spec:
    return replace(spec, start=Place())


def read_spec(store: Store, start: Start | Amended) -> bytes:
    return read_by_hash(store, "specs", start.spec, later=isinstance(start, Amended))


def specs_of(store: Store, start: Start, amendments: Sequence[Amended]) -> list[Spec]:
    """The first spec, and that of each amendment, which is placed in the data as a fork is."""
    specs = [Spec.decode(read_spec(store, start))]
    afters = [amendment.after or 0 for amendment in amendments]
    for amendment, after in zip(amendments, afters, strict=True):
        # Earlier ones at its step have no steps, though release 0.3.0 placed it after them.
        before = specs[-1] if amendment.kept is None else specs[afters.index(after)]
        placed = Spec.decode(read_spec(store, amendment)).after(before, after)
        specs.append(replace(placed, amends=start.spec))
    return specs


def spec_after(store: Store, start: Start, amendments: Sequence[Amended]) -> Spec:
    return specs_of(store, start, amendments)[-1]


def read_sources(store: Store, start: Start | Amended) -> Sources:
    if start.sources is None:
        return Sources()
    encoded = read_by_hash(store, "sources", start.sources, later=isinstance(start, Amended))
    try:
        sources = msgspec.json.decode(encoded, type=Sources)
    except (msgspec.DecodeError, UnicodeDecodeError, RecursionError) as error:
        raise Damaged(f"The file in {store.path('sources')} is malformed: {error}.") from None
    bring_up_to_date(sources, of_a_fork=isinstance(start, Start) and bool(start.parent))
    return sources


@read_twice
def read_by_hash(store: Store, folder: str, hash: str, later: bool = False) -> bytes:
    """Reads the file in `folder` that has this hash, and checks it.

    A file that came `later` than the run's start may be missing from a backup.
    """
    name = f"{folder}/{hash}.json"
    try:
        data = store.read(name)
    except Damaged as error:
        raise type(error)(f"{error} Copy that file from a backup.") from None
    if data is None and later:
        data = enclosed(store, name)
    if data is not None and blake3(data).hexdigest() == hash:
        return data
    raise Damaged(
        f"{store.path(name)} is {'missing' if data is None else 'damaged'}. Copy that file from a "
        f"backup, or run `samebits recover {shlex.quote(store.url)}`, which takes it from any "
        "checkpoint of release 0.5.0 or later. With neither, make the same run or fork again, give "
        "it the same amendments at the same steps, each with the release that did it then, and "
        f"copy all that its {folder} folder holds."
    )
