"""Refuses a fork that would repeat or hold out rows that its ancestors trained on.

A dataset with a known fingerprint goes on from its count of rows. One with a new fingerprint starts
at its first row, which is right only if it is new. The same files with one more, or cut into other
rows, are shuffled anew, and no order can then leave out just what was seen.
"""

from collections.abc import Collection, Container, Iterable, Iterator, Sequence
from contextlib import suppress
from os.path import isfile
from pathlib import Path

import msgspec
from msgspec.structs import replace

from samebits.compat.callers_rows import callers_rows
from samebits.compat.old_held_out import may_be_the_first_releases
from samebits.config import Table
from samebits.data.corpus import (
    Corpus,
    Samples,
    last_rows,
    marks_in,
    marks_of,
    samples_of,
    token_samples_of,
    with_those_of_its_text,
)
from samebits.data.dataset import Dataset
from samebits.data.held_out_leaks import (
    files_read,
    ranges_of,
    require_no_copies,
    require_other_rows,
    require_split_off,
    trained_held_out_rows,
    trained_part,
)
from samebits.data.idle_keys import require_keys_read
from samebits.data.memo import Memo
from samebits.data.new_files import require_boundaries_read, require_sound_files, token_mark
from samebits.data.recorded import RecordedSource, sources_of
from samebits.data.shared_tokens import require_other_tokens
from samebits.data.shares import with_a_weight
from samebits.data.table import held_out_rows
from samebits.data.text.documents import is_text
from samebits.errors import Refused, SamebitsError
from samebits.job import Job
from samebits.job.data_finder import Era, memo_of
from samebits.job.masks import require_mask_read
from samebits.job.padding import require_no_padding
from samebits.models.trained import lineage
from samebits.sources import Sources
from samebits.spec import Spec, vocab_of
from samebits.store.log.held_out import HeldOut, held_out_for
from samebits.store.log.run_log import RunLog

_TOKENS_OF = "the tokens of "


def with_samples(
    job: Job,
    inherited: Container[str] = (),
    memo: Memo | None = None,
    earlier: Sources | None = None,
) -> Sources:
    """The sources to record, by which `job`'s files are known wherever they are later.

    They also say which batches an amendment may set, when the model's code is no longer at hand.
    Refused if they show that held-out rows are in a training file, or if a file fails the
    checks of new ones, unless its dataset's fingerprint is `inherited` from a run, which had the
    `earlier` sources.
    """
    corpora = list(_corpora(job.spec, job.sources))
    files = [file for corpus in corpora for file in corpus.files]
    held_out = _held_out_sets_but(job, inherited)
    sources = sources_of(job.data).values()
    old = [each for each in sources if each.seal() in inherited]
    require_keys_read(job.sources, earlier or Sources())
    old_sets = [each for each in _held_out_sets(job) if each not in held_out]
    recorded = job.sources | Sources(token_mark=earlier.token_mark if earlier else None)
    require_sound_files([*sources, *held_out], [*old, *old_sets], recorded)
    require_boundaries_read(job.data, held_out)
    batches = job.other_batches.span if job.other_batches else None
    samples = samples_of(files)
    _require_split_off(job, _held_out_sets(job))
    require_no_copies(job.data, samples, _held_out_sets(job), job.sources.files_of_named_sets)
    require_other_tokens(job.data, _held_out_sets(job), memo, () if held_out else old)
    samples |= token_samples_of(job.data)
    recorded |= Sources(token_mark=token_mark(sources))
    if earlier is None:
        recorded |= lineage.for_a_new_run(recorded)
    return recorded | Sources(batches=batches, callers_rows=callers_rows(job), samples=samples)


def checked_sources(old: Spec, sources: Sources, step: int, job: Job, reshuffle: bool) -> Sources:
    """The sources to record for `job`, which takes over after `step` from a run with `sources`."""
    lineage.require_no_other_tokens(job.sources, lineage.of_sources(sources))
    used = old.rows_used(step)
    inherited = {old.data, *(share.data for share in old.mixture), *used}
    recorded = with_samples(job, inherited | _held_out_fingerprints(sources), earlier=sources)
    in_use = [each for each in _sampled(old, sources) if each.data in used]
    trained = _trained(old, sources, step)
    if job.spec.data != old.data:
        tokens = _as_tokens(in_use, _token_samples(old, sources))
        trained = list(dict.fromkeys([*trained, *tokens]))
    named = job.sources.held_out_files
    seen = _trained_files(trained, job, _held_out_sets(job), named)
    if (_held_out_fingerprints(job.sources) - _held_out_fingerprints(sources)) & used.keys():
        seen = seen or {"the new held-out rows"}
    if seen:
        raise Refused(f"The run has trained on {min(seen)}. Hold out other data.")
    new = _held_out_sets_but(job, _held_out_fingerprints(sources))
    require_other_rows(trained, _corpora(job.spec, job.sources), new)
    of_texts = token_samples_of(job.data, retyped=True)
    for corpus in _sampled(job.spec, recorded):
        if any(corpus.data == each.data for each in in_use):  # It only goes on.
            continue
        may_repeat = reshuffle or corpus.data in used
        by_file = samples_of(corpus.files, retyped=True)
        _require_unseen(corpus, by_file, trained, may_repeat, _last_files(job, corpus))
        unmatched = list(filter(_is_of_token_files, trained))
        for each in _as_tokens([corpus], of_texts):
            by_file = dict(zip(each.files, each.samples, strict=True))
            unmatched = _require_unseen(each, by_file, unmatched, may_repeat)
    return replace(recorded, trained_before=msgspec.to_builtins(trained))


def _last_files(job: Job, corpus: Corpus) -> set[str]:
    """The files that have the rows which are held out of one of a job's corpora."""
    sources = (each for each in sources_of(job.data).values() if each.seal() == corpus.data)
    kept = [rows for rows in map(held_out_rows, sources) if rows is not None]
    return {str(each.file) for rows in kept for each in rows.targets(0, len(rows))}


def _require_unseen(
    corpus: Corpus,
    by_file: dict[str, Samples],
    trained: Iterable[Corpus],
    may_repeat: bool,
    last: Collection[str] = (),
) -> list[Corpus]:
    """Refuses a `corpus` that repeats trained rows, and returns the `trained` that it lacks.

    A text counts in its first form that matches. The `last` files have its held-out rows.
    """
    marks, matched, unmatched = marks_of(by_file), set(), []
    for earlier in trained:
        if earlier.data in matched:
            continue
        if not (shared := _shared(earlier, corpus.files, marks)):
            unmatched.append(earlier)
            continue
        matched.add(earlier.data)
        held = _shared(earlier, last, marks_of({x: by_file[x] for x in last if x in by_file}))
        # With all trained files still there, the search for leaks compares the new ones with them.
        is_added = last and not held and len(shared) == len(earlier.files)
        if not is_added and corpus.held_out > (most := _most_held_out(corpus, earlier, by_file)):
            raise Refused(
                f"Holding out {corpus.held_out} rows could take some of {max(held or shared)} that "
                f"the run has trained on. Hold out at most {most}, or other files."
            )
        if not may_repeat:
            raise Refused(
                f"The run has trained on {min(shared)}, and the new data shuffles it anew, so "
                "rows would repeat while others are unseen. To add files, keep the old data "
                "as one source of a mixture. To accept repeats, as another data.seq must, "
                "pass --reshuffle."
            )
    return unmatched


def _as_tokens(corpora: Iterable[Corpus], samples: Table) -> Iterator[Corpus]:
    """Each corpus of text as the token files that `prepare` makes of it and of each file."""
    for corpus in corpora:
        if found := samples.get(corpus.data):
            yield replace(corpus, files=(_TOKENS_OF + corpus.files[0],), samples=(tuple(found),))
        by_file = tuple(tuple(samples.get(f"{corpus.data} {x}", ())) for x in corpus.files)
        if any(by_file):
            files = tuple(_TOKENS_OF + file for file in corpus.files)
            yield replace(corpus, files=files, samples=by_file)


def _is_of_token_files(corpus: Corpus) -> bool:
    return not any(file.startswith(_TOKENS_OF) or is_text(Path(file)) for file in corpus.files)


def _token_samples(spec: Spec, sources: Sources) -> Table:
    """The samples of a run's tokenized texts. Those that it didn't record are taken from disk."""
    samples = dict(sources.samples or {})
    names = {share.data: share.name for share in spec.mixture}
    for fingerprint in (names or [spec.data]) if sources.data else ():
        source = RecordedSource(sources.data, names.get(fingerprint), {})
        if source.own.get("kind") == "text" and fingerprint not in samples:
            with suppress(SamebitsError):
                samples |= token_samples_of(source.open(vocab_of(spec)))
    return samples


def require_untrained(job: Job, eras: Sequence[Era]) -> None:
    """Refuses a restart whose new held-out data the run trains on, or its ancestors did.

    So it does held-out data that a new run would refuse for its masks or documents.
    """
    log = eras[0].log
    if not (new := _new_held_out_sets(job, eras)):
        return
    step = log.state.step
    eras = eras[len(log.state.amendments_before(step)) :]
    trained = _trained(eras[0].spec, with_ancestors(log, eras[0].sources), step)
    current = list(_corpora(eras[0].spec, eras[0].sources))
    require_other_rows(trained, current, new)
    # `require_split_off` passes a source with no weight, which may have had one.
    shares = job.data.shares
    idle = {share.data for share in shares if share.name not in with_a_weight(shares)}
    in_use = [corpus for corpus in current if corpus.data not in idle]
    require_other_rows(trained, in_use, [each for each in new if idle and each is job.held_out])
    if seen := _trained_files(trained, job, new):
        raise Refused(f"The run has trained on {min(seen)}. Hold out other data.")
    # Of the eras that go on from one step, only the last has any.
    for era in {max(each.first_step, step + 1): each for each in eras}.values():
        if seen := _trained_files(list(_sampled(era.spec, era.sources)), job, new):
            raise Refused(
                f"{min(seen)} is among the training files of later steps. Hold out other data."
            )
    require_sound_files(new, [job.data], job.sources)
    require_boundaries_read(job.data, new)
    if flaw := trained_held_out_rows(job.data, new):
        raise Refused(flaw)
    _require_split_off(job, new)
    require_other_tokens(job.data, new, memo_of(log))
    require_mask_read(job, new)
    require_no_padding(job, new)


def _require_split_off(job: Job, sets: Iterable[Dataset]) -> None:
    for each in sets:
        require_split_off(job.data, each, is_named=each is not job.held_out)


def _new_held_out_sets(job: Job, eras: Sequence[Era]) -> list[Dataset]:
    log = eras[0].log
    # An amendment is checked only against the named sets that the hosts last had.
    last = held_out_for(log, eras[0].sources, log.state.current, search=False)
    known = {HeldOut.of(era.sources).fingerprint for era in eras}
    known |= {last.fingerprint, *last.sets.values()}
    if job.held_out is not None and may_be_the_first_releases(job, job.held_out, log.sources()):
        known.add(job.held_out_fingerprint)
    return _held_out_sets_but(job, known)


def _held_out_sets_but(job: Job, known: Container[str | None]) -> list[Dataset]:
    named = [(job.sources.held_out_sets[name], each) for name, each in job.held_out_sets.items()]
    sets = [(job.held_out_fingerprint, job.held_out), *named]
    return [each for fingerprint, each in sets if each is not None and fingerprint not in known]


def with_ancestors(log: RunLog, sources: Sources) -> Sources:
    """`sources` with what a fork's ancestors trained on, which 0.2.0 and earlier didn't record."""
    parent = log.state.start.parent if log.state.start else None
    if parent is None or sources.trained_before is not None:
        return sources
    try:
        earlier = RunLog.open(parent.url)
    except Refused:  # It is gone, and nothing else can tell.
        return sources
    spec = earlier.spec_after(())
    if spec.hash != parent.spec:
        return sources
    trained = _trained(spec, with_ancestors(earlier, earlier.sources()), parent.step)
    return replace(sources, trained_before=msgspec.to_builtins(trained))


def _trained(spec: Spec, sources: Sources, step: int) -> list[Corpus]:
    """What a run through `step`, and its ancestors, have trained on."""
    used = spec.rows_used(step)
    own = [each for each in _sampled(spec, sources) if each.data in used]
    return list(dict.fromkeys(msgspec.convert((sources.trained_before or ()), list[Corpus]) + own))


def _trained_files(
    corpora: Sequence[Corpus], job: Job, sets: Sequence[Dataset], named: Sequence[str] = ()
) -> set[str]:
    """The files of `corpora` that have rows of these held-out `sets`, or are `named` as such.

    The job's own training files, whose last rows may be held out, are compared elsewhere.
    """
    own = set(files_read(job.data))
    named_marks = marks_of(samples_of(named, retyped=True))
    seen = {file for corpus in corpora for file in _shared(corpus, named, named_marks)}
    for whole, rows in (part for each in sets for part in ranges_of(each)):
        files, tail = sorted({*files_read(whole)} - own), last_rows(whole, len(whole) - rows.lo)
        by_file = samples_of(files, retyped=True)
        marks = marks_of(by_file)
        is_apart = own.isdisjoint(files_read(whole))
        as_tokens = (
            marks.union(*token_samples_of(whole, retyped=True).values()) if is_apart else marks
        )
        for corpus in corpora:
            was_held_out = tail and tail.held_out <= _most_held_out(tail, corpus, by_file)
            if not was_held_out or trained_part(whole, corpus).lo:
                known = as_tokens if _is_of_token_files(corpus) else marks
                seen.update(_shared(corpus, files, known))
    return seen


def _shared(corpus: Corpus, files: Iterable[str], marks: set[str]) -> list[str]:
    """The files of `corpus` that have a name or a mark in common with these."""
    known = marks.union(files)
    own = dict(zip(corpus.files, corpus.samples, strict=False))
    return [file for file in corpus.files if known & {file, *marks_in(own.get(file, ()))}]


def _sampled(spec: Spec, sources: Sources) -> Iterator[Corpus]:
    """A run's corpora with their samples. Those that it didn't record are taken from disk."""
    for corpus in _corpora(spec, sources):
        found = sources.samples or samples_of(list(filter(isfile, corpus.files)))
        samples = (with_those_of_its_text(x, tuple(found.get(x, ()))) for x in corpus.files)
        yield replace(corpus, samples=tuple(samples))


def _corpora(spec: Spec, sources: Sources) -> Iterator[Corpus]:
    """A run's corpora, from its config's table, or else as its script's job recorded them."""
    if not (table := sources.data):
        yield from msgspec.convert(sources.corpora, list[Corpus])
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
            _is_all_in(samples, by_file.get(file, ()))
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


def _is_all_in(samples: Samples, retyped: Samples) -> bool:
    """Whether `retyped` has all the `samples`. A short text has only its last two, joined."""
    return set(samples) <= marks_in(retyped) or "".join(samples[-2:]) in retyped


def _held_out_sets(job: Job) -> list[Dataset]:
    return [each for each in (job.held_out, *job.held_out_sets.values()) if each is not None]


def _held_out_fingerprints(sources: Sources) -> set[str]:
    return {(sources.held_out or ""), *sources.held_out_sets.values()}
