"""What the log knows of spot checks: how far they have got, and the wrong results they found."""

import re
import shlex
from collections.abc import Collection, Iterable, Iterator, Sequence
from itertools import islice, takewhile
from typing import Annotated

from msgspec import Meta, Struct
from msgspec.structs import replace

from samebits.results.spot_checks import Turns
from samebits.text import first_few

Count = Annotated[int, Meta(ge=0, lt=2**62)]
Span = tuple[Count, Count]  # a first and a last step

# A machine that comes back and is then found wrong has its earlier steps voided, but only this far
# back, since its fault is far more likely to be new. Its older steps are rechecked instead.
STEPS_REMEMBERED = 1000
MOST_NAMED = 40  # ranges of steps in one line


class Passed(Struct, frozen=True):
    """The spot checks that came with some steps, in summary.

    Every kind of piece has since passed on every rank in a step after `cleared`, if that is set.
    `turns` has the kinds that these checks moved on. They went on without a rank's checks of the
    steps up to `lapsed`, so those of them that weren't cleared before never will be.
    """

    pieces: Count
    cleared: Count | None = None
    turns: Turns = {}
    lapsed: Count = 0


class Gap(Struct, frozen=True, array_like=True, order=True):
    """Steps that no sweep has followed on `machine`. With no machine, none ever will."""

    first: Count
    last: Count
    machine: str = ""


def hostname_of(machine: str, part: int | None) -> str:
    """Under `train --hosts`, the hosts `NAME/0` and `NAME/1` are parts of `NAME`.

    A whole machine whose name looks like a part, as `rack/17` does, is marked by a last slash.
    """
    if part is not None:
        return f"{machine}/{part}"
    return machine if machine_of(machine) == machine else f"{machine}/"


def machine_of(hostname: str) -> str:
    """`NAME` for each of its parts. A name may have slashes of its own, as in `rack1/n17`."""
    return re.sub(r"/[0-9]*\Z", "", hostname)


def share_cores(one: str, other: str) -> bool:
    """Whether two hostnames are the same, or one is a part of the other."""
    one, other = (f"{name.removesuffix('/')}/" for name in (one, other))
    return one.startswith(other) or other.startswith(one)


class Suspect(Struct, frozen=True):
    """A host whose result differed. If that is `confirmed`, two other hosts contradicted it.

    It is known by `hostname`, the name of its machine, which outlasts its process. The hosts that
    were working `beside` it there are not meant.
    """

    name: str
    hostname: str
    confirmed: bool
    beside: tuple[str, ...] = ()

    def means(self, name: str, hostname: str) -> bool:
        return share_cores(hostname, self.hostname) and name not in self.beside


class Finding(Struct, frozen=True):
    """A wrong result in `step`, and the hosts that may have computed it."""

    generation: int
    step: int
    hosts: tuple[Suspect, ...]
    text: str
    at_start: bool = False  # if it was a self-test, and no step
    unsettled: bool = False  # if its hosts had yet to ask a third


class Fault(Struct, frozen=True):
    """A wrong result, seen at `step` of `generation`. One in a redone step has no `hosts`.

    It voided the steps after `kept` up to `last`, and the `checkpoints`, as (step, generation).
    It `ended` that generation, and with `stops` the job too. The files of the full ones are
    `set_aside`. So are those of increments that the user had chosen to keep, or that only a later
    step casts doubt on, and the newest if it has no `hosts`. Others are deleted.
    A restored log may repeat one that was found `apart` from it, in steps that it never led to.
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
    set_aside: tuple[tuple[Count, Count], ...] = ()
    apart: bool = False

    def voids(self, step: int, generation: int) -> bool:
        """Whether it voided that step, as that generation computed it."""
        return self.kept < step <= self.last and generation <= self.ended

    @property
    def machines(self) -> set[str]:
        return {machine_of(host.hostname) for host in self.hosts}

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
        is_split = len(self.hosts) > len(self.machines) > 1
        needed = "machines" if is_split else "hosts on two machines or more"
        return f"Go on with at least three {needed}, or on other machines, or after {command}."


class Checks(Struct, frozen=True, omit_defaults=True):
    """The one record of which steps are checked: those up to `cleared`, but for the `gaps`.

    `machines` has, for each hostname, the step after which its work is not cleared, and `since` the
    step after which each present one has worked without a break. `turns` outlast a generation.
    `suspects` are left out if confirmed, and otherwise may train only where a third host can judge.
    `earlier` has the marks of machines whose gaps lost their name, as they were thinned or since a
    generation had no spot checks, which ends all the rest.
    A void is open until the run passes the step that it kept. For the first `faults`, which a
    user's rewind has followed, `open_through` has the step to pass instead, or -1 if it is closed.
    """

    passed: Count = 0
    cleared: Count = 0
    machines: dict[str, Count] = {}
    faults: tuple[Fault, ...] = ()
    suspects: tuple[Suspect, ...] = ()
    since: dict[str, Count] = {}
    gaps: tuple[Gap, ...] = ()
    turns: Turns = {}
    earlier: dict[str, Count] = {}
    open_through: tuple[int, ...] = ()

    def open_voids(self, last: int) -> list[Fault]:
        """The voids that a run at step `last` has not trained past, newest first."""
        ends = (*self.open_through, *(void.kept for void in self.faults[len(self.open_through) :]))
        newest_first = zip(reversed(self.faults), reversed(ends), strict=False)
        return [void for void, _ in takewhile(lambda each: each[1] >= last, newest_first)]

    def with_same_open_voids(self, last: int, step: int) -> "Checks":
        """For a rewind from `last` to `step`. The next new step closes them."""
        count = len(self.open_voids(last))
        return replace(self, open_through=(-1,) * (len(self.faults) - count) + (step,) * count)

    def unchecked(self, after: int, last: int) -> tuple[Span, ...]:
        """The steps from `after` + 1 to `last` that are not cleared on all of their hosts."""
        gaps = (*self._all_gaps(), Gap(self.cleared + 1, last))
        spans = (Gap(max(gap.first, after + 1), min(gap.last, last)) for gap in gaps)
        return tuple((gap.first, gap.last) for gap in joined(spans))

    def marks(self) -> dict[str, int]:
        """The step after which each machine answers for the run, if it is found wrong now.

        That is where its first stay began that no sweep has followed, and no void has taken.
        """
        if not self.since:  # Release 0.2.0 recorded no stays.
            return self.machines | self.earlier
        stays = self.since.copy()
        for gap in self.gaps:
            stays[gap.machine] = min(gap.first - 1, stays.get(gap.machine, gap.last))
        marks = {n: max(mark, stays[n]) for n, mark in self.machines.items() if n in stays}
        return marks | self.earlier

    def marks_before(self, last: int) -> dict[str, int]:
        """The marks of the machines that answer for any of the steps up to `last`."""
        return {name: mark for name, mark in self.marks().items() if mark < last}

    def is_checked(self, step: int) -> bool:
        return not self.unchecked(step - 1, step)

    def after_difference(self, step: int) -> "Checks":
        """A step has had two results. If it was checked, the sweeps miss this fault, and so they
        say nothing of any step."""
        return self.with_none_cleared() if self.is_checked(step) else self

    def with_none_cleared(self) -> "Checks":
        return replace(self, gaps=joined((*self.gaps, Gap(1, self.cleared))))

    def after_thinning(self, hostnames: Collection[str], last: int) -> "Checks":
        """The checks after these machines lose cores, whose work no later sweep can check."""
        if not hostnames:
            return self
        away = self.machines.keys() - self.since if self.since else set()  # They have their gaps.
        left = (Gap(self._unswept_from(name), last) for name in hostnames if name not in away)
        gaps = (replace(gap, machine="") if gap.machine in hostnames else gap for gap in self.gaps)
        return replace(self, gaps=joined((*gaps, *left)))

    def after_start(self, hostnames: Collection[str], step: int, last: int) -> "Checks":
        """A generation begins at `step`, of a run that has got to `last`.

        One with no `hostnames` has no spot checks.
        """
        if not hostnames:
            lasting = Checks(self.passed, faults=self.faults, suspects=self.suspects)
            return replace(lasting, open_through=self.open_through)
        cleared, gaps = (
            (self.cleared, self._all_gaps()) if self.machines else (step, [Gap(1, step)])
        )
        left = (
            Gap(self._unswept_from(name), last, name)
            for name in self.since
            if name not in hostnames
        )
        return replace(
            self,
            cleared=cleared,
            machines=dict.fromkeys(hostnames, max(step, cleared)) | self.machines,
            since={name: min(self.since.get(name, step), step) for name in hostnames},
            gaps=joined((*gaps, *left)),
            turns=self.turns_at(step),
        )

    def turns_at(self, step: int) -> Turns:
        """For a generation that begins at `step`. No later check may count for what it redoes."""
        return {
            kind: (min(a, step), min(b, step), min(c, step))
            for kind, (a, b, c) in self.turns.items()
        }

    def turns_in_use(self, step: int) -> Turns:
        """`turns_at`, without the kinds that only an earlier layout had, which no sweep awaits."""
        behind = {kind for kind, (_, _, last) in self.turns.items() if 0 < last < self.cleared}
        return {kind: steps for kind, steps in self.turns_at(step).items() if kind not in behind}

    def swept(self, hostnames: Collection[str], mark: int) -> set[str]:
        """The machines of a generation that took part in all the sweeps since step `mark`."""
        return {name for name in hostnames if self.since.get(name, 0) <= mark}

    def after_step(self, step: int) -> "Checks":
        """No sweep may ever come, so it is the steps that let an `earlier` mark lapse."""
        oldest = step - STEPS_REMEMBERED
        return replace(
            self, earlier={n: mark for n, mark in self.earlier.items() if mark >= oldest}
        )

    def after_pass(self, passed: Passed, hostnames: Collection[str]) -> "Checks":
        checks = replace(self, passed=self.passed + passed.pieces, turns=self.turns | passed.turns)
        if passed.lapsed:
            unchecked = Gap(self.cleared + 1, passed.lapsed)
            checks = replace(checks, gaps=joined((*self.gaps, unchecked)))
        if (mark := passed.cleared) is None:
            return checks
        cleared = max(self.cleared, mark)
        swept = self.swept(hostnames, mark)
        machines = {
            name: max(step, mark) if name in swept else step
            for name, step in self.machines.items()
            if name in hostnames or step >= cleared - STEPS_REMEMBERED
        }
        gaps = joined(
            Gap(max(gap.first, mark + 1), gap.last, gap.machine)
            if gap.machine in swept
            else Gap(gap.first, gap.last, gap.machine if gap.machine in machines else "")
            for gap in checks.gaps
        )
        suspects = tuple(s for s in self.suspects if s.confirmed or s.hostname not in swept)
        earlier = {name: step for name, step in self.earlier.items() if name not in swept}
        checks = replace(checks, machines=machines, earlier=earlier)
        return replace(checks, cleared=cleared, gaps=gaps, suspects=suspects)

    def after_rewind(self, step: int, fault: Fault | None) -> "Checks":
        known = self.after_difference(fault.step) if fault and not fault.hosts else self
        checks = replace(
            self,
            cleared=min(self.cleared, step),
            machines={name: min(step, last) for name, last in self.machines.items()},
            gaps=joined(replace(gap, last=min(gap.last, step)) for gap in known.gaps),
            earlier={name: mark for name, mark in self.earlier.items() if mark < step},
        )
        if fault is None:
            return checks
        wrong = {host.hostname for host in fault.hosts if host.confirmed}
        explained = any(s.hostname in wrong and not s.confirmed for s in self.suspects)
        suspects = (*(s for s in self.suspects if s.confirmed or not explained), *fault.hosts)
        # Only sweeps that begin after a fault can lift a doubt.
        return replace(checks, faults=(*self.faults, fault), suspects=suspects, turns={})

    def after_readmitting(self, hostnames: Collection[str]) -> "Checks":
        suspects = tuple(s for s in self.suspects if s.hostname not in hostnames)
        return replace(self, suspects=suspects)

    def against(self, name: str, hostname: str, *, confirmed: bool) -> Fault | None:
        """The fault for which a host is left out, or if not `confirmed`, is under suspicion."""
        return next(self.all_against(name, hostname, confirmed=confirmed), None)

    def all_against(self, name: str, hostname: str, *, confirmed: bool) -> Iterator[Fault]:
        for suspect in self.suspects:
            if suspect.confirmed == confirmed and suspect.means(name, hostname):
                yield from islice((f for f in reversed(self.faults) if suspect in f.hosts), 1)

    def answers_for(self, finding: Finding) -> bool:
        """Whether voids since the finding have barred one of its hosts, or suspected as much."""
        named = [
            x for fault in self.faults if fault.ended >= finding.generation for x in fault.hosts
        ]
        verdicts = [
            {each.confirmed for each in named if each.means(host.name, host.hostname)}
            for host in finding.hosts
        ]
        is_barred = any(True in each for each in verdicts)
        return is_barred or (all(verdicts) and not finding.hosts[0].confirmed)

    def in_words(self, after: int, last: int) -> str:
        """For a run whose own steps are `after` + 1 to `last`."""
        spans = self.unchecked(after, last)
        if not spans:
            return f"{self.passed:,} passed"
        return f"{self.passed:,} passed; no full sweep has followed {spans_in_words(spans)}"

    def discarded(self, step: int, generation: int) -> bool:
        """Whether a fault voided this checkpoint. No step selects it, even if it is set aside."""
        return any((step, generation) in fault.checkpoints for fault in self.faults)

    def _unswept_from(self, hostname: str) -> int:
        """The first step of a machine's present stay that no sweep has followed there."""
        return max(self.since.get(hostname, 0), self.machines.get(hostname, 0)) + 1

    def _all_gaps(self) -> list[Gap]:
        """A state that release 0.2.0 wrote has no `since`, and doesn't say where its gaps are."""
        return list(self.gaps) if self.since else [Gap(1, self.cleared), *self.gaps]


def spans_in_words(spans: Sequence[Span]) -> str:
    words = [f"{a} to {b}" if a < b else str(a) for a, b in spans]
    total = sum(b - a + 1 for a, b in spans)
    more = f" ({total:,} in all, which `report` lists)" if len(spans) > MOST_NAMED else ""
    return f"{'steps' if total > 1 else 'step'} {first_few(words, MOST_NAMED)}{more}"


def joined(gaps: Iterable[Gap]) -> tuple[Gap, ...]:
    """The gaps that aren't empty, with those of one machine joined where they touch."""
    by_machine: dict[str, list[Gap]] = {}
    for gap in sorted(gap for gap in gaps if gap.first <= gap.last):
        row = by_machine.setdefault(gap.machine, [])
        if row and row[-1].last >= gap.first - 1:
            row[-1] = replace(row[-1], last=max(row[-1].last, gap.last))
        else:
            row.append(gap)
    return tuple(sorted(gap for row in by_machine.values() for gap in row))
