"""Finding a leader, or becoming one, through the lease in the store.

The lease is for liveness alone: it tells hosts whom to call, and keeps the two sides of a cut from
deposing each other for ever. Two hosts may both believe that they hold it, and no harm follows,
because only the one that wins the log's next slot can commit.
"""

from functools import partial

from msgspec.structs import replace

from samebits.cluster.protocol import messages as m
from samebits.cluster.protocol.actions import Show
from samebits.cluster.protocol.context import Context
from samebits.cluster.protocol.follower import Follower
from samebits.cluster.protocol.leader import Leader
from samebits.cluster.protocol.requests import CountWaiting, ReadLease, ReadLog, WriteLease
from samebits.cluster.protocol.silence_limit import least_limit
from samebits.cluster.protocol.terms import conflicts, is_older, refusal
from samebits.errors import Diverged, Refused, Unavailable
from samebits.store.log.entries import Ended, RunState
from samebits.store.log.lease import Lease
from samebits.trust.faults import Fault

# Of a released lease, while a host that has found it reads the log and takes it. A slow store slows
# both alike.
READS_TO_TAKE = 6


class Election:
    """Quiet while the follower hears a leader. `leader` is set while this host holds the lease."""

    def __init__(self, context: Context, follower: Follower) -> None:
        self._context = context
        self._follower = follower
        self.leader: Leader | None = None
        self.farewell: m.Result | None = None  # what to exit with, once the lease is released
        self._exit_at = 0.0
        self._lease = Lease(0)
        self._seen_at = 0.0  # when this lease was first seen
        self._written_at = 0.0  # by the real clock, when this host last began to write it
        self._look_at = 0.0
        self._first_in_silence: Lease | None = None  # that was read since the last heartbeat
        self._log_read_for: int | None = None  # the number of the lease then
        self._vacated: str | None = None  # a holder that no longer leads
        self._cause = ""  # and why
        self._slow_holder = ""  # that has just made way for that reason
        self._hold_until = 0.0
        self._reads = 0  # that have found this lease
        self._yielded_in: int | None = None  # this host's last generation when it gave way
        self._wary = False
        self._barred = False
        self._old_ending: Ended | None = None  # of a job that was over before this host came
        self._callers: dict[str, m.Envelope] = {}
        self._held_from = 0.0  # when this lease's holder was first seen
        self._logged_hosts = 0  # of the last generation, when the log was last read
        self._min_hosts = 1  # this host's, unless an amendment in that log has set it
        self._surplus: int | None = None  # of waiting hosts over an older release's, as last seen
        self._surplus_needed = 0  # which grows if a takeover has failed
        self.same_protocol = True  # whether the leader that this host follows speaks ours

    def on_message(self, envelope: m.Envelope) -> None:
        """Others can read this host's lease, and call, before it hears that its write has won."""
        if self.leader:
            self.leader.on_message(envelope)
        elif isinstance(envelope.body, m.Hello):
            self._callers[envelope.sender] = envelope

    def on_gone(self, address: str) -> None:
        """A refusal usually means a death, but a firewall refuses too.

        A host that has seen that, by being deposed in good health or called by the dead, trusts
        refusals no more. So the sides of such a cut soon stop taking the lease from each other.
        """
        if self._lease.address == address and not self.leader and not self._wary:
            self.vacate(self._lease.holder, m.Resign(f"the leader {self._lease.holder} died"))

    def on_other_store(self, holder: str, url: str) -> None:
        """The lease came with a copy of the store, and its holder leads the original."""
        context = self._context
        text = (
            f"Host {context.name} and the leader {holder} don't share a store: a file written to"
            f" {context.setup.store} here did not appear in {url} there. One is a copy of the"
            " run, or a mount that lags behind it."
        )
        if context.generation:  # They did share one, and either's may be the one that changed.
            advice = "Check both mounts, and run the same command again."
            context.finish(m.Failure(f"{text} {advice}", Unavailable.exit_code))
        elif context.setup.joining:
            advice = (
                "To join that job, give every host the same store. To train the copy as a run of"
                " its own, delete its cluster/leases folder."
            )
            context.finish(m.Failure(f"{text} {advice}", Refused.exit_code))
        else:
            context.actions.append(
                Show(m.Notice(f"{text} This one is trained as a run of its own."))
            )
            self.vacate(holder, m.Resign(f"the store is a copy of {url}"))

    def stand_aside(self) -> None:
        """Neither follow nor lead until the log has been read again."""
        self._follower.halt()
        self._follower.unfollow()
        self._log_read_for, self._look_at = None, self._context.now + self._context.beat

    def on_probe(self, leader: str, address: str) -> None:
        """A fleet's host that hears no leader follows at once, since the store may be slow."""
        context, follower = self._context, self._follower
        self._look_at = context.now
        if follower.fleet and not self.leader and follower.silence > 2 * context.beat:
            self.same_protocol = True
            follower.follow(leader, address)
            context.ask(ReadLease(), self._note)

    def vacate(self, holder: str, resign: m.Resign) -> None:
        """`holder` no longer leads, so there is no need to wait for its lease to lapse."""
        if holder != self._follower.leader:
            return
        self._follower.unfollow()
        self._vacated, self._cause = holder, resign.cause
        self._slow_holder = holder if resign.is_slow else ""
        self._look_at = self._context.now
        if resign.hold:
            self._hold_until = self._context.now + resign.hold
            self._yielded_in = self._context.generation

    def advance(self) -> None:
        context = self._context
        if self._follower.silence <= 2 * context.beat:
            self._first_in_silence, self._slow_holder = None, ""
        if self.leader and self.leader.resignation:
            self.farewell, self._exit_at = self.leader.result, context.now + context.timeout / 4
            self._wary |= bool(self.leader.membership.walled_off)
            self._step_down(self.leader.resignation)
        elif self.farewell:
            if not context.asking("lease") or context.now > self._exit_at:
                context.finish(self.farewell)
        elif context.asking("lease"):
            return
        elif self.leader:
            self._hold(self.leader)
        elif context.asking("log") or self._follower.silence <= 2 * context.beat:
            return
        elif self._log_read_for is None:
            if context.now >= self._look_at:
                context.ask(ReadLog(), self._on_log)
        elif context.now >= self._look_at:
            news_due = context.timeout < self._follower.silence < 2 * context.timeout
            self._look_at = context.now + context.beat * (0.9 if news_due else 2)
            context.ask(ReadLease(), self._on_lease)

    def _hold(self, leader: Leader) -> None:
        """Renew the lease. While a command has borrowed it, train on but leave the log alone."""
        context = self._context
        leader.holding_off = self._lease.borrowed
        if leader.holding_off and context.now < self._seen_at + context.timeout:
            if context.now >= self._look_at:
                self._look_at = context.now + context.beat
                context.ask(ReadLease(), partial(self._on_news_of_lease, leader))
        elif context.clock >= self._written_at + self._renewal_interval(leader):
            self._write(self._lease)

    def _renewal_interval(self, leader: Leader) -> float:
        """The seconds between renewals of the lease, which are fewer while a member is quiet.

        A member that hears no heartbeat must soon see in the store that the leader is alive. It
        goes by the last limit that it heard, which may be lower than the present one.
        """
        context = self._context
        is_doubted = leader.membership.has_quiet_member or self._lease.renews_soon
        return (least_limit(context) if is_doubted else context.timeout) / 4

    def _on_news_of_lease(self, leader: Leader, lease: Lease) -> None:
        self._note(lease)
        if lease.holder != self._context.name and not lease.borrowed:
            leader.resign(f"the leader {self._context.name} lost its lease")

    def _on_log(self, answer: tuple[RunState, bytes | None]) -> None:
        """A host with nothing to do leaves before it has written anything."""
        context, (state, other_spec) = self._context, answer
        self._log_read_for, self._look_at = self._lease.number, context.now
        self._follower.step, self._follower.saved = state.step, state.saved
        self._logged_hosts = (
            sum(bool(x.address) for x in state.current.hosts) if state.current else 0
        )
        own = context.setup.settings.cluster.min_hosts
        self._min_hosts = state.settings.get("cluster.min_hosts", own)
        outcome = context.setup.release(state, context.setup.last_step)
        if result := context.failure_in(state, other_spec) or outcome:
            context.finish(result)
        elif fault := state.checks.against(context.name, context.setup.me.hostname, confirmed=True):
            self._on_barred(fault, state)
        else:
            self._barred = False

    def _on_barred(self, fault: Fault, state: RunState) -> None:
        """A host that computes wrongly watches the log until it is readmitted, or the job ends.

        If it exited, a scheduler would start it again and again, or take that for the job's end.
        """
        context, ending = self._context, state.ending
        text = f"Host {context.name} takes no part in the job. {fault.text} {fault.advice}"
        is_part = any(context.setup.me.hostname.startswith(f"{h.hostname}/") for h in fault.hosts)
        if not context.setup.joining and (context.setup.expected == 1 or is_part):
            context.finish(m.Failure(text, Diverged.exit_code))
        elif not self._barred:
            self._barred = True
            self._old_ending = None if context.generation else ending
            context.actions.append(Show(m.Notice(text)))
            if not context.setup.joining:  # The hosts that were launched with it go on.
                context.finish(m.Failure(text, Unavailable.exit_code))
        elif ending and ending.outcome == "failed" and ending != self._old_ending:
            context.finish(m.Failure(ending.cause, ending.exit_code))
        self.stand_aside()
        self._look_at = context.now + context.timeout / 3

    def _on_lease(self, lease: Lease) -> None:
        context = self._context
        self._note(lease)
        self._reads += 1
        if lease.holder != self._vacated:
            self._vacated = None  # It may yet come back and hold the lease again.
        if self._follower.silence <= 2 * context.beat:
            return
        self._first_in_silence = self._first_in_silence or lease
        lapses_at = self._lapse_time(lease)
        vacant = lease.released or lease.holder in (self._vacated, context.name)
        if not vacant and context.now < lapses_at:
            self._look_at = min(self._look_at, lapses_at)
            self._follow(lease)
        elif self._gives_way(lease):
            return
        elif context.now < min(context.left_out_until, lapses_at + context.timeout):
            return  # A host in quarantine leads only if no other will.
        elif lease.released and lease.number != self._log_read_for:
            context.ask(ReadLog(), self._on_log)  # The run may have ended.
        else:
            self._write(lease)

    def _gives_way(self, lease: Lease) -> bool:
        """A hold ends early if nobody takes the lease, since no other side is alive then."""
        context = self._context
        is_old = self._reads >= READS_TO_TAKE and context.now >= self._seen_at + context.timeout / 3
        is_unwanted = lease.released and is_old
        return context.now < self._hold_until and not (is_unwanted or self._follower.leaving)

    def _lapse_time(self, lease: Lease) -> float:
        """A leader whose heartbeats and renewals have both stopped gets only the silence limit."""
        context, follower = self._context, self._follower
        heard_at = context.now - follower.silence
        was_heard = lease.holder == follower.leader and follower.silence < context.timeout
        is_due = lease.renews_soon or lease == self._first_in_silence
        is_silent = was_heard and is_due and follower.leader_has_store
        # A slow store holds up renewals, so a heartbeat counts as much as one.
        since = max(self._seen_at, heard_at)
        return since + (context.silence_limit if is_silent else context.timeout)

    def _follow(self, lease: Lease) -> None:
        """A host leaves once a holder of another protocol has shown, by renewing, that it is alive.

        One that was in the job waits longer, since a stray holder gives way to the job's hosts.
        """
        context = self._context
        if not lease.address:  # A command such as `rewind` holds it, so there is nobody to call.
            self._follower.unfollow()
            return
        if context.setup.joining and is_older(lease.protocol, context.terms.protocol):
            self._wait_for_older_job(lease)
            return
        self._on_own_release()
        self.same_protocol = lease.protocol == context.terms.protocol
        self._follower.follow(lease.holder, lease.address)
        patience = 2 * context.timeout if context.generation else 0.0
        if not self.same_protocol and self._seen_at > self._held_from + patience:
            lines = [*conflicts(m.Terms(lease.protocol), context.terms, True)]
            context.finish(m.Failure(refusal(lease.holder, context.name, lines), Refused.exit_code))

    def _wait_for_older_job(self, lease: Lease) -> None:
        """In a rolling upgrade, new hosts wait until they are as many as the old job's.

        One of them then takes the lease, and both sides call it. It gives way if fewer are new.
        """
        context = self._context
        self.stand_aside()
        self._look_at = context.now + context.timeout / 6
        context.left_out_until = context.now + context.timeout / 3  # Old hosts may need a leader.
        if self._surplus is None:
            text = (
                f"An older release of samebits is training this run, led by host {lease.holder}."
                f" Host {context.name} waits, and takes over once as many new hosts are waiting."
            )
            context.actions.append(Show(m.Notice(text)))

        def counted(waiting: int) -> None:
            self._surplus = waiting - self._logged_hosts
            are_enough = waiting >= self._min_hosts
            if self._logged_hosts and are_enough and self._surplus >= self._surplus_needed:
                self._log_read_for = lease.number
                self._write(lease, taking_over=True)

        context.ask(CountWaiting(context.name, lease.number), counted)

    def _on_own_release(self) -> None:
        """It has the lease. If it gives way, more of its hosts must have come for another try."""
        if self._surplus is not None:
            self._surplus_needed = max(self._surplus_needed, self._surplus + 1)

    def _write(self, last: Lease, taking_over: bool = False) -> None:
        """Take the lease after `last`, or renew it."""
        context, renewing, began = self._context, self.leader, self._context.clock
        address, protocol = context.setup.me.address, context.terms.protocol
        mine = Lease(last.number + 1, context.name, address, protocol=protocol)
        activity, why = self._doing(renewing, last)
        mine = replace(mine, activity=activity, detail=why, seconds=context.timeout)
        if renewing and renewing.membership.has_quiet_member:
            mine = replace(mine, renews_soon=True)
        self._callers.clear()

        def written(lease: Lease) -> None:
            self._note(lease)
            if lease == mine:
                self._written_at = began
                context.renewals.append(context.clock - began)
                if not renewing:
                    self._lead(last.holder, taking_over)
            elif renewing:
                self._on_news_of_lease(renewing, lease)
            else:
                self._on_lease(lease)

        context.ask(WriteLease(mine), written)

    def _doing(self, leader: Leader | None, last: Lease) -> tuple[str, str]:
        """Hosts that are too few take turns to lead, and their wait goes on through that."""
        if leader and leader.activity:
            return leader.activity
        if last.activity == "waiting":
            return last.activity, last.detail
        return "recovering", self._cause

    def _lead(self, deposed: str, taking_over: bool) -> None:
        context = self._context
        lapsed = deposed not in ("", self._vacated, context.name)
        # A leader that is cut off from its hosts releases the lease, but can't tell them why.
        silent = deposed if lapsed else self._follower.silent_leader
        cause = f"the leader {silent} fell silent" if silent else self._cause
        yielded = self._yielded_in == context.generation
        if taking_over:
            self._on_own_release()
            cause = "a newer release took over"
            self.leader = Leader(context, cause, "", yielded, wait=context.timeout / 2)
        else:
            self.leader = Leader(context, cause, deposed, yielded)
        self.leader.has_first_lease = self._lease.number == 1
        if self._slow_holder:
            self.leader.leave_out_slow_leader(self._slow_holder)
        if lapsed:
            self.leader.membership.silent_since[deposed] = context.now - self._follower.silence
        self.same_protocol = True
        self._follower.follow(context.name, context.setup.me.address)
        for hello in self._callers.values():
            self.leader.on_message(hello)

    def _step_down(self, resignation: m.Resign) -> None:
        context = self._context
        activity, why = self._doing(self.leader, self._lease)
        self.leader = None
        self.vacate(context.name, resignation)

        def release(lease: Lease) -> None:
            if lease.holder == context.name:
                seconds = resignation.hold + context.timeout
                released = Lease(
                    lease.number + 1, released=True, activity=activity, detail=why, seconds=seconds
                )
                context.ask(WriteLease(released), self._note)
            elif context.clock < self._written_at + context.timeout:
                self._wary = True

        context.ask(ReadLease(), release)

    def _note(self, lease: Lease) -> None:
        if lease.holder != self._lease.holder:
            self._held_from = self._context.now
        if lease != self._lease:
            self._lease, self._seen_at, self._reads = lease, self._context.now, 0
