"""Finds the data and starting weights of a stored run, and checks them against its spec."""

import runpy
import sys
import warnings
from collections.abc import Iterator, Sequence
from contextlib import contextmanager
from os import PathLike
from pathlib import Path
from typing import Any, Literal

from msgspec import Struct

from samebits import config, models
from samebits import data as datasets
from samebits.data.memo import confirmed
from samebits.data.recorded import names_held_out_files
from samebits.errors import Diverged, Refused
from samebits.job import Job
from samebits.job.data_finder import DataFinder, Era, OtherData, moved
from samebits.job.feeding import with_fed_rows
from samebits.spec import Spec, differences
from samebits.store.fed_rows import LoggedRows
from samebits.store.starting import stored_weights
from samebits.text import printable

Kind = Literal["data", "model code", "spec", "state", "metric"]


class Difference(Struct, frozen=True):
    """What differs, and the first step that shows it, unless it was found before any step."""

    kind: Kind
    step: int | None
    detail: str

    def error(self) -> Diverged:
        where = "" if self.step is None else f" at step {self.step}"
        return Diverged(printable(f"The {self.kind} differs{where}. {self.detail}"))


class Mismatch(Exception):
    """Something is not what the run recorded. `redo` says it as a recheck of the step would."""

    def __init__(
        self, kind: Kind, detail: str, step: int | None = None, redo: str | None = None
    ) -> None:
        super().__init__(detail)
        self.redo = redo
        self.difference = Difference(kind, step, detail)


class Inputs:
    """What the auditor brought. Whatever is missing is looked for where the run recorded it.

    An audit has no `memo`, and hashes every byte anew.
    """

    def __init__(
        self,
        data: datasets.Dataset | None = None,
        weights: models.Weights | None = None,
        overrides: config.Overrides = (),
        memo: datasets.Memo | None = None,
    ) -> None:
        tables = config.override({}, overrides)
        for section, table in tables.items():
            if not isinstance(table, dict):
                raise Refused(f"Can't set {section}. Name a key in a section, as in data.files.")
            if section != "data" and (section, list(table)) != ("model", ["pretrained"]):
                raise Refused(
                    "A replay computes the run's own spec, so it can set only data.* and "
                    f"model.pretrained, not {section}.{', '.join(table)}."
                )
        keys = config.dotted(tables.get("data", {}))
        if any(names_held_out_files(key, value) for key, value in keys.items()):
            raise Refused(
                "A replay reads held-out files where the run recorded them, or from your --config. "
                "Leave out data.held_out, or give that too."
            )
        self._finder = DataFinder(data, keys, memo, option="--data ")
        self._weights, self._model, self._memo = weights, tables.get("model", {}), memo
        self.held_out: list[datasets.Dataset] = []

    def require_used(self, eras: Sequence[Era]) -> None:
        """Whatever was brought must be an input of some of these eras, or it isn't checked."""
        with _data_compared():
            self._finder.require_used(eras)
        if self._model:
            self._weights = self._named_weights(eras)

    def _named_weights(self, eras: Sequence[Era]) -> models.Weights:
        """A fork records its config's, but only its first ancestor's were ever read."""
        unforked = [era for era in eras if era.log.state.origin is None]
        try:
            return named_weights(unforked or eras, self._model, self._memo)
        except Mismatch:
            if unforked:
                raise
            raise Refused(
                "These steps go on from a parent's checkpoint, and read no starting weights, so "
                "leave out model.pretrained. To check those, replay with --from 1."
            ) from None

    def keys_for(self, era: Era) -> config.Table:
        """The keys that were set, with only the files that an era reads."""
        return {f"data.{key}": value for key, value in self._finder.keys_for(era).items()}

    def add(self, job: Job) -> None:
        """The inputs of a job whose spec has been compared."""
        self._finder.given, self._weights = job.data, job.weights
        self.held_out = list(job.scored_sets.values())

    def job(self, era: Era, from_start: bool, fed: LoggedRows | None = None) -> Job:
        """A job that computes the steps of an era.

        `fed` names a feed's rows, for a history that the run may have left since.
        """
        with _data_compared():
            data = self._finder.dataset(era)
        weights = starting_weights(era, self._weights, self._memo) if from_start else None
        job, log = Job.stored(era.spec, data, weights), era.log
        if not era.spec.fed:
            return job
        logged = fed or LoggedRows.of(log.steps(), log.state)
        return with_fed_rows(job, log.store, lambda: logged)


@contextmanager
def _data_compared() -> Iterator[None]:
    try:
        yield
    except OtherData as error:
        raise Mismatch("data", str(error)) from None


def starting_weights(
    era: Era, given: models.Weights | None, memo: datasets.Memo | None
) -> models.Weights | None:
    """The run's own copy, or those that were `given`, or those that it recorded."""
    if (wanted := era.spec.weights) is None:
        return None
    if stored := stored_weights(era.log.store, wanted):
        return stored
    if given is not None and confirmed(given.seal, {wanted}, memo) == wanted:
        return given
    weights = stored_weights(era.log.store, wanted, era.sources) or _published(era, {})
    require_fingerprint(weights, {wanted}, memo)
    return weights


def named_weights(
    eras: Sequence[Era], keys: config.Table, memo: datasets.Memo | None
) -> models.Weights:
    """The starting weights of one of these eras, where `keys` of `[model]` say that they are."""
    published = [
        era
        for era in eras
        if era.spec.weights and not stored_weights(era.log.store, era.spec.weights)
    ]
    if not published:
        raise Refused("The run needs no weights from elsewhere, so leave out model.pretrained.")
    weights = _published(published[-1], keys)
    require_fingerprint(weights, {era.spec.weights for era in published}, memo)
    return weights


def _published(era: Era, keys: config.Table) -> models.Weights:
    weights = None
    if table := era.log.sources().model:
        try:
            weights = models.from_table(table | keys, Path.cwd())[1]
        except Refused as error:
            raise moved(error, "--set model.pretrained=FOLDER") from None
    if weights is None:
        raise Refused(
            "The run started from weights, but doesn't say where they were. "
            "Bring its job, with --config or --script."
        )
    return weights


def require_fingerprint(
    weights: models.Weights, wanted: set[str | None], memo: datasets.Memo | None
) -> None:
    if confirmed(weights.seal, wanted, memo) not in wanted:
        place = weights.origin.get("pretrained") or weights.origin.get("weights")
        named = f" in {place}" if place else ""
        raise Mismatch("state", f"The starting weights{named} have another fingerprint.")


def compare_specs(stored: Spec, given: Spec) -> None:
    """Raises `Mismatch` unless the auditor's own job is the one that the run recorded."""
    if lines := differences(stored, given):
        detail = f"The run against your job: {'; '.join(lines)}."
        if stored.data != given.data:
            raise Mismatch("data", detail)
        if stored.weights != given.weights:
            raise Mismatch("state", detail)
        code = any(line.startswith(("model", "the model")) for line in lines)
        raise Mismatch("model code" if code else "spec", detail)


def from_script(path: str | PathLike[str]) -> dict[str, Any]:
    """Runs a file that the user named, and returns the `job` or `data` that it sets."""
    if not Path(path).is_file():
        raise Refused(f"There is no script {path}.")
    # As `python FILE` would. The script must not take our arguments for its own.
    sys.path.insert(0, str(Path(path).absolute().parent))
    arguments, sys.argv = sys.argv, [str(path)]
    try:
        names = runpy.run_path(str(path))
    finally:
        sys.argv = arguments
    if isinstance(names.get("job"), Job):
        return {"job": names["job"]}
    if "data" in names:
        warnings.warn(f"{path} sets no `job`, so only its data is compared.", stacklevel=2)
        return {"data": names["data"]}
    raise Refused(f"{path} must set `job` or `data` at its top level, outside any __main__ test.")
