"""The `[model]` table of a config."""

import os
from pathlib import Path
from typing import Any

import msgspec

from samebits import nn
from samebits.config import Section, Table, convert
from samebits.data import hub
from samebits.errors import Refused
from samebits.interop.pytorch import published
from samebits.interop.pytorch.model import Imported
from samebits.models.architecture import table_of
from samebits.models.gpt2 import GPT2, GPT2Config
from samebits.models.llama import Llama, LlamaConfig
from samebits.models.weights import Weights
from samebits.userfiles import expanded

LanguageModel = Llama | GPT2


class _Found(Section, frozen=True):
    """What a run records beside the user's keys, to find the same weights again."""

    commits: dict[str, str] = {}  # noqa: RUF012
    fresh: tuple[str, ...] = ()


def from_table(table: Table, base: Path) -> tuple[LanguageModel | Imported, Weights | None]:
    """The model, and the weights that it starts from if it is pretrained."""
    keys = {k: v for k, v in resolve(table, base).items() if k not in ("weights", "weights_step")}
    if "pretrained" in keys:
        return pretrained(keys.pop("pretrained"), **keys)
    return build(keys), None


def pretrained(source: str | os.PathLike[str], /, **keys: Any) -> tuple[Any, Weights]:
    """A model and its weights, from a Hugging Face name or folder.

    Any other kind is loaded by transformers, and goes through `from_torch`.
    `keys` replace settings of the model, such as `dropout`. Two are special: `revision` picks a
    commit on the hub, and `ignore` lists keys of `config.json` that are known not to matter.
    `weights.origin` adds `commits` and `fresh`, with which a run finds the same weights again.
    """
    from samebits.interop.hf import load

    origin = {"pretrained": _resolved_name(source, keys, Path()), **keys}
    revision, ignore = keys.pop("revision", None), keys.pop("ignore", ())
    if not isinstance(revision, str | None):
        raise Refused(f"model.revision must be a string, not {revision!r}.")
    if not isinstance(ignore, list | tuple):
        raise Refused(f"model.ignore must be a list of keys, not {ignore!r}.")
    found = convert(
        {key: keys.pop(key) for key in ("commits", "fresh") if key in keys}, _Found, "model"
    )
    if commits := hub.pin(source, revision, found.commits):
        origin["commits"] = commits
    folder = load.Folder(source, hub.pinned(source, revision, commits))
    try:
        if "num_labels" in keys:
            raise load.NotNative("Our own models are language models, with no num_labels.")
        table = folder.table(ignore)
    except load.NotNative as refusal:
        return published.load(*published.libraries(refusal), folder.download(), origin, keys)
    if keys.get("kind", table["kind"]) != table["kind"]:
        raise Refused(f"model.kind is {keys['kind']!r}, but {source} is {table['kind']!r}.")
    model = build(table | keys).keep_names()
    for parameter in model.parameters():
        parameter.source = msgspec.json.encode(origin).decode()
    return model, load.PublishedWeights(folder.download(), model, origin)


def to_table(model: nn.Module) -> Table | None:
    """The table that builds `model` again, or None if it is not exactly a built-in model."""
    return table_of(model) if type(model) is Llama or type(model) is GPT2 else None


def resolve(table: Table, base: Path) -> Table:
    """`table` with absolute paths for `weights`, and for `pretrained` if that names a folder."""
    if "weights" in table:
        if not isinstance(start := table["weights"], str):
            raise Refused(f"model.weights must be a file, a folder or a run, not {start!r}.")
        table = table | {"weights": start if "://" in start else str(base / expanded(start))}
    elif "weights_step" in table:
        raise Refused("model.weights_step needs a run as model.weights.")
    source = table.get("pretrained")
    if source is None:
        return dict(table)
    if not isinstance(source, str):
        raise Refused(f"model.pretrained must be a name or a folder, not {source!r}.")
    return table | {"pretrained": _resolved_name(source, table, base)}


def _resolved_name(source: str | os.PathLike[str], keys: Table, base: Path) -> str:
    commits = convert({"commits": keys.get("commits", {})}, _Found, "model").commits
    return hub.resolve(os.fspath(source), base, commits)


def as_recorded(table: Table, recorded: Table) -> Table:
    """A resolved `table`, with the step and commits that a run recorded, and what it loaded."""
    if "weights_step" in recorded and table.get("weights") == recorded["weights"]:
        table = {"weights_step": recorded["weights_step"]} | table
    if "pretrained" not in table:
        return table
    if "commits" in recorded:
        given = convert({"commits": table.get("commits", {})}, _Found, "model").commits
        table = table | {"commits": given | recorded["commits"]}
    if recorded.get("fresh") == []:
        table = {key: value for key, value in table.items() if key != "fresh"}
    if "ignore" in recorded and isinstance(ignored := table.get("ignore", ()), list | tuple):
        more = [key for key in recorded["ignore"] if key not in ignored]
        table = table | {"ignore": [*ignored, *more]} if more else table
    return table


def build(table: Table) -> LanguageModel:
    """The built-in model of a table, as `to_table` gives them."""
    keys = dict(table)
    kind = keys.pop("kind", None)
    if kind == "llama":
        return Llama(convert(keys, LlamaConfig, "model"))
    if kind == "gpt2":
        return GPT2(convert(keys, GPT2Config, "model"))
    if kind == "stored":
        raise Refused('model.kind = "stored" only resumes a run, with the graph that it holds.')
    given = "The config needs model.kind" if kind is None else f"model.kind can't be {kind!r}"
    raise Refused(f'{given}. Set it to "llama" or "gpt2", or set model.pretrained.')
