"""Refuses a fork that would repeat or hold out rows that its ancestors trained on.

A dataset with a known fingerprint goes on from its count of rows. One with a new fingerprint starts
at its first row, which is right only if it is new. The same files with one more, or cut into other
rows, are shuffled anew, and no order can then leave out just what was seen.
"""

from collections.abc import Iterable, Iterator, Sequence
from os.path import isfile

import msgspec
from msgspec.structs import replace

from samebits.config import Table
from samebits.data.apart import require_no_copies, require_split_off
from samebits.data.corpus import Corpus, Samples, samples_of
from samebits.data.dataset import Dataset
from samebits.data.formats import require_bytes
from samebits.errors import Refused
from samebits.job import Job
from samebits.job.batches import BATCHES
from samebits.job.callers_rows import callers_rows
from samebits.job.finding import Stage
from samebits.spec import Spec
from samebits.store import RunLog
from samebits.store.held_out import HeldOut, held_out_for

_KEY = "trained_before"  # in a fork's sources


def with_samples(job: Job) -> Table:
    """The sources to record, by which `job`'s files are known wherever they are later.

    They also say which batches an amendment may set, when the model's code is no longer at hand.
    Refused if they show that held-out rows are in a training file, or that one is empty.
    """
    files = [file for corpus in _corpora(job.spec, job.sources) for file in corpus.files]
    batches = {BATCHES: job.other_batches.span} if job.other_batches else {}
    samples = samples_of(files)
    for path in job.data.paths:
        if not samples.get(str(path)):  # It is padding or nothing.
            require_bytes(path)
    require_split_off(job.data, _held_out_sets(job))
    require_no_copies(job.data, samples, _held_out_sets(job), _named_sets_files(job.sources))
    return job.sources | batches | callers_rows(job) | {"samples": samples}


def checked_sources(old: Spec, sources: Table, step: int, job: Job, reshuffle: bool) -> Table:
    """The sources to record for `job`, which takes over after `step` from a run with `sources`."""
    used, recorded = old.rows_used(step), with_samples(job)
    in_use = [each for each in _sampled(old, sources) if each.data in used]
    trained = _trained(old, sources, step)
    held_out = _held_out_files(job)
    samples = samples_of(held_out, retyped=True).values()
    seen = {file for each in trained for file in _shared(each, held_out, samples)}
    if (_held_out_fingerprints(job.sources) - _held_out_fingerprints(sources)) & used.keys():
        seen = seen or {"the new held-out rows"}
    if seen:
        raise Refused(f"The run has trained on {min(seen)}. Hold out other data.")
    for corpus in _sampled(job.spec, recorded):
        if any(corpus.data == each.data for each in in_use):  # It only goes on.
            continue
        by_file = samples_of(corpus.files, retyped=True)
        for earlier in trained:
            if not (shared := _shared(earlier, corpus.files, by_file.values())):
                continue
            if corpus.held_out > (most := _most_held_out(corpus, earlier, by_file)):
                raise Refused(
                    f"Holding out {corpus.held_out} rows could take some of {min(shared)} that "
                    f"the run has trained on. Hold out at most {most}, or other files."
                )
            if corpus.data not in used and not reshuffle:
                raise Refused(
                    f"The run has trained on {min(shared)}, and the new data shuffles it anew, so "
                    "rows would repeat while others are unseen. To add files, keep the old data "
                    "as one source of a mixture. To accept repeats, as another data.seq must, "
                    "pass --reshuffle."
                )
    return recorded | {_KEY: msgspec.to_builtins(trained)}


def require_untrained(job: Job, stages: Sequence[Stage]) -> None:
    """Refuses a restart whose new held-out files the run or its ancestors have trained on."""
    log = stages[0].log
    own = {job.held_out_fingerprint, *job.sources.get("held_out_sets", {}).values()} - {None}
    known = [HeldOut.of(stage.sources) for stage in stages]
    known.append(held_out_for(log.store, stages[0].sources, log.state.current))
    if own <= {each for had in known for each in (had.fingerprint, *had.sets.values())}:
        return
    stage = stages[len(log.state.amendments_before(log.state.step))]
    samples = samples_of(_read_held_out_files(job), retyped=True).values()
    for corpus in _trained(stage.spec, with_ancestors(log, stage.sources), log.state.step):
        if seen := _shared(corpus, (), samples):
            raise Refused(f"The run has trained on {min(seen)}. Hold out other data.")
    require_split_off(job.data, _held_out_sets(job))


def with_ancestors(log: RunLog, sources: Table) -> Table:
    """A fork of release 0.2.0 or earlier didn't record what its ancestors had trained on."""
    parent = log.state.start.parent if log.state.start else None
    if parent is None or _KEY in sources:
        return sources
    try:
        earlier = RunLog.open(parent.url)
    except Refused:  # It is gone, and nothing else can tell.
        return sources
    spec = earlier.spec_after(())
    if spec.hash != parent.spec:
        return sources
    trained = _trained(spec, with_ancestors(earlier, earlier.sources()), parent.step)
    return sources | {_KEY: msgspec.to_builtins(trained)}


def _trained(spec: Spec, sources: Table, step: int) -> list[Corpus]:
    """What a run through `step`, and its ancestors, have trained on."""
    used = spec.rows_used(step)
    own = [each for each in _sampled(spec, sources) if each.data in used]
    return list(dict.fromkeys(msgspec.convert(sources.get(_KEY, ()), list[Corpus]) + own))


def _shared(corpus: Corpus, files: Iterable[str], samples: Iterable[Samples]) -> list[str]:
    """The files of `corpus` that have a name or a sample in common with these."""
    known = set(files).union(*samples)
    own = dict(zip(corpus.files, corpus.samples, strict=False))
    return [file for file in corpus.files if known & {file, *own.get(file, ())}]


def _sampled(spec: Spec, sources: Table) -> Iterator[Corpus]:
    """An earlier release recorded no samples, but its files may still be on the disk."""
    for corpus in _corpora(spec, sources):
        found = sources.get("samples") or samples_of(list(filter(isfile, corpus.files)))
        yield replace(corpus, samples=tuple(tuple(found.get(file, ())) for file in corpus.files))


def _corpora(spec: Spec, sources: Table) -> Iterator[Corpus]:
    """From a config's table, or else as a script's job recorded them."""
    if not (table := sources.get("data")):
        yield from msgspec.convert(sources.get("corpora", ()), list[Corpus])
        return
    tables = {share.data: table["sources"][share.name] for share in spec.mixture}
    for fingerprint, own in (tables or {spec.data: table}).items():
        files = ["Python's documentation"] if own.get("kind") == "pydoc" else own.get("files", ())
        held_out = own.get("held_out", table.get("held_out", 0))
        rows = held_out if isinstance(held_out, int) else 0
        yield Corpus(fingerprint, tuple(files), table["seq"], rows)


def _most_held_out(corpus: Corpus, earlier: Corpus, by_file: dict[str, Samples]) -> int:
    """How many of the last rows of `corpus` are surely none that `earlier` could train on."""
    if all(corpus.samples) and all(earlier.samples):
        same_files = len(corpus.files) == len(earlier.samples) and all(
            set(samples) <= set(by_file.get(file, ()))
            for file, samples in zip(corpus.files, earlier.samples, strict=True)
        )
    else:
        same_files = corpus.files == earlier.files
    if not same_files:
        return 0
    if corpus.seq == earlier.seq:
        return earlier.held_out
    # Rows are cut from the first token on, so up to a row is left over at the end.
    return max(earlier.held_out * earlier.seq // corpus.seq - 1, 0)


def _held_out_sets(job: Job) -> list[Dataset]:
    return [each for each in (job.held_out, *job.held_out_sets.values()) if each is not None]


def _held_out_files(job: Job) -> list[str]:
    return sorted({*_read_held_out_files(job), *_named_held_out_files(job.sources)})


def _read_held_out_files(job: Job) -> list[str]:
    """But for the training files, whose last rows may be held out."""
    read = {path for each in _held_out_sets(job) for path in each.paths} - {*job.data.paths}
    return sorted(map(str, read))


def _named_held_out_files(sources: Table) -> list[str]:
    files = sources.get("data", {}).get("held_out")
    return [*(files if isinstance(files, list) else ()), *_named_sets_files(sources)]


def _named_sets_files(sources: Table) -> list[str]:
    named = [table.get("files") for table in sources.get("held_out_tables", {}).values()]
    return [file for files in named if isinstance(files, list) for file in files]


def _held_out_fingerprints(sources: Table) -> set[str]:
    return {sources.get("held_out", ""), *sources.get("held_out_sets", {}).values()}
