"""Which sets of hosts a generation tries, in order, until one can hold the job."""

from collections.abc import Collection, Iterator, Sequence

from samebits.cluster.protocol.plans import Peer


def lineups(
    hosts: Sequence[Peer], quarantined: Sequence[str], proven: Collection[str], fewest: int
) -> Iterator[list[Peer]]:
    """A `quarantined` host is used only if the job can't do without it, and the first goes first.

    Each set is then tried without its smallest hosts, and with only the `proven` ones, which made
    the last checkpoint. So no joiner can stop a job that was working.
    """
    feeders = {host.name for host in hosts if host.has_feed}
    out = list(quarantined)
    if feeders and feeders <= set(out):
        out.remove(next(name for name in out if name in feeders))
    out = out[max(0, fewest - len(hosts) + len(out)) :]
    offers = [[x for x in hosts if x.name not in out[back:]] for back in _doubling(len(out))]
    yield from offers
    for offered in offers:
        memories = sorted(host.memory for host in offered)
        floors = (memories[count] for count in _doubling(len(offered) - 1))
        subsets = [[host for host in offered if host.memory >= floor] for floor in floors]
        subsets.append([host for host in offered if host.memory > memories[0]])
        subsets.append([host for host in offered if host.name in proven])
        yield from sorted((each for each in subsets if len(each) >= fewest), key=len, reverse=True)


def _doubling(most: int) -> list[int]:
    """0, 1, 2, 4 and so on, and `most`. Each lineup's layout can take seconds to find."""
    return sorted({0, most, *(1 << bit for bit in range(most.bit_length()))})
