"""When a checkpoint counts as damaged: the same part has failed on two machines, if there are two.

A part that misses its digest has whole files, so either it or a host that loaded it is wrong.
"""

from collections.abc import Iterable, Sequence
from operator import ne
from typing import NamedTuple

from samebits.cluster.protocol import messages as m
from samebits.cluster.protocol.plans import GenerationPlan, Peer
from samebits.store.log.parts import Checkpoint
from samebits.trust.faults import machine_of


class Miss(NamedTuple):
    """A load that missed its digest. Its `text` has the digest that it got.

    `readers` has the one in each place of lockstep, or the one that owned each shard of a fleet.
    """

    text: str
    readers: tuple[str, ...]


class Loads:
    """One leader's memory of the loads that missed a digest, and of the hostnames in each."""

    def __init__(self) -> None:
        # A fleet's text is not like that of lockstep, so each has its own.
        self._missed: dict[tuple[Checkpoint, bool], tuple[str, set[str]]] = {}

    def disagree(
        self, plan: GenerationPlan, troubles: Sequence[m.Trouble], is_loaded: bool
    ) -> set[str]:
        """The hostnames behind this load and an earlier one, once they have had two digests.

        One of those computes wrongly, and would go on to commit steps as soon as a load passed.
        Only an increment counts, since it takes an update to load one.
        """
        if not (self._missed or troubles):
            return set()
        hostnames = {host.hostname for host in plan.working_hosts if host.hostname}
        parts = plan.checkpoint, *plan.chain
        others = [key for key in self._missed if is_loaded and key[0] in parts]
        for trouble in troubles:
            if trouble.shared and (part := part_of(trouble, plan)) and part.is_increment:
                key = part, bool(plan.fleet)
                text, before = self._missed.setdefault(key, (trouble.failure.text, set()))
                before.update(hostnames)
                others += [key] * (text != trouble.failure.text)
        earlier = [self._missed.pop(key)[1] for key in set(others)]
        return hostnames.union(*earlier) if earlier else set()


def part_of(trouble: m.Trouble, plan: GenerationPlan) -> Checkpoint | None:
    """The checkpoint that a host could not read. A fleet's chain may have left it behind since."""
    if trouble.kind != "damaged":
        return None
    later = (each for each in plan.chain if each.step > trouble.step)
    return trouble.part or next(later, plan.checkpoint)


def readers_of(hosts: Iterable[Peer]) -> dict[str, str]:
    """What each host counts as. A machine's hosts share its cache and its faults, so they are one.

    If the job has no second machine, each is a reader of its own.
    """
    machines = {host.name: machine_of(host.hostname) for host in hosts}
    return machines if len(set(machines.values())) > 1 else {name: name for name in machines}


def blames_the_part(misses: Sequence[Miss], has_tried_all: bool = False) -> bool:
    """Whether the last digest has come before, in a way that no one bad reader explains.

    A bad core errs on other rows in another place. If no place can change hands any more, it is
    enough that there never was another digest.
    """
    *earlier, last = misses
    alike = [each.readers for each in earlier if each.text == last.text]
    have_moved = any(len(x) <= len(last.readers) and all(map(ne, x, last.readers)) for x in alike)
    have_changed = not set(last.readers).intersection(*alike)
    return have_moved or have_changed or (has_tried_all and len(alike) == len(earlier))
