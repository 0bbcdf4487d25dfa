"""The ways in which a generation can fail, and how often each may before it has consequences."""

from collections import Counter
from dataclasses import dataclass, field
from operator import ne

from msgspec import Struct

from samebits.cluster.protocol import messages as m
from samebits.cluster.protocol.bisection import Bisection
from samebits.cluster.protocol.plans import GenerationPlan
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
    first_text: str
    first_places: tuple[str, ...]  # the hosts of the first, in order
    tries: int = 0
    groups: int = 0
    witnesses: Counter[str] = field(default_factory=Counter)
    bisection: Bisection | None = None
    on_trial: set[str] = field(default_factory=set)  # left out only to see if that helps


def way_of(trouble: m.Trouble) -> tuple[str, int]:
    """What two failures have in common if they are the same: a key of `RULES`, and a code."""
    code = trouble.failure.exit_code
    return ERRORS.get(code, "error") if trouble.kind == "error" else trouble.kind, code


def may_be_a_wrong_increment(case: Case, plan: GenerationPlan, trouble: m.Trouble) -> bool:
    """Whether an increment missed its digest, for the first time or just as it did then.

    A bad core errs on other rows in another place. So if the hosts get the same digest again with
    each in another place, the error was made when the step was trained.
    """
    part = next((each for each in plan.chain if each.step > trouble.step), None)
    if not (trouble.shared and part and part.is_increment and len(plan.workers) > 1):
        return False
    have_moved = all(map(ne, case.first_places, plan.workers))
    have_stayed = set(case.first_places) <= set(plan.workers)
    is_repeated = have_moved and have_stayed and trouble.failure.text == case.first_text
    return case.tries == 1 or is_repeated


def lasting_failure(trouble: m.Trouble, tries: int, step: int, cause: str) -> m.Failure:
    if trouble.kind in ("error", "damaged"):
        return trouble.failure
    return m.Failure(
        f"{tries} generations failed in the same way without getting past step {step}, so another"
        f" would too. The last time, {cause}."
    )
