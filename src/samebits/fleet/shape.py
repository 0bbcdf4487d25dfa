"""How one host takes part in the fleet's step. It decides that host's speed, and no bits."""

from msgspec import Struct

from samebits.runtime.padding import MOST_SHORTENED

MOST_DISK_BYTES = 20 * 10**9


class Shape(Struct, frozen=True, omit_defaults=True):
    """A host has so many `replicas`, each of `tp` compute ranks with so many `threads`.

    They share one or two working `copies`. `recompute` is as in `runtime.recomputed_blocks`.
    A rank makes up to so many `shortened` programs, for rows with padding. A replica that
    `has_sum` can add up a parcel of several leaves before it codes them.

    Three things have so many bytes of memory, and beyond that use the disk: frames that wait in
    the spool, an owner's states and totals, and the results of attention that would be recomputed.
    The first two share `disk_bytes` with the weights' differences. States and totals have room
    for a `capacity` of so many values, or with None for all shards.
    """

    tp: int = 1
    replicas: int = 1
    threads: int = 1
    copies: int = 2
    recompute: float = 0.0
    spool_bytes: int = 1 << 30
    owner_bytes: int = 1 << 40
    attention_bytes: int = 0
    disk_bytes: int = MOST_DISK_BYTES
    attention_disk_bytes: int = 0
    shortened: int = MOST_SHORTENED
    isa: str | None = None
    capacity: int | None = None
    has_sum: bool = False

    @property
    def ranks(self) -> int:
        return self.tp * self.replicas
