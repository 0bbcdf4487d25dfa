"""Writes a checkpoint's weights as a folder that transformers loads, or as plain safetensors."""

import os
from collections.abc import Callable, Iterator, Sequence
from contextlib import suppress
from pathlib import Path

import msgspec
from blake3 import blake3

from samebits import job as jobs
from samebits.config import Table
from samebits.data import hub
from samebits.data.tokenizer import BYTES, TokenizerName, find_tokenizer
from samebits.errors import Refused, SamebitsError
from samebits.exporting.contents import ExportContents, contents_of
from samebits.exporting.provenance import Provenance, Step
from samebits.models import LanguageModel
from samebits.models.gpt2 import GPT2
from samebits.models.hf import folder, gpt2, llama, tensors
from samebits.models.hf.common import SPECIAL_TOKENS
from samebits.models.hf.load import WEIGHTS
from samebits.store import open_store
from samebits.trained_model.model import Trained
from samebits.userfiles import destination, expanded, written


class Exported(msgspec.Struct, frozen=True):
    """`notes` say what the folder lacks, and why."""

    step: int
    files: tuple[Path, ...]
    notes: tuple[str, ...]


def export(
    run: str | os.PathLike[str],
    out: str | os.PathLike[str],
    *,
    step: int | None = None,
    average: Sequence[int] = (),
    adapter: bool = False,
    dtype: tensors.FloatName = "float32",
    tokenizer: str | os.PathLike[str] | None = None,
    overwrite: bool = False,
    on_progress: Callable[[int, int], None] = lambda done, total: None,
) -> Exported:
    """Writes the last checkpoint, or that of `step`, to the folder `out`.

    Step 0 is the starting weights, which a config's path gives too, in place of a run.
    `average` lists the steps whose mean to write. The adapters of `LoRA` are merged, or with
    `adapter` are written alone, for PEFT. The weights' bytes don't depend on the layouts that
    trained them.
    """
    if dtype not in ("float32", "bfloat16"):
        raise Refused(f'dtype must be "float32" or "bfloat16", not {dtype!r}.')
    out = destination(out)
    is_config = expanded(run).is_file()
    checkpoints = _checkpoints(run, step, average)
    trained = checkpoints[-1]
    _require_free(out, trained, overwrite)
    notes: list[str] = []
    contents = contents_of(checkpoints, adapter, notes)
    contents, extras = _files_beside(contents, trained, adapter, dtype, tokenizer, notes)
    weights, hasher = folder.ADAPTER_WEIGHTS if adapter else WEIGHTS, blake3()
    with written(out / weights) as file:
        for piece in contents.encoded(dtype, on_progress):
            file.write(piece)
            hasher.update(piece)
        # Only now that the new weights are whole, but before they take the old ones' place.
        other = out / (WEIGHTS if adapter else folder.ADAPTER_WEIGHTS)
        old = folder.model_files(out) + ([other] if other.is_file() else [])
        for path in old:
            path.unlink()
    hashes = {name: blake3(content).hexdigest() for name, content in extras.items()}
    provenance = Provenance(
        run=None if is_config else open_store(trained.name).url,
        spec=trained.spec,
        steps=tuple(Step(each.step or 0, each.digest) for each in checkpoints),
        dtype=dtype,
        adapter=adapter,
        files={weights: hasher.hexdigest()} | hashes,
        by_inputs=contents.by_inputs,
    )
    # The config goes last: transformers takes a folder without it for no model at all.
    extras = {folder.PROVENANCE: folder.encoded(msgspec.to_builtins(provenance))} | extras
    if gone := [name for path in old if (name := path.relative_to(out).as_posix()) not in extras]:
        notes.append(f"Removed the earlier model's {', '.join(gone)}.")
    for name, content in extras.items():
        with written(out / name) as file:
            file.write(content)
    files = tuple(out / name for name in (weights, *extras))
    return Exported(trained.step or 0, files, tuple(notes))


def _require_free(out: Path, trained: Trained, overwrite: bool) -> None:
    if out.exists() and not out.is_dir():
        raise Refused(f"{out} is a file. Name a folder to export to.")
    if not overwrite and any(not path.name.startswith(".") for path in out.glob("*")):
        raise Refused(f"{out} is not empty. Choose another folder, or pass --overwrite.")
    for what, place in _inputs(trained) if out.exists() else ():
        if place.exists() and place.samefile(out):
            raise Refused(
                f"{out} holds the run's {what}, which a resume or a replay needs unchanged. "
                "Export to another folder."
            )


def _files_beside(
    contents: ExportContents,
    trained: Trained,
    adapter: bool,
    dtype: tensors.FloatName,
    tokenizer: str | os.PathLike[str] | None,
    notes: list[str],
) -> tuple[ExportContents, dict[str, bytes]]:
    """The tokenizer's files and the config, by name, and `contents` with what that config needs."""
    extras: dict[str, bytes] = {}
    config = contents.config
    if contents.model:
        config, extras = _describe(contents.model, trained, tokenizer, notes)
        if config.get("attention_bias") and not isinstance(contents.model, GPT2):
            contents = contents.with_zeros(llama.zero_biases(contents.model.config))
    elif config and not adapter:
        beside = _tokenizer_files(trained, tokenizer, config, notes)
        extras = beside.files if beside else {}
        # Other models, such as a classifier, compute with the padding token that they trained with.
        if beside and "".join(config.get("architectures") or ()).endswith("ForCausalLM"):
            config = config | {key: id for key, id in beside.ids.items() if id is not None}
    if config and adapter:
        extras[folder.ADAPTER_CONFIG] = folder.encoded(config)
    elif config:
        extras[folder.CONFIG] = folder.encoded(config | {"dtype": dtype, "torch_dtype": dtype})
    return contents, extras


def _checkpoints(
    run: str | os.PathLike[str], step: int | None, average: Sequence[int]
) -> list[Trained]:
    if step is not None and average:
        raise Refused("Give a step, or the steps to average, but not both.")
    if len(set(average)) < len(average):
        raise Refused(f"Name each step to average once, unlike {list(average)}.")
    if not expanded(run).is_file():
        return [Trained.from_run(run, each) for each in sorted(average) or (step,)]
    if step or average:
        raise Refused(f"{run} is a config and not a run, so it has no step {step or average[0]}.")
    job, _ = jobs.load(expanded(run))
    return [Trained.at_start(expanded(run), job.draft, job.sources, job.weights)]


def _inputs(trained: Trained) -> Iterator[tuple[str, Path]]:
    """The folders that the run reads its starting weights and its tokenizer from."""
    with suppress(SamebitsError):  # What is out of reach is not in the way.
        if source := _source_folder(trained):
            paths = [*source.glob("*.safetensors"), *folder.model_files(source)]
            yield "starting weights", source
            yield from (("starting weights", path.resolve().parent) for path in paths)
    with suppress(SamebitsError):
        if (named := trained.tokenizer) and named.source != BYTES:
            found = find_tokenizer(named.source, named.revision)
            yield from (("tokenizer", path.parent) for path in (found, found.resolve()))


def _source_folder(trained: Trained) -> Path | None:
    table = trained.sources.get("model", {})
    if not (name := table.get("pretrained")):
        return None
    revision = hub.pinned(name, table.get("revision"), table.get("commits", {}))
    return hub.fetch(name, [folder.CONFIG], revision)


def _tokenizer_files(
    trained: Trained, chosen: str | os.PathLike[str] | None, config: Table, notes: list[str]
) -> folder.TokenizerFiles | None:
    if not (named := TokenizerName(chosen) if chosen else trained.tokenizer):
        notes.append("The run doesn't name its tokenizer. Pass --tokenizer to include one.")
        return None
    try:
        return folder.tokenizer_files(named, config["model_type"], config.get("vocab_size", 0))
    except SamebitsError as error:
        if chosen:
            raise
        notes.append(f"The tokenizer is left out. {error}")
        return None


def _describe(
    model: LanguageModel, trained: Trained, chosen: str | os.PathLike[str] | None, notes: list[str]
) -> tuple[Table, dict[str, bytes]]:
    """The keys of `config.json`, and the tokenizer's files by name."""
    original: Table = {}
    try:
        if source := _source_folder(trained):
            original = hub.read_json(source / folder.CONFIG)
    except SamebitsError as error:
        notes.append(f"The published model's context length is left out. {error}")
    published = original.get("model_type")
    kind = "gpt2" if isinstance(model, GPT2) else llama.family_of(model.config, published)
    bare = "llama" if kind == "qwen2" and published != "qwen2" else kind
    beside = folder.TokenizerFiles({}, {key: original.get(key) for key in SPECIAL_TOKENS}, bare)
    known = {"model_type": kind, "vocab_size": model.config.vocab}
    beside = _tokenizer_files(trained, chosen, known, notes) or beside
    if isinstance(model, GPT2):
        ours = gpt2.write(model.config)
    else:
        ours = llama.write(model.config, trained.seq, beside.model_type)
        key = "max_position_embeddings"
        ours[key] = max(ours[key], original.get(key) or 0)
    # Left out, special tokens would get transformers' defaults, which belong to other tokenizers.
    return dict.fromkeys(SPECIAL_TOKENS) | beside.ids | ours, beside.files
