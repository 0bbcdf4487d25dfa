"""What an export says about where it came from, and the check of that against the run."""

import os
from pathlib import Path

import msgspec
from blake3 import blake3

from samebits.data import hub
from samebits.errors import Refused
from samebits.inference.contents import lay_out
from samebits.models.hf import folder, llama, tensors
from samebits.models.hf.load import WEIGHTS
from samebits.models.llama import Llama
from samebits.spec import Spec
from samebits.store import RunLog
from samebits.store.contents import Contents
from samebits.trained.model import Trained
from samebits.userfiles import expanded, opened


class Step(msgspec.Struct, frozen=True):
    step: int
    digest: str  # empty for step 0, which the spec gives


class Provenance(msgspec.Struct, frozen=True):
    """An export's `samebits.json`. `files` has the BLAKE3 hash of each other file."""

    run: str | None
    spec: str
    steps: tuple[Step, ...]
    dtype: tensors.FloatName
    adapter: bool
    files: dict[str, str]
    by_inputs: tuple[str, ...] = ()


class ExportCheck(msgspec.Struct, frozen=True):
    """`problems` are differences. `unchecked` says why the weights couldn't be compared, if so."""

    run: str
    steps: tuple[Step, ...]
    problems: tuple[str, ...]
    unchecked: str | None = None

    @property
    def ok(self) -> bool:
        return not self.problems and self.unchecked is None


def verify_export(
    export: str | os.PathLike[str], run: str | os.PathLike[str] | None = None
) -> ExportCheck:
    """Computes an export's weights again from `run`, or the run that it names, and compares."""
    told = _read(export := expanded(export))
    if not told.spec or not told.steps or not (run := run or told.run):
        raise Refused(f"{export} was exported from a config, so no run can vouch for it.")
    log = RunLog.open(run)
    spec, weights = Spec.decode(log.spec()), folder.ADAPTER_WEIGHTS if told.adapter else WEIGHTS
    hashes = {name: _hash(export / name) for name in sorted({weights, *told.files})}
    problems = [
        f"{export / name} {'has changed since the export' if found else 'is missing'}."
        for name, found in hashes.items()
        if found is None or found != told.files.get(name)
    ]
    logged = {0: ""} | {saved.step: saved.digest for saved in log.state.checkpoints}
    logged |= {record.step: record.digest for record in log.steps()}
    if told.spec != spec.hash:
        problems.append(f"It came from the spec {told.spec[:16]}, not the run's {spec.hash[:16]}.")
    else:
        problems += [
            f"It gives step {each.step} the digest {each.digest[:16]}, but the run's log has "
            f"{logged.get(each.step, 'no such step')[:16]}."
            for each in told.steps
            if logged.get(each.step) != each.digest
        ]
    unchecked = None
    if not problems:
        try:
            if _hash_from(log, spec, told, export / weights) != hashes[weights]:
                problems.append(f"{export / weights} doesn't hold the run's weights.")
        except Refused as error:
            unchecked = f"The run's log has the digests that it names, but {error}"
    return ExportCheck(log.store.url, told.steps, tuple(problems), unchecked)


def _read(export: Path) -> Provenance:
    if not export.is_dir():
        raise Refused(f"There is no folder {export}.")
    if not (path := export / folder.PROVENANCE).exists():
        raise Refused(f"{export} has no {path.name}, so it can't be tied to a run. Export again.")
    try:
        told = msgspec.convert(hub.read_json(path), Provenance)
    except msgspec.ValidationError as error:
        raise Refused(f"{path} is malformed: {error}.") from None
    for name in told.files:
        if Path(name).is_absolute() or ".." in Path(name).parts:
            raise Refused(f"{path} names {name}, which is outside its folder.")
    return told


def _hash(path: Path) -> str | None:
    if not path.is_file():
        return None
    hasher = blake3()
    with opened(path) as file:
        while piece := file.read(1 << 24):
            hasher.update(piece)
    return hasher.hexdigest()


def _hash_from(log: RunLog, spec: Spec, told: Provenance, file: Path) -> str:
    """The hash of the file that the run gives, from checkpoints that fit their digests."""
    for each in told.steps:
        if each.step:
            Contents(log.store, spec, log.checkpoint(each.step)).check()
    laid = lay_out([Trained.from_run(log.store.url, s.step) for s in told.steps], told.adapter, [])
    if isinstance(laid.model, Llama):  # The tokenizer decides whether an export has these.
        held, zeros = tensors.read_header(file)[1], llama.zero_biases(laid.model.config)
        laid = laid.with_zeros({name: shape for name, shape in zeros.items() if name in held})
    hasher = blake3()
    for piece in laid.encoded(told.dtype, lambda done, total: None):
        hasher.update(piece)
    return hasher.hexdigest()
