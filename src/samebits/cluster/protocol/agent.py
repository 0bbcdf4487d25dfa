"""One host's state machine: events in, actions out, and no I/O, clock or randomness of its own."""

from collections.abc import Iterable

from samebits.cluster.protocol import messages as m
from samebits.cluster.protocol.actions import Exit, Gone, MoreMemory, Show, Terminate
from samebits.cluster.protocol.context import LONGEST_OUTAGE, Action, Context, Event, Setup
from samebits.cluster.protocol.election import Election
from samebits.cluster.protocol.follower import Follower
from samebits.cluster.protocol.requests import Reply
from samebits.cluster.protocol.wrong_hosts import last_words
from samebits.config import Settings
from samebits.fleet.messages import Differed, Report
from samebits.results.scripts import Script
from samebits.store.log.entries import Amended

__all__ = ["Action", "Agent", "Event", "Setup"]


class Agent:
    """Call `handle` with each batch of events, and at least every `tick` seconds, until `Exit`."""

    def __init__(self, setup: Setup) -> None:
        self._context = Context(setup)
        self._follower = Follower(self._context)
        self._election = Election(self._context, self._follower)
        self._is_cut_off = False  # from a store that another host reached while this one led
        self._has_told = False  # of the present outage

    @property
    def tick(self) -> float:
        """A fleet's hosts wait for what its leader decides on a timer."""
        leader = self._election.leader
        return self._context.beat / (10 if leader and leader.has_fleet else 2)

    @property
    def settings(self) -> Settings:
        """This host's, together with those that the job's other hosts gave."""
        return self._context.setup.settings

    @property
    def is_leader(self) -> bool:
        return self._election.leader is not None

    @property
    def amendments(self) -> tuple[Amended, ...]:
        """The amendments of the spec that `Setup.place` is to find a layout for."""
        return self._context.amendments

    def handle(self, clock: float, events: Iterable[Event] = ()) -> list[Action]:
        context = self._context
        if context.result:
            return []
        context.set_clock(clock)
        context.inbox.extend(events)
        while True:
            while context.inbox:
                self._dispatch(context.inbox.popleft())
            if context.result is None:
                self._advance()
            if not context.inbox:
                break
        if context.result:
            self._exit()
            context.actions.append(Exit(context.result))
        actions, context.actions = context.actions, []
        return actions

    def _advance(self) -> None:
        context, leader = self._context, self._election.leader
        is_outage = self._is_outage()
        waited = context.retry_store_requests(is_outage)
        self._is_cut_off &= context.lacks_store
        if leader and waited > context.timeout:  # Another host may still reach the store.
            leader.resign(f"the leader {context.name} could not reach the store")
            self._is_cut_off = True
        self._tell_of_outage(is_outage and context.waited("lease") > context.timeout)
        if leader:
            leader.advance()
        self._election.advance()
        if not self._election.farewell:
            self._follower.advance()

    def _is_outage(self) -> bool:
        """Whether a job's store fails this host, and as far as it knows, all the others too.

        Then nothing would be gained by another leader or another host, so the job waits as it is.
        """
        context, leader = self._context, self._election.leader
        if not (context.lacks_store and context.generation):
            return False
        if self._follower.leaving or self._is_cut_off:
            return False
        if leader:
            return not any(each.pong.reaches_store for each in leader.membership.members.values())
        return not self._follower.leader_has_store

    def _tell_of_outage(self, is_long: bool) -> None:
        leader = self._election.leader
        if leader and is_long and not self._has_told:
            text = (
                f"No host can use the store. The job keeps its work, and waits for up to "
                f"{LONGEST_OUTAGE / 60:g} minutes."
            )
            leader.membership.tell_all(m.Notice(text))
        self._has_told = is_long

    @property
    def unlogged_finding(self) -> m.Finding | None:
        return self._follower.unlogged or self._context.unlogged_leaf

    def _exit(self) -> None:
        if finding := self.unlogged_finding:
            self._context.actions.append(Show(last_words(finding)))
        self._follower.halt()
        self._follower.tell(m.Bye())

    def _dispatch(self, event: Event) -> None:
        match event:
            case m.Envelope():
                self._on_envelope(event)
            case Reply():
                self._context.on_reply(event)
            case Gone(address):
                if self._election.leader:
                    self._election.leader.membership.on_gone(address)
                self._election.on_gone(address)
            case MoreMemory(nbytes):
                self._context.offer_memory(nbytes)
            case Script():
                self._context.script = event
            case Terminate(interrupted, deadline):
                self._follower.leave(interrupted, deadline)
            case Report():
                self._follower.on_report(event)
            case Differed():
                self._follower.on_difference(event)
            case _:
                self._follower.on_ranks(event)

    def _on_envelope(self, envelope: m.Envelope) -> None:
        context, election = self._context, self._election
        sender, body = envelope.sender, envelope.body
        if envelope.to != context.name:  # It is for an earlier host at this address.
            if not isinstance(body, m.Bye):
                context.send(sender, envelope.address, m.Bye(), sender=envelope.to)
            return
        election.on_message(envelope)
        if isinstance(body, m.Probe):
            election.on_probe(sender, envelope.address)
        if sender != self._follower.leader:
            return
        match body:
            case m.Resign():
                election.vacate(sender, body)
            case m.Bye():
                election.vacate(sender, m.Resign(f"the leader {sender} died"))
            case m.Barred():
                election.stand_aside()
            case m.OtherStore(url):
                election.on_other_store(sender, url)
        if election.same_protocol or isinstance(body, m.Dismiss):
            self._follower.on_leader(body)
