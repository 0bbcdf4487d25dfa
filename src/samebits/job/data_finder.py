"""Finds a stored run's data by its fingerprints, wherever the files are now.

Each source is looked for by itself: in what the caller brought, then where the caller says that it
is, and then wherever the run has recorded it.
"""

from collections.abc import Callable, Iterable, Iterator, Sequence
from functools import cached_property, partial
from typing import NamedTuple, TypeVar

import msgspec

from samebits.config import Table
from samebits.data import Dataset, Feed, Memo, Mixture
from samebits.data.bucket import shared_listings
from samebits.data.memo import afresh, confirmed, memo_for
from samebits.data.recorded import Named, RecordedSource, named_by, sources_of, with_files_listed
from samebits.errors import Refused
from samebits.sources import Sources
from samebits.spec import Spec, vocab_of
from samebits.store.log.description import specs_of
from samebits.store.log.entries import Amended
from samebits.store.log.run_log import RunLog
from samebits.store.memo import StoreMemo

Result = TypeVar("Result")


class Era(NamedTuple):
    """A run as it was from its start, or from the last of some amendments, until the next."""

    log: RunLog
    amendments: tuple[Amended, ...]
    spec: Spec

    @property
    def sources(self) -> Sources:
        return self.log.sources(self.amendments)

    @property
    def first_step(self) -> int:
        after = self.amendments[-1].after if self.amendments else self.log.state.first_step
        return (after or 0) + 1

    @property
    def fingerprints(self) -> dict[str, str | None]:
        """The name of each source of its data, by its fingerprint."""
        return {share.data: share.name for share in self.spec.mixture} or {self.spec.data: None}

    def has(self, data: Dataset) -> bool:
        """Whether `data` is this era's. A mixture's fingerprint doesn't show its weights."""
        ours, theirs = ([s.weights for s in each] for each in (self.spec.mixture, data.shares))
        return data.seal() == self.spec.data and ours == theirs


def eras_of(log: RunLog, amendments: Sequence[Amended] | None = None) -> list[Era]:
    """A run's eras from its start, through these amendments or all that it has."""
    amendments = tuple(log.state.all_amendments if amendments is None else amendments)
    specs = specs_of(log.store, log.state.start, amendments) if log.state.start else []
    return [Era(log, amendments[:count], spec) for count, spec in enumerate(specs)]


def era_after(log: RunLog, amendments: Sequence[Amended]) -> Era:
    return Era(log, tuple(amendments), log.spec_after(amendments))


def memo_of(log: RunLog, read_only: bool = False) -> Memo:
    """The run's memo of hashed files.

    It goes by each file's place if an amendment has replaced a source, as the two may look alike.
    """
    sources = {pair for era in eras_of(log) for pair in era.fingerprints.items()}
    replaced = len(sources) > len({name for _, name in sources})
    return StoreMemo(log.store, read_only=read_only, by_place=replaced)


class OtherData(Refused):
    """Files that could be read, and that are none of the run's data."""


def moved(problem: Refused, option: str) -> Refused:
    """The refusal of an input that can't be opened, with the `option` that says where it is."""
    return Refused(f"{problem} If it has moved, say where with {option}.")


class DataFinder:
    """Opens the datasets that have a run's fingerprints.

    `given` is a dataset that was brought, and `keys` are those of `[data]` that were set.
    With no `memo`, every byte is hashed anew, once. `option` is a shorter way to set `data.files`.
    """

    def __init__(
        self, given: Dataset | None, keys: Table, memo: Memo | None, option: str = ""
    ) -> None:
        self.given, self._keys, self._memo, self._option = given, keys, memo, option
        self._opened: dict[bytes, Dataset | Refused] = {}
        self._found: dict[str, Dataset] = {}

    @shared_listings()
    def dataset(self, era: Era) -> Dataset:
        """The training data of an era. A feed's rows are read through `with_fed_rows`."""
        if era.spec.fed:
            return Feed.without_function(era.spec.fed)
        found = {name: self.source(era, each) for each, name in era.fingerprints.items()}
        if not era.spec.mixture:
            return found[None]
        mixture = Mixture(**{s.name: (found[s.name], s.weights) for s in era.spec.mixture})
        if mixture.seal() != era.spec.data:
            raise OtherData("Its files have changed while they were read.")
        return mixture

    def source(self, era: Era, fingerprint: str) -> Dataset:
        if fingerprint not in self._found:
            self._found[fingerprint] = self._search(era, fingerprint)
        return self._found[fingerprint]

    def require_used(self, eras: Sequence[Era]) -> None:
        """Refuses whatever was brought or named, unless it is data of one of these eras."""
        others = [each for log in {era.log for era in eras} for each in eras_of(log)]
        if self.given is not None:
            known = {era.spec.data for era in (*eras, *others)}
            if confirmed(self.given.seal, known, self._memo) not in known:
                raise OtherData("The data that was brought has another fingerprint than the run's.")
            if not any(era.has(self.given) for era in (*eras, *others)):
                raise OtherData("The run never gave its sources those weights.")
            if not any(era.has(self.given) for era in eras):
                raise Refused("The data is the run's, but that of other steps than these.")
        named = {each for key, value in self._listed.items() for each in named_by(key, value)}
        if not (unused := self._unused(named, eras)):
            return
        if foreign := self._unused(unused, others):
            raise self._refusal(min(foreign), [*eras, *others])
        key, file = min(unused)
        raise Refused(
            f"{file or f'data.{key}'} is the run's, but only for other steps than these. "
            "Leave it out."
        )

    def keys_for(self, era: Era) -> Table:
        """The keys of `[data]` that were set, with only the files that this era reads."""
        keys: Table = {}
        for _, fingerprint, source in _sources([era]):
            for each, used in source.as_named(self._listed):
                if self._fingerprint(each, era, self._memo) == fingerprint:
                    keys = {key: each.value_of(key) for key, _ in used} | keys
                    break
        return keys

    @cached_property
    def _listed(self) -> Table:
        return with_files_listed(self._keys)

    def _search(self, era: Era, fingerprint: str) -> Dataset:
        # What was brought may be in use, so its hashes stay as they are.
        for name, dataset in sources_of(self.given).items() if self.given is not None else ():
            if self._seal(dataset, name, self._memo) == fingerprint:
                return dataset
        recorded = list(_recorded(era, fingerprint))
        for memo in self._memos():
            for name, dataset in self._candidates(recorded, vocab_of(era.spec)):
                if self._seal(dataset, name, memo) == fingerprint:
                    return dataset
        if not recorded:
            raise Refused(
                f"The data of {era.log.store.url} came from a script, so it must be brought: "
                "pass --script FILE, which sets `job`, or call replay(job=...)."
            )
        source = recorded[-1]
        found = self._fingerprint(source, era, None)
        if isinstance(found, str):
            files = source.own.get("files") or [source.own.get("kind")]
            raise OtherData(
                f"The data in {files[0]}{' and the rest' * (len(files) > 1)} has another "
                "fingerprint than the run's. Restore it, or say where it is with "
                f"{self._advice(source)}."
            )
        raise moved(found, self._advice(source))

    def _advice(self, source: RecordedSource) -> str:
        return source.advice().replace("--set data.files=", self._option or "--set data.files=")

    def _candidates(
        self, recorded: Sequence[RecordedSource], vocab: int
    ) -> Iterator[tuple[str | None, Dataset]]:
        named = (each for source in recorded for each, _ in source.as_named(self._listed))
        for source in (*named, *recorded):
            if not isinstance(dataset := self._open(source, vocab), Refused):
                yield source.name, dataset

    def _unused(self, named: set[Named], eras: Iterable[Era]) -> set[Named]:
        """The keys and files in `named` that give none of the data of `eras`."""
        unused = set(named)
        for memo in self._memos():
            for era, fingerprint, source in _sources(eras if unused else ()):
                for each, used in source.as_named(self._listed):
                    if used & unused and self._fingerprint(each, era, memo) == fingerprint:
                        unused -= used
        return unused

    def _refusal(self, named: Named, eras: Sequence[Era]) -> Refused:
        """Why a key or a file gives none of the run's data."""
        key, file = named
        problems = []
        for era, _, source in _sources(eras):
            tries = (each for each, used in source.as_named(self._listed) if named in used)
            for found in (self._fingerprint(each, era, None) for each in tries):
                if isinstance(found, str):
                    return OtherData(
                        f"With {file or f'that data.{key}'}, it has another fingerprint than the "
                        "run's."
                    )
                problems.append(moved(found, self._advice(source)))
        if problems:
            return problems[0]
        if key.endswith("weight"):
            return Refused(f"The run never had that data.{key}. To change it, use samebits amend.")
        options = dict.fromkeys(self._advice(source) for *_, source in _sources(eras))
        way = f"Say where it is with {' or '.join(options)}." if options else "Bring its script."
        return Refused(f"The run's data has no data.{key}. {way}")

    def _memos(self) -> list[Memo | None]:
        """The memos to try in turn, so that files are read whole only if the first finds none."""
        return [None] if self._memo is None else [self._memo, afresh(self._memo)]

    def _fingerprint(self, source: RecordedSource, era: Era, memo: Memo | None) -> str | Refused:
        dataset = self._open(source, vocab_of(era.spec))
        return dataset if isinstance(dataset, Refused) else self._seal(dataset, source.name, memo)

    def _open(self, source: RecordedSource, vocab: int) -> Dataset | Refused:
        common = {key: value for key, value in source.table.items() if key != "sources"}
        key = msgspec.json.encode([common, source.own | {"weight": 0}, vocab], enc_hook=str)
        if key not in self._opened:
            self._opened[key] = _or_refusal(partial(source.open, vocab))
        return self._opened[key]

    def _seal(self, dataset: Dataset, name: str | None, memo: Memo | None) -> str | Refused:
        return _or_refusal(partial(dataset.seal, memo_for(memo, name)))


def _or_refusal(attempt: Callable[[], Result]) -> Result | Refused:
    try:
        return attempt()
    except Refused as refusal:
        return refusal


def _own_sources(era: Era) -> Iterator[tuple[str, RecordedSource]]:
    sources = era.sources
    if table := sources.data:
        for fingerprint, name in era.fingerprints.items():
            yield fingerprint, RecordedSource(table, name, (sources.samples or {}))


def _recorded(era: Era, fingerprint: str) -> Iterator[RecordedSource]:
    """Each record of a source, the earliest first.

    Release 0.3.0 could record a later look-alike that it never read.
    """
    earlier = eras_of(era.log, era.amendments)
    later = eras_of(era.log)[len(earlier) :]
    for each in (*earlier, *later):
        if fingerprint in each.fingerprints:
            yield from (source for own, source in _own_sources(each) if own == fingerprint)


def _sources(eras: Iterable[Era]) -> Iterator[tuple[Era, str, RecordedSource]]:
    """Each source of these eras once, as each era that has it recorded it."""
    seen = set()
    for era in eras:
        for fingerprint in era.fingerprints:
            if (era.log, fingerprint) not in seen:
                seen.add((era.log, fingerprint))
                yield from ((era, fingerprint, each) for each in _recorded(era, fingerprint))
