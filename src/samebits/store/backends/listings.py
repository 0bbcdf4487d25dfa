"""What a bucket's listing says."""

from collections.abc import Sequence
from typing import TYPE_CHECKING, NamedTuple

if TYPE_CHECKING:
    from obstore import ObjectMeta


class Listed(NamedTuple):
    size: int
    changed_at: float
    etag: str | None

    def is_of(self, reply: "ObjectMeta") -> bool:
        """Whether a reply tells of this object. Some servers list no ETags."""
        return self.has_tag(reply["e_tag"]) and self.size == reply["size"]

    def has_tag(self, etag: str | None) -> bool:
        return not self.etag or bare_etag(self.etag) == bare_etag(etag)


class Listing(NamedTuple):
    """What is directly in a folder, by whole names."""

    files: dict[str, Listed]
    folders: Sequence[str]


def bare_etag(etag: str | None) -> str:
    return (etag or "").removeprefix("W/").strip('"')
