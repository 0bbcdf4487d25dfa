"""What the log knows of spot checks: how far they have got, and the wrong results they found.

All of it rides on entries that samebits 0.1.0 knows, in keys that it ignores. So that release too
honours a void, which to it is a rewind.
"""

import shlex
from collections.abc import Collection
from typing import Annotated

from msgspec import Meta, Struct
from msgspec.structs import replace

from samebits.text import step_range

Count = Annotated[int, Meta(ge=0, lt=2**62)]

# A machine that comes back and is then found wrong answers for what it did before it left, but not
# for ever: its fault is far more likely to be new, and the whole run would be redone.
STEPS_REMEMBERED = 1000


class Passed(Struct, frozen=True):
    """The spot checks that came with some steps, in summary.

    Every kind of piece has since passed on every rank in a step after `cleared`, if that is set.
    """

    pieces: Count
    cleared: Count | None = None


class Suspect(Struct, frozen=True):
    """A host whose result differed. If that is `confirmed`, two other hosts contradicted it.

    It is known by its `hostname`, which outlasts its process. The hosts that were working `beside`
    it under the same one are not meant.
    """

    name: str
    hostname: str
    confirmed: bool
    beside: tuple[str, ...] = ()

    def means(self, name: str, hostname: str) -> bool:
        return hostname == self.hostname and name not in self.beside


class Fault(Struct, frozen=True):
    """A wrong result, seen at `step` of `generation`. One in a redone step has no `hosts`.

    It voided the steps after `kept` up to `last`, and the `checkpoints`, as (step, generation).
    It `ended` that generation, and with `stops` the job too.
    """

    generation: Count
    step: Count
    hosts: tuple[Suspect, ...]
    text: str
    kept: Count
    last: Count
    checkpoints: tuple[tuple[Count, Count], ...]
    ended: Count
    stops: bool = False

    @property
    def cause(self) -> str:
        """In short, for the next generation."""
        wrong = [host.name for host in self.hosts if host.confirmed]
        return f"host {wrong[0]} computes wrongly" if wrong else f"step {self.step} had two results"

    @property
    def advice(self) -> str:
        """What a user can do about its hosts, if it has any."""
        names = " ".join(dict.fromkeys(shlex.quote(host.hostname) for host in self.hosts))
        command = f"`samebits readmit RUN {names}`"
        if any(host.confirmed for host in self.hosts):
            return f"That host is left out until you run {command}."
        return f"Go on with at least three hosts, or on other machines, or after {command}."


class Checks(Struct, frozen=True, omit_defaults=True):
    """A part of the run's state. `cleared` is the last step that a full sweep has followed.

    `machines` has, for each hostname, the step after which its work is not cleared.
    `suspects` are left out if confirmed, and otherwise may train only where a third host can judge.
    """

    passed: Count = 0
    cleared: Count = 0
    machines: dict[str, Count] = {}
    faults: tuple[Fault, ...] = ()
    suspects: tuple[Suspect, ...] = ()

    def after_start(self, hostnames: Collection[str], step: int) -> "Checks":
        """A generation begins at `step`. One with no `hostnames` has no spot checks."""
        if not hostnames:
            return replace(self, cleared=0, machines={})
        cleared = self.cleared if self.machines else step
        new = dict.fromkeys(hostnames, max(step, cleared))
        return replace(self, cleared=cleared, machines=new | self.machines)

    def after_pass(self, passed: Passed, hostnames: Collection[str]) -> "Checks":
        checks = replace(self, passed=self.passed + passed.pieces)
        if passed.cleared is None:
            return checks
        cleared = max(self.cleared, passed.cleared)
        machines = {
            name: max(step, passed.cleared) if name in hostnames else step
            for name, step in self.machines.items()
            if name in hostnames or step >= cleared - STEPS_REMEMBERED
        }
        suspects = tuple(s for s in self.suspects if s.confirmed or s.hostname not in hostnames)
        return replace(checks, cleared=cleared, machines=machines, suspects=suspects)

    def after_rewind(self, step: int, fault: Fault | None) -> "Checks":
        machines = {name: min(step, last) for name, last in self.machines.items()}
        checks = replace(self, cleared=min(self.cleared, step), machines=machines)
        if fault is None:
            return checks
        wrong = {host.hostname for host in fault.hosts if host.confirmed}
        explained = any(s.hostname in wrong and not s.confirmed for s in self.suspects)
        suspects = (*(s for s in self.suspects if s.confirmed or not explained), *fault.hosts)
        return replace(checks, faults=(*self.faults, fault), suspects=suspects)

    def after_readmitting(self, hostnames: Collection[str]) -> "Checks":
        suspects = tuple(s for s in self.suspects if s.hostname not in hostnames)
        return replace(self, suspects=suspects)

    def against(self, name: str, hostname: str, *, confirmed: bool) -> Fault | None:
        """The fault for which a host is left out, or if not `confirmed`, is under suspicion."""
        found = (s for s in self.suspects if s.confirmed == confirmed and s.means(name, hostname))
        return next((f for s in found for f in reversed(self.faults) if s in f.hosts), None)

    def in_words(self, last: int) -> str:
        """For a run whose last step is `last`."""
        first = self.cleared + 1
        rest = f"; no full sweep has followed {step_range(first, last)}" if first <= last else ""
        return f"{self.passed:,} passed{rest}"

    def discarded(self, step: int, generation: int) -> bool:
        """Whether a fault voided this checkpoint. It is deleted, so that no release can load it."""
        return any((step, generation) in fault.checkpoints for fault in self.faults)
