"""How long a step takes, given who has which rows. Balancing and `plan` both ask this."""

from typing import NamedTuple

from samebits.layout.assignment import BatchAssignment

# Of a host's cores, for each byte that it sends, with the one that it receives and adds. Fitted on
# virtual machines whose network runs on their own cores.
CORE_SECONDS_A_BYTE = 13e-9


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

    def waits(self, first: float, last: float, gradients: int, byte: float) -> float:
        """The seconds that a replica waits for the link, given its `first` and `last` passes'.

        Weights hide behind the first forward pass, and each gradient behind its last backward pass.
        """
        start = max(self.first_weights * byte, self.weights * byte - first * self.forward)
        sending = gradients * self.gradient * byte
        return start + max(self.last_bucket * byte, sending - last * (1 - self.forward))


def step_seconds(assignment: BatchAssignment, traffic: Traffic, speeds: Speeds) -> float:
    """The time from the update's end until every gradient is with its owner.

    The paces include the cores' work on one gradient, but not on more.
    """
    layout, slowest = assignment.layout, 0.0
    for replica, hosts in enumerate(layout.replica_hosts()):
        pace = max(speeds.paces[host] for host in hosts)
        passes = assignment.micro_batches(replica)
        if not passes:
            continue
        subtrees = len(assignment.shipped_by(hosts[0], 0))
        cores = layout.ranks[hosts[0]] * layout.threads[hosts[0]]
        compute = assignment.leaves_of(replica) * pace
        compute += (subtrees - 1) * traffic.gradient * CORE_SECONDS_A_BYTE / cores

        first = passes[0].leaves.size * pace
        last = sum(each.leaves.size for each in passes if each.finishes) * pace
        slowest = max(slowest, compute + traffic.waits(first, last, subtrees, speeds.byte))
    return slowest
