"""Finds the keys of a resolved `[data]` table that nothing reads, for new data to refuse them."""

from collections.abc import Iterator

from samebits.config import Table
from samebits.data import document_starts, hub
from samebits.data.table import tokenizes
from samebits.data.table_kinds import KINDS
from samebits.data.text.tokenizer import BYTES
from samebits.errors import Refused
from samebits.sources import Sources


def require_keys_read(sources: Sources, earlier: Sources) -> None:
    """A value that the `earlier` sources of the run have too is left alone."""
    table = sources.data
    for key, cause in _idle(table, sources) if table else ():
        if table.get(key) != earlier.data.get(key) and _is_set(table.get(key)):
            raise Refused(f"data.{key} has no effect, since {cause}. Leave it out.")


def _is_set(value: object) -> bool:
    return value is not None and value is not False and value != {}


def _idle(table: Table, sources: Sources) -> Iterator[tuple[str, str]]:
    named = list(sources.held_out_tables.values())
    own = list(table.get("sources", {}).values())
    has_files = isinstance(table.get("held_out"), list)
    for key in ("dtype", "documents", "held_out") if own and not has_files else ():
        takers = [each for each in own if key in KINDS[each["kind"]].__struct_fields__]
        values = [each.get(key, table.get(key)) for each in takers] + [x.get(key) for x in named]
        if repr(table.get(key)) not in map(repr, values) and (key != "held_out" or table.get(key)):
            yield key, "every source has its own value, or is of a kind without that key"
    if not has_files:
        yield "held_out_mask", "data.held_out names no files"
    if not (named or any(each.get("held_out") for each in (table, *own))):
        yield "allow_overlap", "nothing is held out"
    if not any(map(document_starts.cuts_at_a_token, (table, *named))):
        yield document_starts.KEY, "data.documents names no token"
    name, revision = table.get("tokenizer"), table.get("tokenizer_revision")
    if name is None and not any(map(tokenizes, (table, *named))):
        yield "tokenizer_rules", "the data has no tokenizer"
    if name in (None, BYTES):
        for key in "tokenizer_revision", "tokenizer_built", "commits":
            yield key, "data.tokenizer names none on the hub"
    elif hub.is_local(name, revision) and revision != sources.model.get("revision"):
        yield "tokenizer_revision", f"the tokenizer is in the folder {name}"
