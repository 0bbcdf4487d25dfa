"""The checkpoints in a run's folders, and which of them `recover` may go on from."""

from collections.abc import Iterable, Mapping, Sequence
from itertools import takewhile
from typing import NamedTuple

from samebits.errors import Damaged, Refused
from samebits.results.record import StepRecord
from samebits.store.checkpoints.contents import CheckpointReader
from samebits.store.checkpoints.folders import committed_checkpoints, is_past_the_log, list_folders
from samebits.store.checkpoints.manifests import Manifest, has_the_amendments_of, read_manifest
from samebits.store.checkpoints.retention import kept_for_good
from samebits.store.checkpoints.self_description import intact_description
from samebits.store.checkpoints.soundness import Depth, FileCheck
from samebits.store.fed_rows import last_common_step
from samebits.store.log.entries import Rewound, RunState
from samebits.store.log.histories import last_same_step
from samebits.store.log.parts import Checkpoint
from samebits.store.log.records import Record
from samebits.store.log.run_log import RunLog
from samebits.store.log.steps import committed
from samebits.store.restores.agreement import doubts
from samebits.store.restores.intents import Outcome
from samebits.store.restores.lost_amendments import amendment_intents
from samebits.store.restores.marks import is_marked_wrong, is_voided
from samebits.store.restores.void_notes import has_fault
from samebits.trust.faults import Fault


class Candidate(NamedTuple):
    """A committed checkpoint, and the latest `described` state of the history that it is of.

    That is its `run.json`'s, or if this log has voided it, that of the `last_kept` entry.
    """

    checkpoint: Checkpoint
    manifest: Manifest
    described: RunState | None
    last_kept: Record | None

    def follows(self, fault: Fault) -> bool:
        """Whether it was saved after that void."""
        if self.described:
            return has_fault(self.described, fault)
        return self.checkpoint.generation > fault.ended

    def last_common_step(self, log: RunLog) -> int:
        """How far the log's steps lead to it: to a void, another spec, or other fed rows."""
        state, described = log.state, self.described or log.state
        partings = [
            state.step,
            last_same_step(state.all_amendments, described.all_amendments),
            last_common_step(log, described, self.checkpoint.step),
            *(each.kept for each in described.checks.faults if not has_fault(state, each)),
        ]
        # Steps that were rewound after a wrong result have been redone to other bits.
        suspected = max(described.rechecks.accused.values(), default=-1)
        if any(c in described.voided and c.generation <= suspected for c in state.checkpoints):
            shared = (c.step for c in state.checkpoints if c in described.checkpoints)
            partings.append(max(shared, default=0))
        return max(state.first_step, min(partings))

    def rewound_steps(self, log: RunLog, after: int) -> list[StepRecord]:
        """The records of the steps from `after` to it, which the log had before a rewind."""
        if (last := self.last_kept) is None:
            return []
        steps = committed(takewhile(lambda record: record.index <= last.index, log.history()))
        return [each for each in steps if after < each.step <= self.checkpoint.step]


class Brought(NamedTuple):
    """The checkpoints that a restore has brought from a backup, with their copies' `names`.

    The `last` entry of the backup's log carries its `state`. The run is to go on from `latest`.
    """

    last: Record
    state: RunState
    latest: Checkpoint
    names: Mapping[Checkpoint, Checkpoint]


def find_candidates(log: RunLog, brought: Brought | None = None) -> list[Candidate]:
    """Every committed checkpoint that has a manifest, the last to be saved first.

    A backup's come before them, under their old names and with the history in the backup's log.
    """
    store, voided = log.store, set(log.state.voided)
    last_kept: dict[Checkpoint, Record] = {}
    for record in log.history() if voided else ():
        if record.state:
            last_kept |= dict.fromkeys(voided.intersection(record.state.checkpoints), record)
    found = []
    if brought:
        for old, new in brought.names.items():
            found.append(Candidate(old, read_manifest(store, new), brought.state, brought.last))
    for checkpoint, manifest in committed_checkpoints(store, list_folders(store), log.state):
        if brought and checkpoint in brought.names:
            continue
        source = last_kept.get(checkpoint) or intact_description(store, manifest)
        described = source.state if source else None
        found.append(Candidate(checkpoint, manifest, described, last_kept.get(checkpoint)))
    return found


class Candidates:
    """Judges each of the `found` checkpoints afresh, whatever an earlier recovery made of it.

    `state` is the log's once it has repeated its lost voids, and `faults` are all known voids.
    """

    def __init__(
        self,
        log: RunLog,
        state: RunState,
        found: Iterable[Candidate],
        faults: Sequence[Fault],
        brought: Brought | None = None,
    ) -> None:
        self.brought = brought
        self._log, self._state, self._faults = log, state, faults
        self._files = FileCheck(log.store, Depth.BLOCKS)
        self._sound = list(filter(self._is_sound, found))
        self._rewinds = {x.index: x.entry for x in log.history() if isinstance(x.entry, Rewound)}
        # The user has seen the folders of these generations, and chosen another step.
        self._declined = max((entry.outdated for entry in self._rewinds.values()), default=0)

    def choose(self, step: int | None, same_amendments: bool) -> Candidate | None:
        """The checkpoint of `step`, or the best one, to go on from. None is the run's start."""
        log, state = self._log, self._state
        later = [each for each in self._sound if is_past_the_log(state, each.checkpoint)]
        own = [each for each in self._sound if self.is_the_logs(each.checkpoint)]
        own.sort(key=lambda x: (x.checkpoint.step, x.checkpoint in state.checkpoints), reverse=True)
        if step is not None:
            order = [each for each in later + own + self._sound if each.checkpoint.step == step]
            if self.brought:
                order = [each for each in order if each.checkpoint == self.brought.latest]
        elif any(doubts(log.store, log.state)):
            order = self._unvoided(self._since_the_last_choice(later) + later + own)
        else:  # Nothing speaks against the log's history, so the run stays in it.
            onward = [each for each in self.newer_than(state.saved) if self._is_on_course(each)]
            last = [each for each in own if each.checkpoint == state.latest]
            order = self._unvoided(onward + last + later + own)
        if not same_amendments:
            order.sort(key=self._has_lost_its_description)
        chosen = next((each for each in order if self.is_whole(each.checkpoint)), None)
        may_start_over = step == 0 or (step is None and not log.state.checkpoints)
        if chosen or (may_start_over and not state.origin):
            return chosen
        raise self._none_to_choose(step)

    def name_of(self, checkpoint: Checkpoint) -> Checkpoint:
        """The checkpoint that has its files. A restore gives those that were retired new names."""
        return self.brought.names.get(checkpoint, checkpoint) if self.brought else checkpoint

    def restored(self) -> list[Checkpoint]:
        """Those that a restore has brought, unless a wrong result has voided them."""
        names = self.brought.names if self.brought else {}
        return [x.checkpoint for x in self._sound if x.checkpoint in names]

    def is_whole(self, checkpoint: Checkpoint) -> bool:
        """An increment may have been set aside since its sound files miss its digest."""
        checkpoint = self.name_of(checkpoint)
        if not self._files.is_whole(checkpoint):
            return False
        if checkpoint.is_increment and checkpoint in self._state.damaged:
            try:
                CheckpointReader(self._log.store, self._log.spec_after(()), checkpoint).check()
            except Damaged:
                return False
        return True

    def is_the_logs(self, checkpoint: Checkpoint) -> bool:
        """Whether the log keeps the checkpoint, or has its digest and has got past its save."""
        state = self._state
        if checkpoint in state.checkpoints or checkpoint == state.origin:
            return True
        if checkpoint.step > state.step or is_past_the_log(state, checkpoint):
            return False
        return self._log.digest_of(checkpoint.step) == checkpoint.digest

    def has_known_amendments(self, candidate: Candidate) -> bool:
        """A checkpoint with no description can go on only with the log's amendments."""
        checkpoint, manifest, described, _ = candidate
        if described or has_the_amendments_of(self._state, manifest):
            return True
        return self._log.digest_of(checkpoint.step) == checkpoint.digest

    def mended(self, through: int) -> list[Checkpoint]:
        """The checkpoints up to a step that were set aside as damaged, and are whole now."""
        aside = [each for each in self._sound if each.checkpoint in self._state.damaged]
        early = (each for each in self._unvoided(aside) if each.checkpoint.step <= through)
        whole = (each for each in early if self.is_whole(each.checkpoint))
        return [each.checkpoint for each in whole if self._is_on_course(each)]

    def left_voided(self, through: int) -> list[Checkpoint]:
        """Those up to a step that were kept for good until a rewind, which has been undone.

        Release 0.5.0 took back only the checkpoint that the run went on from.
        """
        voided = (each for each in self._sound if each.checkpoint in self._state.voided)
        undone = (each.checkpoint for each in voided if self._was_undone(each))
        return [each for each in undone if each.step <= through and self.is_whole(each)]

    def _was_undone(self, candidate: Candidate) -> bool:
        checkpoint, last = candidate.checkpoint, candidate.last_kept
        if not (last and last.state and checkpoint in kept_for_good(last.state)):
            return False
        past = (x for at, x in reversed(self._rewinds.items()) if at > last.index)
        found = next((entry.found for entry in past if entry.step < checkpoint.step), None)
        return bool(found and found in last.state.checkpoints and checkpoint.step <= found.step)

    def newer_than(self, step: int) -> list[Candidate]:
        """Those past a step that neither a wrong result nor the user gave up, the highest first."""
        newer = [
            each
            for each in self._sound
            if each.checkpoint.step > step
            and each.checkpoint not in self._state.voided
            and (each.checkpoint.generation > self._declined or self._was_set_aside(each))
        ]
        return sorted(self._unvoided(newer), key=lambda each: -each.checkpoint.step)

    def last_usable_step(self) -> int:
        """The highest step that `--step` can name with no statement about amendments."""
        usable = (
            each.checkpoint
            for each in self._unvoided(self._sound)
            if self.is_the_logs(each.checkpoint) or self.has_known_amendments(each)
        )
        return max((each.step for each in usable if self.is_whole(each)), default=0)

    def _since_the_last_choice(self, later: list[Candidate]) -> list[Candidate]:
        """Those saved since an amendment or a recovery that the log lacks, and the last before."""
        found = []
        for _, then in amendment_intents(self._log.store, self._state, Outcome.LOST):
            found += [each for each in later if is_past_the_log(then, each.checkpoint)]
            found += [each for each in self._sound if each.checkpoint == then.latest]
        return found

    def _was_set_aside(self, candidate: Candidate) -> bool:
        checkpoint = candidate.checkpoint
        return checkpoint in self._state.damaged and checkpoint.step <= self._state.step

    def _is_on_course(self, candidate: Candidate) -> bool:
        """Whether the log's own history has led to its state, or will."""
        log, checkpoint = self._log, candidate.checkpoint
        if digest := log.digest_of(checkpoint.step):
            return digest == checkpoint.digest
        if not candidate.described:
            return checkpoint == log.state.origin or self.has_known_amendments(candidate)
        same = last_same_step(log.state.all_amendments, candidate.described.all_amendments)
        is_common = candidate.last_common_step(log) == min(log.state.step, checkpoint.step)
        return is_common and same >= checkpoint.step

    def _has_lost_its_description(self, candidate: Candidate) -> bool:
        if not candidate.manifest.run or self.has_known_amendments(candidate):
            return False
        return not self.is_the_logs(candidate.checkpoint)

    def _is_sound(self, candidate: Candidate) -> bool:
        """Whether it is this run's, and no wrong result has voided it."""
        state, checkpoint = self._state, candidate.checkpoint
        if not state.start or candidate.manifest.spec != state.start.spec:
            return False
        if state.checks.discarded(*checkpoint.place):
            return False
        if is_marked_wrong(self._log.store, checkpoint.folder):
            return False
        if all(checkpoint.step <= each.kept or candidate.follows(each) for each in self._faults):
            return True
        return self.is_the_logs(checkpoint)

    def _unvoided(self, candidates: Iterable[Candidate]) -> list[Candidate]:
        store = self._log.store
        return [each for each in candidates if not is_voided(store, self._state, each.checkpoint)]

    def _none_to_choose(self, step: int | None) -> Refused | Damaged:
        url = self._log.store.url
        usable = {each.checkpoint.step for each in self._sound if self.is_whole(each.checkpoint)}
        steps = ", ".join(map(str, sorted(usable))) or "none"
        if step is not None:
            return Refused(
                f"{url} has no whole checkpoint of step {step} that a run may go on from. The "
                f"steps of those that no wrong result has voided: {steps}."
            )
        again = "fork its parent again" if self._state.origin else "start over with --step 0"
        choice = f" Choose one that a rewind gave up, with --step: {steps}." if usable else ""
        return Damaged(
            f"No whole checkpoint in {url} has outlasted its voids and rewinds.{choice} You can "
            f"restore one from a copy, or {again}."
        )
