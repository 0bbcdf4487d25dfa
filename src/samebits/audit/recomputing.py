"""Computes a stretch again, from the nearest state that is whole, and compares it with the log."""

from collections.abc import Callable, Sequence
from contextlib import suppress
from dataclasses import dataclass
from itertools import zip_longest

from samebits.audit.computers import OnStep
from samebits.audit.inputs import Inputs, Mismatch
from samebits.audit.measuring import NOTHING, Measures, measures_of
from samebits.audit.shared_starts import note_start, noted_starts
from samebits.audit.stretches import Stretch
from samebits.cluster.events import Notice
from samebits.compat.old_skips import OldSkips
from samebits.config import Evaluation
from samebits.errors import Damaged, Refused
from samebits.graph.blocks import Block
from samebits.job import Job
from samebits.job.data_finder import Era, era_after
from samebits.optim.optimizer import Floats
from samebits.results import digest
from samebits.results.record import StepRecord, has_other_rows, redo_difference
from samebits.store import Store, open_store
from samebits.store.checkpoints.commit import write_manifest
from samebits.store.checkpoints.contents import CheckpointReader
from samebits.store.checkpoints.manifests import Manifest, read_manifest
from samebits.store.checkpoints.reading import was_retired
from samebits.store.checkpoints.shards import Shard
from samebits.store.checkpoints.snapshot import write_shards
from samebits.store.fed_rows import FedRows, LoggedRows
from samebits.store.log.parts import Checkpoint
from samebits.store.log.run_log import RunLog
from samebits.system import local_disk
from samebits.training.local import OnBlock, Start

# Computes a job's steps up to the given one, from a start. It reports each, and then the state.
Compute = Callable[[Job, Evaluation, int, Start, OnStep, OnBlock | None], None]


@dataclass(frozen=True)
class Recomputer:
    """`matched` gets each step that has the log's bits. Hosts meet in the `scratch` store.

    With `not_compared`, the whole of each record is compared, and it gathers the kinds of metric
    that couldn't be.
    """

    inputs: Inputs
    compute: Compute
    matched: OnStep
    on_event: Callable[[Notice], None]
    scratch: Store | None = None
    not_compared: set[str] | None = None

    def recompute_all(self, stretches: Sequence[Stretch]) -> None:
        for stretch, following in zip_longest(stretches, stretches[1:]):
            # With no digest there is no checkpoint either, so the next stretch covers its end.
            goes_on = following and following.log is stretch.log
            if not (goes_on and following.first == stretch.last + 1):
                stretch.require_digest(stretch.last)
            self.recompute(stretch)

    def recompute(self, stretch: Stretch, on_block: OnBlock | None = None) -> Job:
        """Raises `Mismatch` at a difference. `on_block` gets the state after the last step."""
        store, damage = stretch.log.store, []
        noted = noted_starts(self.scratch, stretch.last) if self.scratch else {}
        listed = stretch.starts()
        for checkpoint in stretch.starts(noted):
            job = self._job(stretch, checkpoint.step)
            try:
                start = store.url, noted.get(checkpoint) or read_manifest(store, checkpoint)
                if self.scratch and checkpoint not in noted:
                    note_start(self.scratch, stretch.last, store, checkpoint)
                return self._from(start, job, stretch, on_block)
            except Damaged as error:
                if checkpoint not in listed:
                    continue
                if was_retired(store, checkpoint):  # The run is live, and has newer ones by now.
                    return self.recompute(stretch._replace(log=RunLog(store)), on_block)
                damage.append(str(error))
                self.on_event(Notice(f"{error} Starting from an earlier state."))
        if not stretch.floor:
            return self._from(None, self._job(stretch, 0), stretch, on_block)
        try:
            before = stretch.before()
        except Refused as error:
            lacking = f"{store.url} has no whole checkpoint before step {stretch.first}."
            raise Damaged(" ".join([*damage, lacking, str(error)])) from None
        if before.log is not stretch.log:
            before.require_digest(before.last)
        job = self._job(stretch, stretch.floor)
        with local_disk.temporary_folder() as folder:
            return self._from(self._carried(before, job, folder), job, stretch, on_block)

    def _job(self, stretch: Stretch, after: int) -> Job:
        """The job for the steps `after` one. Damaged fed rows show here, not as a checkpoint."""
        fed = LoggedRows.of(stretch.steps.values(), stretch.then or stretch.log.state)
        job = self.inputs.job(era_after(stretch.log, stretch.amendments), after == 0, fed)
        if isinstance(job.data, FedRows):
            for step in range(after + 1, stretch.last + 1):
                job.data.batch(step)
        return job

    def _from(self, start: Start, job: Job, stretch: Stretch, on_block: OnBlock | None) -> Job:
        measures = None
        if self.not_compared is not None:
            measures = Measures(job, stretch, start[1].step if start else 0, self.inputs.held_out)
        old = OldSkips(measures.job if measures else job, stretch.steps)

        def compare(found: StepRecord) -> None:
            self._compare(stretch, old.as_then(measures.as_logged(found) if measures else found))

        evaluation = measures.evaluation if measures else NOTHING
        self.compute(old.job, evaluation, stretch.last, start, compare, on_block)
        return job

    def _carried(self, before: Stretch, job: Job, folder: str) -> Start:
        """The state after the steps `before`, computed again, as a checkpoint for `job`."""
        store, step = open_store(folder), before.last
        shards: list[Shard] = []
        parts: list[digest.Partial] = []

        # A shard for each block gives the same manifest on every host, whatever its layout.
        def write(block: Block, arrays: list[Floats]) -> None:
            shards.extend(write_shards(store, step, 0, block.id, [(block.id, arrays)]))
            parts.append(digest.of_block(block, arrays))

        self.recompute(before, write)
        hash = before.digest_of(step) or digest.finish(digest.add(parts))  # Its record may be lost.
        checkpoint = write_manifest(store, Manifest(job.spec.hash, step, 0, hash, tuple(shards)))
        return store.url, read_manifest(store, checkpoint)

    def _compare(self, stretch: Stretch, found: StepRecord) -> None:
        if logged := stretch.steps.get(found.step):
            compare_steps(logged, found)
            if self.not_compared is not None:
                _compare_the_rest(logged, found)
                self.not_compared.update(_kinds_not_compared(logged, found))
            self.matched(found)
        # Its entry was lost. The next step covers it, unless that starts from a checkpoint.
        elif (saved := stretch.digest_of(found.step)) not in (None, found.digest):
            detail = f"Its digest is {found.digest} here, and {saved} in the run's checkpoint."
            raise Mismatch("state", detail, found.step)


def eras_on_the_way(stretch: Stretch) -> list[Era]:
    """The earlier ones that `recompute` will have to go through, for want of a whole checkpoint."""
    eras: list[Era] = []
    with suppress(Refused):  # Its parent is gone, which `recompute` reports.
        while stretch.floor and not any(_is_whole(stretch, each) for each in stretch.starts()):
            stretch = stretch.before()
            eras.insert(0, era_after(stretch.log, stretch.amendments))
    return eras


def _is_whole(stretch: Stretch, checkpoint: Checkpoint) -> bool:
    log = stretch.log
    try:
        CheckpointReader(log.store, log.spec_after(stretch.amendments), checkpoint).check()
    except Damaged:
        return False
    return True


def _kinds_not_compared(logged: StepRecord, found: StepRecord) -> set[str]:
    names = {*logged.metrics, *measures_of(logged)} - {*found.metrics, *measures_of(found)}
    return {name.partition("/")[0] + "/*" for name in names}


def _compare_the_rest(logged: StepRecord, found: StepRecord) -> None:
    """What a record has beside the results that `compare_steps` takes, and its times."""
    measures = measures_of(logged)
    pairs: dict[str, tuple[object, object]] = {}
    for name, value in measures_of(found).items():
        pairs[name] = value, measures[name]
    for name in ("lr", "tokens_seen", "skipped", "worst"):
        if (theirs := getattr(logged, name)) not in (None, ()):  # Early releases logged fewer.
            pairs[name] = getattr(found, name), theirs
    for name, (ours, theirs) in pairs.items():
        if ours != theirs:
            detail = (
                f"Its {name} is {ours} here, and {theirs} in the log. The step's weights are the "
                "same, and no later step depends on this number."
            )
            raise Mismatch("metric", detail, found.step)


def compare_steps(logged: StepRecord, found: StepRecord) -> None:
    """Raises `Mismatch` if a recomputed step differs from the logged one.

    The model and the data's fingerprint are known to be the run's by now.
    """
    if has_other_rows(found, logged) and (redo := redo_difference(found, logged)):
        detail = (
            "The dataset's class states the run's fingerprint, but gives this step other rows than "
            "the log has a hash of. Either the data has changed, or this machine or the run's "
            "misreads it."
        )
        raise Mismatch("data", detail, found.step, redo)
    for name, part in (
        ("tokens", "the batch"),
        ("loss", "the forward pass"),
        ("grad_norm", "the backward pass"),
        ("digest", "the update, or by less than the loss and the norm show"),
    ):
        if (ours := getattr(found, name)) != (theirs := getattr(logged, name)):
            raise Mismatch(
                "state",
                f"Its {name} is {ours} here, and {theirs} in the log, so they part in {part}. "
                "The data has the run's fingerprint and the model is the run's own, so this "
                "machine or the run's computed wrongly, or the log was edited. A replay on a third "
                "machine shows which. If only a plain replay differs, samebits has a bug.",
                found.step,
                redo_difference(found, logged),
            )
    measures = measures_of(found)
    for name, ours in found.metrics.items():
        if name not in measures and (theirs := logged.metrics.get(name)) != ours:
            detail = f"Its {name} is {ours} here, and {theirs} in the log. All else is the same."
            raise Mismatch("state", detail, found.step)
