"""The two files that describe a run, its spec and its sources. Each is named by its hash."""

import shlex
from collections.abc import Sequence
from typing import Any

import msgspec
from blake3 import blake3
from msgspec.structs import replace

from samebits.config import Table, dotted, override
from samebits.data.text.tokenizer import BYTES
from samebits.errors import Damaged, Refused
from samebits.models.arrays import kept_in_the_run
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


def describe(store: Store, spec: Spec, sources: dict[str, Any]) -> tuple[str, str]:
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


def read_sources(store: Store, start: Start | Amended) -> dict[str, Any]:
    if start.sources is None:
        return {}
    encoded = read_by_hash(store, "sources", start.sources, later=isinstance(start, Amended))
    try:
        sources = msgspec.json.decode(encoded, type=dict)
    except (msgspec.DecodeError, UnicodeDecodeError, RecursionError) as error:
        raise Damaged(f"The file in {store.path('sources')} is malformed: {error}.") from None
    data = sources.get("data")
    if isinstance(data, dict) and data.get("tokenizer", BYTES) != BYTES:
        data.setdefault("tokenizer_rules", 1)  # They were first recorded when there were two.
    if isinstance(data, dict) and isinstance(data.get("sources"), dict):
        _mend_dotted_names(data["sources"])
    model = sources.get("model")
    if not isinstance(model, dict) or "pretrained" not in model or kept_in_the_run(sources):
        return sources
    if "edition" not in sources or (isinstance(start, Start) and start.parent):
        # In release 0.1.0 a replaced layer took the published values, and a fork inherits them.
        model.setdefault("fresh", [])
    if "edition" not in sources:
        # Such a run compared only the start of a tied output layer, and began without the rest.
        model["ignore"] = [*model.get("ignore", ()), "lm_head.weight"]
    return sources


def _mend_dotted_names(tables: Table) -> None:
    """Release 0.3.0 recorded an amended weight of the source `a.b` under `b` in a source `a`."""
    split: Table = {}
    for name, own in list(tables.items()):
        inner = [key for key in own if isinstance(own[key], dict)] if isinstance(own, dict) else []
        split |= dotted({f"{name}.{key}": own.pop(key) for key in inner})
        if inner and not own:
            del tables[name]
    override(tables, split)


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
