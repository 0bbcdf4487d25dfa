"""Whether an export may go to a folder. It never replaces what its run was made from."""

from collections.abc import Iterator, Sequence
from contextlib import suppress
from pathlib import Path

from samebits.config import Table
from samebits.data import hub, tokenizer_of
from samebits.data.tokenizer import BYTES, find_tokenizer
from samebits.errors import Refused, SamebitsError
from samebits.models.hf import folder
from samebits.trained_model.model import Trained
from samebits.userfiles import expanded


def require_free(out: Path, checkpoints: Sequence[Trained], overwrite: bool) -> None:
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


def require_no_last_tokenizer(out: Path, trained: Trained) -> None:
    """An export without its run's tokenizer must not remove what may be the last copy of that."""
    named = tokenizer_of(trained.sources)
    gone = named and Path(named.source).is_absolute() and not Path(named.source).exists()
    if named and gone and (out / "tokenizer.json").exists():
        raise Refused(
            f"The run's tokenizer is no longer in {named.source}, and the export would remove the "
            f"one in {out}. To keep that, pass --tokenizer {out}. Or export to another folder."
        )


def published_folder(model: Table) -> Path | None:
    """The folder of the `pretrained` model of a recorded `[model]` table, if it has one."""
    if not (name := model.get("pretrained")):
        return None
    revision = hub.pinned(name, model.get("revision"), model.get("commits", {}))
    return hub.fetch(name, [folder.CONFIG], revision)


def _inputs(sources: Table) -> Iterator[tuple[str, Path]]:
    """The folders that a run reads from. What the hub's cache lacks is in none of them."""
    first = sources.get("model", {})
    for model in (first, *first.get("beside", ()), sources.get("adapter_base") or {}):
        if "weights" in model:
            yield from (("starting weights", each) for each in _folders(expanded(model["weights"])))
        with suppress(SamebitsError):
            if published := published_folder(model):
                yield from (("starting weights", each) for each in _folders(published))
    for table in (sources.get("data", {}), *sources.get("held_out_tables", {}).values()):
        named = tokenizer_of(sources | {"data": table})
        with suppress(SamebitsError):
            if named and named.source != BYTES:
                found = find_tokenizer(named.source, named.revision)
                yield from (("tokenizer", path.parent) for path in (found, found.resolve()))


def _folders(source: Path) -> list[Path]:
    """Those in which an export would change the folder or file `source`, through links too."""
    if source.is_dir():
        files = [*source.glob("*.safetensors"), *folder.model_files(source)]
        return [source, *(path.resolve().parent for path in files)]
    names = (source, source.resolve())
    return [path.parent for path in names if path in folder.model_files(path.parent)]
