"""What a command owes a run whose last step, or whose `--until`, is saved already."""

from contextlib import suppress

from samebits.compat.old_generations import require_no_earlier_generation
from samebits.errors import Damaged, SamebitsError, Unavailable
from samebits.spec import Spec
from samebits.store.backends.files import Store
from samebits.store.checkpoints.chains import chain_of
from samebits.store.checkpoints.contents import CheckpointReader
from samebits.store.checkpoints.deletion import collect_garbage
from samebits.store.checkpoints.folders import list_folders
from samebits.store.checkpoints.manifests import read_manifest
from samebits.store.checkpoints.retention import is_garbage, kept_for_good
from samebits.store.checkpoints.shards import check_shard
from samebits.store.log.entries import Pinned
from samebits.store.log.lease import require_no_other_release
from samebits.store.log.parts import Checkpoint
from samebits.store.log.run_log import RunLog
from samebits.store.log.settling import durable_log

SAVED_TOTALS = "cluster/totals"  # of a fleet's open steps
_ATTEMPTS = 100


def damage_at_the_end(store: Store, spec: Spec, until: int | None) -> dict[Checkpoint, str]:
    """What is wrong with the checkpoints that a job would end at, which no rank would load."""
    try:
        state = RunLog(store).state
    except Damaged:  # The job's start reports that.
        return {}
    length = state.length(spec.train.steps)
    damage = {}
    for checkpoint in reversed(state.checkpoints):
        if checkpoint.step < min(until or length, length):
            break
        if not (problem := _damage_of(store, spec, checkpoint)):
            break
        damage[checkpoint] = problem
    return damage


def still_damaged(log: RunLog, spec: Spec, damage: dict[Checkpoint, str]) -> dict[Checkpoint, str]:
    """What is left of `damage_at_the_end`, since its files may have been replaced."""
    kept = (each for each in damage if each in log.state.checkpoints)
    found = {
        each: _damage_named_in(damage[each], log, each) or _damage_of(log.store, spec, each)
        for each in kept
    }
    return {each: text for each, text in found.items() if text}


def _damage_named_in(text: str, log: RunLog, checkpoint: Checkpoint) -> str:
    """Reads only the shards that were damaged, which spares a leader most of a large state."""
    try:
        for part in chain_of(log.state, checkpoint):
            for shard in read_manifest(log.store, part).shards:
                if shard.name in text:
                    check_shard(log.store, shard)
    except Damaged:
        return text
    return ""


def _damage_of(store: Store, spec: Spec, checkpoint: Checkpoint) -> str:
    with suppress(Damaged):  # It is read twice before it is called damaged.
        CheckpointReader(store, spec, checkpoint).check()
        return ""
    try:
        CheckpointReader(store, spec, checkpoint).check()
    except Damaged as error:
        return " ".join(str(error).splitlines())
    return ""


def sweep_finished(store: Store) -> None:
    """No generation will come to clear what a crash, or a host that woke too late, has left."""
    with suppress(SamebitsError):  # Files left over cost only space.
        store = store.with_patience(0)
        state = durable_log(store).state
        if any(is_garbage(state, *folder) for folder in list_folders(store)):
            collect_garbage(store, state)
        if store.files(SAVED_TOTALS):
            store.delete(SAVED_TOTALS)


def pin(store: Store, step: int, protocol: str | None = None) -> None:
    """Keeps the checkpoint of `step` for good, if the run has one.

    A caller that doesn't know the run to be idle gives its hosts' `protocol`.
    """
    for _ in range(_ATTEMPTS):
        log = durable_log(store)
        found = {checkpoint for checkpoint in log.state.checkpoints if checkpoint.step == step}
        if not found or found & kept_for_good(log.state):
            return
        if protocol:
            require_no_other_release(store, protocol)
            require_no_earlier_generation(log)
        if log.append(Pinned((step,))):
            return
    raise Unavailable(
        f"Step {step} is saved, but isn't kept for good yet: something wrote to {store.url} "
        f"first, {_ATTEMPTS} times. Run the same command again."
    )
