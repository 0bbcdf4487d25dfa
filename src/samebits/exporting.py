"""Writes a checkpoint's weights as a folder that transformers loads, or as plain safetensors."""

import os
from collections.abc import Callable, Mapping
from pathlib import Path

import msgspec
import numpy as np

from samebits.config import Table
from samebits.data import hub
from samebits.data.tokenizer import BYTES, find_tokenizer
from samebits.errors import Refused, SamebitsError
from samebits.models import LanguageModel
from samebits.models.gpt2 import GPT2
from samebits.models.hf import gpt2, llama, tensors
from samebits.models.hf.common import SPECIAL_TOKENS, Place
from samebits.models.hf.load import WEIGHTS, published_shape
from samebits.trained import Trained
from samebits.userfiles import expanded, opened, written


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
    dtype: tensors.FloatName = "float32",
    tokenizer: str | os.PathLike[str] | None = None,
    overwrite: bool = False,
    on_progress: Callable[[int, int], None] = lambda done, total: None,
) -> Exported:
    """Writes the last checkpoint, or that of `step`, to the folder `out`.

    The bytes depend on the weights alone, and not on the layouts that trained them.
    """
    if dtype not in ("float32", "bfloat16"):
        raise Refused(f'dtype must be "float32" or "bfloat16", not {dtype!r}.')
    trained, out = Trained.from_run(run, step), expanded(out)
    if out.exists() and not out.is_dir():
        raise Refused(f"{out} is a file. Name a folder to export to.")
    if not overwrite and any(not path.name.startswith(".") for path in out.glob("*")):
        raise Refused(f"{out} is not empty. Choose another folder, or pass --overwrite.")
    model = trained.model()
    notes: list[str] = []
    extras: dict[str, bytes] = {}
    names = [info.name for info in trained.graph.parameters]
    if model is None:
        places = {name: Place(name) for name in names}
        notes.append("This is a user's own model, so its tensors keep their names and shapes.")
    else:
        places = {name: (gpt2 if isinstance(model, GPT2) else llama).place(name) for name in names}
        extras, original = _tokenizer_files(trained, tokenizer, notes)
        config = _config(model, trained.seq, original, dtype)
        # It goes last: transformers takes a folder without it for no model at all.
        extras["config.json"] = msgspec.json.format(msgspec.json.encode(config, order="sorted"))
    _write_weights(out / WEIGHTS, trained, places, dtype, on_progress)
    for name, content in extras.items():
        with written(out / name) as file:
            file.write(content)
    files = tuple(out / name for name in (WEIGHTS, *extras))
    return Exported(trained.step or 0, files, tuple(notes))


def _write_weights(
    path: Path,
    trained: Trained,
    places: Mapping[str, Place],
    dtype: tensors.FloatName,
    on_progress: Callable[[int, int], None],
) -> None:
    infos = {info.name: info for info in trained.graph.parameters}
    parts: dict[str, list[str]] = {}
    shapes = {}
    for name in sorted(places, key=places.__getitem__):
        place, info = places[name], infos[name]
        parts.setdefault(place.tensor, []).append(name)
        shapes[place.tensor] = published_shape(place, info.real_shape)
    with written(path) as file:
        file.write(tensors.header(shapes, dtype))
        for done, names in enumerate(parts.values(), 1):
            rows = [trained.weights.read(name, 0, infos[name].rows) for name in names]
            whole = np.concatenate(rows) if len(rows) > 1 else rows[0]
            whole = tensors.transposed(whole) if places[names[0]].transposed else whole
            file.write(tensors.narrowed(whole, dtype).data)
            on_progress(done, len(parts))


def _config(model: LanguageModel, seq: int, theirs: Table, dtype: str) -> Table:
    ours = gpt2.write(model.config) if isinstance(model, GPT2) else llama.write(model.config, seq)
    # Left out, special tokens would get transformers' defaults, which belong to other tokenizers.
    config = {key: theirs.get(key) for key in SPECIAL_TOKENS} | ours
    if (key := "max_position_embeddings") in ours:
        config[key] = max(ours[key], theirs.get(key) or 0)
    return config | {"dtype": dtype, "torch_dtype": dtype}


def _tokenizer_files(
    trained: Trained, chosen: str | os.PathLike[str] | None, notes: list[str]
) -> tuple[dict[str, bytes], Table]:
    """The tokenizer's files by name, and the keys of the `config.json` beside them."""
    source = (chosen, None) if chosen else trained.tokenizer
    if source is None:
        notes.append("The run doesn't name its tokenizer. Pass --tokenizer to include one.")
        return {}, {}
    try:
        if source[0] == BYTES:
            return _byte_tokenizer(), {}
        found = find_tokenizer(*source)
        paths = {name: found.with_name(name) for name in hub.TOKENIZER_FILES}
        paths["tokenizer.json"] = found
        if not found.exists():
            notes.append(f"{found.parent} has no tokenizer.json to include.")
        files = {name: _content(path) for name, path in paths.items() if path.exists()}
        config = found.with_name("config.json")
        return files, hub.read_json(config) if config.exists() else {}
    except SamebitsError as error:
        if chosen:
            raise
        notes.append(f"The tokenizer is left out. {error}")
        return {}, {}


def _content(path: Path) -> bytes:
    with opened(path) as file:
        return file.read()


def _byte_tokenizer() -> dict[str, bytes]:
    """A tokenizer with no words, so that every character falls back to its bytes."""
    vocab = {f"<0x{byte:02X}>": byte for byte in range(256)}
    tokenizer = {
        "version": "1.0",
        "added_tokens": [],
        "model": {"type": "BPE", "vocab": vocab, "merges": [], "byte_fallback": True},
        "decoder": {"type": "Sequence", "decoders": [{"type": "ByteFallback"}, {"type": "Fuse"}]},
    }
    config = {"tokenizer_class": "PreTrainedTokenizerFast"}
    files = {"tokenizer.json": tokenizer, "tokenizer_config.json": config}
    return {name: msgspec.json.encode(content) for name, content in files.items()}
