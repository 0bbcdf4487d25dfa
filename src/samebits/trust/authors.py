"""Which machines, and which release, had a part in each committed step. No I/O."""

from collections.abc import Iterable

from msgspec.structs import replace

import samebits
from samebits.store.log.entries import Generation, RunState
from samebits.store.log.parts import Release
from samebits.trust.early_authors import NO_OLD_AUTHORS, OldAuthors
from samebits.trust.faults import STEPS_REMEMBERED, Gap, share_cores
from samebits.trust.rechecks import ANY_MACHINE
from samebits.trust.spans import between, without

MOST_STAYS = 1024  # that a generation's entry names, unless more are recent


def authors(state: RunState) -> tuple[Gap, ...]:
    """The committed steps, saved or not, that each machine had a part in.

    Those with no machine may have had others, which release 0.4.0 has forgotten.
    """
    stays = list(state.self_tests.saved)
    if current := state.current:
        first = current.hosts_since + 1
        forgotten = Gap(state.first_step + 1, min(first - 1, state.step - STEPS_REMEMBERED))
        stays += current.authors or [forgotten]
        stays += [Gap(first, state.position, name) for name in current.workers or current.hostnames]
    return between(stays, 0, state.step)


def with_authors(entry: Generation, state: RunState) -> Generation:
    """The next generation's entry, with the authors so far. The oldest go to `old_authors`.

    A spot fleet has thousands of machines in a week. A stay since a doubt arose is always named,
    since its steps count towards lifting that doubt.
    """
    release = Release(samebits.__version__, last_of_other_releases(state))
    entry = replace(entry, release=release)
    stays, old = authors(state), _old_authors(state)
    ends = sorted(stay.last for stay in stays)[:-MOST_STAYS]
    limit = min([state.step - STEPS_REMEMBERED, *(each.after for each in state.rechecks.doubts)])
    last = max([min(old.last, state.step), *(end for end in ends if end <= limit)])
    if not last:
        return replace(entry, authors=stays)
    named = tuple(stay for stay in stays if stay.last > last or not stay.machine)
    hostnames = (stay.machine for stay in stays if stay.last <= last)
    return replace(entry, authors=named, old_authors=old.plus(hostnames, last))


def last_of_other_releases(state: RunState) -> int:
    """The step after which this release has committed all of them."""
    release = state.current and state.current.release
    if release and release.version == samebits.__version__:
        return min(release.after, state.step)
    return state.step


def steps_of(state: RunState, hostnames: Iterable[str]) -> tuple[Gap, ...]:
    """The steps that each of these may have had a part in, which includes those with no author.

    `ANY_MACHINE` stands for all that the log knows of.
    """
    stays, old = authors(state), _old_authors(state)
    first = state.first_step + 1
    unknown = [*without([Gap(first, state.step)], [*stays, Gap(first, old.last)])]
    unknown += [stay for stay in stays if not stay.machine]
    found: list[Gap] = []
    for hostname in hostnames:
        if hostname == ANY_MACHINE:
            recent = filter(old.may_include, {stay.machine for stay in stays})
            found += [Gap(first, old.last, name) for name in (*recent, ANY_MACHINE)]
            found += [*stays, *unknown]
            continue
        own = [*unknown, *(stay for stay in stays if share_cores(stay.machine, hostname))]
        if old.may_include(hostname):
            own.append(Gap(first, old.last))
        found += [replace(stay, machine=hostname) for stay in own]
    return between(found, first, state.step)


def authors_of(state: RunState, step: int) -> set[str]:
    """The hostnames that had a part in `step`, with `ANY_MACHINE` for those that are not known."""
    return {gap.machine for gap in between(steps_of(state, [ANY_MACHINE]), step, step)}


def _old_authors(state: RunState) -> OldAuthors:
    return (state.current and state.current.old_authors) or NO_OLD_AUTHORS
