"""A replay's receipt, and what a set of receipts says about a run's history."""

from collections.abc import Iterable, Mapping, Sequence
from os import PathLike
from typing import Literal

import msgspec
from msgspec import Struct

from samebits.audit.inputs import Difference
from samebits.audit.measuring import measures_of
from samebits.audit.signatures import require_intact
from samebits.data.downloads import on_disk
from samebits.errors import Refused
from samebits.results.record import StepRecord
from samebits.store.log.entries import Rewound, RunState
from samebits.store.log.parts import Hash, Number
from samebits.store.log.records import Record
from samebits.store.log.steps import committed
from samebits.store.log.survey import last_good_state
from samebits.text import printable
from samebits.userfiles import read_text

MOST_MIB = 16


class StepRange(Struct, frozen=True):
    """Consecutive steps, and the digest of the last, if the log has it."""

    first: Number
    last: Number
    digest: str


class Replay(Struct, frozen=True, tag_field="receipt", tag=1):
    """What a replay of steps `first` to `last` found in the run's log as it was at `head`.

    `steps` matched, and `equal` counts them, those between a checkpoint and `first` included.
    With a `seed`, they are a `sample` of the range's `stretches`. `time` is a Unix time.
    The log's metrics that were `not_compared` are named as in "eval/*", which is all held-out ones.
    `signer` is the public key that made the `signature`.
    """

    run: str
    head: Hash
    spec: Hash
    first: Number
    last: Number
    result: Literal["equal", "differs", "undecided"]
    equal: Number
    steps: tuple[StepRange, ...]
    difference: Difference | None
    sample: Number | None
    stretches: Number | None
    seed: str | None
    processors: tuple[str, ...]
    plain: bool
    samebits: str
    time: Number
    followed_skips: tuple[Number, ...] = ()  # see `audit.old_skips`
    undecided: tuple[Number, ...] = ()  # steps that were equal on only one half of the cores
    not_compared: tuple[str, ...] = ()
    signer: str | None = None
    signature: str | None = None

    def __post_init__(self) -> None:
        if self.ok != (self.result == "equal") or self.time >= 2**37:
            raise ValueError("its result or its time is impossible")

    @property
    def ok(self) -> bool:
        return self.difference is None and not self.undecided


class Checked(Struct, frozen=True):
    """A receipt against a run's log. If it is `foreign`, that says why, and it counts for nothing.

    It `disputes` the run if it found a difference, in a step that no rewind has changed since.
    """

    name: str
    receipt: Replay
    foreign: str | None
    disputes: bool


class Audits(Struct, frozen=True):
    """The run's present steps that a receipt vouches for, and the others."""

    receipts: tuple[Checked, ...]
    recomputed: tuple[StepRange, ...]
    not_recomputed: tuple[StepRange, ...]


def spans(records: Iterable[StepRecord]) -> tuple[StepRange, ...]:
    digests = {record.step: record.digest for record in records}
    return spans_of(digests, digests)


def spans_of(steps: Iterable[int], digests: Mapping[int, str]) -> tuple[StepRange, ...]:
    found: list[StepRange] = []
    for step in sorted(steps):
        joins = found and found[-1].last >= step - 1
        first = found.pop().first if joins else step
        found.append(StepRange(first, step, digests.get(step, "")))
    return tuple(found)


def in_words(steps: Sequence[StepRange], most: int = 40) -> str:
    words = [str(s.first) if s.first == s.last else f"{s.first} to {s.last}" for s in steps[:most]]
    if len(steps) > most:
        words.append(f"and {len(steps) - most:,} more ranges")
    return ", ".join(words) or "none"


def read_receipt(name: str, given: Replay | str | PathLike[str]) -> Replay:
    """Any signature has been checked."""
    text = (
        msgspec.json.encode(given)
        if isinstance(given, Replay)
        else read_text(on_disk(given), MOST_MIB)
    )
    try:
        receipt, as_written = msgspec.json.decode(text, type=Replay), msgspec.json.decode(text)
    except (msgspec.DecodeError, RecursionError) as error:
        raise Refused(
            printable(f"{name} is not a receipt: {error}. `samebits replay RUN --json` prints one.")
        ) from None
    require_intact(name, as_written)
    return receipt


def check(
    receipts: Iterable[tuple[str, Replay]], records: Sequence[Record], state: RunState
) -> Audits:
    """Ties named receipts to a log, whose last state this is."""
    spec, origin = state.start.spec if state.start else "", state.first_step
    slots = {record.hash: slot for slot, record in enumerate(records)}
    now = {record.step: record for record in committed(records)}
    checked, vouched = [], set[int]()
    for name, receipt in receipts:
        slot = slots.get(receipt.head)
        then = {} if slot is None else {r.step: r for r in committed(records[: slot + 1])}
        # A step that was rewound and trained again counts only if it came out the same.
        same = {step for step, r in then.items() if step in now and now[step].digest == r.digest}
        own = [span for span in receipt.steps if span.last > origin]
        foreign = None
        if receipt.spec != spec:
            foreign = "It is of a run with another spec."
        elif slot is None:
            foreign = "Its head is not in this log: it is of another run, or the log was changed."
        elif any(s.last not in then or then[s.last].digest != s.digest for s in own):
            foreign = "Its digests are not the ones that this log had at its head."
        else:
            for span in own:
                steps = same.intersection(range(span.first, span.last + 1))
                vouched |= {step for step in steps if _adds_nothing(now[step], then[step])}
        found = receipt.difference
        # The run may have lost a step's record, and still have a later state that came from it.
        kept = (
            c.step for c in state.checkpoints if c.step in then and then[c.step].digest == c.digest
        )
        last_same = max([0, *same, *kept])
        unchanged = same | {step for step in then if step <= last_same and step not in now}
        disputes = found is not None and (found.step not in then or found.step in unchanged)
        if found and found.step and found.step not in then and slot is not None:
            disputes = not _was_replaced(found.step, records, slot, now)
        if found and found.kind == "metric" and found.step in same:
            disputes = _adds_nothing(then[found.step], now[found.step])
        checked.append(Checked(name, receipt, foreign, disputes and not foreign))
    digests = {step: record.digest for step, record in now.items()}
    others = {*now, *range(origin + 1, state.step + 1)} - vouched  # A repair may have lost records.
    return Audits(tuple(checked), spans_of(vouched, digests), spans_of(others, digests))


def _adds_nothing(record: StepRecord, other: StepRecord) -> bool:
    """Whether another record of its step has all of its results. A digest covers only the state."""
    names = "loss", "grad_norm", "tokens", "lr", "tokens_seen", "skipped", "worst"
    if any(getattr(record, name) != getattr(other, name) for name in names):
        return False
    return (record.metrics | measures_of(record)).items() <= (
        other.metrics | measures_of(other)
    ).items()


def _was_replaced(
    step: int, records: Sequence[Record], slot: int, now: Mapping[int, StepRecord]
) -> bool:
    """Whether a rewind after entry `slot` replaced a step of which only a checkpoint was left."""
    later = (record.entry for record in records[slot + 1 :])
    if not any(isinstance(entry, Rewound) and entry.step < step for entry in later):
        return False
    saved = {c.digest for c in last_good_state(records[: slot + 1]).checkpoints if c.step == step}
    return step not in now or now[step].digest not in saved
