"""Checks everything that a run has stored, and names all that is wrong."""

import re
from collections.abc import Callable, Iterator, Sequence
from contextlib import contextmanager, suppress
from os import fspath

from msgspec import Struct

from samebits.audit.status import Run
from samebits.errors import Damaged, Refused, Unavailable
from samebits.models.arrays import kept_in_the_run
from samebits.spec import Spec
from samebits.store import Store, open_store
from samebits.store.checkpoints.contents import CheckpointReader
from samebits.store.checkpoints.manifests import read_manifest
from samebits.store.checkpoints.reading import ATTEMPTS, read_whole, verdict_on, was_retired
from samebits.store.checkpoints.self_description import read_description
from samebits.store.checkpoints.soundness import Depth, FileCheck
from samebits.store.evidence.children import damaged_notes
from samebits.store.fed_rows import LoggedRows, given_up_rows, lost_rows_in_words
from samebits.store.log.description import read_sources, read_spec
from samebits.store.log.entries import Generation, Retired, Rewound, RunState, Saved, Start, Steps
from samebits.store.log.held_out import held_out_in
from samebits.store.log.parts import Checkpoint
from samebits.store.log.records import Flaw, Record
from samebits.store.log.run_log import NoCheckpoint
from samebits.store.log.settling import settled_log, settled_survey, went_back
from samebits.store.log.steps import committed, drop_voided, with_lost_rewinds
from samebits.store.log.survey import last_good_state
from samebits.store.restores.agreement import doubts, require_current, require_not_voided
from samebits.store.starting import StoredWeights
from samebits.trust.faults import Gap, Span, joined
from samebits.trust.spans import between, steps_in, without
from samebits.trust.unproven import why_unproven


class Verification(Struct, frozen=True):
    """`problems` is empty if the stored bytes are intact. That says nothing of how they came about.

    `unproven` has the evidence of a wrong result that nothing has settled, and `not_cleared` the
    steps that no spot check has cleared. `notes` tell of amendments, and of past faults.
    `unknown` says why a run that this one began from could not be asked for its evidence.
    """

    problems: tuple[str, ...]
    notes: tuple[str, ...]
    head: str
    entries: int
    step: int
    checkpoints: tuple[int, ...]
    unproven: tuple[str, ...] = ()
    not_cleared: tuple[Span, ...] = ()
    unknown: str | None = None

    @property
    def ok(self) -> bool:
        return not (self.problems or self.unproven)


def verify(
    run: Run,
    head: str | None = None,
    *,
    parents: Sequence[Run] = (),
    on_checkpoint: Callable[[int], None] | None = None,
) -> Verification:
    """Checks the log, the spec, fed rows and all of every kept checkpoint. It never writes.

    `head` is a hash that the log's head once had. With it, any later change to the entries up to
    that one is found, even if the chain was rebuilt. `on_checkpoint` gets each intact one's step.
    `parents` are the places of the runs that it began from, nearest first, if they have moved.
    """
    store = open_store(run)
    for _ in range(ATTEMPTS):
        found = settled_survey(store, head)
        verification = check_run(store, found, head, on_checkpoint, parents=parents)
        if not _is_outdated(store, found):
            return verification
    raise Unavailable(
        f"The run in {store.url} went back {ATTEMPTS} times while it was being verified. Try again."
    )


def _is_outdated(store: Store, found: Sequence[Record | Flaw]) -> bool:
    """Whether a rewind, a void or other evidence has been logged since the survey."""
    with suppress(Damaged):  # The survey has named the damage.
        now = settled_log(store).state
        then = last_good_state(found)
        is_doubted = why_unproven(now, then.step) and not why_unproven(then, then.step)
        return now.entries > found[-1].index + 1 and bool(is_doubted or went_back(then, now))
    return False


def check_run(
    store: Store,
    found: Sequence[Record | Flaw],
    head: str | None,
    on_checkpoint: Callable[[int], None] | None = None,
    weights: bool = True,
    parents: Sequence[Run] = (),
) -> Verification:
    """`verify`, for a log that has been surveyed. Without `weights` it reads no checkpoint."""
    if head is not None and not re.fullmatch(r"[0-9a-f]{64}", head := head.strip().lower()):
        raise Refused(
            f"A head hash has 64 hexadecimal digits, unlike {head!r}. "
            "Give the whole of one that `verify` or `status` printed."
        )
    records = [record for record in found if isinstance(record, Record)]
    state = last_good_state(found)
    problems = _broken_pins(records, state, head)
    spec, lost_rows = _check_beside_checkpoints(store, found, weights, problems)
    problems += _rows_lost_since(records, head, lost_rows)
    intact = []
    for step in _intact_steps(store, spec, state, problems) if spec and weights else ():
        intact.append(step)
        if on_checkpoint:
            on_checkpoint(step)
    if weights and not problems:
        with _noted(problems):
            require_current(store)
    last = found[-1].hash if isinstance(found[-1], Record) else ""
    notes = (*_notes(records, state), *damaged_notes(store))
    if lost_rows:
        notes += (lost_rows_in_words(lost_rows),)
    if weights and problems and state.start and any(doubts(store, state)):
        notes += ("The log is from an older backup, or mixed with one. Run `samebits recover`.",)
    verdict = verdict_on(
        store, state, state.step, accepted=True, moved=[fspath(x) for x in parents]
    )
    if verdict.unknown:
        notes += (verdict.unknown,)
    return Verification(
        tuple(problems),
        notes,
        head=last,
        entries=found[-1].index + 1,
        step=state.step,
        checkpoints=tuple(intact),
        unproven=verdict.unproven,
        unknown=verdict.unknown,
        not_cleared=state.checks.unchecked(state.first_step, state.step),
    )


def problems_beside_checkpoints(store: Store, found: Sequence[Record | Flaw]) -> list[str]:
    """What is wrong with a surveyed log, and with the files that it names, but for checkpoints."""
    problems: list[str] = []
    _check_beside_checkpoints(store, found, True, problems)
    return problems


def _check_beside_checkpoints(
    store: Store, found: Sequence[Record | Flaw], weights: bool, problems: list[str]
) -> tuple[Spec | None, tuple[Gap, ...]]:
    """Adds to the `problems`. Returns the run's first spec, if that can be read, and the steps
    whose rows are lost but were given up."""
    records = [record for record in found if isinstance(record, Record)]
    state = last_good_state(found)
    flaws = [flaw.problem for flaw in found if isinstance(flaw, Flaw)]
    problems[:0] = flaws + _contradictions(records)
    spec = _checked_spec(store, state, weights, problems)
    generations = [each.entry for each in records if isinstance(each.entry, Generation)]
    for generation in {each.held_out: each for each in generations}.values():
        with _noted(problems):
            held_out_in(store, generation)
    logged = given_up_rows(records, state.saved)  # Training needs the later ones.
    if not (weights and spec and spec.fed):
        return spec, logged
    given_up = steps_in(logged)
    rows = list(LoggedRows.of(committed(records), state).problems(store))
    problems += dict.fromkeys(text for step, text in rows if step not in given_up)
    return spec, joined(Gap(step, step) for step, _ in rows if step and step in given_up)


def _rows_lost_since(
    records: Sequence[Record], head: str | None, lost: Sequence[Gap]
) -> Iterator[str]:
    """A head vouches for the rows of its committed steps, unless they were given up by then."""
    for at, record in enumerate(records if lost else ()):
        if record.hash == head:
            step = last_good_state(earlier := records[: at + 1]).step
            if rows := without(between(lost, 0, step), given_up_rows(earlier, step)):
                yield f"{lost_rows_in_words(rows)} That was after the head hash was taken."


def _checked_spec(store: Store, state: RunState, weights: bool, problems: list[str]) -> Spec | None:
    """The run's first spec, if it can be read. Checks the files of its start and amendments."""
    if not state.start:
        return None
    spec = None
    with _noted(problems):
        spec = Spec.decode(read_spec(store, state.start))
    with _noted(problems):
        sources = read_sources(store, state.start)
        if weights and spec and spec.weights and kept_in_the_run(sources):
            StoredWeights(store, spec.weights).check()
    for amendment in state.amendments:
        with _noted(problems):
            Spec.decode(read_spec(store, amendment))
            read_sources(store, amendment)
    return spec


@contextmanager
def _noted(problems: list[str]) -> Iterator[None]:
    try:
        yield
    except Damaged as error:
        problems.append(str(error))


def _intact_steps(store: Store, spec: Spec, state: RunState, problems: list[str]) -> Iterator[int]:
    """Checks each kept checkpoint. If a live run retires them all first, it checks a newer one."""

    passed: set[Checkpoint] = set()
    files = FileCheck(store, Depth.BLOCKS)

    def check(checkpoint: Checkpoint) -> int:
        if checkpoint not in passed:
            reader = CheckpointReader(store, spec, checkpoint)
            reader.check()
            # An increment that was saved before this base was is read from an older one.
            base, *increments = *reader.manifest.chain, checkpoint
            passed.update([base], (each for each in increments if each.base == base.place))
        read_description(store, read_manifest(store, checkpoint))
        return checkpoint.step

    # One pass along a chain checks all of it. If that fails, its parts are checked one by one.
    continued = {(each.previous, each.base) for each in state.checkpoints}
    for checkpoint in state.checkpoints:
        if checkpoint.is_increment and (checkpoint.place, checkpoint.base) not in continued:
            with suppress(Damaged):
                check(checkpoint)
    missed = 0
    for checkpoint in state.checkpoints:
        try:
            require_not_voided(store, state, checkpoint)
            yield check(checkpoint)
        except Damaged as error:
            # Going forward has stopped at a chain's first damage.
            lines = dict.fromkeys([*str(error).splitlines(), *files.problems(checkpoint)])
            if was_retired(store, checkpoint):
                missed += 1
            else:
                problems += [line for line in lines if line not in problems]
    if 0 < missed == len(state.checkpoints):
        with _noted(problems), suppress(NoCheckpoint):  # A void can take them all.
            yield read_whole(settled_log(store), None, lambda _, newest: check(newest))


def _contradictions(records: Sequence[Record]) -> list[str]:
    """Finds a step that has two digests with no rewind between them."""
    digests: dict[int, str] = {}
    problems = []
    for record in with_lost_rewinds(records):
        claims: list[tuple[int, str]] = []
        match record.entry:
            case Steps(records=steps):
                claims = [(step.step, step.digest) for step in steps]
            case Saved(checkpoint=saved) | Start(origin=Checkpoint() as saved):
                # An amendment before step 1 can change the initial state.
                claims = [] if saved.is_initial else [(saved.step, saved.digest)]
        for step, digest in claims:
            if digests.setdefault(step, digest) != digest:
                problems.append(
                    f"Log entry {record.index} gives step {step} the digest {digest[:16]}, "
                    f"but an earlier entry gave it {digests[step][:16]}."
                )
                break
        drop_voided(digests, record)
    return problems


def _broken_pins(records: Sequence[Record], state: RunState, head: str | None) -> list[str]:
    """Checks the hashes that reach where the chain can't: across gaps, and from outside."""
    hashes = {record.index: record.hash for record in records}
    problems = [
        f"Log entry {gap.index - 1} has changed since entry {gap.index} was skipped."
        for gap in state.lost
        if hashes.get(gap.index - 1, gap.previous) != gap.previous
    ]
    if head is None:
        return problems
    pinned = next((record for record in records if record.hash == head), None)
    if pinned is None:
        return [*problems, f"No log entry has the hash {head}: the log was edited or shortened."]
    known = last_good_state(r for r in records if r.index <= pinned.index).lost
    return problems + [
        f"Log entry {gap.index} was lost after the head hash was taken, so that hash no longer "
        "vouches for the entries before it."
        for gap in state.lost
        if gap.index < pinned.index and gap not in known
    ]


def _notes(records: Sequence[Record], state: RunState) -> tuple[str, ...]:
    lost = [
        f"Log entry {gap.index} was damaged, and was skipped."
        if gap.count == 1
        else f"Log entries {gap.index} to {gap.index + gap.count - 1} were missing, and skipped."
        for gap in state.lost
    ]
    dropped = [
        f"The checkpoint of step {checkpoint.step} was retired as damaged: {record.entry.damage}"
        for record in records
        if isinstance(record.entry, Retired) and record.entry.damage
        for checkpoint in record.entry.checkpoints
    ]
    entries = (record.entry for record in records)
    lost += [entry.reason for entry in entries if isinstance(entry, Rewound) and entry.found]
    amended = (amendment.describe() for amendment in state.amendments)
    return (*amended, *lost, *dropped, *(fault.text for fault in state.checks.faults))
