"""Held-out data of which releases up to 0.3.0 recorded no fingerprint."""

from samebits.data.dataset import Dataset
from samebits.data.held_out_leaks import files_read
from samebits.data.table import held_out_rows
from samebits.job.definition import Job
from samebits.sources import Sources
from samebits.store.log.entries import Generation
from samebits.store.log.held_out import HeldOut, generations_of
from samebits.store.log.run_log import RunLog


def may_be_the_first_releases(job: Job, held_out: Dataset, sources: Sources) -> bool:
    """Whether `held_out` may be that of a run of release 0.1.0, which has no fingerprint of it."""
    if sources.edition:
        return False
    if not sources.data or {*files_read(held_out)} == {*sources.held_out_files}:
        return True
    rows = held_out_rows(job.data)
    return rows is not None and rows.seal() == job.held_out_fingerprint


def has_the_files_of_the_first_release(job: Job, first: HeldOut) -> bool:
    """Whether the job holds out the files of a run of 0.1.0, which recorded only their paths."""
    if first.table is None or first.fingerprint or job.held_out is None:
        return False
    return set(files_read(job.held_out)) == set(first.table["held_out"])


def may_lack_fingerprints(log: RunLog) -> bool:
    """Whether the run may have had held-out files whose fingerprint is not on record.

    Release 0.1.0 recorded none, and those up to 0.3.0 none that a restart brought.
    """
    restarts = (each for each in generations_of(log) if each.number > 1 or log.state.origin)
    releases = (each.versions.get("samebits") for each in restarts)
    return not log.sources().edition or not {"0.2.0", "0.3.0"}.isdisjoint(releases)


def records_its_passes(generation: Generation) -> bool:
    """Whether the log says which rows a generation's held-out losses are of.

    Up to release 0.6.0, the reference trainer didn't record its release.
    """
    if version := generation.versions.get("samebits"):
        return version not in ("0.1.0", "0.2.0", "0.3.0")
    return bool(generation.release)


def may_hide_a_scripts_sets(generation: Generation) -> bool:
    """Whether a script may have given these hosts held-out data that is not on record.

    Even a run's first may have had such, if a `stored_job` began it with another run's sources.
    """
    version = generation.release.version if generation.release else generation.versions["samebits"]
    return version in ("0.4.0", "0.5.0", "0.6.0", "0.7.0.dev0", "0.7.0")
