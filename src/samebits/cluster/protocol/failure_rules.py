"""The ways in which a generation can fail, and how often each may before it has consequences."""

from collections import Counter
from dataclasses import dataclass, field

from msgspec import Struct

from samebits.cluster.protocol import messages as m
from samebits.cluster.protocol.bisection import Bisection
from samebits.cluster.protocol.damage import Miss
from samebits.errors import Diverged, NonFinite, Unavailable


class Rule(Struct, frozen=True):
    """How to treat one way of failing.

    A host is `allowed` so many such failures before it is quarantined. They are the job's once
    there have been `tries`, and either every host has had one, or `groups` of them had no host in
    common. Where no host can cause another's failure, each is `first_hand`, and any new witness
    makes a group. The count starts again at each new step, or `until_saved` at each new checkpoint.
    """

    allowed: int
    tries: int
    groups: int = 3
    until_saved: bool = False
    first_hand: bool = False


RULES = {
    "error": Rule(allowed=1, tries=1),
    "corrupt": Rule(allowed=0, tries=1),
    "unavailable": Rule(allowed=0, tries=3, until_saved=True),  # It has been retried already.
    "damaged": Rule(allowed=1, tries=2, groups=2, until_saved=True, first_hand=True),
    "not finite": Rule(allowed=1, tries=2),
    "crashed": Rule(allowed=1, tries=3),
    "stuck": Rule(allowed=1, tries=3),
    # SIGKILL is usually preemption, so only a long streak suggests the out-of-memory killer.
    "killed": Rule(allowed=4, tries=20),
}
ERRORS = {
    Diverged.exit_code: "corrupt",
    NonFinite.exit_code: "not finite",
    Unavailable.exit_code: "unavailable",
}


@dataclass
class Case:
    """The generations that have failed in one way since the job last got on."""

    step: int
    saved: int
    tries: int = 0
    groups: int = 0
    witnesses: Counter[str] = field(default_factory=Counter)
    readers: set[str] = field(default_factory=set)  # what the witnesses of damage count as
    misses: list[Miss] = field(default_factory=list)
    bisection: Bisection | None = None
    on_trial: set[str] = field(default_factory=set)  # left out only to see if that helps


def way_of(trouble: m.Trouble) -> tuple[str, int]:
    """What two failures have in common if they are the same: a key of `RULES`, and a code."""
    code = trouble.failure.exit_code
    return ERRORS.get(code, "error") if trouble.kind == "error" else trouble.kind, code


def lasting_failure(trouble: m.Trouble, tries: int, step: int, cause: str) -> m.Failure:
    if trouble.kind in ("error", "damaged"):
        return trouble.failure
    return m.Failure(
        f"{tries} generations failed in the same way without getting past step {step}, so another"
        f" would too. The last time, {cause}."
    )
