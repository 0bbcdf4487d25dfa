"""Writes a checkpoint's weights as a folder that transformers loads, or as plain safetensors."""

import os
from collections.abc import Callable, Iterator, Sequence
from contextlib import contextmanager, suppress
from importlib.util import find_spec
from pathlib import Path

import msgspec
from blake3 import blake3

from samebits import job as jobs
from samebits.config import Table
from samebits.data import Dataset, Source, as_dataset, hub
from samebits.data.bucket import File, file_at
from samebits.data.links import LinkOutside
from samebits.data.outputs import whole_output
from samebits.data.text.tokenizer import BYTES, TokenizerName, load_tokenizer
from samebits.errors import Denied, Refused, unless_absent
from samebits.interop.export.base import base_keys
from samebits.interop.export.class_names import NamedClass, named_class
from samebits.interop.export.contents import EDITION, ExportContents, contents_of
from samebits.interop.export.destination import (
    earlier_files,
    require_free,
    require_no_last_tokenizer,
)
from samebits.interop.export.provenance import Provenance, Step
from samebits.interop.export.stock_class import StockCheck
from samebits.interop.hf import folder, gpt2, llama, tensors
from samebits.interop.hf.common import SPECIAL_TOKENS
from samebits.interop.hf.load import WEIGHTS
from samebits.models import LanguageModel
from samebits.models.gpt2 import GPT2
from samebits.models.trained.combining import combined, frozen_part
from samebits.models.trained.lineage import (
    inherited_length,
    lacking_generation,
    longest_row,
    of_run,
    published_folder,
)
from samebits.models.trained.model import Trained
from samebits.store import open_store
from samebits.system import local_disk
from samebits.userfiles import expanded

_OF_PROCESSORS = {"pixel_values", "input_features", "input_values", "flattened_patches"}


class Exported(msgspec.Struct, frozen=True):
    """`notes` say what the folder lacks, and why. Files in a bucket are given by address."""

    step: int
    files: tuple[Path | str, ...]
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
    data: Source | None = None,
    as_class: str | None = None,
    on_progress: Callable[[int, int], None] = lambda done, total: None,
    on_read: Callable[[int, int], None] = lambda done, total: None,
) -> Exported:
    """Writes the last checkpoint, or that of `step`, to the folder `out`.

    Step 0 is the starting weights, which a config's path gives too, in place of a run.
    `average` lists the steps whose mean to write. The adapters of `LoRA` are merged, or with
    `adapter` are written alone, for PEFT. The weights' bytes don't depend on the layouts that
    trained them.

    A model from PyTorch gets the config of a class of transformers only if that class has the
    run's graph, and gives its outputs on a few rows, which come from its own data or from `data`.
    Otherwise the export is refused. `as_class` takes the place of that comparison: it is the name
    of your own class, or one such as "transformers.LlamaForCausalLM".
    """
    if dtype not in ("float32", "bfloat16"):
        raise Refused(f'dtype must be "float32" or "bfloat16", not {dtype!r}.')
    chosen = named_class(as_class)
    place = file_at(out)
    is_config = expanded(run).is_file()
    checkpoints, dataset = _checkpoints(run, step, average, on_read)
    if data is not None:
        dataset = as_dataset(data)
    trained = checkpoints[-1]
    require_free(place, checkpoints, overwrite)
    notes: list[str] = []
    contents = contents_of(checkpoints, adapter, chosen, notes)
    contents, extras = _files_beside(contents, trained, adapter, dtype, tokenizer, notes)
    if chosen and contents.model:
        _require_class(extras[folder.CONFIG], chosen)
    if "tokenizer.json" not in extras:
        require_no_last_tokenizer(place, trained)
    check = None
    if contents.config and contents.claims_stock:
        check = StockCheck(combined(checkpoints), contents.config, contents.prefix, dataset)
    if contents.merged:
        _compare_adapter(contents, trained, dataset, notes)
    weights = folder.ADAPTER_WEIGHTS if adapter else WEIGHTS
    # transformers and PEFT take a folder without its config for no model at all.
    config = folder.ADAPTER_CONFIG if adapter else folder.CONFIG
    main = config if config in extras else weights
    hashes = {name: blake3(content).hexdigest() for name, content in extras.items()}
    # The provenance of these also says how to use the weights, which aren't whole without it.
    label = None if contents.by_inputs or adapter else folder.PROVENANCE
    with (
        _removed_on_failure(place),
        whole_output(place / main, overwrite, folder.PROVENANCE, label) as output,
    ):
        file, hasher = output.open(place / weights), blake3()
        for piece in contents.encoded(dtype, on_progress):
            file.write(piece)
            hasher.update(piece)
        if check:
            file.flush()
            notes.append(check.require_same(extras[folder.CONFIG], Path(file.name), dtype))
        for each in checkpoints:
            each.require_proven()
        mark = None if "tokenizer.json" in extras else trained.sources.token_mark
        provenance = Provenance(
            run=None if is_config else open_store(trained.name).url,
            spec=trained.spec,
            steps=tuple(Step(each.step or 0, each.digest) for each in checkpoints),
            dtype=dtype,
            adapter=adapter,
            files={weights: hasher.hexdigest()} | hashes,
            by_inputs=contents.by_inputs,
            edition=EDITION,
            as_class=as_class,
            context_length=(
                of_run(trained.sources, trained.graph).context_length if adapter else None
            ),
            token_mark=mark or msgspec.UNSET,
        )
        extras = {folder.PROVENANCE: folder.encoded(msgspec.to_builtins(provenance))} | extras
        for name, content in extras.items():
            output.open(place / name).write(content)
        files = tuple(place / name for name in (weights, *extras))
        outdated = [path for path in earlier_files(place, trained) if path not in files]
        output.remove_all(lambda: earlier_files(place, trained))
    if outdated:
        names = ", ".join(str(path).removeprefix(f"{place}/") for path in outdated)
        notes.append(f"Removed the earlier model's {names}.")
    named = tuple(path if isinstance(path, Path) else str(path) for path in files)
    return Exported(trained.step or 0, named, tuple(notes))


def _compare_adapter(
    adapter: ExportContents, trained: Trained, data: Dataset | None, notes: list[str]
) -> None:
    """Has PEFT load it onto the run's frozen weights. Without PEFT, the merged model stands in."""
    model = adapter.merged
    if not (model and model.config and model.claims_stock):
        return
    check, config = (
        StockCheck(combined([trained]), model.config, model.prefix, data),
        folder.encoded(model.config),
    )
    with local_disk.temporary_folder() as name:
        if find_spec("peft"):
            model = contents_of([frozen_part(trained)], False, None, [])
            Path(name, folder.ADAPTER_CONFIG).write_bytes(folder.encoded(adapter.config or {}))
            _write(adapter, Path(name, folder.ADAPTER_WEIGHTS))
        _write(model, weights := Path(name, WEIGHTS))
        adapted = Path(name) if model is not adapter.merged else None
        notes.append(check.require_same(config, weights, "float32", adapted))


def _write(contents: ExportContents, path: Path) -> None:
    with path.open("wb") as file:
        file.writelines(contents.encoded("float32", lambda done, total: None))


@contextmanager
def _removed_on_failure(out: File) -> Iterator[None]:
    """Leaves no empty folder where there was none."""
    is_new = not out.exists()
    try:
        yield
    except BaseException:
        if is_new and isinstance(out, Path):
            with suppress(OSError):
                out.rmdir()
        raise


def _require_class(config: bytes, chosen: NamedClass) -> None:
    (name,) = msgspec.json.decode(config)["architectures"]
    if name != chosen.name:
        raise Refused(
            f"transformers has this model as {name}, not as {chosen.name}. Pass --as-class "
            f"transformers.{name}."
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
        extras = folder.with_decoder_tokens(beside.files, config) if beside else {}
        extras |= _processor_files(trained, config, notes)
        # Other models, such as a classifier, compute with the padding token that they trained with.
        if beside and "".join(config.get("architectures") or ()).endswith("ForCausalLM"):
            config = config | {key: id for key, id in beside.ids.items() if id is not None}
        config = config | trained.given_tokens
        extras = folder.with_given_tokens(extras, trained.given_tokens)
    if config and adapter:
        extras[folder.ADAPTER_CONFIG] = folder.encoded(config | base_keys(trained, notes))
    elif config:
        if contents.hides_type:
            config = {key: value for key, value in config.items() if key != "model_type"}
        extras[folder.CONFIG] = folder.encoded(config | {"dtype": dtype, "torch_dtype": dtype})
    return contents, extras


def _checkpoints(
    run: str | os.PathLike[str],
    step: int | None,
    average: Sequence[int],
    on_read: Callable[[int, int], None],
) -> tuple[list[Trained], Dataset | None]:
    """The checkpoints to export, and the data if `run` is a config."""
    if step is not None and average:
        raise Refused("Give a step, or the steps to average, but not both.")
    if len(set(average)) < len(average):
        raise Refused(f"Name each step to average once, unlike {list(average)}.")
    if not expanded(run).is_file():
        return [Trained.from_run(run, each, on_read) for each in sorted(average) or (step,)], None
    if step or average:
        raise Refused(f"{run} is a config and not a run, so it has no step {step or average[0]}.")
    job, _ = jobs.load(expanded(run))
    return [Trained.at_start(expanded(run), job.draft, job.sources, job.weights)], job.data


def _tokenizer_files(
    trained: Trained, chosen: str | os.PathLike[str] | None, config: Table, notes: list[str]
) -> folder.TokenizerFiles | None:
    if not (named := TokenizerName(chosen) if chosen else trained.tokenizer):
        notes.append("The run doesn't name its tokenizer. Pass --tokenizer to include one.")
        return None
    if named.source == BYTES:  # transformers would drop a line feed that is named as such a token.
        notes.append("Bytes have no start token. Give the harness's hf class prefix_token_id=10.")
    try:
        beside = folder.tokenizer_files(named, config["model_type"], config.get("vocab_size", 0))
        lacking = lacking_generation(trained.sources, load_tokenizer(*named))
        return beside._replace(files=folder.with_given_tokens(beside.files, lacking))
    except Refused as error:
        if chosen or isinstance(error, LinkOutside | Denied):
            raise
        notes.append(f"The tokenizer is left out. {error}")
        return None


def _processor_files(trained: Trained, config: Table, notes: list[str]) -> dict[str, bytes]:
    """The published model's settings for images, video and sound, if it takes any."""
    is_read = trained.imported and not _OF_PROCESSORS.isdisjoint(trained.graph.fields)
    if not (is_read or config.keys() & {"vision_config", "audio_config", "image_size"}):
        return {}
    origin = trained.sources.adapter_base or trained.sources.model
    with unless_absent():
        if source := published_folder(origin, folder.PROCESSOR_FILES):
            return folder.processor_files(source)
    notes.append("It has no processor for images or sound. Save the base model's beside it.")
    return {}


def _describe(
    model: LanguageModel, trained: Trained, chosen: str | os.PathLike[str] | None, notes: list[str]
) -> tuple[Table, dict[str, bytes]]:
    """The keys of `config.json`, and the tokenizer's files by name."""
    original: Table = {}
    positions = 0
    try:
        positions = inherited_length(trained.sources)
        if source := published_folder(trained.sources.model):
            original = hub.read_json(source / folder.CONFIG)
    except Denied:
        raise
    except Refused as error:
        if not trained.sources.context_length:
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
        ours = llama.write(model.config, longest_row(trained.graph), beside.model_type, positions)
        padding = model.config.pad_token
        if padding != original.get("pad_token_id") or beside.ids.get("pad_token_id") is None:
            ours |= {} if padding is None else {"pad_token_id": padding}
    # Left out, special tokens would get transformers' defaults, which belong to other tokenizers.
    return dict.fromkeys(SPECIAL_TOKENS) | beside.ids | ours, beside.files
