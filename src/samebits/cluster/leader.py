"""The agent that holds the lease: it gathers hosts, runs generations and writes the log.

Messages only update what the leader knows. `advance` looks at that and takes the next step, with
at most one log operation under way. Every write goes through `_append`, into the slot after the
last entry that this leader has seen, and nothing is announced until that has succeeded.
"""

from collections.abc import Callable
from typing import Any

from samebits.cluster import messages as m
from samebits.cluster.blame import Blame
from samebits.cluster.clerk import (
    Append,
    ReadDigests,
    ReadLog,
    Request,
    StartRun,
    Sweep,
    WriteManifest,
)
from samebits.cluster.context import Context, Result, Setup
from samebits.cluster.generation import Books
from samebits.cluster.roster import Roster
from samebits.errors import Refused
from samebits.store import entries as log
from samebits.store.retention import to_retire


def verdict(
    setup: Setup, state: log.RunState, other_spec: bytes | None, generation: int
) -> Result | None:
    """Why the log leaves nothing to do for a host that was last in `generation`, if it does."""
    if other_spec is not None:
        return setup.refusal(other_spec, setup.spec)
    ended = state.ended
    if ended and ended.outcome == "failed" and ended.generation == generation:
        return m.Failure(ended.cause, ended.exit_code)
    outcome = setup.outcome(state, setup.last_step)
    return None if outcome.reason == "stopped" else outcome


class Leader:
    """It is done once `resignation` is set. If `result` is set too, so is its agent.

    `cause` says why there was an election, and `deposed` who held the lease. A host that has
    `yielded` has already given a larger side the chance to lead.
    """

    def __init__(
        self, context: Context, cause: str, deposed: str, yielded: bool, last_generation: int
    ) -> None:
        self._context = context
        self._setup = context.setup
        self.roster = Roster(context)
        self.resignation: m.Resign | None = None
        self.result: Result | None = None
        self._cause = cause
        self._yielded = yielded
        self._state = log.RunState()
        self._blame = Blame(context.timeout)
        self._books: Books | None = None
        self._running = False
        self._stuck: m.Trouble | None = None
        self._halt_at = float("inf")
        self._log_at = 0.0
        self._going: set[str] = set()
        self._leave_at = float("inf")
        self._busy = False
        self._unswept = False
        self._waiting_for = ""
        self._ask(
            ReadLog(), lambda answer: self._open(answer[0], answer[1], deposed, last_generation)
        )

    def on_message(self, envelope: m.Envelope) -> None:
        name = envelope.sender
        match envelope.body:
            case m.Hello():
                self.roster.on_hello(name, envelope.address)
            case m.Pong() as pong:
                self.roster.on_pong(name, pong)
            case m.Bye():
                self.roster.remove(name, "left")
            case m.Ready() | m.Stepped() | m.Written() as report if self._books:
                self._books.add(name, report, self._context.now)

    def resign(self, cause: str, hold: float = 0.0) -> None:
        if not self.resignation:
            self.resignation = m.Resign(cause, hold)
            self.roster.tell_all(self.resignation)

    def advance(self) -> None:
        if self.resignation:
            return
        books = self._books
        if books and self._running:
            self._watch(books)
        self.roster.beat(*self._heartbeat())
        if self._unswept and not self._context.asking("sweep"):
            self._unswept = False
            self._context.ask(Sweep(self._state), self._on_swept)
        if self._busy or (books and self._commit(books)) or self._running:
            return
        if self.result:
            self._linger()
        elif all(map(self.roster.answered, self.roster.seats)):
            if books:
                self._review(books)
            else:
                self._gather()

    def _open(
        self, state: log.RunState, other_spec: bytes | None, deposed: str, last_generation: int
    ) -> None:
        self._state = state
        result = verdict(self._setup, state, other_spec, last_generation)
        if isinstance(result, m.Failure):
            self.result = result
            self.resign(self._cause)
        elif state.current and state.live:
            hosts = state.current.hosts
            self.roster.expect((h.name, h.address) for h in hosts if h.name != deposed)
            self._cause = self._cause or "resumed after every host was lost"
        else:
            self._cause = "resumed" if state.generation else "started"

    # Between generations.

    def _gather(self) -> None:
        """Start a generation, unless there is a reason to wait, to give way or to leave."""
        context, roster = self._context, self.roster
        self._refuse_joiners()
        if self._release_hosts():
            return
        pongs = [seat.pong for _, seat in sorted(roster.seats.items())]
        able = [p for p in pongs if not self._blame.benched(p.host.name, context.now)] or pongs
        resizing = any(pong.veteran for pong in pongs)
        quiet = context.now - roster.last_arrival
        outnumbered = len(roster.absent) > len(pongs)
        needed = self._setup.settings.cluster.min_hosts
        if len(able) < needed or (not resizing and len(pongs) < self._setup.expected):
            patience = context.timeout
        elif outnumbered:
            patience = context.timeout / 3
        else:
            patience = 2 * context.beat if roster.absent else 0.0
        if len(able) < needed and quiet > 2 * context.beat:
            self._wait_for(f"{len(able)} of the {needed} hosts that the job needs are here.")
        if quiet < patience or context.name not in roster.seats:
            return
        if any(pong.spec for pong in pongs):
            self._end(self._mismatch(pongs))
        elif len(able) < needed or (outnumbered and not self._yielded):
            self._give_way(len(able))
        else:
            self._start(able, resizing)

    def _give_way(self, hosts: int) -> None:
        """Let go of the lease. Of several sides that do, the largest tries again first."""
        share = hosts / (hosts + len(self.roster.absent))
        cause = f"the leader {self._context.name} could reach only {hosts} of its hosts"
        self.resign(cause, hold=self._context.timeout * (1.5 - share))

    def _start(self, pongs: list[m.Pong], resizing: bool) -> None:
        setup, state = self._setup, self._state
        hosts = tuple(pong.host for pong in pongs)
        try:
            layout, ranks = setup.place(hosts, resizing)
        except Refused as error:
            if resizing:
                self._wait_for(str(error))
                self._give_way(len(hosts))
            else:
                self._end(m.Failure.of(error))
            return
        if state.start is None:
            self._ask(StartRun(), self._fenced(lambda: None))
            return
        number, checkpoint = state.generation + 1, self._blame.checkpoint(state)
        until = min(pong.until for pong in pongs)
        saving, evaluation = setup.settings.checkpoint, setup.settings.eval
        plan = m.Plan(
            number, hosts, ranks, layout, checkpoint, until, saving, evaluation, self._cause
        )
        named = tuple(log.Host(h.name, len(h.ports), h.address, h.machine) for h in hosts)
        entry = log.Generation(
            number, setup.me.name, named, checkpoint, layout, self._cause, setup.versions
        )
        self.roster.losses.clear()
        self._ask(
            ReadDigests(plan.step),
            lambda logged: self._append(entry, lambda: self._begin(plan, logged)),
        )

    def _begin(self, plan: m.Plan, logged: dict[int, str]) -> None:
        self._books = Books(plan, logged, self._context.now)
        self._running, self._unswept, self._yielded = True, True, False
        self._stuck, self._halt_at, self._log_at, self._waiting_for = None, float("inf"), 0.0, ""
        self.roster.absent.clear()
        for host in plan.hosts:
            self._context.send(host.name, host.address, m.Begin(plan))
        self.roster.ping(*self._heartbeat())

    def _review(self, books: Books) -> None:
        """Every host has halted and said what it saw. Find the cause, and whether to go on."""
        self._books = None
        losses = [self.roster.losses[name] for name in books.workers if name in self.roster.losses]
        troubles = self._troubles(books)
        if losses:  # These explain any lost link.
            troubles = {name: t for name, t in troubles.items() if t.kind != "link"}
        elif self._stuck:
            troubles[""] = self._stuck
        finding: str | m.Failure = "; ".join(losses[:3]) or self._cause
        if troubles and not books.stopped:
            finding = self._blame.judge(books.plan, troubles, self._state, self._context.now)
        finding = books.failure or finding
        if isinstance(finding, m.Failure):
            self._end(finding)
        else:
            self._cause = finding
            self.advance()

    def _refuse_joiners(self) -> None:
        """Once the run has a spec, a host with another is refused alone."""
        for name, seat in list(self.roster.seats.items()) if self._state.start else ():
            if seat.pong.spec:
                self._dismiss(name, self._setup.refusal(self._setup.spec, seat.pong.spec))

    def _mismatch(self, pongs: list[m.Pong]) -> m.Failure:
        sides: dict[bytes, list[str]] = {}
        for pong in pongs:
            sides.setdefault(pong.spec or self._setup.spec, []).append(pong.host.name)
        usual, *others = sorted(sides, key=lambda spec: -len(sides[spec]))
        found = " ".join(
            f"Between {_some(sides[usual])} and {_some(sides[other])}:"
            f" {'; '.join(self._setup.differences(usual, other))}."
            for other in others[:3]
        )
        text = f"The hosts have different specs. {found} Give all the same config, code and data."
        return m.Failure(text, Refused.exit_code)

    def _release_hosts(self) -> bool:
        """Dismiss the hosts that are done or want to leave. Returns whether this one is."""
        going: dict[str, Result] = {
            name: outcome
            for name, seat in self.roster.seats.items()
            if (outcome := self._setup.outcome(self._state, seat.pong.until)).reason != "stopped"
            or seat.pong.leaving
        }
        mine = going.get(self._context.name)
        if mine and len(going) == len(self.roster.seats):
            self._end(mine, going)
        elif mine:
            self._leave(going)
        else:
            for name, outcome in going.items():
                self._dismiss(name, outcome)
        return mine is not None

    def _end(self, result: Result, each: dict[str, Result] | None = None) -> None:
        """End the job on every host. The log goes first, so a replaced leader ends nothing."""
        state = self._state

        def leave() -> None:
            self._leave(
                dict.fromkeys([*self.roster.seats, self._context.name], result) | (each or {})
            )

        if isinstance(result, m.Failure):
            entry = log.Ended(state.generation, "failed", result.text, result.exit_code)
        else:
            finished = result.reason == "finished"
            entry = log.Ended(state.generation, "finished" if finished else "stopped")
        ours = state.current is not None and state.current.leader == self._context.name
        if state.live and (ours or entry.outcome == "finished"):
            self._append(entry, leave)
        else:
            leave()

    def _leave(self, going: dict[str, Result]) -> None:
        self.result = going.pop(self._context.name)
        self._going = set(going)
        self._leave_at = self._context.now + self._context.timeout
        for name in self._going & self.roster.seats.keys():
            self.roster.tell(name, _dismissal(going[name]))
        self._linger()

    def _linger(self) -> None:
        """Stay until the dismissed have gone, or they might take our exit for a crash."""
        waiting = self._going & self.roster.seats.keys() or self._context.asking("sweep")
        if not (waiting or self._unswept) or self._context.now > self._leave_at:
            self.resign(self._cause)

    def _dismiss(self, name: str, result: Result) -> None:
        self.roster.tell(name, _dismissal(result))
        self.roster.remove(name, "left")

    def _wait_for(self, reason: str) -> None:
        if reason != self._waiting_for:
            self._waiting_for = reason
            self.roster.tell_all(m.Notice(f"Waiting for more hosts. {reason}"))

    # While a generation runs.

    def _heartbeat(self) -> tuple[int, m.Orders]:
        if self._books and self._running:
            return self._books.plan.generation, self._books.orders
        return 0, m.Orders(0)

    def _troubles(self, books: Books) -> dict[str, m.Trouble]:
        return {
            name: trouble
            for name, seat in self.roster.seats.items()
            if (trouble := seat.pong.trouble) and trouble.generation == books.plan.generation
        }

    def _watch(self, books: Books) -> None:
        """Halt the generation at any doubt, and order a save or a stop when one is due."""
        context, roster, now = self._context, self.roster, self._context.now
        self._refuse_joiners()
        for name in books.workers:
            if name in roster.losses or name not in roster.seats:
                return self._halt()
            if roster.answered(name) and not books.in_touch(roster.seats[name].pong):
                return self._halt(f"host {name} lost touch with the leader")
        if troubles := self._troubles(books).values():
            # After an error, let the other hosts' parts of the steps before it come in.
            self._halt_at = min(self._halt_at, now + 2 * context.beat)
            if all(t.kind != "error" or t.step <= books.whole_step for t in troubles):
                self._halt_at = now
        watchdog = self._setup.settings.cluster.watchdog
        if self._busy:
            books.moved_at = max(books.moved_at, now - watchdog / 2)
        if now > books.moved_at + watchdog:
            self._stick(f"no rank finished a step or a save in {watchdog:g} s")
        elif books.saving and now > books.saved_at + books.interval + 2 * watchdog:
            self._stick(f"a save was not done in {2 * watchdog:g} s")
        if books.stopped or books.failure or self._stuck or now >= self._halt_at:
            return self._halt()
        if not books.stopping and (change := self._change(books)):
            self._cause, books.stopping = change, True
            roster.ping(*self._heartbeat())
        elif books.ask_for_save(now):
            roster.ping(*self._heartbeat())
        if not books.ready and any(roster.seats[name].pong.leaving for name in books.workers):
            self._halt()  # No step has been taken that a halt could lose.
        return None

    def _change(self, books: Books) -> str:
        """Who wants to leave or to join. Hosts that arrive close together join together."""
        context, roster = self._context, self.roster
        planned = {host.name for host in books.plan.hosts}
        leaving, joining = [], []
        for name, seat in list(roster.seats.items()):
            outcome = self._setup.outcome(self._state, seat.pong.until)
            if name in books.workers or name == context.name:
                leaving += [name] * seat.pong.leaving
            elif seat.pong.leaving or outcome.reason != "stopped":
                self._dismiss(name, outcome)
                continue
            if name not in planned and not self._blame.benched(name, context.now):
                joining.append(name)
        if leaving:
            return f"{_some(leaving)} left"
        if joining and (
            context.now >= roster.last_arrival + 2 * context.beat
            or context.now >= min(roster.seats[name].arrived for name in joining) + context.timeout
        ):
            return f"{_some(joining)} joined"
        return ""

    def _stick(self, text: str) -> None:
        failure = m.Failure(f"{text} (if it needs longer, raise cluster.watchdog)")
        self._stuck = m.Trouble(self._state.generation, "stuck", failure)

    def _halt(self, cause: str = "") -> None:
        self._running, self._cause = False, cause or self._cause
        self.roster.ping(*self._heartbeat())

    def _commit(self, books: Books) -> bool:
        """Start the next write that is due, if there is one. What is whole outlives a halt."""
        state, generation, now = self._state, books.plan.generation, self._context.now
        damaged = [c for c in state.checkpoints if c in self._blame.damaged]
        if damaged and books.ready:  # Only now is it known that the one before is any better.
            damage = " ".join(self._blame.damaged[c] for c in damaged)
            self._append(log.Retired(tuple(damaged), damage), self._on_retired)
        elif parts := books.whole_checkpoint():
            step, shards = parts[0].step, tuple(s for part in parts for s in part.shards)
            self._ask(
                WriteManifest(self._setup.spec_hash, step, generation, books.digests[step], shards),
                lambda saved: self._append(log.Saved(saved), lambda: self._on_saved(books, parts)),
            )
        elif books.steps and (now >= self._log_at or books.urgent or not self._running):
            entry = log.Steps(generation, tuple(books.steps))
            books.steps, self._log_at = [], now + self._context.beat / 2
            self._append(entry, lambda: self._on_steps(books, entry))
        return self._busy

    def _on_steps(self, books: Books, entry: log.Steps) -> None:
        books.committed = entry.records[-1].step
        self.roster.tell_all(m.Committed(entry.generation, books.orders, entry.records))

    def _on_saved(self, books: Books, parts: list[m.Written]) -> None:
        books.on_saved(parts, self._context.now)
        self._blame.on_saved()
        self.roster.tell_all(m.Committed(books.plan.generation, books.orders, saved=books.saved))
        if old := to_retire(self._state, books.plan.saving):
            self._append(log.Retired(old), self._on_retired)

    def _on_retired(self) -> None:
        self._unswept = True

    def _on_swept(self, problem: str | None) -> None:
        if problem:
            self.roster.tell_all(m.Notice(f"Old checkpoints could not be deleted: {problem}"))

    # The log.

    def _ask(self, request: Request, then: Callable[[Any], None]) -> None:
        def answered(answer: object) -> None:
            self._busy = False
            if not self.resignation:
                then(answer)

        self._busy = True
        self._context.ask(request, answered)

    def _append(self, entry: log.Entry, then: Callable[[], None]) -> None:
        self._ask(Append(self._state.entries, entry), self._fenced(then))

    def _fenced(self, then: Callable[[], None]) -> Callable[[log.RunState | None], None]:
        def written(state: log.RunState | None) -> None:
            if state is None:
                self.resign(f"the leader {self._context.name} found that another wrote the log")
            else:
                self._state = state
                then()

        return written


def _dismissal(result: Result) -> m.Dismiss:
    return m.Dismiss(result) if isinstance(result, m.Outcome) else m.Dismiss(failure=result)


def _some(names: list[str]) -> str:
    more = f" and {len(names) - 3} more" if len(names) > 3 else ""
    return f"{'hosts' if len(names) > 1 else 'host'} {', '.join(names[:3])}{more}"
