"""Whether an export may go to a folder. It never replaces what its run was made from."""

import warnings
from collections.abc import Iterator, Sequence
from contextlib import suppress
from functools import partial
from itertools import product
from pathlib import Path

from msgspec.structs import replace

from samebits import models
from samebits.config import Table
from samebits.data import hub, tokenizer_of
from samebits.data.bucket import File, Remote, shared_listings
from samebits.data.downloads import folder_on_disk
from samebits.data.text.tokenizer import BYTES, find_tokenizer
from samebits.data.text.tokenizer_hashes import lost_tokenizer
from samebits.data.uploads import remains
from samebits.errors import Refused, SamebitsError, unless_absent
from samebits.interop.export.provenance import read_provenance
from samebits.interop.hf import folder
from samebits.models.trained.lineage import published_folder
from samebits.models.trained.model import Trained
from samebits.sources import Sources
from samebits.userfiles import expanded


def require_free(out: File, checkpoints: Sequence[Trained], overwrite: bool) -> None:
    if isinstance(out, Remote):
        _require_free_in_a_bucket(out, checkpoints[-1], overwrite)
        return
    if not out.exists():
        return
    if not out.is_dir():
        raise Refused(f"{out} is a file. Name a folder to export to.")
    if not overwrite and any(not path.name.startswith(".") for path in out.glob("*")):
        raise Refused(f"{out} is not empty. Choose another folder, or pass --overwrite.")
    for what, place in (found for each in checkpoints for found in _inputs(each.sources)):
        if place.exists() and place.samefile(out):
            raise Refused(
                f"{out} holds the run's {what}, which a resume, a fork or a replay needs "
                "unchanged. Export to another folder."
            )
    for each in checkpoints:
        _require_no_moved_weights(out, each)
    _require_no_other_config(out)


def _require_no_other_config(out: Path) -> None:
    """Many programs have a `config.json`. Without weights beside it, it must name a model."""
    names = {path.name for path in folder.model_files(out)}
    has_weights = any(name.endswith((".safetensors", ".bin")) for name in names)
    if folder.CONFIG not in names or folder.PROVENANCE in names or has_weights:
        return
    with unless_absent():
        if hub.read_json(out / folder.CONFIG).keys() & {"model_type", "architectures"}:
            return
    raise Refused(
        f"{out / folder.CONFIG} is not a model's, and the export would replace it. Move it away, "
        "or export to another folder."
    )


def _require_free_in_a_bucket(out: Remote, trained: Trained, overwrite: bool) -> None:
    """A bucket can't swap files, so only those that can be made again may go."""
    if out.exists():
        raise Refused(f"{out} is a file. Name a folder to export to.")
    left = remains(out / folder.PROVENANCE)
    if not (found := out.glob("*")):
        return
    if not overwrite and not left.issuperset(found):
        raise Refused(f"{out} is not empty. Choose another folder, or pass --overwrite.")
    tables = *_model_tables(trained.sources), trained.sources.data
    named = (
        table.get(key, "") for table in tables for key in ("pretrained", "weights", "tokenizer")
    )
    is_input = any(f"{name}/".startswith(f"{out}/") for name in named)
    if is_input or not (left or _is_of_the_run(folder_on_disk(out, [folder.PROVENANCE]), trained)):
        raise Refused(
            f"In a bucket, --overwrite replaces only an export of the same run, which the run "
            f"doesn't read. Delete what is in {out}, or export to another folder."
        )


def earlier_files(out: File, trained: Trained) -> list[File]:
    """Those that an export replaces. A user may have put a processor beside this run's own."""
    if isinstance(out, Remote):
        with shared_listings():
            return [path for pattern in folder.OF_A_MODEL for path in out.glob(pattern)]
    files = folder.model_files(out)
    if files and not _is_of_the_run(out, trained):
        files += [out / name for name in folder.PROCESSOR_FILES if (out / name).is_file()]
    return [*files]


def _is_of_the_run(out: Path, trained: Trained) -> bool:
    with suppress(SamebitsError):
        return read_provenance(out).spec == trained.spec
    return False


def _require_no_moved_weights(out: Path, trained: Trained) -> None:
    """Weights that are gone from their recorded place are known by its name or by their values."""
    if not any(path.suffix == ".safetensors" for path in folder.model_files(out)):
        return
    for model, key in product(_model_tables(trained.sources), ("pretrained", "weights")):
        place = Path(model.get(key, ""))
        if not place.is_absolute() or _is_trained_export(out, trained):
            continue
        name = (place.parent if place.suffix == ".safetensors" else place).name
        is_gone = not place.is_file() and not any(place.glob("*"))
        by_name = is_gone and name in (out.name, out.resolve().name)
        holds = partial(_has_starting_values, model=model, trained=trained)
        if by_name or (holds(out) and not holds(place)):
            raise Refused(
                f"The run's starting weights are no longer in {place}, and {out} seems to hold "
                "them. A resume, a fork or a replay needs them. Export to another folder."
            )


def _is_trained_export(out: Path, trained: Trained) -> bool:
    with suppress(SamebitsError):
        provenance = read_provenance(out)
        return provenance.spec == trained.spec and any(each.step for each in provenance.steps)
    return False


def _has_starting_values(out: Path, model: Table, trained: Trained) -> bool:
    if "pretrained" not in model or trained.starting:  # The run has a copy of any others.
        return False
    with suppress(SamebitsError), warnings.catch_warnings(action="ignore"):
        _, weights = models.from_table(model | {"pretrained": str(out.absolute())}, Path())
        return weights is not None and weights.seal() == trained.began_with
    return False


def require_no_last_tokenizer(out: File, trained: Trained) -> None:
    """An export without its run's tokenizer must not remove what may be the last copy of that."""
    if (out / "tokenizer.json").exists() and (place := lost_tokenizer(trained.sources)):
        raise Refused(
            f"The run's tokenizer is no longer in {place}, and the export would remove the one in "
            f"{out}. Export to another folder. A merged model can keep it, with --tokenizer {out}."
        )


def _model_tables(sources: Sources) -> list[Table]:
    first = sources.model
    return [first, *first.get("beside", ()), sources.adapter_base]


def _inputs(sources: Sources) -> Iterator[tuple[str, Path]]:
    """The folders that a run reads from. What the hub's cache lacks is in none of them."""
    for model in _model_tables(sources):
        if "weights" in model:
            yield from (("starting weights", each) for each in _folders(expanded(model["weights"])))
        with suppress(SamebitsError):
            if published := published_folder(model):
                yield from (("starting weights", each) for each in _folders(published))
    for table in (sources.data, *sources.held_out_tables.values()):
        named = tokenizer_of(replace(sources, data=table))
        with suppress(SamebitsError):
            if named and named.source != BYTES:
                found = find_tokenizer(named.source, named.revision)
                yield from (("tokenizer", path.parent) for path in (found, found.resolve()))


def _folders(source: Path) -> list[Path]:
    """The folders in which an export would change `source`, through links too."""
    if source.is_dir():
        files = [*source.glob("*.safetensors"), *folder.model_files(source)]
        return [source, *(path.resolve().parent for path in files)]
    names = (source, source.resolve())
    return [path.parent for path in names if path in folder.model_files(path.parent)]
