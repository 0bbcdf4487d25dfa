"""Finds a stored run's data by its fingerprints, wherever the files are now.

Each source is looked for by itself: in what the caller brought, then where the caller says that it
is, and then wherever the run has recorded it.
"""

from collections.abc import Callable, Iterable, Iterator, Sequence
from functools import cached_property, partial
from typing import NamedTuple, TypeVar

import msgspec

from samebits.config import Table
from samebits.data import Dataset, Memo, Mixture
from samebits.data.memo import afresh, confirmed, memo_for
from samebits.data.recorded import Named, RecordedSource, named_by, sources_of, with_files_listed
from samebits.errors import Refused
from samebits.spec import Spec, vocab_of
from samebits.store import Amended, RunLog
from samebits.store.description import specs_of
from samebits.store.memo import StoreMemo

Result = TypeVar("Result")


class Stage(NamedTuple):
    """A run as it was from its start, or from the last of some amendments, until the next."""

    log: RunLog
    amendments: tuple[Amended, ...]
    spec: Spec

    @property
    def sources(self) -> Table:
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
        """Whether its data is this. A mixture's fingerprint doesn't show its weights."""
        ours, theirs = ([s.weights for s in each] for each in (self.spec.mixture, data.shares))
        return data.seal() == self.spec.data and ours == theirs


def stages_of(log: RunLog, amendments: Sequence[Amended] | None = None) -> list[Stage]:
    """From the start, through these amendments or all that the run has."""
    amendments = tuple(log.state.all_amendments if amendments is None else amendments)
    specs = specs_of(log.store, log.state.start, amendments) if log.state.start else []
    return [Stage(log, amendments[:count], spec) for count, spec in enumerate(specs)]


def stage_after(log: RunLog, amendments: Sequence[Amended]) -> Stage:
    return Stage(log, tuple(amendments), log.spec_after(amendments))


def memo_of(log: RunLog, read_only: bool = False) -> Memo:
    """The run's own. A source that an amendment replaced may look like the one in its place."""
    sources = {pair for stage in stages_of(log) for pair in stage.fingerprints.items()}
    replaced = len(sources) > len({name for _, name in sources})
    return StoreMemo(log.store, read_only=read_only, by_place=replaced)


class OtherData(Refused):
    """Files that could be read, and that are none of the run's data."""


class DataFinder:
    """`given` is a dataset that was brought, and `keys` are those of `[data]` that were set.

    With no `memo`, every byte is hashed anew, once. `option` is a shorter way to set `data.files`.
    """

    def __init__(
        self, given: Dataset | None, keys: Table, memo: Memo | None, option: str = ""
    ) -> None:
        self.given, self._keys, self._memo, self._option = given, keys, memo, option
        self._opened: dict[bytes, Dataset | Refused] = {}
        self._found: dict[str, Dataset] = {}

    def dataset(self, stage: Stage) -> Dataset:
        """The training data of a stage."""
        found = {name: self.source(stage, each) for each, name in stage.fingerprints.items()}
        if not stage.spec.mixture:
            return found[None]
        mixture = Mixture(**{s.name: (found[s.name], s.weights) for s in stage.spec.mixture})
        if mixture.seal() != stage.spec.data:
            raise OtherData("Its files have changed while they were read.")
        return mixture

    def source(self, stage: Stage, fingerprint: str) -> Dataset:
        if fingerprint not in self._found:
            self._found[fingerprint] = self._search(stage, fingerprint)
        return self._found[fingerprint]

    def require_used(self, stages: Sequence[Stage]) -> None:
        """Refuses whatever was brought or named, unless it is data of one of these stages."""
        others = [each for log in {stage.log for stage in stages} for each in stages_of(log)]
        if self.given is not None:
            known = {stage.spec.data for stage in (*stages, *others)}
            if (found := confirmed(self.given.seal, known, self._memo)) not in known:
                wanted = stages[-1].spec.data
                raise OtherData(f"Its fingerprint is {found}, and the run's is {wanted}.")
            if not any(stage.has(self.given) for stage in (*stages, *others)):
                raise OtherData("The run never gave its sources those weights.")
            if not any(stage.has(self.given) for stage in stages):
                raise Refused("The data is the run's, but that of other steps than these.")
        named = {each for key, value in self._listed.items() for each in named_by(key, value)}
        if not (unused := self._unused(named, stages)):
            return
        if foreign := self._unused(unused, others):
            raise self._refusal(min(foreign), [*stages, *others])
        key, file = min(unused)
        raise Refused(
            f"{file or f'data.{key}'} is the run's, but only for other steps than these. "
            "Leave it out."
        )

    def keys_for(self, stage: Stage) -> Table:
        """Those that were set, with only the files that are data of this stage."""
        keys: Table = {}
        for _, fingerprint, source in _sources([stage]):
            for each, used in source.as_named(self._listed):
                if self._fingerprint(each, stage, self._memo) == fingerprint:
                    keys = {key: each.value_of(key) for key, _ in used} | keys
                    break
        return keys

    @cached_property
    def _listed(self) -> Table:
        return with_files_listed(self._keys)

    def _search(self, stage: Stage, fingerprint: str) -> Dataset:
        # What was brought may be in use, so its hashes stay as they are.
        for name, dataset in sources_of(self.given).items() if self.given is not None else ():
            if self._seal(dataset, name, self._memo) == fingerprint:
                return dataset
        recorded = list(_recorded(stage, fingerprint))
        for memo in self._memos():
            for name, dataset in self._candidates(recorded, vocab_of(stage.spec)):
                if self._seal(dataset, name, memo) == fingerprint:
                    return dataset
        if not recorded:
            raise Refused(
                f"The data of {stage.log.store.url} came from a script, so it must be brought: "
                "pass --script FILE, which sets `job`, or call replay(job=...)."
            )
        source = recorded[-1]
        found = self._fingerprint(source, stage, None)
        if isinstance(found, str):
            files = source.own.get("files") or [source.own.get("kind")]
            raise OtherData(
                f"The fingerprint of {files[0]}{' and the rest' * (len(files) > 1)} is {found}, "
                f"and the run's is {fingerprint}. Restore it, or say where it is with "
                f"{self._advice(source)}."
            )
        raise Refused(f"{found} If it has moved, say where with {self._advice(source)}.")

    def _advice(self, source: RecordedSource) -> str:
        return source.advice().replace("--set data.files=", self._option or "--set data.files=")

    def _candidates(
        self, recorded: Sequence[RecordedSource], vocab: int
    ) -> Iterator[tuple[str | None, Dataset]]:
        named = (each for source in recorded for each, _ in source.as_named(self._listed))
        for source in (*named, *recorded):
            if not isinstance(dataset := self._open(source, vocab), Refused):
                yield source.name, dataset

    def _unused(self, named: set[Named], stages: Iterable[Stage]) -> set[Named]:
        """Those of `named` that give none of the data of `stages`."""
        unused = set(named)
        for memo in self._memos():
            for stage, fingerprint, source in _sources(stages if unused else ()):
                for each, used in source.as_named(self._listed):
                    if used & unused and self._fingerprint(each, stage, memo) == fingerprint:
                        unused -= used
        return unused

    def _refusal(self, named: Named, stages: Sequence[Stage]) -> Refused:
        """Why a key or a file gives none of the run's data."""
        key, file = named
        problems = []
        for stage, fingerprint, source in _sources(stages):
            tries = (each for each, used in source.as_named(self._listed) if named in used)
            for found in (self._fingerprint(each, stage, None) for each in tries):
                if isinstance(found, str):
                    return OtherData(
                        f"With {file or f'that data.{key}'}, its fingerprint is {found}, and the "
                        f"run's is {fingerprint}."
                    )
                advice = f"If it has moved, say where with {self._advice(source)}."
                problems.append(Refused(f"{found} {advice}"))
        if problems:
            return problems[0]
        if key.endswith("weight"):
            return Refused(f"The run never had that data.{key}. To change it, use samebits amend.")
        options = dict.fromkeys(self._advice(source) for *_, source in _sources(stages))
        way = f"Say where it is with {' or '.join(options)}." if options else "Bring its script."
        return Refused(f"The run's data has no data.{key}. {way}")

    def _memos(self) -> list[Memo | None]:
        """Files are read whole only if the memo takes none of them for what is wanted."""
        return [None] if self._memo is None else [self._memo, afresh(self._memo)]

    def _fingerprint(
        self, source: RecordedSource, stage: Stage, memo: Memo | None
    ) -> str | Refused:
        dataset = self._open(source, vocab_of(stage.spec))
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


def _own_sources(stage: Stage) -> Iterator[tuple[str, RecordedSource]]:
    sources = stage.sources
    if isinstance(table := sources.get("data"), dict):
        for fingerprint, name in stage.fingerprints.items():
            yield fingerprint, RecordedSource(table, name, sources.get("samples", {}))


def _recorded(stage: Stage, fingerprint: str) -> Iterator[RecordedSource]:
    """Earliest first: release 0.3.0 could record a later look-alike that it never read."""
    earlier = stages_of(stage.log, stage.amendments)
    later = stages_of(stage.log)[len(earlier) :]
    for each in (*earlier, *later):
        if fingerprint in each.fingerprints:
            yield from (source for own, source in _own_sources(each) if own == fingerprint)


def _sources(stages: Iterable[Stage]) -> Iterator[tuple[Stage, str, RecordedSource]]:
    """Each source of these stages once, as each stage that has it recorded it."""
    seen = set()
    for stage in stages:
        for fingerprint in stage.fingerprints:
            if (stage.log, fingerprint) not in seen:
                seen.add((stage.log, fingerprint))
                yield from ((stage, fingerprint, each) for each in _recorded(stage, fingerprint))
