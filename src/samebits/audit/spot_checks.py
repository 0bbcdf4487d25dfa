"""What a run's own spot checks say about its history."""

from collections import defaultdict, deque
from collections.abc import Sequence

from msgspec import Struct

from samebits.audit.receipts import StepRange, spans
from samebits.store import Generation, Record, Rewound, Steps
from samebits.store.faults import Fault
from samebits.store.log import committed


class SpotCheckSummary(Struct, frozen=True):
    """A step is `cleared` once every host that computed it has passed a full sweep after it.

    That rules out a lasting fault. It is no replay: only some pieces of the step were recomputed.
    """

    passed: int
    cleared: tuple[StepRange, ...]
    not_cleared: tuple[StepRange, ...]
    faults: tuple[Fault, ...]


def summarize(records: Sequence[Record]) -> SpotCheckSummary:
    # Steps in order, by the hosts that have yet to pass a sweep after them.
    waiting: dict[frozenset[str], deque[int]] = defaultdict(deque)
    hosts, cleared, last = frozenset[str](), set[int](), 0
    passed, faults = 0, []
    for record in records:
        match entry := record.entry:
            case Generation():
                hosts = frozenset(entry.hostnames)
            case Steps():
                new = [each.step for each in entry.records if each.step > last]
                waiting[hosts].extend(new)
                last = max([last, *new])
                passed += entry.passed.pieces if entry.passed else 0
                if entry.passed and entry.passed.cleared is not None:
                    cleared.update(_clear(waiting, hosts, entry.passed.cleared))
            case Rewound(step=last):
                faults += [entry.fault] if entry.fault else []
                cleared = {step for step in cleared if step <= last}
                for steps in waiting.values():
                    while steps and steps[-1] > last:
                        steps.pop()
    present = committed(records)
    return SpotCheckSummary(
        passed,
        spans(each for each in present if each.step in cleared),
        spans(each for each in present if each.step not in cleared),
        tuple(faults),
    )


def _clear(
    waiting: dict[frozenset[str], deque[int]], hosts: frozenset[str], last: int
) -> list[int]:
    """Takes `hosts` off the steps up to `last`. Returns the steps that now wait for nobody."""
    done: list[int] = []
    for group in [group for group in waiting if not group.isdisjoint(hosts)]:
        steps, moved = waiting[group], []
        while steps and steps[0] <= last:
            moved.append(steps.popleft())
        if not steps:
            del waiting[group]
        if rest := group - hosts:
            waiting[rest] = deque(sorted([*waiting[rest], *moved]))
        else:
            done += moved
    return done
