"""How long a step takes, given who has which rows. Balancing and `plan` both ask this."""

from typing import NamedTuple

from samebits.layout.assignment import BatchAssignment

# Of a host's cores, for each byte that it sends, with the one that it receives and adds. Fitted on
# virtual machines whose network runs on their own cores.
CORE_SECONDS_A_BYTE = 3.5e-9


class Speeds(NamedTuple):
    paces: tuple[float, ...]  # on each host, a replica's seconds for one leaf
    byte: float  # the seconds that a byte takes on a host's link


class Traffic(NamedTuple):
    """The bytes that cross a host's link each way in a step, and what can hide them."""

    gradient: float  # for each subtree that it ships
    last_bucket: float  # of that, what is finished only when backward ends
    weights: float  # before a forward pass can end
    first_weights: float  # of those, before it can begin
    forward: float  # the fraction of a pass's time


def step_seconds(assignment: BatchAssignment, traffic: Traffic, speeds: Speeds) -> float:
    """From the update's end until every gradient is with its owner."""
    return max(replica_seconds(assignment, traffic, speeds))


def replica_seconds(assignment: BatchAssignment, traffic: Traffic, speeds: Speeds) -> list[float]:
    """Weights hide behind a replica's first forward pass, and each subtree's gradient behind its
    last backward pass. The paces include the cores' work on one gradient, but not on more."""
    layout, found = assignment.layout, []
    for replica, hosts in enumerate(layout.replica_hosts()):
        pace = max(speeds.paces[host] for host in hosts)
        passes = assignment.micro_batches(replica)
        if not passes:
            found.append(0.0)
            continue
        forward = passes[0].leaves.size * pace * traffic.forward
        start = max(traffic.first_weights * speeds.byte, traffic.weights * speeds.byte - forward)

        subtrees = len(assignment.shipped_by(hosts[0], 0))
        cores = layout.ranks[hosts[0]] * layout.threads[hosts[0]]
        compute = assignment.leaves_of(replica) * pace
        compute += (subtrees - 1) * traffic.gradient * CORE_SECONDS_A_BYTE / cores

        last_leaves = sum(each.leaves.size for each in passes if each.finishes)
        backward = last_leaves * pace * (1 - traffic.forward)
        sending = subtrees * traffic.gradient * speeds.byte
        tail = max(traffic.last_bucket * speeds.byte, sending - backward)
        found.append(start + compute + tail)
    return found
