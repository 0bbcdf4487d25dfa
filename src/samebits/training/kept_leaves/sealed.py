"""One host's sums of one step, as they wait for a later generation."""

from collections.abc import Sequence

import msgspec
from xxhash import xxh3_64_intdigest

from samebits.store.backends.files import in_threads
from samebits.system.tape import Tape
from samebits.training.kept_leaves.offers import Offer
from samebits.zero.integer import parcels


class SealedSums:
    """The `parcels` lie in shared `tapes`. Each has a checksum, and so has their `offer`."""

    def __init__(self, offer: Offer, coded: Sequence[memoryview], tapes: Sequence[Tape]) -> None:
        self.offer, self.parcels, self._tapes = offer, coded, tapes
        self._checksum = self._offer_checksum()

    def is_intact(self) -> bool:
        has_same_offer = self._offer_checksum() == self._checksum
        return has_same_offer and all(in_threads(parcels.is_intact, self.parcels))

    def release(self) -> None:
        for tape in self._tapes:
            tape.release()

    def _offer_checksum(self) -> int:
        return xxh3_64_intdigest(msgspec.msgpack.encode(self.offer))
