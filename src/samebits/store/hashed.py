"""JSON documents that begin with the hash of their own remaining bytes.

Every store format writes its documents this way, so a release can always tell a format that it
doesn't know from damage.
"""

from contextlib import suppress
from typing import TypeVar

import msgspec
from blake3 import blake3

from samebits.compat import old_entries
from samebits.errors import Damaged, Refused

# Log entries have the latest format. Every writer reads the last entry before it changes anything,
# so raising this number stops the earlier releases, which would misread what a run keeps.
FORMAT = 7
CHECKPOINT_FORMAT = 4  # of shards, descriptions and other manifests
# Of a manifest that describes its run, or has shards with checksums in their names. Earlier
# releases would drop keys of that description, and take an increment's decisions for damage.
MANIFEST_FORMAT = 6
_OPENING_BYTES = len('{"hash":"",') + 64

Document = TypeVar("Document", bound=msgspec.Struct)


class _Version(msgspec.Struct):
    format: int


def encode_hashed(document: msgspec.Struct, format: int = FORMAT) -> tuple[bytes, str]:
    """The document's bytes and hash."""
    rest = b'"format":%d,%s\n' % (format, msgspec.json.encode(document)[1:])
    hash = blake3(rest).hexdigest()
    return _opening(hash) + rest, hash


def decode_hashed(data: bytes | None, kind: type[Document], path: str) -> tuple[Document, str]:
    """The document in the file at `path`, whose bytes are `data`, and its hash."""
    if data is None:
        raise Damaged(f"{path} is missing.")
    hash = blake3(data[_OPENING_BYTES:]).hexdigest()
    if data[:_OPENING_BYTES] != _opening(hash):
        raise Damaged(f"{path} is damaged: its bytes don't match its hash.")
    try:
        found = msgspec.json.decode(data, type=_Version).format
        if not 1 <= found <= FORMAT:
            raise Refused(
                f"{path} has store format {found}, and this release of samebits reads only "
                f"formats 1 to {FORMAT}. Upgrade samebits."
            )
        if found <= old_entries.LAST_FORMAT:
            data = old_entries.with_new_type(data)
        return msgspec.json.decode(data, type=kind), hash
    except (msgspec.DecodeError, UnicodeDecodeError, RecursionError) as error:
        raise Damaged(f"{path} is malformed: {error}.") from None


def bears_its_hash(data: bytes) -> bool:
    return data[:_OPENING_BYTES] == _opening(blake3(data[_OPENING_BYTES:]).hexdigest())


def format_of(data: bytes) -> int | None:
    with suppress(msgspec.DecodeError, UnicodeDecodeError):
        return msgspec.json.decode(data, type=_Version).format
    return None


def _opening(hash: str) -> bytes:
    return b'{"hash":"%s",' % hash.encode()
