"""The machines that computed a long run's early steps, in a record of fixed size."""

from collections.abc import Iterable

from msgspec import Struct
from xxhash import xxh3_64_intdigest

from samebits.trust.faults import Count

FILTER_BYTES = 16 << 10  # With 10,000 names, one other name in 200 passes for one of them.
HASHES = 4


class OldAuthors(Struct, frozen=True):
    """A Bloom filter. Each machine in it may have had a part in any step through `last`."""

    last: Count
    filter: bytes

    def __post_init__(self) -> None:
        if len(self.filter) != FILTER_BYTES:
            raise ValueError(f"the filter has {len(self.filter)} bytes, not {FILTER_BYTES}")

    def may_include(self, hostname: str) -> bool:
        return all(self.filter[byte] >> bit & 1 for byte, bit in _bits(hostname))

    def plus(self, hostnames: Iterable[str], last: int) -> "OldAuthors":
        filter = bytearray(self.filter)
        for hostname in hostnames:
            for byte, bit in _bits(hostname):
                filter[byte] |= 1 << bit
        return OldAuthors(last, bytes(filter))


NO_OLD_AUTHORS = OldAuthors(0, bytes(FILTER_BYTES))


def _bits(hostname: str) -> list[tuple[int, int]]:
    """Hostnames that share cores are equal up to their first slash."""
    key = hostname.partition("/")[0].encode()
    return [divmod(xxh3_64_intdigest(key, seed) % (8 * FILTER_BYTES), 8) for seed in range(HASHES)]
