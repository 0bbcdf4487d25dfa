"""How many leaves a replica adds up before it sends them. See journal/fleet-parcels.md."""

from samebits.spec import Spec

SHARE = 0.7  # of a replica's even part of the leaves that are left
# Of its part of the whole step. Hosts that end the step so far apart go on with the later one.
LEAST_SHARE = 0.25
MOST_SECONDS = 120.0  # A parcel that hangs is found only after its time.


def size(left: int, leaves: int, replicas: float, has_later_step: bool) -> int:
    """Parcels shrink, so that all `replicas` end the step together. The last leaf is alone."""
    even = max(SHARE * left, LEAST_SHARE * leaves * has_later_step) / replicas
    return max(min(int(even), left - 1), 1)


def mean_size(spec: Spec, leaves: int, replicas: int) -> float:
    """On equally fast replicas, whose leaves are too quick for `MOST_SECONDS` to matter."""
    left, count = leaves, 0
    while left:
        left -= size(left, leaves, replicas, spec.open_steps > 1)
        count += 1
    return leaves / count
