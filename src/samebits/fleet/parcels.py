"""How many leaves a replica adds up before it sends them. See journal/fleet-parcels.md."""

SHARE = 0.7  # of a replica's even part of the leaves that are left
# Of its part of the whole step. Hosts that end the step so far apart go on with the later one.
LEAST_SHARE = 0.25
MOST_SECONDS = 120.0  # A parcel that hangs is found only after its time.


def size(left: int, leaves: int, replicas: float, has_later_step: bool) -> int:
    """Parcels shrink, so that all `replicas` end the step together. The last leaf is alone."""
    even = max(SHARE * left, LEAST_SHARE * leaves * has_later_step) / replicas
    return max(min(int(even), left - 1), 1)


def in_a_step(leaves: int, replicas: int, has_later_step: bool) -> int:
    """How many parcels equally fast replicas make."""
    left, count = leaves, 0
    while left:
        left -= size(left, leaves, replicas, has_later_step)
        count += 1
    return count
