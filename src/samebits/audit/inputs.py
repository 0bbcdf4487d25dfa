"""Finds the data and starting weights of a stored run, and checks them against its spec."""

import runpy
import sys
from collections.abc import Callable, Mapping, Sequence
from contextlib import suppress
from dataclasses import dataclass, field
from functools import partial
from os import PathLike
from pathlib import Path
from typing import Any, Literal, TypeVar

from msgspec import Struct
from msgspec.structs import replace

from samebits import config, models
from samebits import data as datasets
from samebits.errors import Diverged, Refused
from samebits.job import Job, vocab_of
from samebits.job.amended import later_specs
from samebits.spec import Place, Spec, differences
from samebits.store import Amended, RunLog
from samebits.store.starting import stored_weights
from samebits.text import printable

Kind = Literal["data", "model code", "spec", "state"]
Input = TypeVar("Input", datasets.Dataset, models.Weights)


class Difference(Struct, frozen=True):
    """What differs, and the first step that shows it, unless it was found before any step."""

    kind: Kind
    step: int | None
    detail: str

    def error(self) -> Diverged:
        where = "" if self.step is None else f" at step {self.step}"
        return Diverged(printable(f"The {self.kind} differs{where}. {self.detail}"))


class Mismatch(Exception):
    """Something is not what the run recorded."""

    def __init__(self, kind: Kind, detail: str, step: int | None = None) -> None:
        super().__init__(detail)
        self.difference = Difference(kind, step, detail)


@dataclass(frozen=True)
class Inputs:
    """What the auditor brought. Whatever is missing is looked for where the run recorded it."""

    data: datasets.Dataset | None = None
    weights: models.Weights | None = None
    overrides: config.Overrides = ()
    memo: datasets.Memo | None = None  # An audit has none, and hashes every byte anew.
    _data: dict[str, datasets.Dataset] = field(default_factory=dict, init=False)  # by fingerprint

    def __post_init__(self) -> None:
        for section, table in config.override({}, self.overrides).items():
            if not isinstance(table, dict):
                raise Refused(f"Can't set {section}. Name a key in a section, as in data.files.")
            if section != "data" and (section, list(table)) != ("model", ["pretrained"]):
                raise Refused(
                    "A replay computes the run's own spec, so it can set only data.* and "
                    f"model.pretrained, not {section}.{', '.join(table)}."
                )

    def job(
        self,
        log: RunLog,
        spec: Spec,
        from_start: bool,
        ancestor: bool,
        amendments: Sequence[Amended] = (),
    ) -> Job:
        """A job that computes `spec`. Every byte of its data is hashed anew, once a run."""
        build = partial(_training_set, vocab_of(spec))
        if (data := self._data.get(spec.data)) is None:
            wanted = spec.data if ancestor or self._may_be_for_other_steps(log) else None
            data = self._find(log, "data", self.data, build, wanted, amendments)
            self._data[spec.data] = data
        if (found := data.seal(self.memo)) != spec.data:
            raise Mismatch("data", f"Its fingerprint is {found}, and the run's is {spec.data}.")
        if not from_start or spec.weights is None:
            return Job.stored(spec, data)
        weights = stored_weights(log.store, spec.weights) or self._find(
            log, "model", self.weights, _weights, spec.weights if ancestor else None
        )
        if (found := weights.seal(self.memo)) != spec.weights:
            detail = f"The starting weights have fingerprint {found}, not {spec.weights}."
            raise Mismatch("state", detail)
        return Job.stored(spec, data, weights)

    def _may_be_for_other_steps(self, log: RunLog) -> bool:
        """Whether amendments changed the data, and what was brought is some of the run's."""
        if not (later := later_specs(log)):
            return False
        known = {spec.data for spec in (log.spec_after(()), *later)}
        return len(known) > 1 and (self.data is None or self.data.seal(self.memo) in known)

    def _find(
        self,
        log: RunLog,
        section: str,
        given: Input | None,
        build: Callable[[config.Table], Input],
        inherited: str | None,
        amendments: Sequence[Amended] = (),
    ) -> Input:
        """The input of a section. `inherited` is the fingerprint that these steps need.

        A fork or an amendment may have changed the data, so what was brought may not suit a step.
        """
        if given is not None and inherited in (None, given.seal(self.memo)):
            return given
        sources = log.sources(amendments)
        if not isinstance(sources.get(section), dict):
            raise Refused(
                f"The {section} of {log.store.url} came from a script, so it must be brought: "
                "pass --script FILE, which sets `job`, or call replay(job=...)."
            )
        with suppress(Refused):
            if inherited and (recorded := build(sources[section])).seal(self.memo) == inherited:
                return recorded
        table = config.override(sources, self.overrides)[section]
        try:
            return build(table)
        except Refused as error:
            option = "--data PATH" if section == "data" else "--set model.pretrained=FOLDER"
            if "sources" in table:
                option = "--set data.sources.NAME.files=PATH"
            if table.get("mask"):
                option += ", and for masks with --set data.mask=PATH"
            if table.get("kind") in ("text", "pydoc") and table.get("tokenizer"):
                option += ", and for the tokenizer with --set data.tokenizer=FOLDER"
            raise Refused(f"{error} If it has moved, say where with {option}.") from None


def stored_job(
    run: str | PathLike[str],
    data: Any = None,
    *,
    weights: models.Weights | None = None,
    held_out: Any = None,
    held_out_sets: Mapping[str, Any] | None = None,
    memo: datasets.Memo | None = None,
) -> Job:
    """A run's own job, from its stored graph, which `train` resumes without the model's code.

    The data and any starting weights must be the run's. What is not given is looked for where the
    run recorded it.
    """
    log = RunLog.open(run)
    if data is None and "data" not in log.sources():
        raise Refused(f"The data of {log.store.url} came from a script, so pass it as `data`.")
    spec = replace(log.spec_after(()), start=Place())  # Resuming takes that from the run.
    inputs = Inputs(None if data is None else datasets.as_dataset(data), weights, memo=memo)
    try:
        job = inputs.job(log, spec, from_start=True, ancestor=False)
    except Mismatch as found:
        what = "data is" if found.difference.kind == "data" else "weights are"
        raise Refused(f"The {what} not the run's. {found}") from None
    job.sources = log.sources()
    if held_out is not None:
        job.held_out = datasets.as_dataset(held_out)
        job.held_out_fingerprint = job.held_out.seal()
    job.hold_out(held_out_sets or {})
    sealed = {name: each.seal() for name, each in job.held_out_sets.items()}
    job.sources = job.sources | {"held_out_sets": sealed}
    return job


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
        return {"data": names["data"]}
    raise Refused(f"{path} must set `job` or `data` at its top level, outside any __main__ test.")


def _training_set(vocab: int, table: config.Table) -> datasets.Dataset:
    return datasets.from_record(table, vocab, held_out=False)[0]


def _weights(table: config.Table) -> models.Weights:
    weights = models.from_table(table, Path.cwd())[1]
    if weights is None:
        raise Refused(
            "The run started from weights, but doesn't say where they were. "
            "Bring its job, with --config or --script."
        )
    return weights
