"""Starts a new run from a copy of another's checkpoint."""

import warnings
from collections.abc import Iterator
from contextlib import contextmanager
from typing import cast

from msgspec.structs import replace

from samebits import config
from samebits import job as jobs
from samebits.audit.status import Run
from samebits.cluster.protocol.terms import PROTOCOL, not_default
from samebits.compat.callers_rows import with_the_runs_rows
from samebits.compat.old_generations import require_no_earlier_generation
from samebits.compat.old_graphs import forking
from samebits.compat.old_rows import require_the_parents_rows
from samebits.errors import Damaged, Refused, Unavailable
from samebits.history.forked_job import Given, amendments_in_force, forked_job, last_state_with
from samebits.history.forked_model import require_the_parents_tensors
from samebits.history.interject import interject
from samebits.history.new_spec import misfits, rate_jumps
from samebits.history.overlap import checked_sources, with_ancestors
from samebits.job.data_finder import Era, eras_of
from samebits.job.differences import config_differences
from samebits.job.in_force import kept_amendments
from samebits.job.inheriting import as_it_was_forked
from samebits.job.padding import require_plain_rows
from samebits.job.resuming import resuming
from samebits.models.trained import lineage
from samebits.optim.optimizer import Floats
from samebits.reference.imports import require_as_in_pytorch
from samebits.sources import Sources
from samebits.spec import Spec, differences
from samebits.store import Store, open_store, probe
from samebits.store.checkpoints.commit import commit_checkpoint
from samebits.store.checkpoints.contents import CheckpointReader
from samebits.store.checkpoints.manifests import (
    Manifest,
    amendments_hash,
    manifest_name,
    read_manifest,
)
from samebits.store.checkpoints.reading import open_named, read_whole, verdict_on, when_kept
from samebits.store.checkpoints.shards import Shard
from samebits.store.checkpoints.snapshot import write_shards
from samebits.store.evidence.ancestors import doubt_about_rewound
from samebits.store.evidence.children import Notes
from samebits.store.log.description import describe, unplaced
from samebits.store.log.entries import Amended, Retired, RunState, Saved
from samebits.store.log.lease import require_no_other_release
from samebits.store.log.parts import FOLDER_NAME, Checkpoint, Descent, Parent
from samebits.store.log.run_log import RunLog
from samebits.store.log.settling import with_lasting_head
from samebits.store.log.step_search import step_record
from samebits.store.log.steps import committed
from samebits.store.restores.agreement import has_the_logs_amendments, require_consistent
from samebits.store.restores.void_notes import descent_of, lost_faults
from samebits.store.starting import keep_weights
from samebits.text import printable
from samebits.trust.unproven import suspected_hostnames

# An increment and the full save of its step are copied in other pieces. A fork of a live run may
# begin with one and end with the other, so their shards must not share a name.
_FIRST_SHARD_OF_AN_INCREMENT = 50_000


def fork(
    parent: Run,
    job: Given,
    run: Run,
    *,
    step: int | None = None,
    overrides: config.Overrides = (),
    reshuffle: bool = False,
    supersede: bool = False,
) -> tuple[Parent, list[str]]:
    """Starts `run` from a copy of `parent`'s checkpoint of `step`, or of its last.

    The fork has the job that is in force there, with what `job` and `overrides` change in it.
    Training `job` in `run` then goes on from the next step. Returns the recorded parentage and the
    fields of the spec that changed. `reshuffle` accepts data that repeats rows of the parent's.
    `supersede` ends the parent at that step, so that no host goes on training it.
    """
    overrides = list(overrides) if isinstance(overrides, Iterator) else overrides
    source, voided = open_named(parent, step)
    if supersede and not voided:  # It writes to the parent, whose log may be outdated.
        require_consistent(source.store)
        source, voided = open_named(parent, step)
    source = with_lasting_head(source)
    target = RunLog(open_store(run))
    if supersede and (forked := _forked_already(source, target, voided, step, job, overrides)):
        _supersede(source, target, forked[0].step)
        return forked
    if supersede:
        require_no_other_release(source.store, PROTOCOL)
        require_no_earlier_generation(source)
        _require_nothing_pending(source)
    by_folder = voided is not None
    voided = voided or _rewound_checkpoint(source, step)
    checkpoint = voided or source.checkpoint(step)
    head, state = when_kept(source, voided) if voided else (source.head, source.state)
    amendments = state.amendments_before(checkpoint.step)
    old = source.spec_after(amendments)
    due = amendments_in_force(last_state_with(source, checkpoint), checkpoint.step)
    eras = eras_of(source, due)
    job, settings = forked_job(job, overrides, eras, checkpoint.step)
    job = forking(with_the_runs_rows(job, [source]), old)
    new = job.spec
    if misfit := next(misfits(old, new), None):
        raise Refused(f"The checkpoint's state doesn't fit the new spec: {misfit}.")
    _require_steps_after(checkpoint, new)
    require_the_parents_tensors(source.store, old, checkpoint.step, job)
    if voided and voided not in state.checkpoints and not reshuffle:
        _require_rows_known(source.store, state, voided)
    inherited = with_ancestors(source, source.sources(amendments))
    sources = checked_sources(old, inherited, checkpoint.step, job, reshuffle)
    sources |= lineage.inherited(sources, lineage.of_run(source.sources(amendments), old.graph))
    sources = replace(sources, settings=not_default(settings))  # for a start without the config
    taken = Refused(f"{target.store.url} holds a run already. Fork into a new place.")
    if target.state.entries:
        raise taken
    _require_no_orphans(target.store)
    require_plain_rows(job)
    require_as_in_pytorch(job)
    if not voided:
        require_the_parents_rows(source, job, checkpoint.step)
    probe(target.store)
    keep_weights(target.store, job.weights)

    def copy(checkpoint: Checkpoint, head: str, state: RunState) -> tuple[Manifest, str, Descent]:
        is_outdated = not voided and amendments_in_force(state, checkpoint.step) != due
        if is_outdated or state.amendments_before(checkpoint.step) != amendments:
            raise Unavailable(f"{source.store.url} was amended meanwhile. Fork it again.")
        _require_steps_after(checkpoint, new)
        placed = new.forked_from(old, checkpoint.step)
        job.with_spec(placed).require_targets(checkpoint.step, settings.eval)
        reader = CheckpointReader(source.store, old, checkpoint)
        descent = descent_of(source.store, state, checkpoint)
        return _copy(reader, target.store, placed.hash), head, descent

    if voided:
        manifest, head, descent = copy(voided, head, state)
    else:
        manifest, head, descent = read_whole(
            source, step, lambda now, found: copy(found, now.head, now.state)
        )
    parentage = Parent(source.store.url, head, old.hash, manifest.step, by_folder)
    spec = new.forked_from(old, manifest.step).encode()

    def start(entry: Saved | Retired) -> None:
        """A fork's first entry commits its checkpoint, and it has no older one to retire."""
        # A user who named a folder has chosen to go on with whichever machines there are.
        known = RunState() if by_folder else source.state
        doubted = suspected_hostnames(known)
        probation = {name for doubt in known.rechecks.doubts for name in doubt.owed} - doubted
        machines = tuple(sorted(doubted)), tuple(sorted(probation))
        origin = cast(Saved, entry).checkpoint
        if not target.start(spec, sources, parentage, origin, descent, *machines):
            raise taken

    with _refusing_another_forks_files(target.store):
        commit_checkpoint(target, manifest, start)
    Notes(target.store).update(target.state)
    if supersede:
        _supersede(source, target, manifest.step)
    if jump := next(rate_jumps(old, new, manifest.step), None):
        warnings.warn(jump, stacklevel=2)
    if kept := kept_amendments(sources):
        warnings.warn(
            f"The fork keeps the run's amendments of {', '.join(kept)}. To go back to the values "
            "in your job, name them with --set, or amend the fork.",
            stacklevel=2,
        )
    return parentage, _changes(eras[-1], new, sources)


def _changes(era: Era, new: Spec, sources: Sources) -> list[str]:
    placed = replace(new, start=era.spec.start, amends=era.spec.amends)
    return config_differences((era.spec, era.sources), (placed, sources))


def _require_rows_known(store: Store, state: RunState, origin: Checkpoint) -> None:
    """Refuses an `origin` with other amendments than the log's, which say where rows go on."""
    if not has_the_logs_amendments(store, state, read_manifest(store, origin)):
        raise Refused(
            f"The log may lack an amendment that the checkpoint of step {origin.step} has, so it "
            f"doesn't show which rows were trained on. Run `samebits recover` on {store.url} "
            "first, or accept rows that repeat or are left out, with --reshuffle."
        )


def _forked_already(
    source: RunLog,
    target: RunLog,
    voided: Checkpoint | None,
    step: int | None,
    job: Given,
    overrides: config.Overrides,
) -> tuple[Parent, list[str]] | None:
    """What `fork` returned, if `target` is this same fork, which may have been cut off."""
    parentage = target.state.start.parent if target.state.start else None
    if not parentage or parentage.url != source.store.url:
        return None
    if (voided.step if voided else step) not in (None, parentage.step):
        return None
    if not _has_the_same_state(source, target.state.origin, voided, step):
        return None
    stored = target.spec_after(())
    named = voided or _rewound_checkpoint(source, step)
    state = last_state_with(source, named) if named else source.state
    eras = eras_of(source, amendments_in_force(state, parentage.step))
    if job is None:
        given = forked_job(None, overrides, eras, parentage.step)[0]
    else:
        given = as_it_was_forked(jobs.resolve(job, overrides, target.sources)[0], target)
    given = with_the_runs_rows(given, [target])
    if differences(stored, resuming(given, stored, target).spec):
        return None
    saved = source.state.saved
    gives_up_steps = parentage.step < min(saved, source.state.length(saved))
    if step is None and not voided and target.state.generation and gives_up_steps:
        raise Refused(
            f"{target.store.url} was forked at step {parentage.step}, and has been trained since. "
            f"Its parent has saved step {saved}. Fork into a new place, or end the "
            f"parent at the earlier step with --step {parentage.step}."
        )
    return parentage, _changes(eras[-1], stored, target.sources())


def _has_the_same_state(
    source: RunLog, origin: Checkpoint | None, voided: Checkpoint | None, step: int | None
) -> bool:
    """Whether a fork's `origin` is what forking its step would copy now. It must be proven."""
    if not origin:
        return False
    if named := voided or _rewound_checkpoint(source, step):
        return named.digest == origin.digest
    kept = (each.digest for each in source.state.checkpoints if each.step == origin.step)
    if origin.digest not in (source.digest_of(origin.step), *kept):
        return False
    if doubt := verdict_on(source.store, source.state, origin.step).doubt:
        raise Refused(f"Step {origin.step} of {source.store.url} is unproven: {doubt}")
    return True


def _require_nothing_pending(source: RunLog) -> None:
    """The end of a superseded run takes the place of its later amendments, which no fork gets."""
    state = source.state
    due = state.amendments_through(state.step)
    spec = unplaced(source.spec_after(due))
    settings = due[-1].settings if due else {}
    for count, each in enumerate(state.amendments[len(due) :], len(due) + 1):
        later = unplaced(source.spec_after(state.all_amendments[:count]))
        if replace(later, amends=spec.amends) != spec or each.settings != settings:
            raise Refused(
                f"The parent has an amendment to come, which superseding would drop. "
                f"{each.describe()} Withdraw it with samebits amend --withdraw --step "
                f"{(each.after or 0) + 1}, and amend the fork if it is to hold there."
            )


def _supersede(source: RunLog, target: RunLog, step: int) -> None:
    """Amends a run's length to a step that it has saved, which its hosts take for its end."""
    store = open_store(source.store.url)
    reason = printable(f"superseded by the fork {target.store.url}")
    if any(each.reason == reason for each in source.state.amendments[-1:]):
        return

    def entry(log: RunLog) -> Amended:
        state = log.state
        earlier = state.amendments_through(state.step)
        old = log.spec_after(earlier)
        steps = min(step, state.saved)
        # With no checkpoint it ends at step 0, which only the entry can say.
        new = replace(old, train=replace(old.train, steps=max(steps, 1)))
        after, changes = None if state.live else state.step, differences(old, new, "{} to {}")
        changes += [f"withdrew ({'; '.join(x.changes)})" for x in state.amendments[len(earlier) :]]
        files = describe(store, new, log.sources(earlier))
        return Amended(after, *files, steps, state.settings, tuple(changes), reason, len(earlier))

    interject(store, entry)


def _require_no_orphans(store: Store) -> None:
    """Refuses a place with another run's checkpoints. Those of generation 0 are a failed fork's."""
    for found in map(FOLDER_NAME.fullmatch, store.list("checkpoints")):
        if found and int(found[2]) and store.files(f"checkpoints/{found[0]}"):
            raise Refused(
                f"{store.url} has checkpoints but no log, so they are another run's. "
                "Fork into a new place."
            )


def _require_steps_after(checkpoint: Checkpoint, new: Spec) -> None:
    if new.train.steps <= checkpoint.step:
        raise Refused(
            f"train.steps is {new.train.steps}, but the fork's steps go on from "
            f"{checkpoint.step + 1}. Give the total, as in --set train.steps={2 * checkpoint.step}."
        )


def _rewound_checkpoint(source: RunLog, step: int | None) -> Checkpoint | None:
    """A checkpoint of `step` that a user's rewind left, unless the run has taken another path."""
    voided = [checkpoint for checkpoint in source.state.voided if checkpoint.step == step]
    voided = [checkpoint for checkpoint in voided if checkpoint in source.state.stored]
    if not voided or any(checkpoint.step == step for checkpoint in source.state.checkpoints):
        return None
    voided = [checkpoint for checkpoint in voided if not _is_abandoned(source, checkpoint)]
    # The user may delete a voided one.
    there = [each for each in voided if source.store.size(manifest_name(each)) is not None]
    lost = lost_faults(source.store, source.state)
    there = [each for each in there if all(each.step <= fault.kept for fault in lost)]
    sound = [c for c in there if not doubt_about_rewound(source, c)]
    return sound[-1] if sound else None


def _is_abandoned(source: RunLog, voided: Checkpoint) -> bool:
    """Whether the run now has other bits than those that led to it, as far as the run has got."""
    step = min(voided.step, source.state.step)
    head, then = when_kept(source, voided)
    if not (now := step_record(source, step)):  # Its entry may be lost.
        return amendments_hash(then, step) != amendments_hash(source.state, step)
    history = []
    for record in source.history():
        history.append(record)
        if record.hash == head:
            break
    return any(x.step == now.step and x.digest != now.digest for x in committed(history))


def _copy(reader: CheckpointReader, store: Store, spec: str) -> Manifest:
    """Copies a checkpoint's shards as generation 0's, checking them on the way."""
    step, digest = reader.manifest.step, reader.manifest.digest
    shards: list[Shard] = []
    first = _FIRST_SHARD_OF_AN_INCREMENT if reader.manifest.chain else 0

    def write(number: int, arrays: dict[int, Floats]) -> None:
        blocks = [(id, [array]) for id, array in arrays.items()]
        with _refusing_another_forks_files(store):
            shards.extend(write_shards(store, step, 0, first + number, blocks))

    reader.check(write)  # If it fails, the shards stay: the same fork may be running twice.
    return Manifest(spec, step, 0, digest, tuple(shards))


@contextmanager
def _refusing_another_forks_files(store: Store) -> Iterator[None]:
    try:
        yield
    except Damaged:
        raise Refused(
            f"{store.url} holds part of another fork, which failed or is still copying. "
            "Delete it, or fork into a new place."
        ) from None
