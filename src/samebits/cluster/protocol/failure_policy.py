"""The failure policy: what one host reports is about that host, until other hosts confirm it.

After a failure the ranks move round by one host, and the job tries again. A failure that follows
a host gets that host quarantined. One that stays with the work is the job's, once it has reached
one of the hosts that have served longest. In a fleet, the work moves round by itself.
"""

from collections import Counter
from collections.abc import Collection, Iterable

from msgspec import Struct

from samebits.cluster.protocol import messages as m
from samebits.cluster.protocol.bisection import Bisection
from samebits.cluster.protocol.context import Context
from samebits.cluster.protocol.damage import Miss, blames_the_part, part_of, readers_of
from samebits.cluster.protocol.failure_rules import (
    RULES,
    Case,
    Rule,
    lasting_failure,
    way_of,
)
from samebits.cluster.protocol.lineups import lineups
from samebits.cluster.protocol.membership import Membership, some
from samebits.cluster.protocol.plans import GenerationPlan, Peer
from samebits.cluster.protocol.quarantine import Quarantine
from samebits.cluster.protocol.restarts import Restarts
from samebits.cluster.protocol.wrong_hosts import doubt_among, in_doubt
from samebits.errors import Diverged, Unavailable
from samebits.store.checkpoints.chains import built_on
from samebits.store.checkpoints.spares import Spares, best_first
from samebits.store.log.entries import RunState
from samebits.store.log.parts import Checkpoint

ABSENCES_ALLOWED = 2  # Pauses and cuts say nothing about the job, so they never count against it.
# A host that the job can't spare ends alone once it has failed in every place, within these limits.
FEWEST_PLACES, MOST_PLACES = 3, 8
MOST_UNSAVED = 100  # failed generations with no new checkpoint, after which the job ends
NO_FILES = "failed since a commit last had its files"
IN_DOUBT = "it is in doubt, and too few hosts can judge it"


class Verdict(Struct, frozen=True):
    """The `cause` to log for the next generation, and the hosts that are to end with a failure.

    With `end`, the whole job ends instead. `step` is the one that its ranks failed in, if any.
    """

    cause: str = ""
    end: m.Failure | None = None
    dismissed: dict[str, m.Failure] = {}
    step: int = 0


class FailurePolicy:
    """One leader's memory of failures. The next has only what is in the log, and so retries."""

    def __init__(self, context: Context, membership: Membership) -> None:
        self._context, self._membership = context, membership
        self.quarantine = Quarantine(context, membership.first_name)
        self.restarts = Restarts()
        self.damaged = dict(context.setup.damaged)
        # None from each new damage until they have been listed.
        self.spares: Spares | None = None if self.damaged else Spares()
        self.missed_digest: Checkpoint | None = None  # in a fleet, which then checks every part
        self.owners: list[str] = []  # of each shard, as the last fleet ended
        self._cases: dict[tuple[str, object], Case] = {}
        self._proven: set[str] = set()  # the hosts of the last checkpoint whose work is in any
        self._link_ends: set[str] = set()
        self._cut_off: list[str] = []  # left out for their links, since the job last trained
        self._cut_at: float | None = None  # when the first of those links failed
        self._turn = 0
        self._unsaved = 0  # generations whose ranks have failed since the last save
        self.failed_generation = 0  # the last of those
        self.saves_early_until = 0  # a step that several generations have lost their work before

    def restore(self, savers: Iterable[str]) -> None:
        """The hosts that made the last checkpoint, under another leader."""
        self._proven = set(savers)

    def on_saved(self, workers: Collection[str], idle: Collection[str] = ()) -> None:
        """The `idle` ones among the `workers` computed nothing of this checkpoint."""
        proven = set(workers) - (set(idle) - self._proven)
        self._membership.note_first_save(proven - self._proven)
        self._proven, self._link_ends = proven, set()
        self._cut_off, self._cut_at = [], None
        self.spares = Spares()
        self._unsaved = 0
        self._cases = {key: c for key, c in self._cases.items() if not RULES[key[0]].until_saved}

    def on_files_committed(self, owners: Collection[str]) -> None:
        """A fleet's host is forgiven for its own work only."""
        self.quarantine.forgive(NO_FILES, but=self._membership.members.keys() - set(owners))

    def checkpoint(self, state: RunState) -> Checkpoint | None:
        """The best checkpoint that is not known to be damaged."""
        order = best_first(state, self.spares or Spares())
        return next((c for c in order if c not in self.damaged), None)

    def lineups(self, hosts: list[Peer]) -> list[tuple[Peer, ...]]:
        """The hosts to plan with, and then those to try if they can't hold the job."""
        held = [entry.name for entry in self.quarantine.entries(host.name for host in hosts)]
        needed = self._context.setup.settings.cluster.min_hosts
        first_name = self._membership.first_name
        firsts = set(map(first_name, self._proven))
        proven = {host.name for host in hosts if first_name(host.name) in firsts}
        return list(dict.fromkeys(map(self._turned, lineups(hosts, held, proven, needed))))

    def has_failed_at(self, step: int) -> bool:
        """Whether ranks have raised or crashed while `step` was the log's last."""
        cases = (case for (way, _), case in self._cases.items() if way in ("error", "crashed"))
        return any(case.step == step for case in cases)

    def move_round(self) -> None:
        """Give every host another place in the next lineup."""
        self._turn += 1

    def on_moved(self) -> None:
        """The log has the hosts in their new places, which the next lineup starts from."""
        self._turn = 0

    def on_placed(
        self, offered: Iterable[Peer], hosts: Collection[Peer], doubted: Collection[Peer]
    ) -> None:
        """A host that was passed over, in doubt or for its memory, is left out like any other."""
        for host in offered:
            if host in hosts or host.name in self.quarantine:
                continue
            if host in doubted:
                self.quarantine.add(host.name, IN_DOUBT)
            else:
                memory = f"{host.memory / 2**30:.1f} GiB"
                reason = f"the job doesn't fit with its memory, {memory}"
                # Taking it back costs a restart, and its memory won't have grown.
                self.quarantine.add(
                    host.name, reason, self._context.setup.settings.cluster.watchdog
                )

    def take_back_readmitted(self, state: RunState) -> None:
        for name in self._left_out_in_doubt():
            if not in_doubt([self._membership.members[name].pong.host], state):
                self.quarantine.acquit([name])

    def keep_out_in_doubt(self, name: str, state: RunState) -> None:
        """Renews the quarantine of a host in doubt, if a new generation would leave it out."""
        hosts = {each: member.pong.host for each, member in self._membership.members.items()}
        if in_doubt([hosts[name]], state) and doubt_among(list(hosts.values()), state):
            self._membership.tell(name, m.LeftOut(IN_DOUBT, self.quarantine.add(name, IN_DOUBT)))

    def _left_out_in_doubt(self) -> set[str]:
        held = self.quarantine.entries(self._membership.members)
        return {entry.name for entry in held if entry.reason == IN_DOUBT}

    def leave_out(self, names: list[str], reason: str, cost: float = 0.0) -> str:
        """Quarantine hosts. Returns the words that say so, to follow the reason."""
        if not names or len(self._membership.members.keys() | names) == 1:
            return ""
        self._membership.note_faults(names)
        seconds = max(self.quarantine.add(name, summary(reason), cost) for name in names)
        return f", so {some(names)} {'are' if names[1:] else 'is'} left out for {seconds:g} s"

    def on_absence(self, names: list[str], reason: str) -> str:
        """These hosts were paused, cut off or out of touch. Returns as `leave_out` does."""
        self._membership.note_faults(set(names) - self._proven)
        again = [name for name in names if self.quarantine.strike(name, "absent", ABSENCES_ALLOWED)]
        return self.leave_out(again, reason)

    def on_failed_join(self, name: str, reason: str) -> None:
        """Notes that a host could not join. If it fails again, its next try has to wait."""
        self._membership.note_faults([name])
        if self.quarantine.strike(name, "could not join", allowed=1):
            self.leave_out([name], reason)

    def refuse_joiner(
        self, troubles: dict[str, m.Trouble], unloaded: Collection[str]
    ) -> Verdict | None:
        """Dismisses the joiners that had a lasting error while they were still `unloaded`."""
        refused = {
            name: trouble.failure
            for name, trouble in troubles.items()
            if name in unloaded and trouble.kind == "error"
            if trouble.failure.exit_code != Unavailable.exit_code
        }
        for name, failure in refused.items():
            self.on_failed_join(name, failure.text)
        if not refused:
            return None
        text = next(iter(refused.values())).text
        return Verdict(f"{some(list(refused))} could not join: {text}", dismissed=refused)

    def patience(self, troubles: dict[str, m.Trouble]) -> float:
        """How long to wait for a second opinion, when only hosts that said so before say so."""
        heard = {name for case in self._cases.values() for name in case.witnesses}
        told = {name: t.kind for name, t in troubles.items() if t.kind != "link"}
        if not told or told.keys() - heard or set(told.values()) - {"damaged", "error"}:
            return 0.0
        if told.keys() >= self._membership.members.keys():
            return 0.0
        needed = any(name in self.quarantine for name in told)
        return self._context.timeout if needed else self._context.beat

    def judge(
        self, plan: GenerationPlan, troubles: dict[str, m.Trouble], state: RunState
    ) -> Verdict:
        """`troubles` are by host. The one under "" is the leader's, and points at no host."""
        needed = {name: x for name, x in troubles.items() if x.part in (None, *plan.chain)}
        host, trouble = min(
            (needed or troubles).items(), key=lambda item: (item[1].order, item[1].step)
        )
        way, failure = way_of(trouble), trouble.failure
        text = summary(failure.text)
        cause = f"on host {host}, {text}" if len(plan.hosts) > 1 and host else text
        part = part_of(trouble, plan)
        alike = sorted(
            name
            for name, each in troubles.items()
            if name and way_of(each) == way and part_of(each, plan) == part
        )
        if trouble.kind == "link":
            if state.position > plan.step:
                self._cut_off, self._cut_at = [], None
            ends = [name for name, t in troubles.items() for name in (name, plan.host_of(t.peer))]
            return Verdict(cause + self._on_link(ends, plan, text))
        if not needed:  # A full save has since taken the damaged part out of the chain.
            return Verdict(cause)
        if trouble.kind == "paused":
            return Verdict(cause + self.on_absence(alike, text))
        if not plan.fleet or troubles.keys() & {"", *self._seniors(plan)}:
            self._unsaved += 1
        self.failed_generation = plan.generation
        if self._unsaved >= MOST_UNSAVED:
            text = f"{self._unsaved} generations failed without a save. The last time, {cause}."
            return Verdict(end=m.Failure(text, Unavailable.exit_code))
        case = self._case(trouble, plan, state)
        if part and trouble.shared:
            readers = self._readers(plan)
            places = self.owners if plan.fleet else plan.workers
            case.misses.append(Miss(failure.text, tuple(readers.get(x, x) for x in places)))
            if part.is_increment and blames_the_part(case.misses):
                self.quarantine.acquit(case.on_trial)
                return self._on_confirmed(case, plan, trouble, text, state)
            if part.is_increment and case.tries == 1 and len(plan.workers) > 1:
                self.move_round()
                return Verdict(text)
        is_shared = trouble.shared or trouble.wrong_sums  # Any sender can spoil a total.
        if is_shared or way[0] == "not finite" or (trouble.kind == "stuck" and not alike):
            return self._judge_shared(case, plan, trouble, state)
        lacked_rows = self._lacked_rows(plan, trouble, state)
        if lacked_rows and self._has_an_untried_script(plan):
            return Verdict(failure.text)
        if not alike or lacked_rows:
            return Verdict(failure.text, failure if case.tries >= RULES[way[0]].tries else None)
        self.move_round()
        rule = RULES[way[0]]
        if self._confirms(case, plan, alike, rule) or self._has_spread(case, plan, alike, rule):
            self.quarantine.acquit(case.witnesses.keys() | case.on_trial)
            return self._on_confirmed(case, plan, trouble, cause, state)
        return self._contain(case, plan, {name: troubles[name] for name in alike}, cause)

    def shunned(self, plan: GenerationPlan) -> list[set[str]]:
        """For each shard, the hosts that had better not own it in a load that is tried again.

        A host on trial that the job can't spare may compute leaves, but is to own nothing.
        """
        cases = (case for (_, part), case in self._cases.items() if part in plan.chain)
        last = next((case.misses[-1].readers for case in cases if case.misses), ())
        readers = self._readers(plan)
        on_trial = {name for name in plan.workers if name in self.quarantine}
        return [on_trial or {name for name in readers if readers[name] == x} for x in last]

    def _readers(self, plan: GenerationPlan) -> dict[str, str]:
        hosts = (member.pong.host for member in self._membership.members.values())
        return readers_of([*plan.hosts, *hosts])

    def _lacked_rows(self, plan: GenerationPlan, trouble: m.Trouble, state: RunState) -> bool:
        """Whether the ranks came to a new step with no feed's function. No host is to blame."""
        is_new = state.step <= trouble.step < plan.until
        has_no_caller = self._context.setup.fed and not plan.caller
        return has_no_caller and is_new and way_of(trouble)[0] == "unavailable"

    def _has_an_untried_script(self, plan: GenerationPlan) -> bool:
        """Whether a host with the feed's function has come since this plan was made."""
        hosts = (member.pong.host for member in self._membership.members.values())
        planned = {host.name for host in plan.hosts}
        new = (x for x in hosts if x.name not in planned and x.name not in self.quarantine)
        return any(host.has_feed for host in new)

    def _case(self, trouble: m.Trouble, plan: GenerationPlan, state: RunState) -> Case:
        self._cases = {
            key: case
            for key, case in self._cases.items()
            if case.step == state.step or RULES[key[0]].until_saved
            if case.saved == state.saved or key[0] != "stuck"  # A long redo can have several hangs.
        }
        way, code = way_of(trouble)
        # Memory runs out at the same step each time, and preemption strikes at any.
        detail = {"damaged": part_of(trouble, plan), "killed": trouble.step}.get(way, code)
        case = self._cases.setdefault((way, detail), Case(state.step, state.saved))
        case.tries += 1
        return case

    def _confirms(self, case: Case, plan: GenerationPlan, names: list[str], rule: Rule) -> bool:
        new = [name not in case.witnesses for name in names]
        if any(new) if rule.first_hand else all(new):
            case.groups += 1
        case.witnesses.update(names)
        hosts = self._membership.members.keys() - self._left_out_in_doubt()
        if all(name in self.quarantine for name in names):  # No other jury could be found.
            hosts.difference_update(plan.sitting_out)
        hosts.update(plan.workers)  # One just lost has yet to agree.
        if rule.first_hand:  # A machine's hosts all read through one cache.
            readers = self._readers(plan)
            case.readers.update(readers.get(name, name) for name in names)
            case.groups = min(case.groups, len(case.readers))
        trusted = self._is_trusted(case, plan, rule, self._proven & hosts)
        agreed = case.witnesses.keys() >= hosts or (case.groups >= rule.groups and trusted)
        return agreed and case.tries >= rule.tries

    def _is_trusted(self, case: Case, plan: GenerationPlan, rule: Rule, proven: set[str]) -> bool:
        """Newcomers can't outvote older hosts, even if some have helped with a checkpoint.

        Each try in lockstep restarts all hosts, so one more proven witness is enough there.
        """
        witnesses = proven & case.witnesses.keys()
        if rule.first_hand:
            return bool(witnesses) or not proven
        if not plan.fleet and (not proven or len(witnesses) > rule.groups):
            return True
        by_chance = rule.allowed if plan.fleet else 0  # A fleet's case can last a long step.
        return any(case.witnesses[name] > by_chance for name in self._seniors(plan))

    def _seniors(self, plan: GenerationPlan) -> set[str]:
        """The hosts that have served longest, of the proven ones if there are any."""
        pongs = {name: member.pong for name, member in self._membership.members.items()}
        names = self._proven & pongs.keys() or pongs.keys() & plan.workers
        first = min((pongs[name].admitted for name in names), default=0)
        return {name for name in names if pongs[name].admitted == first}

    def _has_spread(self, case: Case, plan: GenerationPlan, names: list[str], rule: Rule) -> bool:
        """Whether hosts that the job can't spare keep failing, and so do others when they move.

        If neighbours' work is bad, no two generations fail on wholly different hosts.
        """
        if plan.fleet or (rule.first_hand and len(case.readers) < rule.groups):
            return False  # The hosts have no places, or are all of one machine.
        tries = max(rule.tries, FEWEST_PLACES)
        if not any(name in self.quarantine and case.witnesses[name] >= tries for name in names):
            return False
        return len(case.witnesses) >= rule.groups and min(case.witnesses.values()) < tries

    def _on_confirmed(
        self, case: Case, plan: GenerationPlan, trouble: m.Trouble, cause: str, state: RunState
    ) -> Verdict:
        if not (part := part_of(trouble, plan)):
            failure = lasting_failure(trouble, case.tries, state.step, cause)
            return Verdict(end=failure, step=trouble.step + 1)
        text = trouble.failure.text
        if trouble.shared and not blames_the_part(case.misses, has_tried_all=True):
            text = (
                f"The hosts got several digests in loading step {part.step}, so one of them"
                " computes wrongly. Go on with other machines, or with some to spare."
            )
            return Verdict(end=m.Failure(text, Diverged.exit_code))
        self.damaged |= dict.fromkeys([part, *built_on(state, part)], text)
        self.spares = None
        return Verdict(f"the checkpoint of step {part.step} is damaged: {text}")

    def _contain(
        self, case: Case, plan: GenerationPlan, troubles: dict[str, m.Trouble], cause: str
    ) -> Verdict:
        """For all that is known, the failure is these hosts' own."""
        first = next(iter(troubles.values()))
        way, text = way_of(first)[0], first.failure.text
        rule = RULES[way]
        # One that was used though in quarantine can't be left out. It makes way for a replacement.
        places = min(max(len(plan.workers), FEWEST_PLACES), MOST_PLACES)
        most, dismissed = max(rule.tries, places), {}
        for name, trouble in troubles.items():
            # A fleet commits a step before the host has shards again, which ends the case.
            is_lasting = bool(plan.fleet) and self.quarantine.strike(name, NO_FILES, most - 1)
            if name in self.quarantine and (is_lasting or case.witnesses[name] >= most):
                dismissed[name] = lasting_failure(trouble, most, case.step, trouble.failure.text)
        if dismissed:
            return Verdict(f"{cause}, so {some(list(dismissed))} had to leave", None, dismissed)
        if first.kind == "killed" and not plan.fleet:  # Random kills are no host's fault.
            self.quarantine.forgive(way, but=troubles)
        out = {name for name in troubles if self.quarantine.strike(name, way, rule.allowed)}
        if case.groups >= rule.groups and case.tries >= rule.tries:
            # So that the work comes to older hosts. In a fleet, no other host is ended for that.
            on_trial = (
                troubles.keys() - self._seniors(plan) if plan.fleet else self._newcomers(plan)
            )
            case.on_trial.update(on_trial)
            out.update(on_trial)
        return Verdict(cause + self.leave_out(sorted(out), text, self._cost(first)))

    def _judge_shared(
        self, case: Case, plan: GenerationPlan, trouble: m.Trouble, state: RunState
    ) -> Verdict:
        """A hang or a bad total shows on every host. Its source is found by leaving some out."""
        text, is_hang = summary(trouble.failure.text), trouble.kind == "stuck"
        members, readers = self._membership.members, self._readers(plan) if case.misses else {}
        fewest = self._context.setup.settings.cluster.min_hosts
        workers, fewest = plan.workers, max(1, fewest - len(readers) + len(set(readers.values())))
        if case.misses and plan.fleet:  # Only owners load, and a host may own nothing.
            workers, fewest = self.owners, 1

        def unit(name: str) -> str:
            """What takes a turn to be left out. After a missed digest that is a whole machine."""
            return self._membership.first_name(readers.get(name, name))

        case.bisection = case.bisection or Bisection(
            fewest, RULES[way_of(trouble)[0]].tries, is_hang
        )
        trial = case.bisection.next_trial(
            set(map(unit, workers)),
            list(map(unit, self._newcomers(plan))),
            set(map(unit, members)),
            set(map(unit, self._proven)),
        )
        if trial is None or (len(members) == len(plan.workers) == 1 and trouble.kind == "error"):
            self.quarantine.acquit(case.on_trial)
            verdict = self._on_confirmed(case, plan, trouble, text, state)
            if verdict.end and is_hang and len(members) > 1 and not case.bisection.blames_the_job:
                return Verdict(end=m.Failure(verdict.end.text, Unavailable.exit_code))
            return verdict
        out = sorted((name for name in members if unit(name) in trial), reverse=True)
        self.quarantine.acquit(name for name in case.on_trial if unit(name) not in trial)
        case.on_trial.update(out)
        return Verdict(text + self.leave_out(out, text, self._cost(trouble)))

    def spare_hosts(self, hosts: int) -> int:
        return max(0, hosts - self._context.setup.settings.cluster.min_hosts)

    def _on_link(self, ends: Collection[str], plan: GenerationPlan, text: str) -> str:
        """Leave out the host named most often, of those that the last such failure named too.

        Once is not enough, as a rank's death can reach the leader as a lost link first. A
        cut may take many generations to clear, so no host returns before the job has trained.
        """
        now = self._context.now
        self._cut_at = self._cut_at or now
        self.quarantine.begin_again(self._cut_off, cost := round(now - self._cut_at))
        counts = Counter(ends)
        again = [host.name for host in plan.hosts if host.name in counts.keys() & self._link_ends]
        self._link_ends = set(counts)
        if not again:
            return ""
        self._cut_off.append(max(reversed(again), key=lambda name: counts[name]))
        return self.leave_out(self._cut_off[-1:], text, cost)

    def _newcomers(self, plan: GenerationPlan) -> list[str]:
        """The hosts that have joined those that made the last checkpoint."""
        new = [name for name in plan.workers if name not in self._proven]
        return new if self._proven & self._membership.members.keys() else []

    def _cost(self, trouble: m.Trouble) -> float:
        return self._context.setup.settings.cluster.watchdog if trouble.kind == "stuck" else 0.0

    def _turned(self, hosts: list[Peer]) -> tuple[Peer, ...]:
        turn = self._turn % len(hosts)
        return (*hosts[turn:], *hosts[:turn])


def summary(text: str) -> str:
    """One line for a failure. That of a traceback is its last."""
    return text.rstrip().rpartition("\n")[2].removesuffix(".")
