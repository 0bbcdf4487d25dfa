"""The entries for evidence against committed steps that comes from no redo and no spot check."""

from collections.abc import Collection, Iterable

from msgspec.structs import replace

from samebits.cluster.protocol import messages as m
from samebits.cluster.protocol.rulings import with_parties
from samebits.data.arrays import ONLY_SAMPLED
from samebits.results.non_finite import names_bad_data
from samebits.store.log.entries import Redone, RunState, Unproven
from samebits.store.log.parts import Place
from samebits.trust.evidence import all_stored
from samebits.trust.faults import Gap
from samebits.trust.rechecks import TWO_LOADS, Dispute, EarlierTry, MissedLoad, Suspicion, rebuilt
from samebits.trust.spans import without
from samebits.trust.suspicions import not_rechecked, with_suspicions
from samebits.trust.unproven import disputed_step, unproven_gaps

STEPS_BEFORE_A_CHANGED_ROW = 100  # that are rechecked. A wrong one sends the search further back.


def not_finite_try(
    state: RunState, step: int, text: str, hostnames: Iterable[str]
) -> Unproven | None:
    """The entry that records that a new step was not finite, unless the log knows.

    There is none if the failure's `text` names a row as the cause, since the user may mend that.
    """
    is_known = any(each.last == step and not each.finite for each in state.rechecks.earlier)
    if step <= state.step or is_known or names_bad_data(text):
        return None
    began = state.elections[-1] + 1  # The try had the spec of then, whatever was amended since.
    earlier = EarlierTry(began, tuple(Gap(step, step, x) for x in hostnames), finite=False)
    return Unproven(all_stored(state).rechecks.plus_try(earlier))


def is_answered(state: RunState) -> bool:
    """Whether the log has a void or a doubt that came of the last generation's hosts."""
    workers = state.current.workers if state.current else ()
    doubts = (each for each in state.rechecks.doubts if each.generation >= state.generation)
    return bool(state.fault) or any(doubt.names_any(workers) for doubt in doubts)


def after_a_load(
    state: RunState, miss: MissedLoad | None, loaded: Collection[Place]
) -> Redone | Unproven | None:
    """The entry for the last generation's `miss`, or for the places that it has `loaded`.

    The log keeps a miss, which may be the increment's fault. Once a load of that gives another
    digest, one of their machines computes wrongly, and would go on to commit steps.
    """
    known, workers = state.rechecks.missed_loads, state.current.workers if state.current else ()
    same = [x for x in known if miss and (x.place, x.fleet) == (miss.place, miss.fleet)]
    unlike = [x for x in known if x.place in loaded or (miss and x in same and x.text != miss.text)]
    if unlike:
        loaders = set(workers).union(*(each.hostnames for each in unlike))
        if doubted := loaders - state.rechecks.doubted:  # The others' steps are rechecked already.
            redo = Dispute(state.step + 1, TWO_LOADS, places_in(state))
            return Redone(disputed=replace(redo, doubted=tuple(sorted(doubted))))
        return Unproven(all_stored(state).rechecks.without_misses(unlike))
    if not miss:
        return None
    hostnames = set(miss.hostnames).union(*(each.hostnames for each in same))
    miss = replace(miss, hostnames=tuple(sorted(hostnames)))
    if miss in known:
        return None
    kept = {each.place for each in state.with_files}
    others = (each for each in known if each.place in kept and each not in same)
    return Unproven(replace(all_stored(state).rechecks, missed_loads=(*others, miss)))


def places_in(state: RunState) -> tuple[tuple[str, str], ...]:
    """The name and hostname of each worker of the last generation, as far as the log has them."""
    if not state.current:
        return ()
    names = {host.hostname: host.name for host in state.current.hosts}
    return tuple((names.get(hostname, hostname), hostname) for hostname in state.current.workers)


def missed_hash(state: RunState, pongs: Iterable[m.Pong]) -> Redone | None:
    """The entry that disputes a step of the live fleet, if an heir has rebuilt other bits for it.

    To replace the heir would leave the step standing, though an earlier owner may be the wrong one.
    """
    fleet = state.current.fleet if state.live and state.current else 0
    for pong in pongs if fleet and not disputed_step(state) else ():
        host, trouble = pong.host, pong.trouble
        if not (trouble and trouble.missed_hash and trouble.generation >= (fleet or 0)):
            continue
        if state.first_step < trouble.step <= state.step:
            redo = Dispute(trouble.step, rebuilt(trouble.step), ((host.name, host.hostname),))
            return Redone(disputed=with_parties(redo, state))
    return None


def changed_rows(state: RunState, failures: Iterable[str]) -> Unproven | None:
    """The entry that leaves the last steps unproven, if a host has found a sampled row changed.

    Only its data was wrong, so any machine may recheck them.
    """
    if not any(ONLY_SAMPLED in text for text in failures):
        return None
    first = max(state.first_step, state.step - STEPS_BEFORE_A_CHANGED_ROW) + 1
    steps = without(not_rechecked([Gap(first, state.step)], state), unproven_gaps(state))
    rechecks, new = all_stored(state).rechecks, Suspicion("a host's rows had changed", (), steps)
    rechecks = with_suspicions(rechecks, [*(rechecks.suspicions or ()), new])
    return Unproven(rechecks) if steps else None
