"""How one host takes part in the fleet's step. It decides that host's speed, and no bits."""

from msgspec import Struct


class Shape(Struct, frozen=True, omit_defaults=True):
    """A host has so many `replicas`, each of `tp` compute ranks with so many `threads`.

    They share one or two working `copies`. `recompute` is as in `runtime.recomputed_blocks`.
    Frames wait in `spool_bytes` of memory, and beyond that on the disk. An owner's states and
    totals have `owner_bytes`, and beyond that are files. With `state_in_a_file`, most of them are.
    """

    tp: int = 1
    replicas: int = 1
    threads: int = 1
    copies: int = 2
    recompute: float = 0.0
    spool_bytes: int = 1 << 30
    state_in_a_file: bool = False
    owner_bytes: int = 1 << 40
    isa: str | None = None

    @property
    def ranks(self) -> int:
        return self.tp * self.replicas
