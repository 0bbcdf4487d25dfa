"""The agent that holds the lease: it gathers hosts, starts generations and writes the log.

Messages only update what the leader knows. `advance` looks at that and takes the next step, with
at most one log operation under way. Every entry goes through `_append`, into the slot after the
last one that this leader has seen, and nothing is announced until that has succeeded.
"""

from collections.abc import Callable, Mapping
from functools import partial

from samebits.cluster.host import store_client
from samebits.cluster.protocol import messages as m
from samebits.cluster.protocol.admission import Admission
from samebits.cluster.protocol.commit_tracker import CommitTracker
from samebits.cluster.protocol.context import Context, Setup, Then
from samebits.cluster.protocol.failure_policy import FailurePolicy
from samebits.cluster.protocol.membership import Membership, some
from samebits.cluster.protocol.monitor import GenerationMonitor
from samebits.cluster.protocol.placement import Placement, choose
from samebits.errors import Refused
from samebits.store import entries as log
from samebits.store.retention import in_force, retention_for, to_retire

QUICK_RETRIES = 3  # generations in a row that may commit nothing before each waits a beat


class Leader:
    """It is done once `resignation` is set. If `result` is set too, so is its agent.

    `cause` says why there was an election, and `deposed` who held the lease. A host that has
    `yielded` has already given a larger side the chance to lead.
    """

    def __init__(self, context: Context, cause: str, deposed: str, yielded: bool) -> None:
        self._context = context
        self.roster = Membership(context)
        self._admission = Admission(context, self.roster)
        self.resignation: m.Resign | None = None
        self.result: m.Result | None = None
        self._cause = cause
        self._yielded = yielded
        self._state = log.RunState()
        self._policy = FailurePolicy(context, self.roster)
        self._watch: GenerationMonitor | None = None
        self._save_costs: list[float] = []
        self._busy = self._unswept = self._hands_over = False
        self._fruitless = 0
        self._start_at = self._log_at = self._leave_at = self._sweep_began = 0.0
        self._dismissed: set[str] = set()
        self._waiting_for = ""
        self._ask(store_client.ReadLog(), lambda answer: self._open(answer, deposed))

    @property
    def _setup(self) -> Setup:
        return self._context.setup

    def on_message(self, envelope: m.Envelope) -> None:
        name = envelope.sender
        match envelope.body:
            case m.Hello() as hello:
                self._admission.on_hello(name, envelope.address, hello)
            case m.Pong() as pong:
                self.roster.on_pong(name, pong)
                if pong.spec and self._state.start and name in self.roster.seats:
                    self.roster.dismiss(name, self._setup.refusal(self._setup.spec, pong.spec))
            case m.Bye():
                self.roster.remove(name, "left")
            case m.Ready() | m.Stepped() | m.Written() as report if self._watch:
                self._watch.on_report(name, report)

    def resign(self, cause: str, hold: float = 0.0) -> None:
        if not self.resignation:
            self.resignation = m.Resign(cause, hold)
            self.roster.tell_all(self.resignation)
            for name, address in self.roster.absent.items():  # They may hear, though we don't.
                self._context.send(name, address, m.Resign(cause))

    def advance(self) -> None:
        watch, roster = self._watch, self.roster
        if len(roster.walled_off) > len(roster.seats) > 0:
            self._give_way(len(roster.seats))
        if self.resignation:
            return
        self._admission.review()
        roster.beat(*(watch.heartbeat if watch else m.HALT))
        if watch and watch.running:
            watch.advance(self._state)
        if self._unswept and not self._context.asking("sweep"):
            self._unswept, self._sweep_began = False, self._context.now
            self._context.ask(store_client.Sweep(self._state), self._on_swept)
        if self._busy or (watch and (self._commit(watch) or watch.running)):
            return
        if self.result:
            self._linger()
        elif all(roster.answered(name) or self._excused(name) for name in roster.seats):
            if watch:
                self._review(watch)
            else:
                self._gather()

    def _excused(self, name: str) -> bool:
        """A roll call doesn't wait for a host in quarantine that has nothing to report."""
        watch = self._watch
        return name in self._policy.quarantine and (
            watch is None or name not in watch.books.workers or name in watch.flapping
        )

    def _open(self, answer: tuple[log.RunState, bytes | None], deposed: str) -> None:
        state, other_spec = answer
        self._state = state
        if failure := self._context.failure_in(state, other_spec):
            self.result = failure
            self.resign(self._cause)
            return
        if state.current and state.live:
            hosts = [
                host for host in state.current.hosts if host.address
            ]  # The reference has none.
            self.roster.expect((host.name, host.address) for host in hosts if host.name != deposed)
            self._policy.quarantine.restore(state.current.quarantined)
            self._cause = self._cause or "resumed"
            self._unswept = True  # If the last step is saved, no generation will begin and sweep.
        else:
            self._cause = "resumed" if state.generation else "started"
        self._admission.on_log(state)

    # Between generations.

    def _review(self, watch: GenerationMonitor) -> None:
        self._watch = None
        self._fruitless = (
            0 if watch.books.committed > watch.books.plan.step else self._fruitless + 1
        )
        self._start_at = self._context.now + self._context.beat * (self._fruitless > QUICK_RETRIES)
        verdict = watch.finding(self._state)
        if verdict.end:
            self._end(verdict.end)
            return
        self._cause, self._hands_over = verdict.cause, self._context.name in watch.flapping
        if self._context.name in verdict.dismissed:
            self._leave(verdict.dismissed)
            return
        for name, failure in verdict.dismissed.items():
            self.roster.dismiss(name, failure)
        self._gather()

    def _gather(self) -> None:
        """Start a generation, unless there is a reason to leave, to wait or to give way."""
        context, roster = self._context, self.roster
        if refusal := self._admission.own_refusal:
            self._leave({context.name: refusal})
            return
        if self._release_hosts() or context.name not in roster.seats or self._admission.in_doubt:
            return
        context.adopt(self._admission.given())
        pongs = [seat.pong for _, seat in sorted(roster.seats.items())]
        # Hosts come back one by one after all were lost, and the first must not refuse the job.
        returning = self._setup.joining and self._state.generation > 0
        resizing = returning or any(pong.veteran for pong in pongs)
        outnumbered = len(roster.absent) > len(pongs)
        needed = self._setup.settings.cluster.min_hosts
        quiet = context.now - roster.last_arrival
        if len(pongs) < needed or (not resizing and len(pongs) < self._setup.expected):
            patience = context.timeout
        elif outnumbered:
            patience = context.timeout / 3
        else:
            patience = 2 * context.beat if roster.absent else 0.0
        if len(pongs) < needed and quiet > 2 * context.beat:
            self._wait_for(f"{len(pongs)} of the {needed} that the job needs are here.")
        if quiet < patience or context.now < self._start_at:
            return
        if any(pong.spec for pong in pongs):
            if self._state.start is None:  # Otherwise each is refused alone, at its next pong.
                self._end(self._mismatch(pongs))
        elif failure := self._admission.disagreement():
            self._end(failure)
        elif len(pongs) < needed or (outnumbered and not self._yielded):
            self._give_way(len(pongs))
        else:
            lineups = self._policy.lineups([pong.host for pong in pongs])
            roster.losses.clear()
            request = store_client.ChooseLayout(partial(choose, self._setup, lineups, resizing))
            self._ask(request, partial(self._start, pongs, resizing))

    def _give_way(self, hosts: int) -> None:
        """Let go of the lease. Of several sides that do, the largest tries again first."""
        missing = len(self.roster.absent.keys() | self.roster.walled_off)
        cause = f"the leader {self._context.name} could reach only {hosts} of its hosts"
        hold = self._context.timeout * (0.5 + missing / (hosts + missing))
        self.resign(cause if missing else self._cause, hold)

    def _start(self, pongs: list[m.Pong], resizing: bool, placed: Placement | m.Failure) -> None:
        setup, state, cause = self._setup, self._state, self._cause
        if isinstance(placed, m.Failure):
            if resizing:
                self._wait_for(placed.text)
                # Hosts that each gave way at once would never hold the lease long enough to meet.
                context = self._context
                self._start_at = context.now + context.beat
                if context.now - self.roster.last_arrival >= context.timeout:
                    self._give_way(len(pongs))
            else:
                self._end(placed)
            return
        if state.start is None:
            self._ask(
                store_client.StartRun(), self._fenced(lambda: self._start(pongs, resizing, placed))
            )
            return
        number, checkpoint = state.generation + 1, self._policy.checkpoint(state)
        hosts, layout, ranks = placed
        self._policy.on_placed((pong.host for pong in pongs), hosts)
        until, settings = min(pong.until for pong in pongs if pong.host in hosts), setup.settings
        retention = retention_for(state, settings.checkpoint, until)
        plan = m.Plan(
            number,
            hosts,
            ranks,
            layout,
            checkpoint,
            until,
            in_force(settings.checkpoint, retention),
            settings.eval,
            cause,
        )
        named = tuple(log.Host(h.name, len(h.ports), h.address, h.machine) for h in hosts)
        out = self._policy.quarantine.entries([*self.roster.seats, *self.roster.absent])
        entry = log.Generation(
            number, setup.me.name, named, checkpoint, layout, cause, setup.versions, retention, out
        )
        begin = m.Begin(plan, self._admission.given())
        self._ask(
            store_client.ReadDigests(plan.step),
            lambda logged: self._append(entry, lambda: self._begin(begin, logged)),
        )

    def _begin(self, begin: m.Begin, logged: dict[int, str]) -> None:
        plan = begin.plan
        for out in self._policy.quarantine.entries(self.roster.seats):
            if all(host.name != out.name for host in plan.hosts):
                self.roster.tell(out.name, m.LeftOut(out.reason, out.seconds))
        if self._hands_over and self._setup.me not in plan.hosts:  # The log tells the next why.
            self.resign(self._cause)
            return
        books = CommitTracker(plan, logged, self._save_costs, self._context.now)
        self._watch = GenerationMonitor(self._context, self.roster, self._policy, books)
        self._unswept, self._yielded, self._log_at, self._waiting_for = True, False, 0.0, ""
        self.roster.absent.clear()
        for host in plan.hosts:
            self._context.send(host.name, host.address, begin)
        self.roster.ping(*self._watch.heartbeat)

    def _wait_for(self, reason: str) -> None:
        if reason != self._waiting_for:
            self._waiting_for = reason
            notice = m.Notice(f"Waiting for more hosts: {reason}")
            # This host may stop following itself before a message to itself would arrive.
            self._context.actions.append(m.Show(notice))
            for name in sorted(self.roster.seats.keys() - {self._context.name}):
                self.roster.tell(name, notice)

    def _mismatch(self, pongs: list[m.Pong]) -> m.Failure:
        sides: dict[bytes, list[str]] = {}
        for pong in pongs:
            sides.setdefault(pong.spec or self._setup.spec, []).append(pong.host.name)
        usual, *others = sorted(sides, key=lambda spec: -len(sides[spec]))
        found = " ".join(
            f"Between {some(sides[usual])} and {some(sides[other])}:"
            f" {'; '.join(self._setup.differences(usual, other))}."
            for other in others[:3]
        )
        text = f"The hosts have different specs. {found} Give all the same config, code and data."
        return m.Failure(text, Refused.exit_code)

    # Ending.

    def _release_hosts(self) -> bool:
        """Dismiss the hosts that are done or want to leave. Returns whether this one is."""
        going = {
            name: outcome
            for name, seat in self.roster.seats.items()
            if (outcome := self._setup.release(self._state, seat.pong.until, seat.pong.leaving))
        }
        mine = going.get(self._context.name)
        if mine and mine.reason != "stopped" and self._waits_for_sweep():
            return True
        if mine is None:
            for name, outcome in going.items():
                self.roster.dismiss(name, outcome)
        elif len(going) < len(self.roster.seats):
            self._leave(going)
        elif mine.reason == "finished":
            self._close(log.Ended(self._state.generation, "finished"), going)
        else:
            self._close(log.Ended(self._state.generation, "stopped"), going)
        return mine is not None

    def _waits_for_sweep(self) -> bool:
        """Nobody may come after this leader to delete what it leaves. A signal ends the wait."""
        context = self._context
        patient = context.now < self._sweep_began + self._setup.settings.cluster.watchdog
        leaving = any(seat.pong.leaving for seat in self.roster.seats.values())
        return context.asking("sweep") and patient and not leaving

    def _end(self, failure: m.Failure) -> None:
        going = dict.fromkeys([*self.roster.seats, self._context.name], failure)
        entry = log.Ended(self._state.generation, "failed", failure.text, failure.exit_code)
        self._close(entry, going)

    def _close(self, entry: log.Ended, going: Mapping[str, m.Result]) -> None:
        """End the job on every host. The log goes first, so a replaced leader ends nothing."""
        state = self._state
        ours = state.current is not None and state.current.leader == self._context.name
        if state.live and (ours or entry.outcome == "finished"):
            self._append(entry, lambda: self._leave(going))
        else:
            self._leave(going)

    def _leave(self, going: Mapping[str, m.Result]) -> None:
        self.result = going[self._context.name]
        self._dismissed = going.keys() & self.roster.seats.keys() - {self._context.name}
        self._leave_at = self._context.now + self._context.timeout
        for name in sorted(self._dismissed):
            self.roster.tell(name, m.Dismiss.of(going[name]))
        self._linger()

    def _linger(self) -> None:
        """Stay until the dismissed have gone, or they might take our exit for a crash."""
        sweeping = self._unswept or self._context.asking("sweep")
        waiting = sweeping or self._dismissed & self.roster.seats.keys()
        if not waiting or self._context.now > self._leave_at:
            self.resign(self._cause)

    # The log.

    def _commit(self, watch: GenerationMonitor) -> bool:
        """Start the next write that is due, if there is one. What is whole outlives a halt."""
        books, now = watch.books, self._context.now
        generation = books.plan.generation
        damaged = {
            c: text for c, text in self._policy.damaged.items() if c in self._state.checkpoints
        }
        if damaged and books.ready:  # Only now is it known that the one before is any better.
            self._append(log.Retired(tuple(damaged), " ".join(damaged.values())), self._on_retired)
        elif parts := books.whole_checkpoint():
            step, shards = parts[0].step, tuple(shard for part in parts for shard in part.shards)
            digest = books.digests[step]
            self._ask(
                store_client.WriteManifest(self._setup.spec_hash, step, generation, digest, shards),
                lambda answer: self._on_manifest(watch, parts, answer),
            )
        elif books.steps and (now >= self._log_at or books.urgent or not watch.running):
            entry = log.Steps(generation, tuple(books.steps))
            books.steps, self._log_at = [], now + self._context.beat / 2
            self._append(entry, lambda: self._on_steps(books, entry))
        return self._busy

    def _on_steps(self, books: CommitTracker, entry: log.Steps) -> None:
        books.committed = entry.records[-1].step
        news = m.Committed(entry.generation, books.orders, entry.records, None, self._state.entries)
        self.roster.tell_all(news)

    def _on_manifest(
        self, watch: GenerationMonitor, parts: list[m.Written], answer: log.Checkpoint | m.Failure
    ) -> None:
        if isinstance(answer, m.Failure):
            watch.on_lost_save(parts[0].step, answer)
            self._admission.doubt()
        else:
            self._append(log.Saved(answer), lambda: self._on_saved(watch.books, parts))

    def _on_saved(self, books: CommitTracker, parts: list[m.Written]) -> None:
        books.on_saved(parts, self._context.now)
        self._policy.on_saved(books.workers)
        self.roster.tell_all(m.Committed(books.plan.generation, books.orders, saved=books.saved))
        if old := to_retire(self._state):
            self._append(log.Retired(old), self._on_retired)
        else:
            self._unswept = True  # This save may have overtaken a failed one.

    def _on_retired(self) -> None:
        self._unswept = True

    def _on_swept(self, problem: str | None) -> None:
        if problem:
            self.roster.tell_all(m.Notice(f"Old checkpoints could not be deleted: {problem}"))

    def _append(self, entry: log.Entry, then: Callable[[], None]) -> None:
        self._ask(store_client.Append(self._state.entries, entry), self._fenced(then))

    def _fenced(self, then: Callable[[], None]) -> Callable[[log.RunState | None], None]:
        def written(state: log.RunState | None) -> None:
            if state is None:
                self.resign(f"the leader {self._context.name} found that another wrote the log")
            else:
                self._state, self._context.entries = state, state.entries
                then()

        return written

    def _ask(self, request: store_client.Request, then: Then) -> None:
        def answered(answer: object) -> None:
            self._busy = False
            if not self.resignation:
                then(answer)

        def failed(failure: m.Failure) -> None:
            self._busy, self._watch = False, None
            if self.resignation:
                self._context.finish(failure)
            else:
                # It may be this host's alone. If not, the next leader meets it too.
                self._cause = f"the leader {self._context.name} failed: {failure.text}"
                self._leave({self._context.name: failure})

        self._busy = True
        self._context.ask(request, answered, failed)
