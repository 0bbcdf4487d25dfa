"""What an export says about where it came from, and the check of that against the run."""

import os
from pathlib import Path

import msgspec
from blake3 import blake3

from samebits.data import hub
from samebits.data.bucket import file_at
from samebits.data.downloads import folder_on_disk
from samebits.errors import Refused
from samebits.interop.export.class_names import named_class
from samebits.interop.export.contents import EDITION, contents_of
from samebits.interop.hf import folder, llama, tensors
from samebits.interop.hf.load import WEIGHTS
from samebits.models.llama import Llama
from samebits.models.trained.model import Trained
from samebits.spec import Spec
from samebits.store.checkpoints.contents import CheckpointReader
from samebits.store.checkpoints.manifests import amendments_hash
from samebits.store.checkpoints.reading import read_whole
from samebits.store.log.entries import Rewound, Saved
from samebits.store.log.run_log import RunLog
from samebits.userfiles import opened


class Step(msgspec.Struct, frozen=True):
    step: int
    digest: str  # empty for step 0, which the spec gives


class Provenance(msgspec.Struct, frozen=True):
    """An export's `samebits.json`. `files` has the BLAKE3 hash of each other file.

    `as_class` is the class that the user named, in place of a comparison. An adapter has a
    `context_length`, since PEFT's config has no key for it. An export with no tokenizer has the
    `token_mark` of the files that its run trained on.
    """

    run: str | None
    spec: str
    steps: tuple[Step, ...]
    dtype: tensors.FloatName
    adapter: bool
    files: dict[str, str]
    by_inputs: tuple[str, ...] = ()
    edition: int = 1
    as_class: str | None = None
    context_length: int | None = None
    token_mark: str | msgspec.UnsetType = msgspec.UNSET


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
    provenance = read_provenance(export := folder_on_disk(file_at(export), ["*", "*/*.jinja"]))
    if not provenance.spec or not provenance.steps or not (run := run or provenance.run):
        raise Refused(
            f"{export} was exported from a config, so no run can vouch for it. "
            "Export step 0 of the run instead."
        )
    log = RunLog.open(run)
    spec = Spec.decode(log.spec())
    weights = folder.ADAPTER_WEIGHTS if provenance.adapter else WEIGHTS
    hashes = {name: _hash(export / name) for name in sorted({weights, *provenance.files})}
    problems = [
        f"{export / name} {'has changed since the export' if found else 'is missing'}."
        for name, found in hashes.items()
        if found is None or found != provenance.files.get(name)
    ]
    logged = {0: ""} | {saved.step: saved.digest for saved in log.state.checkpoints}
    logged |= {record.step: record.digest for record in log.steps()}
    committed = range(log.state.first_step + 1, log.state.step + 1)
    lost = [x.step for x in provenance.steps if x.step in committed and x.step not in logged]
    differing = [x for x in provenance.steps if logged.get(x.step) != x.digest]
    rewound = [x.step for x in differing if _was_rewound(log, x, x.step in logged)]
    if provenance.spec != spec.hash:
        problems.append(
            f"It came from the spec {provenance.spec[:16]}, not the run's {spec.hash[:16]}."
        )
    else:
        problems += [
            f"It gives step {each.step} the digest {each.digest[:16]}, but the run's log has "
            f"{logged.get(each.step, 'no such step')[:16]}."
            for each in differing
            if each.step not in lost + rewound
        ]
    unchecked = None
    if lost and not problems:
        unchecked = f"The run's record of step {lost[0]} was lost, and it keeps no such checkpoint."
    elif rewound and not problems:
        unchecked = f"The run had that digest for step {rewound[0]}, but has been rewound since."
    elif not problems:
        try:
            if _hash_from(log, spec, provenance, export / weights) != hashes[weights]:
                problems.append(f"{export / weights} doesn't hold the run's weights.")
        except Refused as error:
            unchecked = f"The run's log has the digests that it names, but {error}"
    return ExportCheck(log.store.url, provenance.steps, tuple(problems), unchecked)


def read_provenance(export: Path) -> Provenance:
    if not export.is_dir():
        raise Refused(f"There is no folder {export}.")
    if not (path := export / folder.PROVENANCE).exists():
        raise Refused(f"{export} has no {path.name}, so it can't be tied to a run. Export again.")
    try:
        provenance = msgspec.convert(hub.read_json(path), Provenance)
    except msgspec.ValidationError as error:
        raise Refused(f"{path} is malformed: {error}.") from None
    if provenance.edition > EDITION:
        raise Refused(f"{export} was written by a later release. Upgrade samebits to check it.")
    for name in provenance.files:
        if Path(name).is_absolute() or ".." in Path(name).parts:
            raise Refused(f"{path} names {name}, which is outside its folder.")
    return provenance


def _hash(path: Path) -> str | None:
    if not path.is_file():
        return None
    hasher = blake3()
    with opened(path) as file:
        while piece := file.read(1 << 24):
            hasher.update(piece)
    return hasher.hexdigest()


def _was_rewound(log: RunLog, named: Step, is_redone: bool) -> bool:
    """Whether the run once saved that state, and no wrong result has been found under it.

    If the step `is_redone` with another digest, only an amendment can explain that.
    """
    then = None
    for record in log.history():
        match record.entry:
            case Saved(checkpoint=saved) if Step(saved.step, saved.digest) == named:
                then = record.state
            case Rewound(step=step, fault=fault) if then and fault and step < named.step:
                return False
    if then is None:
        return False
    is_amended = amendments_hash(then, named.step) != amendments_hash(log.state, named.step)
    return is_amended or not is_redone


def _hash_from(log: RunLog, spec: Spec, provenance: Provenance, file: Path) -> str:
    """The hash of the file that the run gives, from checkpoints that fit their digests."""
    for each in provenance.steps:
        if each.step:
            read_whole(
                log, each.step, lambda log, found: CheckpointReader(log.store, spec, found).check()
            )
    checkpoints = [Trained.from_run(log.store.url, each.step) for each in provenance.steps]
    chosen = named_class(provenance.as_class)
    contents = contents_of(checkpoints, provenance.adapter, chosen, [], provenance.edition)
    first_adapter = provenance.adapter and provenance.edition == 1
    if first_adapter and tensors.read_header(file)[1].keys() != contents.named.keys():
        raise Refused("it has other tensors than an adapter has had since 0.3.0. Export it again.")
    if isinstance(contents.model, Llama):  # The tokenizer decides whether an export has these.
        held, zeros = tensors.read_header(file)[1], llama.zero_biases(contents.model.config)
        contents = contents.with_zeros(
            {name: shape for name, shape in zeros.items() if name in held}
        )
    hasher = blake3()
    for piece in contents.encoded(provenance.dtype, lambda done, total: None):
        hasher.update(piece)
    return hasher.hexdigest()
