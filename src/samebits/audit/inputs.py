"""Finds the data and starting weights of a stored run, and checks them against its spec."""

import runpy
import sys
from collections.abc import Callable
from contextlib import suppress
from dataclasses import dataclass
from os import PathLike
from pathlib import Path
from typing import Any, Literal

from samebits import config, models
from samebits import data as datasets
from samebits.errors import Refused
from samebits.job import Job
from samebits.spec import Spec, differences

Kind = Literal["data", "model code", "spec", "state"]


class Mismatch(Exception):
    """Something is not what the run recorded. `step` is the first step that shows it, if any."""

    def __init__(self, kind: Kind, detail: str, step: int | None = None) -> None:
        super().__init__(detail)
        self.kind: Kind = kind
        self.detail = detail
        self.step = step


@dataclass(frozen=True)
class Inputs:
    """What the auditor brought. Whatever is missing is looked for where the run recorded it."""

    data: datasets.Dataset | None = None
    weights: models.Weights | None = None
    overrides: config.Overrides = ()

    def job(self, spec: Spec, sources: config.Table, from_start: bool, ancestor: bool) -> Job:
        """A job that computes `spec`. Every byte of its data is hashed anew."""
        vocab = (spec.model or {}).get("vocab", 0)

        def find(name: str, given: Any, wanted: str, build: Callable[[config.Table], Any]) -> Any:
            if given is not None and (not ancestor or given.seal() == wanted):
                return given
            if not isinstance(sources.get(name), dict):
                raise Refused(
                    f"The run's {name} came from a script, so it must be brought: pass --script "
                    f"FILE, which sets `job`, or call replay(job=...)."
                )
            recorded = {key: dict(t) for key, t in sources.items() if isinstance(t, dict)}
            moved = config.override({key: dict(t) for key, t in recorded.items()}, self.overrides)
            # A fork may have changed its data, and then the overrides are not for its parent.
            with suppress(Refused):
                if ancestor and (found := build(recorded[name])) and found.seal() == wanted:
                    return found
            try:
                return build(moved[name])
            except Refused as error:
                key = "--data PATH" if name == "data" else "--set model.pretrained=FOLDER"
                raise Refused(f"{error} If it has moved, say where with {key}.") from None

        data = find("data", self.data, spec.data, lambda table: _training_set(table, vocab))
        if (found := data.seal()) != spec.data:
            raise Mismatch("data", f"Its fingerprint is {found}, and the run's is {spec.data}.")
        if not from_start or spec.weights is None:
            return Job.stored(spec, data)
        weights = find("model", self.weights, spec.weights, _pretrained)
        if (found := weights.seal()) != spec.weights:
            detail = (
                f"The starting weights' fingerprint is {found}, and the run's is {spec.weights}."
            )
            raise Mismatch("state", detail)
        return Job.stored(spec, data, weights)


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
    sys.path.insert(0, str(Path(path).absolute().parent))  # As `python FILE` would.
    names = runpy.run_path(str(path))
    if isinstance(names.get("job"), Job):
        return {"job": names["job"]}
    if "data" in names:
        return {"data": names["data"]}
    raise Refused(f"{path} must set `job` or `data` at its top level, outside any __main__ test.")


def _training_set(table: config.Table, vocab: int) -> datasets.Dataset:
    if not isinstance(table.get("held_out", 0), int):  # Separate files, which no step reads.
        table = {key: value for key, value in table.items() if not key.startswith("held_out")}
    table = {key: value for key, value in table.items() if key != "tokenizer"}
    return datasets.from_table(table, Path.cwd(), vocab)[0]


def _pretrained(table: config.Table) -> models.Weights:
    weights = models.from_table(table, Path.cwd())[1]
    if weights is None:
        raise Refused("The run started from weights, but doesn't say where they were.")
    return weights
