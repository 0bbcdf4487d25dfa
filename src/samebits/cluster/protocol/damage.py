"""When a checkpoint counts as damaged: the same part has failed on two machines, if there are two.

A part that misses its digest has whole files, so either it or a host that loaded it is wrong.
"""

from collections.abc import Iterable, Sequence
from operator import ne
from typing import NamedTuple

from msgspec.structs import replace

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


def part_of(trouble: m.Trouble, plan: GenerationPlan) -> Checkpoint | None:
    """The checkpoint that a host could not read. A fleet's chain may have left it behind since."""
    if trouble.kind != "damaged":
        return None
    later = (each for each in plan.chain if each.step > trouble.step)
    return trouble.part or next(later, plan.checkpoint)


def with_its_part(trouble: m.Trouble, plan: GenerationPlan) -> m.Trouble:
    """Names the increment that lockstep has loaded to another digest, for a leader with no plan."""
    part = part_of(trouble, plan) if trouble.shared and not plan.fleet else None
    return replace(trouble, part=part) if part in plan.chain else trouble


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
