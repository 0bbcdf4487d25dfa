"""Starts a run's agents on this machine, passes signals down to them, and passes their news up."""

import copy
import signal
import threading
import time
from collections.abc import Callable, Sequence
from contextlib import ExitStack, closing, suppress
from functools import partial
from pathlib import Path

import msgspec

from samebits.cluster.events import Event, Saved, Started
from samebits.cluster.host.agent_setup import Launch
from samebits.cluster.host.backlog import Backlog
from samebits.cluster.host.notices import Notices
from samebits.cluster.host.process import Broken, run_agent
from samebits.cluster.host.secret import read_secret_file
from samebits.cluster.protocol.messages import Committed, Failure, Notice, Outcome, Voided
from samebits.cluster.protocol.plans import GenerationPlan
from samebits.cluster.protocol.terms import PROTOCOL
from samebits.config import Settings
from samebits.data.in_script import RowServer
from samebits.errors import Refused, SamebitsError, Unavailable
from samebits.fleet.choice import ON_THE_FLEETS_STEP
from samebits.job import Job
from samebits.layout.layout import Layout
from samebits.store import Store, open_store
from samebits.store.log.endings import damage_at_the_end, pin, sweep_finished
from samebits.store.log.entries import RunState
from samebits.store.log.run_log import RunLog
from samebits.store.restores.agreement import require_consistent
from samebits.system import machine, processes
from samebits.system.limits import require_files
from samebits.system.loop import Loop
from samebits.system.processes import Child, Guard
from samebits.system.signals import ECHO_SECONDS, STOP_SIGNALS, stop_signals_blocked
from samebits.training.feeders import FeedServer
from samebits.transport.addresses import LOOPBACK, resolve
from samebits.transport.pipes import Pipe, run_clean

__all__ = [
    "Interrupted",
    "Outcome",
    "Stopped",
    "require_counts",
    "run_hosts",
    "spread",
]

STRAGGLER_SECONDS = 3.0
LAST_LOOK_SECONDS = 2.0


class Interrupted(KeyboardInterrupt):
    """Ctrl-C, raised once training has stopped. `outcome` says what is saved."""

    def __init__(self, outcome: Outcome) -> None:
        super().__init__(outcome)
        self.outcome = outcome


class Stopped(SystemExit):
    """A signal or a cloud's notice, raised once training ends. `outcome` says what is saved.

    Unless it is caught, the script ends with the code that tells a scheduler to start it again.
    """

    def __init__(self, outcome: Outcome) -> None:
        super().__init__(Unavailable.exit_code)
        self.outcome = outcome

    def __reduce__(self) -> tuple[type, tuple[Outcome]]:
        return Stopped, (self.outcome,)


def require_counts(**counts: int | None) -> None:
    for name, count in counts.items():
        if count is not None and (not isinstance(count, int) or count < 1):
            raise Refused(f"{name} must be an int from 1 up, not {count!r}.")


def spread(ranks: int, hosts: int) -> list[int]:
    """Each host's ranks, as evenly as they go."""
    if ranks < hosts:
        raise Refused(f"{hosts} hosts need at least {hosts} ranks in all, not {ranks}.")
    each, extra = divmod(ranks, hosts)
    return [each + 1] * extra + [each] * (hosts - extra)


def run_hosts(
    job: Job,
    settings: Settings,
    store: Store | str | Path,
    ranks_per_host: Sequence[int],
    *,
    until: int | None = None,
    address: str | None = LOOPBACK,
    secret_file: Path | None = None,
    joining: bool = False,
    notices: Notices | None = None,
    named: frozenset[str] = frozenset(),
    inherits: bool = False,
    repeats_notices: bool = False,
    feed: FeedServer | None = None,
    digest_only: bool = False,
    on_event: Callable[[Event], None] = lambda _: None,
) -> Outcome:
    """Run an agent for each entry of `ranks_per_host`, until all have ended.

    `address` is where they listen, and None is this machine's address on its network. `on_event`
    is called in the caller's thread. If it raises, the job saves and stops, and the error goes on.
    A `feed` is served in that thread too, and so are the rows of a dataset's class.
    With `digest_only`, as in a replay, the job ends once step `until` is logged, and unsaved.
    """
    processes.require_ranks(sum(ranks_per_host))
    if min(ranks_per_host) < 1:
        raise Refused(f"Each host needs at least one rank, but they have {list(ranks_per_host)}.")
    job.seal()
    store = store if isinstance(store, Store) else open_store(store)
    store.timeout = settings.cluster.timeout
    require_consistent(copy.copy(store))
    launch = Launch(
        job,
        settings,
        store,
        tuple(ranks_per_host),
        until,
        resolve(address),
        None if secret_file is None else read_secret_file(Path(secret_file)),
        machine.available_memory(),
        joining,
        named,
        inherits,
        damage_at_the_end(copy.copy(store), job.spec, until),  # The agents open their own client.
        notices,
        digest_only,
    )
    signals: set[int] = set()

    def on_signal(number: int) -> None:
        signals.add(number)
        rows.on_signal()
        if feed:
            feed.on_signal(number)

    def on_loop(loop: Loop) -> None:
        rows.serve_in(loop)
        if feed:
            feed.serve_in(loop)

    if feed:
        on_event = partial(feed.call_back, on_event)
    run_agents = partial(_run_agents, launch, repeats_notices)
    here = partial(run_agents, on_signal=on_signal, on_loop=on_loop)
    with closing(RowServer(settings.cluster.watchdog)) as rows:
        end = run_clean(
            run_agents, on_event, pass_signals=True, on_signal=on_signal, on_loop=on_loop, here=here
        )
    outcome = _as_logged(store, end if isinstance(end, Outcome) else end.outcome)
    if isinstance(end, Interrupted):
        raise Interrupted(outcome)
    if until and outcome.reason != "stopped":
        pin(copy.copy(store), until, PROTOCOL)
    if outcome.reason == "finished" or (digest_only and outcome.reason == "until"):
        sweep_finished(copy.copy(store))
    if signal.SIGINT in signals:
        raise Interrupted(outcome)
    # What follows this call may take the training to be done, or train on through a preemption.
    if signals or isinstance(end, Stopped) or outcome.reason == "stopped":
        raise Stopped(outcome)
    return outcome


def _as_logged(store: Store, outcome: Outcome) -> Outcome:
    """The outcome as the log has it. The agents may have missed a rewind, or never have joined.

    A host that is told to stop must not wait for a store that hangs, so the look has a deadline.
    """
    states: list[RunState] = []

    def look() -> None:
        with suppress(SamebitsError):
            states.append(RunLog(store.known_to_work(patience=0)).state)

    thread = threading.Thread(target=look, daemon=True)
    thread.start()
    thread.join(LAST_LOOK_SECONDS)
    if not states or not (state := states[0]).entries:
        return msgspec.structs.replace(outcome, unconfirmed=outcome.reason == "stopped")
    if outcome.reason == "stopped" and all(c.step != outcome.saved for c in state.checkpoints):
        return Outcome(state.step, state.saved, "stopped")
    # A view of the log may only lag, as on NFS, and must not turn an ending into a stop.
    is_voided = state.saved < outcome.saved and any(c.step == outcome.saved for c in state.voided)
    if is_voided or outcome.reason == "stopped":
        return Outcome(min(outcome.step, state.step), min(outcome.saved, state.saved), "stopped")
    return outcome


def _run_agents(
    launch: Launch,
    repeats_notices: bool,
    on_event: Callable[[Event], None],
    on_signal: Callable[[int], None] = lambda _: None,
    on_loop: Callable[[Loop], None] = lambda _: None,
) -> Outcome | Interrupted | Stopped:
    agents: list[Child] = []
    require_files(max(launch.ranks_per_host))
    with ExitStack() as stack:
        stack.callback(processes.end_all, agents)
        stack.enter_context(stop_signals_blocked())
        for index in range(len(launch.ranks_per_host)):
            agents.append(processes.fork(f"sb-agent-{index}", partial(run_agent, launch, index)))
            stack.enter_context(agents[-1].sock)
        loop = stack.enter_context(closing(Loop()))
        on_loop(loop)
        timeout = launch.settings.cluster.timeout
        return _Launcher(loop, agents, on_event, timeout, repeats_notices).run(on_signal)


class _Launcher:
    """An agent that dies is a host that is lost: the others go on without it."""

    def __init__(
        self,
        loop: Loop,
        agents: list[Child],
        on_event: Callable[[Event], None],
        timeout: float,
        repeats_notices: bool = False,
    ) -> None:
        self._loop, self._agents, self._timeout = loop, agents, timeout
        self._guard = Guard(on_event, partial(processes.ask_to_stop, agents))
        self._news = News(self._guard, repeats_notices)
        self._results: dict[Child, Outcome | Failure] = {}
        self._backlog = Backlog(self._take, self._news.skips_steps, partial(loop.later, timeout))
        self._over = self._terminated = False
        self._interrupted: float | None = None
        for agent in agents:
            Pipe(loop, agent.sock, partial(self._hear, agent), partial(self._closed, agent))

    def run(
        self, on_signal: Callable[[int], None] = lambda _: None
    ) -> Outcome | Interrupted | Stopped:
        def handle(number: int) -> None:
            if number == signal.SIGINT:
                self._interrupt()
            else:
                self._terminated = True
            on_signal(number)

        handlers = {number: partial(handle, number) for number in STOP_SIGNALS}
        with processes.signals_passed_on(self._agents, handlers):
            self._loop.run(lambda: self._over or len(self._results) == len(self._agents))
            self._backlog.flush()
        outcome = self._outcome()
        self._guard.reraise()
        if self._interrupted is not None:
            return Interrupted(outcome)
        return Stopped(outcome) if self._terminated else outcome

    def _outcome(self) -> Outcome:
        results = self._results.values()
        outcomes = [result for result in results if isinstance(result, Outcome)]
        failures = [result for result in results if isinstance(result, Failure)]
        for result in filter(_ends_the_job, results):
            if isinstance(result, Failure):
                raise result.error()
            return result
        if failures and not isinstance([*results][-1], Outcome):
            raise failures[-1].error()
        own = Outcome(self._news.step, self._news.saved, "stopped")
        return max([*outcomes, own], key=lambda outcome: (outcome.saved, outcome.step))

    def _hear(self, agent: Child, message: object) -> None:
        if isinstance(message, Broken):
            raise message.failure.error()
        self._backlog.add(agent, message, is_last=isinstance(message, Outcome | Failure))

    def _take(self, agent: Child, message: object) -> None:
        match message:
            case Outcome() | Failure() if agent not in self._results:
                self._results[agent] = message
                if _ends_the_job(message):  # the leader may be pruning still, and any may be paused
                    done = isinstance(message, Outcome)
                    self._loop.later(self._timeout if done else STRAGGLER_SECONDS, self._end)
            case GenerationPlan() | Committed() | Notice():
                self._news.add(message)

    def _closed(self, agent: Child) -> None:
        lost = Unavailable(f"The agent {agent.end()}. Run the same command again to resume.")
        self._backlog.add(agent, Failure.of(lost), is_last=True)

    def _interrupt(self) -> None:
        if self._interrupted is None:
            self._interrupted = time.monotonic()
            notice = Notice("Stopping with a checkpoint. Press Ctrl-C again to quit now.")
            self._loop.soon(partial(self._news.add, notice))
        elif time.monotonic() > self._interrupted + ECHO_SECONDS:
            self._loop.soon(self._end)

    def _end(self) -> None:
        self._over = True


class News:
    """Turns what the agents show into events. They all show the same, so repeats are dropped.

    With `repeats_notices`, a caller hears again and again that a lone host is waiting.
    """

    def __init__(
        self,
        on_event: Callable[[Event], None],
        repeats_notices: bool = False,
    ) -> None:
        self.step = self.saved = 0
        self._repeats_notices = repeats_notices
        self._on_event = on_event
        self._generation = 0
        self._notices: set[str] = set()

    def skips_steps(self, plan: GenerationPlan) -> bool:
        return 0 < self._generation < plan.generation and plan.step > self.step

    def add(self, news: GenerationPlan | Committed | Notice) -> None:
        match news:
            case GenerationPlan() if news.generation > self._generation:
                self._generation, self.step, self.saved = news.generation, news.step, news.step
                self._notices.clear()
                hosts = tuple(peer.name for peer in news.hosts)
                layout = msgspec.convert(news.layout, Layout).describe()
                layout += ON_THE_FLEETS_STEP * bool(news.fleet)
                why = news.why_no_fleet
                self._on_event(
                    Started(news.generation, news.step, news.until, layout, news.cause, hosts, why)
                )
            case Committed() if news.generation == self._generation:
                for record in news.records:
                    if record.step > self.step + 1:
                        missed = f"the steps after {self.step} and before {record.step}"
                        self._on_event(Notice(f"This host missed {missed}. The log has them."))
                    if record.step > self.step:
                        self.step = record.step
                        self._on_event(record)
                if news.saved is not None and news.saved > self.saved:
                    self.saved = news.saved
                    self._on_event(Saved(news.saved))
            case Notice() if news.text not in self._notices:
                self._notices.add(news.text)
                if isinstance(news, Voided):
                    self.step, self.saved = news.step, news.saved
                self._on_event(news)
            case Notice() if self._repeats_notices:
                self._on_event(news)


def _ends_the_job(result: Outcome | Failure) -> bool:
    """Whether every host ends this way, and not just the one that reported it."""
    if isinstance(result, Outcome):
        return result.reason != "stopped"
    return result.exit_code != Unavailable.exit_code
