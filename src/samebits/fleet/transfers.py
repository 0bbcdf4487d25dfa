"""What the hosts of a fleet ask of each other, and the answers. Bytes follow each as its payload.

Any request may be repeated, and nothing that an answer brings is used before its hash is checked.
"""

from typing import NamedTuple

from msgspec import Struct

from samebits.fleet.messages import Serial, TryId


class Term(NamedTuple):
    """One leaf's gradient from one of the graph's uses of a parameter."""

    leaf: int
    use: int


class Part(Struct, frozen=True, array_like=True):
    """`size` bytes of code for a parameter's rows from `start` to `stop`.

    If it has only some of them, `touched` has a bit for each row, the lowest first. `sum` is
    `hashes.of_sums` of the values.
    """

    start: int
    stop: int
    size: int
    touched: bytes = b""
    sum: int = 0


class Frame(Struct, frozen=True, tag=True):
    """A shard's sum of exactly these `terms`. An owner adds it whole, if it has none of them yet.

    The payload has the codes of its `parts`, and rows that none of them has are zero. `checksum`
    was taken when those were made. `flags` are those of `optim.quanta`.
    """

    id: TryId
    shard: int
    terms: tuple[Term, ...]
    flags: int
    parts: tuple[Part, ...]
    checksum: bytes


class Deliver(Struct, frozen=True, tag=True):
    """`Done` means that the owner of that tenure will never need this frame again.

    The answer is `Lacking` if its total has some of the terms, so that the frame will never fit.
    """

    tenure: Serial
    frame: Frame


class GivingUp(Struct, frozen=True, tag=True):
    """The sender of a delivered frame with that `term` may not keep it until its commit."""

    id: TryId
    shard: int
    term: Term


class Offer(Struct, frozen=True, tag=True):
    """Which of these terms does a new owner lack? It may have got the last one's total."""

    tenure: Serial
    id: TryId
    shard: int
    terms: tuple[Term, ...]


class FetchWeights(Struct, frozen=True, tag=True):
    """What `step` reads of a shard. The asker has what step `since` read, unless that is None.

    Step 2's quanta change with a commit that only one of the two may have heard of. So a host that
    hasn't rows with that `hash` answers `Later`. `Done` means that an early difference has them.
    """

    shard: int
    step: int
    since: int | None = None
    hash: bytes = b""


class EarlyDifference(Struct, frozen=True, tag=True):
    """Of a prepared shard. The payload leads from the `old` hash to the `new` one.

    The host that gets it is to `pass_on` to those others.
    """

    shard: int
    old: bytes
    new: bytes
    pass_on: tuple[str, ...] = ()


class HasSent(Struct, frozen=True, tag=True):
    """This owner has sent the differences of that `step`, so it can pass on those of others."""

    step: int


class FetchShard(Struct, frozen=True, tag=True):
    """From the heir of that tenure to its donor, for which `Done` means that it has nothing."""

    shard: int
    tenure: Serial


class FetchState(Struct, frozen=True, tag=True):
    """Some bytes of a handed state. They come with `Done`, unless the donor has dropped it."""

    shard: int
    step: int
    start: int
    stop: int


class Done(Struct, frozen=True, tag=True):
    pass


class Later(Struct, frozen=True, tag=True):
    """The host can't answer that now. One of the two may have an old table."""


class Lacking(Struct, frozen=True, tag=True):
    terms: tuple[Term, ...]


class Weights(Struct, frozen=True, tag=True):
    """The payload is `weight_coding`'s: whole, or the difference from what step `since` read."""

    since: int | None


class HandedShard(Struct, frozen=True, tag=True):
    """The payload has each of the `totals`, coded as a frame. The heir then fetches the `states`.

    A state is named by its step and its `hashes.of_state`. Earlier ones are those of full saves.
    """

    states: tuple[tuple[int, bytes], ...]
    totals: tuple[Frame, ...]


OfAShard = Deliver | GivingUp | Offer | FetchWeights | EarlyDifference | FetchShard | FetchState
Request = OfAShard | HasSent
Answer = Done | Later | Lacking | Weights | HandedShard
