"""The search for a bad host's first wrong step, which may be older than its last sweep.

After the void, the steps before it are redone and compared with the log. A skipped step shows
nothing. If there are no others, the first voided step that was applied stands in.
The search keeps four rules, which the simulator checks:

1. No step is committed on top of one that the host spoiled, if it spoiled all from that one on.
   So the search goes on until a redo agrees, through amendments, voids, rewinds and restarts.
2. The run goes further back only for a fault of the first try. So the second must pass the spot
   checks, and come out the same again with every host in another place. Only a redo that was too
   short for the checks goes back without that, which gives them room, and a job with no checks
   only repeats it. It always takes two machines, not all of them suspects: one alone may be the
   wrong one, and pass its own checks.
3. No step counts as cleared unless the cores that computed it have passed since. A search that
   stops unsettled leaves none cleared.
4. It ends. Each of its voids goes further back, and a redo with no witness is repeated only once
   for each host.
"""

from collections.abc import Iterable, Iterator, Sequence
from itertools import takewhile
from typing import NamedTuple

from samebits.arithmetic.machine import ORACLE
from samebits.cluster.protocol.membership import some
from samebits.cluster.protocol.messages import Failure, GenerationPlan, Peer
from samebits.errors import Diverged
from samebits.results.record import StepRecord
from samebits.store.entries import Amended, Checkpoint, Rewound, RunState, Steps
from samebits.store.faults import Fault, machine_of, share_cores
from samebits.store.records import Record
from samebits.text import first_few


class VoidedTry(NamedTuple):
    """A voided step that stands in for a redo, with the `amendments` that it had.

    They may have begun among the skipped steps before it. Those that had another spec are passed
    over, since what a skipped step leaves doesn't depend on its rows.
    """

    record: StepRecord
    amendments: tuple[Amended, ...]
    is_outdated: bool  # if the run has another spec for it now

    @property
    def step(self) -> int:
        return self.record.step

    def needs_a_trial(self, start: int) -> bool:
        """Whether a generation from `start` only compares it, and commits nothing on the way."""
        return self.is_outdated or self.step > start + 1


class Redo(NamedTuple):
    """The first step of a generation that differed from the log, and how, in words."""

    plan: GenerationPlan
    step: int
    difference: str

    def can_judge(self, plan: GenerationPlan) -> bool:
        """Whether `plan` redoes the same steps, and a bad core would err on other values in it."""
        known = {host.name for host in self.plan.hosts}
        for before, now in zip(self.plan.working_hosts, plan.working_hosts, strict=False):
            # A host that was started again has a new name, and may have its old cores.
            may_be_back = now.name not in known and share_cores(before.hostname, now.hostname)
            if before.name == now.name or may_be_back:
                return False
        return plan.checkpoint == self.plan.checkpoint

    def contradiction(self, later: "Redo") -> Failure | None:
        """If a `later` one doesn't repeat it. With other hosts, that proves nothing."""
        if later.difference == self.difference:
            return None
        if not self.can_judge(later.plan) or set(self.plan.hosts) != set(later.plan.hosts):
            return None
        hosts = sorted({*self.plan.workers, *later.plan.workers})  # Those with no ranks take turns.
        return Failure(
            f"Step {min(self.step, later.step)} was redone twice by {some(hosts)}, and had two"
            " results. So one of them computes wrongly, in a way that no spot check has found."
            " Neither result was committed. Go on with other machines, or with only some of these.",
            Diverged.exit_code,
        )


def depth(state: RunState) -> int:
    """How many voids this search has made. It is 0 while the run is past the last one's step.

    A rewind doesn't end it, since the steps that are left may be as wrong as those it gave up.
    """
    return _depth_at(state.checks.faults, state.step)


def _depth_at(faults: Sequence[Fault], step: int) -> int:
    for count, fault in enumerate(reversed(faults), 1):
        if fault.kept < step:
            break
        if fault.hosts:
            return count
        step = fault.last
    return 0


def unexplained(state: RunState) -> int:
    """How many of the latest voids in a row named no host, and were not of a search for one's."""
    faults = state.checks.faults
    for count, fault in enumerate(reversed(faults)):
        if fault.hosts or _depth_at(faults[: -count - 1], fault.last):
            return count
    return len(faults)


def checks_second_try(state: RunState) -> bool:
    """Whether a redone step that differs is to be spot-checked before a try is blamed."""
    has_kernels = state.current is not None and state.current.layout.get("isa") != ORACLE
    return bool(depth(state) and state.checks.machines and has_kernels)


def has_a_witness(state: RunState, hosts: Iterable[Peer]) -> bool:
    """Whether a redo that differs on these hosts can send the run further back.

    It can only if they are on two machines or more, of which one is no suspect in this search.
    """
    machines = {machine_of(host.hostname) for host in hosts}
    return len(machines) > 1 and not machines <= _suspected(state)


def lack_of_a_witness(state: RunState, step: int) -> Failure:
    return Failure(
        f"Step {step} differs from its first try, and these hosts can't tell which is wrong."
        f" The steps up to {state.step} may be wrong too. Go on with three hosts on two machines"
        f" or more, one of them other than {first_few(sorted(_suspected(state)), 3)}, and they"
        " will find out. Give `join` --min-hosts 3, so that they wait for each other."
        f" Or run `samebits replay RUN --to {state.step}` on a machine that you"
        " trust, and go on after `samebits rewind` to two steps before the first that differs, or"
        f" to step {state.step - 1} if none does.",
        Diverged.exit_code,
    )


def _suspected(state: RunState) -> set[str]:
    faults = takewhile(lambda fault: fault.kept >= state.step, reversed(state.checks.faults))
    return {machine for fault in faults for machine in fault.machines}


def step_in_doubt(state: RunState, differing: int) -> int:
    """The step that the log is told has differed, when a job ends for that.

    A search that stops unsettled doubts all earlier steps. The log takes only a cleared step as
    such a sign, so it is told the last one.
    """
    if not depth(state):
        return differing
    last = min(differing, state.step)
    spans = state.checks.unchecked(0, last)
    return next((first - 1 for first, end in spans if end == last), last)


def goes_back_unchecked(state: RunState, start: int, differing: int, reached: int) -> bool:
    """Whether the search goes on, though no sweeps have cleared the second try from `start`.

    If a voided step stood in, the log has no step that a person could replay instead. If an
    amendment ended the try, going back makes room for the sweeps, so it can't go far unchecked.
    """
    if differing > state.step or not checks_second_try(state):
        return True
    return reached == state.boundary(start)


def may_compare_voided_step(state: RunState, start: int) -> bool:
    """For a generation from `start`. Only the log's entries say whether it has steps to compare."""
    if not depth(state) or start == state.first_step:
        return False
    here = takewhile(lambda fault: fault.kept >= state.step, reversed(state.checks.faults))
    return any(fault.last > state.step for fault in here)


def not_compared(step: int, reason: str) -> str:
    return f"Step {step} could not be compared with its voided try: {reason}"


def first_try_after(
    checkpoint: Checkpoint, state: RunState, newest_first: Iterable[Record]
) -> VoidedTry | None:
    """The oldest try of the first step after it that was applied, if faults have voided that.

    One with the present spec is preferred. The oldest is the likeliest to be from before a fault.
    """
    records = list(_voided_since(checkpoint, state.checks.faults[-1], newest_first))
    step = _first_applied(checkpoint.step, records) or checkpoint.step + 1
    if step <= state.step:
        return None
    spec = _spec_hash(state, state.amendments_through(checkpoint.step))
    tries: list[VoidedTry] = []
    found: list[StepRecord] = []  # The next entry that carries its state has their spec.
    for record in records:
        if isinstance(entry := record.entry, Steps):
            found += [r for r in entry.records if r.step == step]
        if then := record.state:
            amendments = then.amendments[: then.followed]
            is_outdated = _spec_hash(then, amendments) != spec
            tries += [VoidedTry(each, amendments, is_outdated) for each in found]
            found = []
    return min(reversed(tries), key=lambda each: each.is_outdated, default=None)


def _first_applied(start: int, records: Sequence[Record]) -> int | None:
    """The first step after `start` that some try applied, if `records` have all those between."""
    steps = [r for each in records if isinstance(each.entry, Steps) for r in each.entry.records]
    applied = {r.step for r in steps if not r.skipped}
    only_skipped = {r.step for r in steps} - applied
    step = start + 1
    while step in only_skipped:
        step += 1
    return step if step in applied else None


def _voided_since(
    checkpoint: Checkpoint, fault: Fault, newest_first: Iterable[Record]
) -> Iterator[Record]:
    """The entries from `fault` back to the checkpoint, as far as they can cast doubt on it.

    One that a redo saved at a skipped step proves nothing, so the tries before that redo count too.
    """
    is_later, is_disowned, is_applied = True, False, False
    for record in newest_first:
        entry, then = record.entry, record.state
        if isinstance(entry, Rewound):
            # A user gave up the tries before it. During a search, only by going further back.
            faults = then.checks.faults[-1:] if then else ()
            is_searching = is_later or any(each.kept > entry.step for each in faults)
            if entry.fault is None and entry.step <= checkpoint.step - is_searching:
                return
            is_later = is_later and entry.fault != fault
        if isinstance(entry, Steps):
            if is_later and checkpoint.step < fault.kept < entry.records[-1].step:
                return  # The search had ended before a user went back here.
            is_applied |= any(r.step == checkpoint.step and not r.skipped for r in entry.records)
        if is_later:
            continue
        if then and isinstance(entry, Rewound):
            is_disowned = _began_at(checkpoint.step, entry.fault, then)
        if not is_disowned:
            yield record
        if then and then.live:
            reached = then.generation, then.position
            has_older_tries = then.step > checkpoint.step and not is_applied
            if reached <= (checkpoint.generation, checkpoint.step) and not has_older_tries:
                return


def _began_at(step: int, fault: Fault | None, then: RunState) -> bool:
    """Whether all suspects began only there. Their try then says nothing of the steps before."""
    hosts = fault.hosts if fault else ()
    if any(then.self_tests.last_saved_by(host.hostname) == step for host in hosts):
        return False  # Only its spot checks began there.
    return bool(hosts) and all(then.checks.since.get(host.hostname) == step for host in hosts)


def next_kept(state: RunState, start: int) -> int:
    """The step to void back to, once a redo from `start` has shown the log to be wrong.

    Where every step has a checkpoint, each redo compares only one, so the stride doubles.
    """
    stride: int = 2 ** depth(state) if start == state.step else 1
    return start - stride


def _spec_hash(state: RunState, amendments: tuple[Amended, ...]) -> str | None:
    last = amendments[-1] if amendments else state.start
    return last.spec if last else None
