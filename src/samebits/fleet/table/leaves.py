"""Which host computes each leaf. A leaf that some total lacks is given out until all have it.

A host gets a leaf only if it would finish in time: by when the quickest hosts, busy or not, would
finish all of that step's, or else before the host that has it. See journal/who-computes.md.

A host with a sum gets a parcel of several leaves, but only of those that nobody has had yet. A leaf
that is given out again travels alone, so it fits every total that lacks it.
"""

import heapq
import math
from bisect import bisect_right
from collections import deque
from collections.abc import Callable, Iterable, Iterator, Mapping, Sequence
from statistics import fmean, median
from typing import NamedTuple

import numpy as np

from samebits.fleet import parcels
from samebits.fleet.messages import Claim, LeafResult, Serial, TryId
from samebits.fleet.table.hosts import HostView
from samebits.fleet.table.steps import DifferentSums

# An owner's report may come so long after that of the sender whose frames it has taken.
REPORT_LAG = 1.0
# In usual leaves' times: a late leaf gets a backup on a host that would idle, or before other work.
LATE, OVERDUE = 1.5, 3.0
MEMORY = 8.0  # in which a host's time returns most of the way to the usual one
FORWARD = 0.38  # of a leaf's time, before its first frame
ARRIVED = 0.9  # of the totals. If the rest lack a leaf, their owners are the cause.
LEAVERS_MARGIN = 1.3  # times its last leaf, which must fit in a leaver's notice
_TIMES_KEPT = 64


class TryLeaves:
    """The leaves of one try. `results` has the first for each, and the host that gave it."""

    def __init__(self, id: TryId, count: int) -> None:
        self.id, self.count = id, count
        self.results: dict[int, tuple[str, LeafResult]] = {}
        self.added = 0  # a bit for each leaf that every total has
        self.begun = 0  # a bit for each that some total has
        self.moved_at = -math.inf  # when either last changed
        self.sending: dict[int, float] = {}  # since when, for results whose frames haven't arrived
        self._totals: Sequence[int] = ()
        self.coming: dict[int, set[str]] = {}  # from these hosts
        self.coming_at: dict[int, float] = {}  # when it last was
        self.due_from: dict[int, float] = {}  # when it was last given out, or an heir came for it
        self.others_seconds: dict[int, float] = {}  # of the other leaves in its parcel
        self.taken_at: dict[tuple[int, str], float] = {}  # by leaf and host
        self.made: dict[tuple[int, str], float] = {}  # the part of its frames, if the host says

    def note_totals(self, totals: Iterable[int], now: float) -> None:
        """Each has a bit for each leaf in it."""
        before, self.added = (self.added, self.begun), -1
        self._totals = list(totals)
        for each in self._totals:
            self.added &= each
            self.begun |= each
        if before != (self.added, self.begun):
            self.moved_at = now

    def arrived(self) -> list[bool]:
        """For each leaf, whether nearly all totals have it."""
        nbytes = self.count // 8 + 1
        packed = np.frombuffer(b"".join(x.to_bytes(nbytes, "little") for x in self._totals), "u1")
        bits = np.unpackbits(packed.reshape(-1, nbytes), axis=1, bitorder="little")
        return list(bits.sum(axis=0) >= ARRIVED * len(bits))

    def are_frames_queueing(self, since: float) -> bool:
        """Whether most hosts are still sending leaves that they began before `since`.

        An owner's link is then the cause, and a backup's frames would only lengthen its queue.
        """
        computed = (leaf for leaf in self.lacking() if leaf in self.results and leaf in self.coming)
        begun = ((leaf, self.due_from[leaf] + self.others_seconds[leaf]) for leaf in computed)
        late = {self.results[leaf][0] for leaf, at in begun if at < since}
        return 2 * len(late) > max(len(set().union(*self.coming.values())), 2)

    def is_new(self, leaf: int) -> bool:
        return not (leaf in self.coming_at or leaf in self.results or self.begun >> leaf & 1)

    def lacking(self) -> Iterator[int]:
        for leaf in range(self.count):
            if not (self.added >> leaf & 1 and leaf in self.results):
                yield leaf

    def unclaimed(self, now: float) -> Iterator[int]:
        """Those that are lacking, and that no host is bringing."""
        return (x for x in self.lacking() if now - self.coming_at.get(x, -math.inf) > REPORT_LAG)

    def seconds_left(self, leaf: int, now: float) -> float | None:
        """On its quickest host, at the pace so far. None unless each says how far it has got."""
        hosts = self.coming.get(leaf, ())
        if not hosts or any((leaf, host) not in self.made for host in hosts):
            return None
        return min(self.seconds_left_on(host, leaf, 0, now) for host in hosts)

    def seconds_left_on(self, host: str, leaf: int, expected: float, now: float) -> float:
        """Without a word of its progress, a parcel that is overdue needs as long again."""
        age = now - self.taken_at.get((leaf, host), now)  # A spare is noted only in the next look.
        if (made := self.made.get((leaf, host))) is None:
            return abs(expected - age)
        done = FORWARD + made * (1 - FORWARD)
        return max(age / done, 0 if made else expected) - age

    def all_results(self) -> list[LeafResult] | None:
        if len(self.results) < self.count:
            return None
        return [self.results[leaf][1] for leaf in range(self.count)]


class _Offer(NamedTuple):
    """A leaf for any host that needs no more than so many `seconds` for it."""

    leaves: TryLeaves
    leaf: int
    seconds: float = math.inf


class Leaves:
    """A leaf is overdue only after `patience` more seconds. Two results may show a `difference`."""

    def __init__(self, patience: float, next_serial: Callable[[], Serial]) -> None:
        self._patience, self._next_serial = patience, next_serial
        self.tries: dict[TryId, TryLeaves] = {}  # the older step's first
        self.difference: DifferentSums | None = None
        self._times = deque[float](maxlen=_TIMES_KEPT)

    @property
    def usual_seconds(self) -> float:
        return median(self._times or [0.0])

    def open(self, counts: dict[TryId, int]) -> None:
        self.tries = {id: self.tries.get(id) or TryLeaves(id, n) for id, n in counts.items()}

    def note(self, hosts: Iterable[HostView], now: float) -> None:
        """Works out from the last reports what is coming."""
        by_name = {host.name: host for host in hosts}
        for each in self.tries.values():
            each.coming, each.made = {}, {}
            self._note_lags(each, by_name, now)
        for host in by_name.values():
            coming = [(x.id, leaf, x.count) for x in host.unseen_claims for leaf in x.leaves]
            for leaf in host.report.leaves:
                if leaf.coming:
                    coming.append((leaf.id, leaf.leaf, leaf.among))
                if leaf.made is not None and leaf.id in self.tries:
                    self._note_progress(host, self.tries[leaf.id], leaf.leaf, leaf.made, now)
                if leaf.result and leaf.id in self.tries:
                    self._note_result(host, self.tries[leaf.id], leaf.leaf, leaf.result, now)
            for id, number, among in coming:
                if leaves := self.tries.get(id):
                    leaves.coming.setdefault(number, set()).add(host.name)
                    leaves.coming_at[number] = now
                    leaves.taken_at.setdefault((number, host.name), now)
                    if number not in leaves.others_seconds:
                        leaves.due_from[number] = now
                        leaves.others_seconds[number] = (among - 1) * self._seconds_on(host)

    def put_off(self, now: float) -> None:
        """While an heir is getting its shard and the frames, no leaf is late for want of them."""
        for each in self.tries.values():
            each.due_from |= dict.fromkeys(each.results, now)

    def give_out(self, hosts: Iterable[HostView], last_step: int, now: float) -> None:
        """The fastest hosts get the older step's leaves."""
        hosts = list(hosts)
        replicas = sum(host.report.sums or 1 for host in hosts)
        seconds = self._next_seconds(hosts, now)
        free = sorted((x for x in hosts if x.room > 0), key=lambda host: seconds[host.name])
        tries = [each for each in self.tries.values() if each.id.step <= last_step]
        for leaves, leaf, most in self._by_urgency(tries, hosts, now) if free else ():
            quick = free[: bisect_right(free, most, key=lambda host: seconds[host.name])]
            able = (host for host in quick if self._can_take(host, leaves, leaf, now))
            if host := next(able, None):
                count = self._parcel_from(leaf, leaves, host, replicas, _has_later(leaves, tries))
                host.unseen_claims.append(Claim(self._next_serial(), leaves.id, leaf, count))
                for each in range(leaf, leaf + count):
                    leaves.coming.setdefault(each, set()).add(host.name)
                    leaves.coming_at[each] = leaves.due_from[each] = now
                    leaves.taken_at[each, host.name] = now
                    leaves.others_seconds[each] = (count - 1) * self._seconds_on(host)
                if not (free := [host for host in free if host.room > 0]):
                    return

    def wanted_step(self, hosts: Iterable[HostView], last_step: int, now: float) -> int:
        """That of the next leaf to give out, or else the later. It is 0 if no host must choose."""
        hosts = list(hosts)
        tries = [each for each in self.tries.values() if each.id.step <= last_step]
        if all(each.id.step in host.report.ready for host in hosts for each in tries):
            return 0
        return next(self._by_urgency(tries, hosts, now), _Offer(tries[-1], 0)).leaves.id.step

    def give_spares(self, hosts: Iterable[HostView], last_step: int, now: float) -> None:
        """An idle host that owes spot checks computes a leaf that another has. Nobody awaits it.

        It is the last, which is in no parcel of several leaves that it could keep from fitting.
        """
        tries = [each for each in self.tries.values() if 0 < each.id.step <= last_step]
        for host in hosts:
            if not host.report.checked.owes or host.room <= 0 or host.unseen_claims:
                continue
            begun = {each.id for each in host.report.leaves}
            able = (x for x in reversed(tries) if self._can_take(host, x, x.count - 1, now))
            if (leaves := next(able, None)) and leaves.id not in begun:
                host.unseen_claims.append(Claim(self._next_serial(), leaves.id, leaves.count - 1))

    def seconds_unclaimed(self, last_step: int) -> float:
        """Of the passes that no host has begun."""
        tries = (each for each in self.tries.values() if each.id.step <= last_step)
        return sum(each.count - len(each.coming_at) for each in tries) * self.usual_seconds

    def behind(self, hosts: Iterable[HostView], now: float) -> dict[str, float]:
        """How much longer than usual each host would need for a leaf."""
        usual, seconds = self.usual_seconds, self._next_seconds(list(hosts), now)
        return {name: max(each - usual, 0) for name, each in seconds.items()}

    def is_awaited(self, host: str) -> bool:
        """Whether some total lacks a leaf that this host is bringing."""
        tries = self.tries.values()
        return any(host in x.coming.get(leaf, ()) for x in tries for leaf in x.lacking())

    def _parcel_from(
        self, first: int, leaves: TryLeaves, host: HostView, replicas: int, has_later_step: bool
    ) -> int:
        """How many leaves it has. A slow host gets as many as if there were more replicas."""
        if leaves.id.is_held_out or host.host.is_leaving or not leaves.is_new(first):
            return 1
        if not (host.report.sums and host.mean_seconds):
            return 1
        new = [leaf for leaf in range(first, leaves.count) if leaves.is_new(leaf)]
        seconds = self._seconds_on(host)
        slower = seconds / (fmean(self._times) or seconds)
        most = parcels.size(len(new), leaves.count, replicas * slower, has_later_step)
        most = min(most, max(int(parcels.MOST_SECONDS / seconds), 1))
        return sum(leaf == first + at for at, leaf in enumerate(new[:most]))

    def _seconds_on(self, host: HostView) -> float:
        """For a leaf. One that seems quicker than the fleet may only have had short rows."""
        return max(host.mean_seconds, fmean(self._times or [0.0]))

    def _next_seconds(self, hosts: Sequence[HostView], now: float) -> dict[str, float]:
        """What each would need for another leaf, with any unusual lag of its frames.

        Slowness passes, and only a leaf can show that. So an old time counts less and less.
        """
        usual, found = self.usual_seconds, {}
        usual_lag = median([host.lag for host in hosts if host.lag] or [0.0])
        for host in hosts:
            # One leaf's time may only show the length of its rows.
            lately = (host.leaf_seconds + (host.mean_seconds or host.leaf_seconds)) / 2
            lately += max(host.lag - usual_lag, 0)
            kept = math.exp((host.timed_at - now) / (MEMORY * usual)) if usual else 0
            found[host.name] = lately**kept * usual ** (1 - kept)
        return found

    def _seconds_for_all(
        self, leaves: TryLeaves, count: int, hosts: Sequence[HostView], now: float
    ) -> float:
        """Until so many more of its leaves are computed, each on the host that ends it first."""
        seconds, ends = self._next_seconds(hosts, now), []
        for host in (x for x in hosts if leaves.id.step in x.report.ready and has_time(x, now)):
            a_leaf, left = seconds[host.name], self._seconds_busy(host, seconds[host.name], now)
            starts = [0 if at < host.room else left for at in range(host.report.replicas)]
            ends += [(start + a_leaf, a_leaf) for start in starts]
        if not ends or leaves.id.is_held_out:
            return math.inf
        heapq.heapify(ends)
        for _ in range(count - 1):
            end, a_leaf = ends[0]
            heapq.heapreplace(ends, (end + a_leaf, a_leaf))
        return ends[0][0]

    def _seconds_busy(self, host: HostView, a_leaf: float, now: float) -> float:
        """Nobody waits for a host that is busy with anything but leaves of the open tries."""
        claimed = [(x.id, x.leaf, x.count) for x in host.unseen_claims]
        claimed += [
            (x.id, x.leaf, x.among) for x in host.report.leaves if x.coming and not x.result
        ]
        found = (
            self.tries[id].seconds_left_on(host.name, leaf, count * a_leaf, now)
            for id, leaf, count in claimed
            if id in self.tries
        )
        return max(found, default=math.inf)

    def _note_lags(self, leaves: TryLeaves, hosts: Mapping[str, HostView], now: float) -> None:
        arrived = leaves.arrived() if leaves.sending else ()
        for leaf, since in list(leaves.sending.items()):
            if host := hosts.get(leaves.results[leaf][0]):
                host.lag = now - since if arrived[leaf] else max(host.lag, now - since)
            if arrived[leaf] or not host:
                del leaves.sending[leaf]

    def _note_progress(
        self, host: HostView, leaves: TryLeaves, leaf: int, made: float, now: float
    ) -> None:
        """A host that backups beat gives no result, which would show that it is slow."""
        leaves.made[leaf, host.name] = made
        age = now - leaves.taken_at.setdefault((leaf, host.name), now)
        if self._times and age > max(host.leaf_seconds, self.usual_seconds):
            host.leaf_seconds, host.timed_at = age, now

    def _note_result(
        self, host: HostView, leaves: TryLeaves, leaf: int, result: LeafResult, now: float
    ) -> None:
        if leaf not in leaves.results:
            leaves.results[leaf] = host.name, result
            if not leaves.id.is_held_out:
                host.note_leaf(result.seconds, now)
                self._times.append(result.seconds)
                leaves.sending[leaf] = now
        first_host, first = leaves.results[leaf]
        if first_host != host.name and _content(result) != _content(first):
            self.difference = DifferentSums(
                f"Hosts {first_host} and {host.name} got different results for "
                f"{leaves.id.name_of(leaf)}."
            )

    def _by_urgency(
        self, tries: Sequence[TryLeaves], hosts: Sequence[HostView], now: float
    ) -> Iterator[_Offer]:
        """A backup goes before a later step's leaves if the fleet would run out of those first."""
        usual = self.usual_seconds
        quickest = min(self._next_seconds(hosts, now).values(), default=0)

        def late(leaves: TryLeaves, factor: float, more: float) -> Iterator[_Offer]:
            is_moving = now - leaves.moved_at < OVERDUE * usual + self._patience
            is_queueing = is_moving and leaves.are_frames_queueing(now - LATE * usual)
            for leaf in leaves.lacking() if self._times else ():
                if leaf not in leaves.coming or (is_queueing and leaf in leaves.results):
                    continue
                expected = usual + leaves.others_seconds.get(leaf, 0)
                # However long its passes took, a leaf's frames get their time.
                since = max(leaves.due_from[leaf], leaves.sending.get(leaf, -math.inf) - expected)
                if now - since > factor * expected + more:
                    yield _Offer(leaves, leaf)

        def slow(leaves: TryLeaves, least: float) -> Iterator[_Offer]:
            left = {leaf: leaves.seconds_left(leaf, now) or 0 for leaf in leaves.lacking()}
            for leaf in sorted(left, key=left.__getitem__, reverse=True) if self._times else ():
                if (most := left[leaf] - REPORT_LAG) > max(least, quickest):
                    yield _Offer(leaves, leaf, most)

        unclaimed = sum(each.count - len(each.coming_at) for each in tries)
        for leaves in tries:
            if count := sum(1 for _ in leaves.unclaimed(now)):
                most = self._seconds_for_all(leaves, count, hosts, now) + REPORT_LAG / 2
                yield from (_Offer(leaves, leaf, most) for leaf in leaves.unclaimed(now))
            yield from late(leaves, OVERDUE, self._patience)
            yield from slow(leaves, unclaimed * usual / max(len(hosts), 1))
        awaited = [each for each in tries if any(True for _ in each.lacking())]
        for leaves in (x for x in awaited if x is awaited[0] or x.id.is_held_out):
            overdue = late(leaves, LATE, REPORT_LAG)
            yield from (x for x in overdue if leaves.seconds_left(x.leaf, now) is None)
        for leaves in tries:
            yield from slow(leaves, 0)

    def _can_take(self, host: HostView, leaves: TryLeaves, leaf: int, now: float) -> bool:
        if leaves.id.step not in host.report.ready or host.name in leaves.coming.get(leaf, ()):
            return False
        return has_time(host, now)


def has_time(host: HostView, now: float) -> bool:
    """Whether it would finish another leaf before it has to go."""
    if not host.host.is_leaving:
        return True
    needed = LEAVERS_MARGIN * host.leaf_seconds + REPORT_LAG
    return host.leaf_seconds > 0 and now + needed < host.host.leaves_at


def _has_later(leaves: TryLeaves, tries: Iterable[TryLeaves]) -> bool:
    return any(each.id.step > leaves.id.step for each in tries)


def _content(result: LeafResult) -> tuple[object, ...]:
    """A NaN's sign and payload differ between processors."""
    return result.loss.hex(), result.targets, result.named, result.worst
