"""Up to log format 5, every remark was a `retired` entry that retired nothing.

Each had only the keys of one of today's entries, under the same names. So a new type is all that it
takes to read one.
"""

import msgspec
from msgspec import Raw

LAST_FORMAT = 5
_TYPES = {  # by the first of these keys that is set
    "checkpoints": "retired",
    "pinned": "pinned",
    "readmitted": "readmitted",
    "swept": "swept",
    "failed": "self_test_failed",
    "agreed": "redone",
    "disputed": "redone",
    "rechecked": "redone",
    "rechecks": "unproven",
}


def with_new_type(data: bytes) -> bytes:
    """A document of those formats, with today's type for its `entry`, or for its `record`'s."""
    if b'"retired"' not in data:
        return data
    document = msgspec.json.decode(data, type=dict[str, Raw])
    if "record" in document:
        document["record"] = Raw(with_new_type(bytes(document["record"])))
    elif "entry" in document:
        entry = msgspec.json.decode(document["entry"], type=dict[str, object])
        if entry.get("type") == "retired":
            document["entry"] = Raw(msgspec.json.encode(entry | {"type": _type_of(entry)}))
    return msgspec.json.encode(document)


def _type_of(entry: dict[str, object]) -> str:
    if "lost_rows" in entry:  # An empty list says that none is lost any more.
        return "rows_lost"
    is_set = (name for key, name in _TYPES.items() if entry.get(key) not in (None, []))
    return next(is_set, "retired")
