"""Refuses a fork that would repeat or hold out rows that its ancestors trained on.

A dataset with a known fingerprint goes on from its count of rows. One with a new fingerprint starts
at its first row, which is right only if it is new. The same files with one more, or cut into other
rows, are shuffled anew, and no order can then leave out just what was seen.
"""

from collections.abc import Iterable, Iterator
from contextlib import suppress
from pathlib import Path

import msgspec
from blake3 import blake3
from msgspec.structs import replace

from samebits.config import Table
from samebits.data.corpus import Corpus
from samebits.errors import Refused
from samebits.job import Job
from samebits.spec import Spec

_KEY = "trained_before"  # in a fork's sources
_SAMPLE = 1 << 14  # bytes at a file's start, middle and end, by which its copies are known


def checked_sources(old: Spec, sources: Table, step: int, job: Job, reshuffle: bool) -> Table:
    """The sources to record for `job`, which takes over after `step` from a run with `sources`."""
    used, new = old.rows_used(step), job.spec
    trained = msgspec.convert(sources.get(_KEY, ()), list[Corpus])
    trained += [each for each in _corpora(old, sources) if each.data in used]
    trained = list(dict.fromkeys(trained))
    recorded = job.sources | {_KEY: msgspec.to_builtins(trained)}
    corpora, held_out = list(_corpora(new, job.sources)), _held_out_files(job.sources)
    names = _first_names([*(file for each in trained + corpora for file in each.files), *held_out])

    def renamed(corpus: Corpus) -> Corpus:
        return replace(corpus, files=tuple(names[file] for file in corpus.files))

    trained = list(map(renamed, trained))
    seen = {names[file] for file in held_out} & {file for each in trained for file in each.files}
    if (_held_out_fingerprints(job.sources) - _held_out_fingerprints(sources)) & used.keys():
        seen = seen or {"the new held-out rows"}
    if seen:
        raise Refused(f"The run has trained on {min(seen)}. Hold out other data.")
    for corpus in map(renamed, corpora):
        for earlier in trained:
            if not (shared := set(corpus.files) & set(earlier.files)):
                continue
            if corpus.held_out > (most := _most_held_out(corpus, earlier)):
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
    return recorded


def _first_names(files: Iterable[str]) -> dict[str, str]:
    """For each file, the first that it is a copy of. Only those on a disk can be compared."""
    firsts: dict[object, str] = {}
    names = {file: file for file in files}
    for name in names:
        with suppress(OSError), Path(name).open("rb") as file:
            size, hasher = Path(name).stat().st_size, blake3()
            for offset in 0, size // 2, max(size - _SAMPLE, 0):
                file.seek(offset)
                hasher.update(file.read(_SAMPLE))
            names[name] = firsts.setdefault((size, hasher.digest()), name)
    return names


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


def _most_held_out(corpus: Corpus, earlier: Corpus) -> int:
    """How many of the last rows of `corpus` are surely none that `earlier` could train on."""
    if corpus.files != earlier.files:
        return 0
    if corpus.seq == earlier.seq:
        return earlier.held_out
    # Rows are cut from the first token on, so up to a row is left over at the end.
    return max(earlier.held_out * earlier.seq // corpus.seq - 1, 0)


def _held_out_files(sources: Table) -> list[str]:
    tables = sources.get("held_out_tables", {}).values()
    named = [sources.get("data", {}).get("held_out"), *(table.get("files") for table in tables)]
    return [file for files in named if isinstance(files, list) for file in files]


def _held_out_fingerprints(sources: Table) -> set[str]:
    return {sources.get("held_out", ""), *sources.get("held_out_sets", {}).values()}
