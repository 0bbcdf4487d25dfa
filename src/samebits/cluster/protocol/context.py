"""What the parts of one agent share: its setup, its clock, and the ways to act on the world."""

from collections import deque
from collections.abc import Callable, Sequence
from typing import Any, Protocol

from msgspec import Struct
from msgspec.structs import replace

from samebits.cluster.protocol import messages as m
from samebits.cluster.protocol.actions import (
    Exit,
    Gone,
    KillRanks,
    MoreMemory,
    Send,
    Show,
    StartRanks,
    Terminate,
)
from samebits.cluster.protocol.plans import Orders, Peer
from samebits.cluster.protocol.requests import (
    Append,
    LookAhead,
    ReadLog,
    Reply,
    Request,
    TakeProofs,
)
from samebits.cluster.protocol.terms import PROTOCOL, flatten, with_given
from samebits.config import Settings
from samebits.errors import Damaged, Refused, Unavailable
from samebits.fleet.messages import Differed, Report, Table
from samebits.fleet.shape import Shape
from samebits.fleet.table.debts import IN_A_ROW
from samebits.results.scripts import Script
from samebits.spec import Spec
from samebits.store.checkpoints.retention import is_owed_a_full_save
from samebits.store.log.entries import Amended, RunState
from samebits.store.log.parts import Checkpoint
from samebits.trust.faults import Gap
from samebits.trust.unproven import unproven_steps

Event = (
    m.Envelope
    | Gone
    | Terminate
    | MoreMemory
    | Script
    | Reply
    | m.Progress
    | m.Trouble
    | m.Stacks
    | m.Activity
    | Report
    | Differed
)
Action = Send | Request | StartRanks | Orders | Table | KillRanks | Show | Exit
Then = Callable[[Any], None]

NO_LAST_STEP = 2**31
STORE_PATIENCE = 3  # time-outs
LONGEST_OUTAGE = 900.0  # seconds for which a job waits for a store that fails all its hosts
SHORTEST_NOTICE = 15.0  # seconds that a leaver is taken to have, without `cluster.notice`
USABLE_NOTICE = 0.8  # The rest is slack for a slow step.


class Resize(Struct, frozen=True):
    """For a job that must go on with whichever hosts it has: the last generation's `layout`.

    `places` has, for each host, the index there whose work it takes over, or None for a joiner.
    Only if the hosts `may_move` can they get other work for the sake of speed.
    With `on_every_host`, ranks on each host matter more than speed or the user's wishes.
    """

    layout: dict[str, Any]
    places: tuple[int | None, ...]
    may_move: bool
    on_every_host: bool = False


class FleetPlanner(Protocol):
    """What a leader asks about the fleet's step. Any answer may take seconds."""

    def why_not(self, hosts: Sequence[Peer], saved: int, expects_changes: bool) -> str | None:
        """What keeps the job from that step on these hosts, if anything does."""

    def spec(self) -> Spec:
        """The job's, with the amendments that the generation has."""

    def held_out_rows(self) -> dict[str, int]:
        """How many rows a held-out pass uses of each of that job's `scored_sets`."""

    def shapes(self, hosts: Sequence[Peer], joiners: int = 0) -> list[Shape | None]:
        """Each host's as one of these, or None if it has too little memory.

        With `joiners`, only those of the last so many, which need no room for an even share.
        """


class Setup(Struct, frozen=True):
    """One agent's fixed facts.

    `expected` hosts were launched together with this one, itself included. `place(hosts, resize)`
    gives a layout and the ranks that it uses on each host, or raises `Refused`. `differences`
    describes how two encoded specs differ. A host that is `joining` was started on its own, so
    more may follow it. `store` is where this host sees the run. It found the `damaged` checkpoints
    before it started, and a run that ends at one of those has not ended.
    A store that is `remote` is waited for even when it is full.
    """

    me: Peer
    spec: bytes
    spec_hash: str
    steps: int
    until: int | None
    settings: Settings
    expected: int
    place: Callable[[Sequence[Peer], Resize | None], tuple[dict[str, Any], tuple[int, ...]]]
    differences: Callable[[bytes, bytes], list[str]]
    versions: dict[str, str] = {}
    joining: bool = False
    terms: m.Terms = m.Terms(PROTOCOL)
    store: str = ""
    damaged: dict[Checkpoint, str] = {}
    full_bytes: int = 0  # of a full checkpoint, if the job has integer sums to build on one
    unamended: Settings | None = None  # if amendments have changed `settings`
    remote: bool = False
    fed: bool = False
    has_held_out: bool = False
    put_off: tuple[Gap, ...] = ()  # unproven steps that its leader found no way to recheck
    ends_on_an_increment: bool = False  # since its leader's hosts can't finish a fleet's last save
    fleet_planner: FleetPlanner | None = None
    digest_only: int = 0  # the last step of a replay, whose state nobody needs

    @property
    def saves_sums_in_lockstep(self) -> bool:
        """A replay's would need a base of their own if it begins at the run's start."""
        has_sums = bool(self.full_bytes) and self.settings.checkpoint.saves_sums
        return has_sums and not self.digest_only

    @property
    def last_step(self) -> int:
        """The last that this host is to train, however long the run is made."""
        return NO_LAST_STEP if self.until is None else self.until

    @property
    def usable_notice(self) -> float:
        """The seconds from a host's signal to its last commit."""
        return USABLE_NOTICE * (self.settings.cluster.notice or SHORTEST_NOTICE)

    def steps_in(self, state: RunState) -> int:
        return state.length(self.steps)

    def release(self, state: RunState, until: int, leaving: bool = False) -> m.Outcome | None:
        """The outcome for a host that is to train up to `until`, unless it should carry on."""
        saved = next((c.step for c in reversed(state.checkpoints) if c not in self.damaged), 0)
        if 0 < self.digest_only <= state.step and not unproven_steps(state, self.put_off):
            return m.Outcome(state.step, saved, "until")
        steps = self.steps_in(state)
        last = min(until, steps)
        is_saving = saved == last and not self.ends_on_an_increment and _awaits_a_full_save(state)
        if saved >= last and not (is_saving or unproven_steps(state, self.put_off)):
            return m.Outcome(state.step, saved, "finished" if saved >= steps else "until")
        return m.Outcome(state.step, saved, "stopped") if leaving else None

    def refusal(self, run_spec: bytes, host_spec: bytes) -> m.Failure:
        differences = "; ".join(self.differences(run_spec, host_spec))
        return m.Failure(
            f"The run has another spec than this host (the run's values come first): {differences}."
            " Use the run's config, or a new run directory, or amend or fork the run."
            " To go on with the files that the run recorded, leave the config out.",
            Refused.exit_code,
        )


def _awaits_a_full_save(state: RunState) -> bool:
    """A fleet commits even its last step as an increment first."""
    return bool(state.current and state.current.fleet) and is_owed_a_full_save(state, state.latest)


class _Queue:
    """Requests that are done in order, each retried until it is answered."""

    def __init__(self) -> None:
        self.waiting: deque[tuple[Request, Then, Then]] = deque()
        self.began = self.failing_from = 0.0
        self.retry_at: float | None = None
        self.problem = ""
        self.is_full = False


class Context:
    """`now` counts only the time that this agent was awake to see.

    So an agent that was paused or starved finds no deadline passed, and suspects nobody.
    """

    def __init__(self, setup: Setup) -> None:
        self.setup = self._own_setup = setup
        self.terms = setup.terms  # with the job's settings, once this host has been in it
        self._adopted: object = setup.terms.inherited | setup.terms.given, {}
        self.amendments: tuple[Amended, ...] = ()  # for which the leader is choosing a layout
        self.entries = 0  # how long the log is known to have been
        self.name = setup.me.name
        self.timeout = setup.settings.cluster.timeout
        self.silence_limit = self.timeout  # the leader's choice, which its heartbeats pass on
        self.beat = min(0.5, self.timeout / 6)
        self.late = 4 * self.beat  # a silence that an agent's own sleep can't explain
        self.left_out_until = 0.0
        self.compares_writes_until = 0.0  # while this leader has its members time the store
        self.renewals = deque([0.0] * IN_A_ROW, IN_A_ROW)  # the seconds of its last lease writes
        self.script = Script.READY if setup.me.has_feed else Script.ABSENT
        self.now = 0.0
        self.inbox: deque[Event] = deque()
        self.actions: list[Action] = []
        self.result: m.Result | None = None
        self.unlogged_leaf: m.Finding | None = None  # with two results, seen as a leader
        self.clock = float("inf")  # the real time, pauses included
        self.generation = 0  # the last one that this host was in
        self.pings = 0  # counted across spells as leader, so that no old answer looks new
        self._excused_until = 0.0  # Failures of the store up to then were not this host's own.
        self._is_outage = False
        self._queues = {name: _Queue() for name in ("lease", "log", "garbage", "layout")}

    def set_clock(self, clock: float) -> None:
        self.now += max(0.0, min(clock - self.clock, 2 * self.beat))
        self.clock = clock

    def send(self, to: str, address: str, body: m.Message, sender: str | None = None) -> None:
        envelope = m.Envelope(sender or self.name, self.setup.me.address, to, body)
        if address == self.setup.me.address:
            self.inbox.append(envelope)
        else:
            self.actions.append(Send(address, envelope))

    def adopt(self, given: dict[str, Any], amended: dict[str, Any]) -> None:
        """Work with the settings that the job's hosts or its amendments gave, and no others.

        This host's own may have the value of an amendment that is not in force.
        """
        if (given, amended) != self._adopted:
            self._adopted = given, amended
            defaults, own = flatten(Settings()), self._own_setup
            values = {key: defaults[key] for key in own.terms.inherited | own.terms.given} | given
            self.setup = replace(
                self.setup,
                settings=with_given(own.settings, values | amended),
                unamended=with_given(own.settings, values),
            )

    def offer_memory(self, nbytes: int) -> None:
        self.setup = replace(self.setup, me=replace(self.setup.me, memory=nbytes))

    def finish(self, result: m.Result) -> None:
        """End the agent. The first result stands."""
        self.result = self.result or result

    def failure_in(self, state: RunState, other_spec: bytes | None) -> m.Failure | None:
        """Why the log bars this host, if it does. An earlier failure doesn't bar a new attempt."""
        if state.entries < self.entries:
            return self._log_changed(f"had {self.entries} entries, and now has {state.entries}")
        if other_spec is not None:
            return self.setup.refusal(other_spec, self.setup.spec)
        ended = state.ending
        if ended and ended.outcome == "failed" and ended.generation == self.generation:
            return m.Failure(ended.cause, ended.exit_code)
        return None

    def _log_changed(self, how: str) -> m.Failure:
        return m.Failure(
            f"The log in {self.setup.store} {how}. The run's folder was restored, deleted or"
            " unmounted while this host was training. Run the same command again to go on from"
            " what it holds now.",
            Unavailable.exit_code,
        )

    def ask(self, request: Request, then: Then, otherwise: Then | None = None) -> None:
        """Have the store client do `request`, and pass its answer to `then`.

        A failure that retrying can't mend goes to `otherwise`, or else ends the agent.
        """
        queue = self._queues[request.queue]
        queue.waiting.append((request, then, otherwise or self.finish))
        if len(queue.waiting) == 1:
            self._begin(queue)

    def asking(self, queue: str) -> bool:
        return bool(self._queues[queue].waiting)

    def waited(self, queue: str) -> float:
        """How long its first request has been without an answer."""
        return self.now - self._queues[queue].began if self.asking(queue) else 0.0

    @property
    def waits_for_log(self) -> bool:
        """Looks ahead and for proofs hold up no rank. In an outage, ranks wait for the store."""
        is_outage = self._is_outage or self.now < self._excused_until
        return is_outage or any(
            not isinstance(each[0], LookAhead | TakeProofs) for each in self._queues["log"].waiting
        )

    @property
    def lacks_store(self) -> bool:
        """Whether the store is failing this host, or is slow to answer about the lease.

        A full directory is no outage: it needs a person, who learns of it when the job ends.
        """
        lease, log = self._queues["lease"], self._queues["log"]
        if not self.setup.remote and (lease.is_full or log.is_full):
            return False
        is_slow = self.waited("lease") > self.timeout / 3
        return is_slow or bool(log.waiting and log.failing_from < self.now)

    def on_reply(self, reply: Reply) -> None:
        queue = self._queues[reply.queue]
        queue.is_full = reply.is_full
        if reply.failure and reply.failure.exit_code == Unavailable.exit_code:
            queue.problem, queue.retry_at = reply.failure.text, self.now + self.beat
            waited = min(self.now - queue.began, self.timeout)  # A silence counts as failing too.
            queue.failing_from = min(queue.failing_from, self.now - waited)
            return
        request, then, otherwise = queue.waiting.popleft()
        if queue.waiting:
            self._begin(queue)
        failure = reply.failure
        if failure is None:
            then(reply.answer)
        elif failure.exit_code != Damaged.exit_code or not self.entries:
            otherwise(failure)
        elif isinstance(request, ReadLog | Append):
            otherwise(self._log_changed("can no longer be read whole"))
        else:
            self._check_for_restore(request, failure, otherwise)

    def _check_for_restore(self, request: Request, damage: m.Failure, fail: Then) -> None:
        """Reads the log before damage is reported, since a restore can take any file away.

        If the log's own request had failed, then failing on the log again shows nothing new.
        """
        unreadable = (lambda _: fail(damage)) if request.queue == "log" else fail
        self.ask(ReadLog(), lambda log: fail(self.failure_in(*log) or damage), unreadable)

    def retry_store_requests(self, is_outage: bool) -> float:
        """Retry what is due. Returns how long the store has been failing the lease or the log.

        The time of an outage, in which no host is known to reach the store, doesn't count.
        """
        self._is_outage = is_outage
        longest = 0.0
        for queue in (self._queues["lease"], self._queues["log"], self._queues["layout"]):
            if not queue.waiting:
                continue
            failing = self.now - queue.failing_from
            patience = STORE_PATIENCE * self.timeout
            if is_outage and 0 < failing < LONGEST_OUTAGE - patience:
                # After an outage, a request that it swallowed may hang for another time-out.
                self._excused_until = max(
                    self._excused_until, self.now + min(failing, self.timeout)
                )
            own = min(failing, self.now - self._excused_until)
            longest = max(longest, own)
            if own > patience:
                text = (
                    f"The store has not worked for {self.now - queue.began:.0f} s. {queue.problem}"
                )
                self.finish(m.Failure(text, Unavailable.exit_code))
            elif queue.retry_at is not None and self.now >= queue.retry_at:
                queue.retry_at = None
                self.actions.append(queue.waiting[0][0])
        return longest

    def _begin(self, queue: _Queue) -> None:
        # Slow is not down: one small fsync can queue behind a whole checkpoint.
        queue.began, queue.failing_from = self.now, self.now + self.setup.settings.cluster.watchdog
        queue.problem = "It doesn't answer. Nothing saved is lost: run the same command again."
        self.actions.append(queue.waiting[0][0])
