"""The part of every agent that follows a leader and runs this host's ranks."""

from msgspec.structs import replace

from samebits.cluster.protocol import messages as m
from samebits.cluster.protocol.actions import KillRanks, Show, StartRanks
from samebits.cluster.protocol.context import STORE_PATIENCE, Context
from samebits.cluster.protocol.damage import with_its_part
from samebits.cluster.protocol.fleet.layouts import plan_for_one_host
from samebits.cluster.protocol.plans import GenerationPlan, Orders, Peer
from samebits.cluster.protocol.requests import ReadLease, TouchStore, WriteProof
from samebits.cluster.protocol.wrong_hosts import finding_of, finding_of_a_total
from samebits.fleet.messages import Differed, Report, Table


class Follower:
    """Carries out the leader's orders on one host.

    It decides nothing. The leader's own host has one too, and is treated like any other.
    A fleet's processes outlast their leader. Only a leader's word, or the agent's end, ends them.
    """

    def __init__(self, context: Context) -> None:
        self._context = context
        self.leader = ""
        self._address = ""
        self._proving = ""
        self._warn_at = 0.0
        self._followed_at = 0.0
        self._heard: float | None = None
        self._ping: m.Ping | None = None
        self._waited = 0.0
        self._running = 0
        self._began = 0.0
        self._ran = m.Ran()
        self._reports = 0
        self._has_ranks = False
        self._orders = Orders(0)
        self._trouble: m.Trouble | None = None
        self._witnessed: m.Trouble | None = None
        self._plan: GenerationPlan | None = None
        self._fleet_plan: GenerationPlan | None = None  # that a fleet's processes here began with
        self._led_at = 0.0  # when a leader was last heard, or for a leaver one with a generation
        self._finding: m.Finding | None = None
        self.unlogged: m.Finding | None = None  # for its machine to keep, until the log has it
        self._greeted = False
        self._term = "", 0.0  # the reason and the end of the last quarantine that was shown
        self._first_generation = self._admitted = 0
        self._probe_at = 0.0
        self._outages = 0  # heartbeats of a leader that lacked the store
        self._touch_at = self._reached_until = self._write_seconds = 0.0
        self._activity = m.Activity()
        self.leaving = self._interrupted = False
        self._deadline: float | None = None  # in its cloud's notice
        self._left_at = 0.0  # when it got its notice
        self._gives_up_at = float("inf")  # for a leaver, while the store is down
        self.step = 0
        self.saved = 0

    @property
    def silence(self) -> float:
        """How long it is since the leader's last heartbeat."""
        return float("inf") if self._heard is None else self._context.now - self._heard

    @property
    def silent_leader(self) -> str:
        """The leader that this host follows, if its next heartbeat, or its first, is late."""
        waited = min(self.silence, self._context.now - self._followed_at)
        return self.leader if waited > self._context.late else ""

    @property
    def leader_has_store(self) -> bool:
        """Whether a leader that this host hears says that it can reach the store."""
        is_heard = self.silence <= self._context.timeout
        return bool(is_heard and self._ping and not self._ping.lacks_store)

    @property
    def fleet(self) -> int:
        return self._fleet_plan.fleet if self._fleet_plan else 0

    def follow(self, leader: str, address: str) -> None:
        if leader != self.leader:
            self.unfollow()
            self.leader, self._address = leader, address
            self._followed_at = self._context.now
            self._warn_at = self._context.now + 2 * self._context.timeout
        self.tell(m.Hello(self._context.terms))

    def unfollow(self) -> None:
        context = self._context
        if not self.fleet:
            self.halt()
        elif self.leaving:  # A host that stays should lead.
            context.left_out_until = max(context.left_out_until, context.now + context.late)
        self.leader, self._heard, self._ping = "", None, None

    def halt(self, was_dropped: bool = False) -> None:
        """End the ranks, so that nothing half-applied can be seen or built on."""
        if self._has_ranks:
            self._context.actions.append(KillRanks())
        if self._running:
            self._ran = m.Ran(self._running, self._context.now - self._began, was_dropped)
        self._running, self._has_ranks = 0, False
        self._fleet_plan = None

    def tell(self, message: m.Message) -> None:
        if self.leader:
            self._context.send(self.leader, self._address, message)

    def on_leader(self, message: m.Message) -> None:
        context = self._context
        match message:
            case m.Ping():
                if context.late < self.silence < float("inf"):
                    self._waited += self.silence
                self._greet(message)
                self._heard, self._ping = context.now, message
                if message.generation or not self.leaving:
                    self._led_at = context.now
                context.silence_limit = message.silence_limit or context.timeout
                self._warn_at = context.now + 2 * context.timeout
                goes_on = self.fleet and self.fleet == message.orders.fleet
                if message.generation != self._running and not goes_on:
                    self.halt()
                if message.lacks_store:
                    self._outages += 1
                if message.lacks_store or message.compares_writes:
                    self._try_the_store()
                self._obey(message.orders)
                self._answer()
            case m.Challenge(proof) if proof != self._proving:
                self._prove(proof)
            case m.Begin(plan, given, amended, entries):
                self._admitted = self._admitted or entries
                context.adopt(given, amended)
                context.terms = replace(context.terms, given=given)
                self._begin(plan)
            case Table() if self.fleet and message.serial.generation == self._running:
                context.actions.append(message)
            case m.Witness(trouble):
                self._witnessed = trouble
            case m.Dropped():
                self.halt(was_dropped=True)
            case m.Committed():
                self.step = max([self.step, *(record.step for record in message.records)])
                self.saved = message.saved or self.saved
                context.entries = max(context.entries, message.entries)
                if message.generation == self._running:
                    self._obey(message.orders)
                context.actions.append(Show(message))
            case m.LeftOut(reason, seconds):
                self._on_left_out(reason, seconds)
            case m.Notice():
                if isinstance(message, m.Voided):
                    self.unlogged = None
                    self.step, self.saved = message.step, message.saved
                context.actions.append(Show(message))
            case m.Dismiss(result, failure) if (verdict := result or failure) is not None:
                context.finish(verdict)

    def on_report(self, report: Report) -> None:
        if self.fleet and report.seen.generation == self._running:
            self.tell(report)

    def on_difference(self, found: Differed) -> None:
        hosts = [Peer(host.name, "", (), hostname=host.hostname) for host in found.hosts]
        finding = finding_of(found.generation, hosts, found.difference, found.unsettled)
        self._finding = self.unlogged = finding
        self._answer()

    def on_ranks(self, event: m.Progress | m.Trouble | m.Stacks | m.Activity) -> None:
        if self._fleet_plan and event.generation == self._fleet_plan.generation:
            event = replace(event, generation=self._running)
        if isinstance(event, m.Activity):
            self._activity = event
            return
        finding = self._finding
        if finding and finding.generation == event.generation and not finding.unsettled:
            return  # Nothing that follows a wrong result may be committed.
        checks = event.spot_checks if isinstance(event, m.Stepped) else None
        plan = self._plan
        if checks and checks.difference and plan and plan.generation == event.generation:
            self._finding = self.unlogged = finding_of(
                plan.generation, plan.hosts, checks.difference
            )
            self._answer()
        elif event.generation != self._running:
            return
        elif isinstance(event, m.Stacks):
            self.tell(event)
        elif not isinstance(event, m.Trouble):
            self._reports += 1
            self._probe_later()
            self.tell(event)
        elif self._trouble is None or event.order < self._trouble.order:
            self._trouble = with_its_part(event, plan) if plan else event
            if event.wrong_sums and not self.unlogged:
                self.unlogged = finding_of_a_total(self._context.setup.me, event, self.step + 1)
            self._answer()

    def leave(self, interrupted: bool, deadline: float | None) -> None:
        if not self.leaving:
            self._left_at = self._context.now
        self.leaving = True
        if deadline is not None:
            self._deadline = deadline
        self._interrupted |= interrupted
        self._answer()

    def advance(self) -> None:
        context = self._context
        is_alone = not self.fleet and self.silence > context.timeout + 2 * context.beat
        if is_alone:
            self.halt()
        # Unless it may be the job's last host, which is to lead for a moment and log the stop.
        is_early = context.now < self._left_at + max(context.late, context.timeout / 3)
        is_alone = is_alone and not (context.generation and is_early)
        if self.leaving and (is_alone or self._has_waited_out_its_notice()):
            context.finish(m.Outcome(self.step, self.saved, "stopped"))
        if self._has_ranks and context.now > self._probe_at and not context.asking("lease"):
            self._probe_later()  # A mount that hangs under one rank holds up every host's.
            context.ask(ReadLease(), lambda _: None)
        if self.leader and context.now > self._warn_at:
            self._warn_at = float("inf")
            text = (
                f"The leader {self.leader} is up, but doesn't answer. It is at {self._address}, and"
                f" this host is at {context.setup.me.address}. Each must be able to connect to the"
                " other: check the network, or give --address. Still trying."
            )
            context.actions.append(Show(m.Notice(text)))

    def _has_waited_out_its_notice(self) -> bool:
        """Whether a leaver has waited as long as it can, for a store or for a fleet's generation.

        Its shards are worth an election. Ctrl-C waits for a store until a second one quits.
        """
        context, ping = self._context, self._ping
        if ping and ping.lacks_store and not self._interrupted:
            self._gives_up_at = min(self._gives_up_at, context.now + self._leavers_patience)
        else:
            self._gives_up_at = float("inf")
        patience = max(self._leavers_patience, context.timeout + 2 * context.beat)
        is_unled = bool(self.fleet) and context.now > self._led_at + patience
        return is_unled or context.now > self._gives_up_at

    @property
    def _leavers_patience(self) -> float:
        context = self._context
        if self.fleet and self._seconds_left() is None and not self._interrupted:
            return max(context.setup.usable_notice, STORE_PATIENCE * context.timeout)
        return context.setup.usable_notice

    @property
    def _probe_seconds(self) -> float:
        return self._context.setup.settings.cluster.watchdog / 3

    def _probe_later(self) -> None:
        self._probe_at = self._context.now + self._probe_seconds

    def _try_the_store(self) -> None:
        """If this host can write there, the leader's trouble is its own, and it must make way."""
        context, began = self._context, self._context.now

        def reached(_: None) -> None:
            self._write_seconds = context.now - began
            self._reached_until = context.now + context.timeout / 2

        is_due = context.now >= self._touch_at and not context.asking("lease")
        if is_due and self.leader != context.name:
            self._touch_at = context.now + context.timeout / 4
            context.ask(TouchStore(), reached, otherwise=lambda _: None)

    def _on_left_out(self, reason: str, seconds: float) -> None:
        """Each leader and generation may say so again, but the user hears of a term once."""
        context = self._context
        context.left_out_until = ends = context.now + seconds
        if reason != self._term[0] or ends > self._term[1] + context.timeout:
            text = f"Host {context.name} is left out for {seconds:.0f} s: {reason}"
            context.actions.append(Show(m.Notice(text)))
            self._term = reason, ends

    def _greet(self, ping: m.Ping) -> None:
        """Tells the user that this host is admitted, since joining can take minutes.

        Only members get a second heartbeat: the answer to the first gets a misfit dismissed.
        """
        context, last = self._context, self._ping
        member = last and ping.serial > last.serial and ping.generation == last.generation > 0
        if member and not (
            self._greeted or self.leaving or context.generation or ping.orders.fleet
        ):
            self._greeted = True
            text = (
                f"Host {context.name} is admitted. It joins once the job has saved its"
                " finished steps. If hosts keep changing, it may wait for the next change."
            )
            context.actions.append(Show(m.Notice(text)))

    def _prove(self, proof: str) -> None:
        def written(_: None) -> None:
            self._proving = ""
            self.tell(m.Hello(self._context.terms, proof))

        self._proving = proof
        self._context.ask(WriteProof(proof), written)

    def _begin(self, plan: GenerationPlan) -> None:
        """A plan for a fleet that has no shape is a new leader's, for the processes that run."""
        goes_on = bool(plan.fleet) and plan.shape is None
        if goes_on and plan.fleet != self.fleet:
            return
        if not goes_on:
            self.halt()
        self._running = self._context.generation = plan.generation
        self._began = self._context.now
        self._first_generation = self._first_generation or plan.generation
        self._plan, self._reports = plan, 0
        self._witnessed = None
        self._probe_later()
        self.step, self.saved = max(self.step, plan.step), plan.step
        self._context.actions.append(Show(plan))
        if goes_on:
            self._trouble = self._trouble and replace(self._trouble, generation=plan.generation)
            return
        if self._trouble and self._trouble.wrong_sums:  # Its leader has logged that first.
            self.unlogged = None
        self._trouble, self._orders = None, Orders(plan.step, outages=self._outages)
        host = [host.name for host in plan.hosts].index(self._context.name)
        if plan.shape:
            plan = self._fleet_plan = plan_for_one_host(plan, host, plan.shape)
            host = 0
            self._context.left_out_until = 0.0  # Only a host that works can lead a fleet.
        if plan.ranks[host]:
            self._has_ranks = True
            self._context.actions.append(StartRanks(plan, host, self._orders))

    def _obey(self, orders: Orders) -> None:
        orders = replace(orders, outages=self._outages)
        if self._has_ranks and orders != self._orders:
            self._orders = orders
            self._context.actions.append(orders)

    def _answer(self) -> None:
        if self._ping is None:
            return
        setup, reaches_store = self._context.setup, self._context.now < self._reached_until
        self.tell(
            m.Pong(
                self._ping.serial,
                setup.me,
                setup.last_step,
                self._running,
                self._reports,
                self._context.generation > 0,
                self.leaving,
                self._trouble,
                None if self._ping.spec == setup.spec_hash else setup.spec,
                waited=self._waited,
                finding=self._finding,
                first_generation=self._first_generation,
                admitted=self._admitted,
                store_hangs=self._context.waited("lease") > self._probe_seconds,
                reaches_store=reaches_store,
                activity=self._activity,
                interrupted=self._interrupted,
                seconds_left=self._seconds_left(),
                script=self._context.script,
                ran=self._ran,
                fleet=self.fleet,
                write_seconds=self._write_seconds if reaches_store else None,
                witnessed=self._witnessed,
            )
        )

    def _seconds_left(self) -> float | None:
        """A fleet's next leader must not count a stated notice from its start again."""
        context, ends = self._context, [self._deadline]
        if self.fleet and self.leaving and (notice := context.setup.settings.cluster.notice):
            ends.append(self._left_at + notice)
        return min((end - context.now for end in ends if end is not None), default=None)
