"""The held-out scores and layers' norms in a stretch's log, which a replay measures again."""

from collections.abc import Collection, Iterable, Iterator
from contextlib import suppress
from math import gcd

from msgspec import UNSET
from msgspec.structs import replace

from samebits import config
from samebits import data as datasets
from samebits.arithmetic.tree import Span
from samebits.audit.stretches import Stretch
from samebits.compat.old_held_out import may_hide_a_scripts_sets, records_its_passes
from samebits.data.dataset import Rows
from samebits.data.mixture import Joined, to_score
from samebits.data.table import held_out_files, held_out_rows
from samebits.errors import Damaged, Refused, Unavailable
from samebits.job import Job
from samebits.job.data_finder import era_after
from samebits.results import held_out
from samebits.results.record import StepRecord
from samebits.spec import vocab_of
from samebits.store.log.entries import Generation
from samebits.store.log.held_out import HeldOut, as_amended, held_out_for, held_out_in

NOTHING = config.Evaluation(norms_every=0)  # for a job with no held-out sets
_SCORES = "eval/"
_NORMS = ("grad_norm/", "weight_norm/")


class Measures:
    """`job` and `evaluation` measure all that the log has for the steps `after` one.

    A restart may change the held-out sets, or how many rows are used. So each choice of rows
    becomes a set of its own, under its fingerprint. One that is neither among those `brought` nor
    where the run recorded it is left out. So is a score that differs, if its rows may have been
    others: only a real difference may dispute a run.
    """

    def __init__(
        self, job: Job, stretch: Stretch, after: int, brought: Collection[datasets.Dataset]
    ) -> None:
        self._job, self._stretch, self._brought = job, stretch, brought
        self._sets: dict[str, datasets.Dataset] = {}
        self._names: dict[int, dict[str, str]] = {}  # by step, each set's here by its logged prefix
        self._stated: set[str] = set()  # the sets of classes that only state their fingerprints
        self._matched: set[tuple[int, str]] = set()  # by generation, those that gave a logged loss
        logged = [each for step, each in stretch.steps.items() if after < step <= stretch.last]
        amended = stretch.amendments[-1].settings if stretch.amendments else {}
        known: dict[tuple[str | None, int], dict[str, str]] = {}  # so that files are read once
        for record in logged:
            generation = stretch.generations.get(record.step)
            if not (generation and records_its_passes(generation) and _has(record, _SCORES)):
                continue
            batches = (generation.settings | amended).get("eval.batches") or NOTHING.batches
            if (key := (generation.held_out, batches)) not in known:
                known[key] = self._add_sets_of(generation, batches)
            if known[key]:
                self._names[record.step] = known[key]
        last = job.spec.train.steps  # It is scored whatever the period is.
        self.evaluation = config.Evaluation(
            every=gcd(*self._names.keys() - {last}) or last,
            batches=max(map(len, self._sets.values()), default=1),
            norms_every=gcd(*(record.step for record in logged if _has(record, _NORMS))),
        )
        self.job = job.with_spec(job.spec)
        self.job.held_out_sets = dict(sorted(self._sets.items()))
        self.job.sources = replace(job.sources, held_out_sets={name: name for name in self._sets})

    def as_logged(self, found: StepRecord) -> StepRecord:
        """A step of `job`, with just the measures that the log has for it, by the log's names."""
        if (logged := self._stretch.steps.get(found.step)) is None:
            return found
        theirs = measures_of(logged)
        ours = {name: value for name, value in found.metrics.items() if name.startswith(_NORMS)}
        for prefix, own in self._names.get(found.step, {}).items():
            loss = found.metrics.get(f"{_SCORES}{own}/loss")
            if loss is not None and loss == theirs.get(f"{prefix}/loss"):
                self._matched.add((self._stretch.generations[found.step].number, own))
            for name, value in found.metrics.items():
                if name.startswith(f"{_SCORES}{own}/"):
                    name = prefix + name.removeprefix(_SCORES + own)
                    if value == theirs.get(name) or self._has_the_rows_of(found.step, own):
                        ours[name] = value
        wanted = {name: ours[name] for name in theirs if name in ours}
        eval_loss = wanted.get("eval/loss")
        if eval_loss is not None:  # One that isn't finite stays a metric, so that it is compared.
            del wanted["eval/loss"]
        metrics = {name: x for name, x in found.metrics.items() if not _is_a_measure(name)}
        return replace(found, eval_loss=eval_loss, metrics=metrics | wanted)

    def _has_the_rows_of(self, step: int, name: str) -> bool:
        """Whether it is certain that a step was scored on the rows of this set."""
        generation = self._stretch.generations[step]
        is_known = (generation.number, name) in self._matched
        return name not in self._stated and (is_known or not may_hide_a_scripts_sets(generation))

    def _add_sets_of(self, generation: Generation, batches: int) -> dict[str, str]:
        """The name here of each set that a generation scored, by its prefix in the log."""
        names = {}
        for prefix, dataset in self._datasets_of(generation):
            rows = Rows(dataset, Span(0, held_out.rows_used(self._job.graph, dataset, batches)))
            names[prefix] = name = "set-" + rows.seal()[:32]
            self._sets[name] = rows
            parts = dataset.sources.values() if isinstance(dataset, Joined) else [dataset]
            if any(part.sample_of_stated() for part in parts):
                self._stated.add(name)
        return names

    def _datasets_of(self, generation: Generation) -> Iterator[tuple[str, datasets.Dataset]]:
        log, vocab = self._stretch.log, vocab_of(self._job.spec)
        # No amendment changes what a script holds out.
        sources = era_after(log, self._stretch.amendments if log.sources().data else ()).sources
        try:
            brought = held_out_in(log.store, generation)
            recorded = held_out_for(log, sources, generation)
        except (Damaged, Unavailable):  # `verify` reports damage.
            return
        wanted = recorded.by_prefix
        if brought and brought.scripted is not UNSET:
            wanted = dict(brought.scripted)
        # An amendment may have changed the rows of the hosts' own set, with no record of that.
        if log.sources().data and self._stretch.amendments and wanted != recorded.by_prefix:
            wanted.pop("eval", None)
        if recorded.own and as_amended(log, recorded, sources) is not recorded:
            wanted.pop("eval", None)
        for prefix, fingerprint in wanted.items():
            at_hand = filter(None, (*self._brought, held_out_rows(self._job.data)))
            with suppress(Refused, Unavailable):
                found = _with_fingerprint(at_hand, fingerprint)
                found = found or _with_fingerprint(_opened(recorded, prefix, vocab), fingerprint)
                if found:
                    yield prefix, found


def measures_of(record: StepRecord) -> dict[str, float | None]:
    """A step's held-out scores and layers' norms."""
    found = {name: value for name, value in record.metrics.items() if _is_a_measure(name)}
    return found if record.eval_loss is None else {"eval/loss": record.eval_loss} | found


def _is_a_measure(name: str) -> bool:
    return name.startswith((_SCORES, *_NORMS))


def _has(record: StepRecord, kinds: str | tuple[str, ...]) -> bool:
    return any(name.startswith(kinds) for name in measures_of(record))


def _opened(recorded: HeldOut, prefix: str, vocab: int) -> Iterator[datasets.Dataset]:
    """The set with a prefix, if the run says where its files are."""
    if prefix == "eval":
        if recorded.table:
            yield held_out_files(recorded.table, vocab)
    elif table := recorded.tables.get(prefix.removeprefix(_SCORES)):
        yield to_score(datasets.from_record(table, vocab)[0])


def _with_fingerprint(
    candidates: Iterable[datasets.Dataset], fingerprint: str
) -> datasets.Dataset | None:
    return next((each for each in candidates if each.seal() == fingerprint), None)
