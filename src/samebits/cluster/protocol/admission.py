"""Who may join: who has proved that it uses this store, and whose terms fit the job's."""

from collections import Counter
from collections.abc import Collection
from typing import Any

from msgspec.structs import replace

from samebits.cluster.protocol import messages as m
from samebits.cluster.protocol.context import STORE_PATIENCE, Context
from samebits.cluster.protocol.membership import Membership, some
from samebits.cluster.protocol.requests import TakeProofs
from samebits.cluster.protocol.terms import (
    amended_among,
    conflicts,
    is_older,
    refusal,
    unamended_values,
)
from samebits.compat.old_settings import predates_settings
from samebits.errors import Refused, Unavailable
from samebits.store.checkpoints.retention import retention_of
from samebits.store.log.entries import RunState

CHALLENGES = 3  # One miss could be a passing fault of the store.
PROOF_SECONDS = 600.0  # between a member's proofs, within one generation


class Admission:
    """A caller gets no ping, and so is no member, until the leader has found a file that it wrote.

    The hosts of the log's open generation have proved that already. They are the incumbents: their
    terms are the job's, even against a newcomer or a host of an earlier job that holds the lease.

    The right to write can be taken away. So members prove it again now and then, as they train.
    """

    def __init__(self, context: Context, membership: Membership) -> None:
        self._context = context
        self._membership = membership
        self._state: RunState | None = None
        self._incumbents: set[str] = set()
        self._early: dict[str, tuple[str, m.Hello]] = {}  # called before the log was read
        self._terms: dict[str, m.Terms] = {}
        self._proved = {context.name}
        self._challenges: dict[str, str] = {}  # the file that each caller is to write
        self._misses: Counter[str] = Counter()
        self._answers: dict[str, str] = {}  # the addresses of those that say they have
        self._checking = False
        self._unreviewed: set[str] = set()
        self._strangers: list[str] = []  # of another protocol, before the run had started
        self._doubted: set[str] = set()  # members, but asked to prove the store again
        self._doubt_ends = 0.0
        self._elsewhere: set[str] = set()  # those of them that failed
        self._renew_at = context.now + PROOF_SECONDS
        self._remind_at = 0.0
        self._owed: dict[str, float] = {}  # when each member was asked for another proof
        self._lapsed: set[str] = set()  # those that gave none
        self.older: set[str] = set()  # incumbents of an older release that have called
        self.own_refusal: m.Failure | None = None

    def on_log(self, state: RunState) -> None:
        self._state = state
        hosts = state.current.hosts if state.current and not state.ended else ()
        self._incumbents = {host.name for host in hosts}
        if state.under_way:
            self._proved |= self._incumbents
        early, self._early = self._early, {}
        for name, (address, hello) in early.items():
            self.on_hello(name, address, hello)

    def on_hello(self, name: str, address: str, hello: m.Hello) -> None:
        if self._state is None:
            self._early[name] = address, hello
            return
        for old in set(self._membership.forget_old_hosts()).difference(self._challenges):
            self._terms.pop(old, None)
            self._proved.discard(old)
            self._lapsed.discard(old)
        self._terms[name] = hello.terms
        if hello.terms.protocol != self._context.terms.protocol:
            self._on_stranger(name, address, self._state)
        elif hello.proof and hello.proof == self._challenges.get(name):
            self._answers[name] = address
            self._check()
        elif name in self._proved:
            self._admit(name, address)
        elif name not in self._answers:
            self._challenge(name, address)

    def doubt(self) -> None:
        """Has every member prove again that it writes to this store.

        A shard is missing, so some host's path may lead to another folder than it did.
        """
        context, members = self._context, self._membership.members
        self._doubted, self._elsewhere = members.keys() - {context.name}, set()
        self._doubt_ends = context.now + context.timeout
        self._proved = {context.name}
        for name in sorted(self._doubted):
            self._challenge(name, members[name].pong.host.address)

    @property
    def in_doubt(self) -> bool:
        """Whether the next generation should wait for proofs."""
        waiting = self._doubted & self._membership.members.keys()
        return bool(waiting) and self._context.now < self._doubt_ends

    def review(self, amended: Collection[str]) -> None:
        """Refuse each member whose terms don't fit those of a job that is under way."""
        members = self._membership.members
        self._renew_proofs()
        # A host with another spec is refused for that, which says more.
        names = sorted(n for n in self._unreviewed if n in members and not members[n].pong.spec)
        state = self._state or RunState()
        if names and (incumbent := self._incumbent()):
            self._unreviewed.difference_update(names)
            for name in names:
                if name != incumbent:
                    self._require_terms(name, incumbent, self._terms_of(incumbent), amended)
        elif (last := state.current) and not predates_settings(last):
            # A host that has missed a restart must not bring back the settings from before it.
            named = {host.name for host in last.hosts}
            for name in names:
                if 0 < members[name].pong.first_generation <= last.number and name not in named:
                    logged = replace(self._terms[name], given=last.settings)
                    self._require_terms(name, last.leader, logged, amended)

    def _require_terms(
        self, name: str, incumbent: str, job: m.Terms, amended: Collection[str]
    ) -> None:
        kept = retention_of(self._state or RunState())
        recorded = {"checkpoint.keep": kept.keep, "checkpoint.keep_every": kept.keep_every}
        job = replace(job, given=recorded | job.given)
        if lines := [*conflicts(job, self._terms[name], True, amended)]:
            failure = _refused(refusal(incumbent, name, lines))
            if name == self._context.name:
                self.own_refusal = failure
            else:
                self._membership.dismiss(name, failure)

    def _renew_proofs(self) -> None:
        context, members = self._context, self._membership.members
        if context.now >= self._renew_at:
            self._renew_at = context.now + PROOF_SECONDS
            for name in sorted(members.keys() - {context.name}):
                self._owed.setdefault(name, context.now)
            self._remind_at = context.now
        if context.lacks_store:  # The wait is not the members' doing.
            self._owed = dict.fromkeys(self._owed, context.now)
        # A slow write may take the watchdog's time, and one that is denied ends its host sooner.
        patience = context.setup.settings.cluster.watchdog + (STORE_PATIENCE + 1) * context.timeout
        for name, since in list(self._owed.items()):
            is_overdue = context.now > since + patience and name not in self._answers
            if name in members and is_overdue:
                self._lapsed.add(name)
                self._proved.discard(name)
            if (name not in members or is_overdue) and name not in self._answers:
                del self._owed[name]
                self._challenges.pop(name, None)
        if self._owed and context.now >= self._remind_at:
            self._remind_at = context.now + context.timeout / 2
            for name in sorted(self._owed.keys() & members.keys() - self._answers.keys()):
                self._challenge(name, members[name].pong.host.address)
        for name in sorted(self._lapsed & members.keys()):
            text = f"Host {name} can no longer write to {context.setup.store}. Check its rights."
            self._membership.tell(name, m.Dismiss.of(m.Failure(text, Unavailable.exit_code)))
            self._membership.remove(name, "can no longer write to the store")

    def given(self, state: RunState) -> dict[str, Any]:
        """The job's settings, without its amendments."""
        given = self._given_by_hosts(state)
        return given | unamended_values(state, given)

    def _given_by_hosts(self, state: RunState) -> dict[str, Any]:
        """An incumbent's settings, or at the start those that any member gave.

        The last generation's hold too, if no member has a config. An amendment's value counts only
        if all gave it, since some may have an updated config.
        """
        if incumbent := self._incumbent():
            return self._terms_of(incumbent).given
        terms = [self._terms[name] for name in sorted(self._membership.members)]
        inherited = terms[0].inherited if terms and all(each.inherited for each in terms) else {}
        given: dict[str, Any] = {}
        for each in terms:
            amended = amended_among(state, each.given)
            for key, value in each.given.items():
                if key not in amended or all(other.given.get(key) == value for other in terms):
                    given[key] = value
        return inherited | given

    def spec_mismatch(self, pongs: list[m.Pong]) -> m.Failure:
        setup = self._context.setup
        sides: dict[bytes, list[str]] = {}
        for pong in pongs:
            sides.setdefault(pong.spec or setup.spec, []).append(pong.host.name)
        usual, *others = sorted(sides, key=lambda spec: -len(sides[spec]))
        found = " ".join(
            f"Between {some(sides[usual])} and {some(sides[other])}:"
            f" {'; '.join(setup.differences(usual, other))}."
            for other in others[:3]
        )
        text = f"The hosts have different specs. {found} Give all the same config, code and data."
        return m.Failure(text, Refused.exit_code)

    def _sides(self) -> list[tuple[m.Terms, list[str]]]:
        """The hosts by their terms, the largest side first."""
        sides: list[tuple[m.Terms, list[str]]] = []
        for name in sorted({*self._membership.members, *self._strangers}):
            if same := [names for terms, names in sides if terms == self._terms[name]]:
                same[0].append(name)
            else:
                sides.append((self._terms[name], [name]))
        return sorted(sides, key=lambda side: -len(side[1]))

    def outvoted(self, amended: Collection[str]) -> list[str]:
        """The hosts whose terms conflict with those of a larger side."""
        sides = self._sides()
        outvoted = []
        for terms, names in sides:
            larger = [theirs for theirs, more in sides if len(more) > len(names)]
            if any(any(conflicts(theirs, terms, False, amended)) for theirs in larger):
                outvoted += names
        return outvoted

    def disagreement(self, amended: Collection[str]) -> m.Failure | None:
        """How the hosts that start together differ, if they do."""
        if self._incumbent():
            return None
        sides = self._sides()
        found = [
            f"Between {some(these)} and {some(those)}: {'; '.join(lines)}."
            for index, (first, these) in enumerate(sides)
            for second, those in sides[index + 1 :]
            if (lines := [*conflicts(first, second, False, amended)])
        ]
        advice = "Give all the same samebits release, settings and data."
        return _refused(f"The hosts differ. {' '.join(found[:3])} {advice}") if found else None

    def _terms_of(self, name: str) -> m.Terms:
        return self._context.terms if name == self._context.name else self._terms[name]

    def _incumbent(self) -> str | None:
        context = self._context
        has_begun = self._state and context.generation > self._state.generation
        if has_begun or (context.generation and context.name in self._incumbents):
            return context.name
        members = self._membership.members
        return min(
            (n for n in self._incumbents if n in members and members[n].pong.veteran), default=None
        )

    def _on_stranger(self, name: str, address: str, state: RunState) -> None:
        """Deals with a host of another protocol.

        Only `Hello` and `Dismiss` are sure to be understood by another protocol.
        """
        context, theirs = self._context, self._terms[name]
        if name in self._incumbents and not self._incumbent():
            if context.setup.joining and is_older(theirs.protocol, context.terms.protocol):
                self.older.add(name)  # The larger side is to have the job.
            else:
                lines = [*conflicts(theirs, context.terms, True)]
                self.own_refusal = _refused(refusal(name, context.name, lines))
            return
        text = refusal(context.name, name, [*conflicts(context.terms, theirs, True)])
        context.send(name, address, m.Dismiss.of(_refused(text)))
        if state.start is None:
            self._strangers.append(name)

    def _admit(self, name: str, address: str) -> None:
        self._unreviewed.add(name)
        self._membership.on_hello(name, address)

    def _challenge(self, name: str, address: str) -> None:
        """The file's name was never used before, so no copy or cache of the store can have it."""
        context = self._context
        if name not in self._challenges:
            context.pings += 1
            self._challenges[name] = f"{name}-for-{context.name}-{context.pings}"
        context.send(name, address, m.Challenge(self._challenges[name]))

    def _check(self) -> None:
        """Look for all the files that are said to be written, in one request."""
        if self._checking or not self._answers:
            return
        asked = {self._challenges[name]: name for name in self._answers}

        def checked(found: tuple[str, ...]) -> None:
            self._checking = False
            for proof, name in asked.items():
                del self._challenges[name]
                self._on_proof(name, self._answers.pop(name), proof in found)
            self._check()

        self._checking = True
        self._context.ask(TakeProofs(tuple(asked)), checked)

    def _on_proof(self, name: str, address: str, found: bool) -> None:
        context = self._context
        if found:
            is_renewal = name in self._proved and name in self._membership.members
            self._owed.pop(name, None)
            self._lapsed.discard(name)
            self._proved.add(name)
            self._doubted.discard(name)
            del self._misses[name]
            if not is_renewal:
                self._admit(name, address)
            return
        self._misses[name] += 1
        if self._misses[name] < CHALLENGES:
            self._challenge(name, address)
        else:
            context.send(name, address, m.OtherStore(context.setup.store))
            if name in self._doubted:
                self._on_elsewhere(name)

    def _on_elsewhere(self, name: str) -> None:
        """If most hosts write somewhere else, it is this one's store that has changed."""
        self._doubted.remove(name)
        self._elsewhere.add(name)
        self._membership.remove(name, "no longer shares the store")
        if len(self._elsewhere) > len(self._membership.members):
            text = (
                f"What {some(sorted(self._elsewhere))} write no longer appears in"
                f" {self._context.setup.store} on this host. Check its mount, and run it again."
            )
            self.own_refusal = m.Failure(text, Unavailable.exit_code)


def _refused(text: str) -> m.Failure:
    return m.Failure(text, Refused.exit_code)
