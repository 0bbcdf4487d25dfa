"""The tables of a fleet's time: its phases, what its hosts did, and why the last were last."""

import math
from collections import Counter, defaultdict
from collections.abc import Iterator, Sequence
from statistics import median

import numpy as np

from benchmarks.timeline.hosts import Host, Leaf, Window

TICK = 0.1  # seconds between looks at what a host was doing
SLOW = 1.2  # times a step's median leaf
PHASES = (  # with the moment that ends each on a host
    ("its last leaf is computed", "computed"),
    ("its totals are whole", "summed"),
    ("they are in the store", "stored"),
    ("its updates are prepared", "prepared"),
    ("it hears of the commit", "committed"),
    ("it has the new weights", "ready"),
)


class Timeline:
    """`commits` has when each step was committed."""

    def __init__(self, hosts: Sequence[Host], commits: dict[int, float]) -> None:
        self._hosts, self._commits = hosts, commits
        # Only with the delay is a host ready for a step before the one before is decided.
        decided = (
            (y, x, min(at, y.first("decided", x))) for y in hosts for x, at in commits.items()
        )
        self._delay = int(any(host.first("ready", x + 1) < at for host, x, at in decided))
        self._results: dict[tuple[int, int], list[Leaf]] = defaultdict(list)
        self._last_claims: dict[int, float] = {}
        self._first_claims: dict[tuple[int, int], float] = {}
        for host in hosts:
            for leaf in (x for x in host.leaves if x[:2] not in host.dropped):
                self._results[leaf.step, leaf.number].append(leaf)
        for time, step, leaf in sorted(claim for host in hosts for claim in host.claims):
            if self._first_claims.setdefault((step, leaf), time) == time:
                self._last_claims[step] = time

    def describe(self, steps: Sequence[int]) -> Iterator[str]:
        yield "| Seconds after the commit before, median of the steps | Half | 90% | The last |"
        yield "|---|--:|--:|--:|"
        for text, what in PHASES:
            if ends := [found for step in steps if (found := self._ends(step, what))]:
                cells = np.median([np.percentile(each, [50, 90, 100]) for each in ends], axis=0)
                yield f"| {text} | {' | '.join(f'{cell:.1f}' for cell in cells)} |"
        yield ""
        yield f"Hosts' time: {_shares(self.activities(steps))}"
        yield from self._resources(steps)
        times = [x.ended - x.began for host in self._hosts for x in host.leaves if x.step in steps]
        if times:
            usual, slowest = np.percentile(times, [50, 99])
            yield f"A leaf took {usual:.1f} s, and the slowest 1% {slowest:.1f}."
        yield f"Each step's last leaf: {dict(Counter(map(self.why_last, steps)))}"

    def activities(self, steps: Sequence[int]) -> Counter[str]:
        found = Counter[str]()
        for host in self._hosts:
            for step in steps:
                start, end = self._window(step)
                for now in np.arange(max(start, host.life.comes), min(end, host.life.taken), TICK):
                    found[self._activity(host, step, now)] += 1
        return found

    def why_last(self, step: int) -> str:
        """Of the last leaf that the step's totals can have waited for."""
        start, end = self._window(step)
        firsts: dict[int, tuple[Leaf, Host]] = {}
        for host in self._hosts:
            for leaf in (x for x in host.leaves if x.step == step and host.life.taken > end):
                if leaf.number not in firsts or leaf.ended < firsts[leaf.number][0].ended:
                    firsts[leaf.number] = leaf, host
        leaves = [leaf for leaf, _ in firsts.values() if leaf.ended < end]
        if not leaves:
            return "in no host's file"
        last = max(leaves, key=lambda leaf: leaf.ended)
        if last.ended < start:
            return "done before the commit before"
        if not _has_claim(firsts[last.number][1], last, self._first_claims[last[:2]]):
            return "given out again"
        usual = median(leaf.ended - leaf.began for leaf in leaves)
        return "slower than others" if last.ended - last.began > SLOW * usual else "begun last"

    def _window(self, step: int) -> Window:
        return self._commits[step - 1], self._commits[step]

    def _ends(self, step: int, what: str) -> list[float]:
        """A host that came after the step began, or made a move after its commit, is left out."""
        start, end = self._window(step)
        limit = math.inf if what in ("committed", "ready") else end
        later = 1 + self._delay if what == "ready" else 0
        had = step - 1 + self._delay  # the last step whose weights were out by the start
        hosts = (host for host in self._hosts if host.first("ready", had) <= start)
        times = (
            [x for x in host.moments.get((what, step + later), ()) if x <= limit] for host in hosts
        )
        return [max(each) - start for each in times if each]

    def _activity(self, host: Host, step: int, now: float) -> str:
        """`step` is the older of the two that are open."""
        if leaf := next((x for x in host.leaves if x.began <= now < x.ended), None):
            if leaf[:2] in host.dropped:
                return "passes whose frames were lost"
            is_first = leaf is min(self._results[leaf.step, leaf.number], key=lambda x: x.ended)
            return "passes" if is_first else "passes done twice"
        if _is_in_unfinished_leaf(host, now):
            return "passes cut short"
        if all(now < host.first("ready", at) for at in range(step + 2)):
            return "starting"
        if now >= host.life.warned and all(x.ended <= now for x in host.leaves):
            return "leaving"
        known = (step, step + 1, step + 2)[: 2 + (host.first("ahead", step + 2) <= now)]
        unclaimed = [at for at in known if now < self._last_claims.get(at, math.inf)]
        claimed = [x.step for x in host.leaves if x.began > now and _has_claim(host, x, now)]
        if not (wanted := claimed or unclaimed):
            return "waiting for the commit"
        is_ready = any(host.first("ready", at) <= now for at in wanted)
        return "between leaves" if is_ready else "waiting for weights"

    def _resources(self, steps: Sequence[int]) -> Iterator[str]:
        used = Counter[str]()
        for host in self._hosts:
            for step in steps:
                used.update(host.counts(self._window(step)))
        if not used["seconds"]:
            return
        for prefix, title in (("core ", "Cores' time"), ("thread ", "Of the owner's, by thread")):
            named = {k.removeprefix(prefix): x for k, x in used.items() if k.startswith(prefix)}
            yield f"{title}: {_shares(Counter(named))}"
        sent, read, written = (used[x] / used["seconds"] / 1e6 for x in ("sent", "read", "written"))
        yield f"A host sent {sent:.0f} MB/s. Its disk read {read:.0f} and wrote {written:.0f}."


def _has_claim(host: Host, leaf: Leaf, now: float) -> bool:
    return any(time <= now and (at, number) == leaf[:2] for time, at, number in host.claims)


def _is_in_unfinished_leaf(host: Host, now: float) -> bool:
    """The host was taken away, or the run ended."""
    finished = {leaf[:2] for leaf in host.leaves}
    is_claimed = any(time <= now and (at, x) not in finished for time, at, x in host.claims)
    return is_claimed and all(leaf.ended <= now for leaf in host.leaves)


def _shares(counts: Counter[str]) -> str:
    shares = ((name, count / counts.total()) for name, count in counts.most_common())
    return ", ".join(f"{name} {share:.1%}" for name, share in shares if share >= 0.001)
