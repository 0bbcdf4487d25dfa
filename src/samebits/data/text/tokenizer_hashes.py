"""Hashes a tokenizer's folder, which may change after a run began, unlike a commit on the hub."""

import os
from contextlib import suppress
from typing import NamedTuple

import msgspec

from samebits.config import Table
from samebits.data import hub
from samebits.data.bucket import exists, file_at
from samebits.data.table import tokenizer_of
from samebits.data.text import built
from samebits.data.text.tokenizer import BYTES, TokenizerName, find_tokenizer, settings_beside
from samebits.errors import Denied, Refused, unless_absent
from samebits.sources import Sources
from samebits.userfiles import address, opened, read_text

_TEMPLATES = "{} templates"  # the key of their hash, beside that of a tokenizer's path
# What saving a tokenizer again notes in its files, and no tokens here depend on.
_NOTES = frozenset(
    {"is_local", "local_files_only", "name_or_path", "transformers_version"}
    | {"truncation", "max_length", "stride", "truncation_side", "truncation_strategy"}
    | {"padding", "padding_side", "pad_to_multiple_of", "pad_token_type_id"}
)


class _Hashes(NamedTuple):
    exact: str
    without_notes: str


class TokenizerChanged(Refused):
    """A tokenizer's files are not those that a run began with."""


def tokenizer_hashes(sources: Sources, is_new: bool = False) -> dict[str, str]:
    """The hash of the tokenizer on disk that `sources` name, by its path, for a run to record.

    Training on token files doesn't need the tokenizer, so only a new run must be able to look.
    """
    named = tokenizer_of(sources)
    with unless_absent() if is_new else suppress(Refused):
        if named and (found := _hashes(named)):
            hashes = {str(named.source): found.without_notes}
            if templates := _templates_hash(named):  # Token files may be chats too.
                hashes[_TEMPLATES.format(named.source)] = templates
            return hashes
    return {}


def own_tokenizer(sources: Sources) -> TokenizerName | None:
    """The tokenizer of a run with these sources, if they name one."""
    if (named := tokenizer_of(sources)) is None:
        return None
    model, is_named = sources.model, "tokenizer" in sources.data
    if "vocab" in model and named.source == model.get("pretrained") and not is_named:
        return None  # It may have added tokens, which the published tokenizer lacks.
    return named


def lost_tokenizer(sources: Sources, surely: bool = False) -> str | None:
    """The path that had a run's tokenizer, if that is gone from it or has changed.

    A model's folder may never have had one. With `surely`, it counts only if the run saw one there.
    """
    if (named := tokenizer_of(sources)) is None:
        return None
    if not (os.path.isabs(place := os.fspath(named.source)) or address(place)):
        return None
    was_there = place in sources.tokenizer_hashes or named.kept
    if not ((found := file_at(place)).exists() or found.is_dir()):
        return place if was_there or not surely else None
    try:
        unchanged_tokenizer(sources)
    except Denied:
        raise
    except Refused:
        return place
    return place if was_there and not find_tokenizer(place).exists() else None


def unchanged_tokenizer(sources: Sources) -> TokenizerName | None:
    """`own_tokenizer`, which is refused if its files have changed since the run began."""
    if (named := own_tokenizer(sources)) is None:
        return None
    recorded = {sources.tokenizer_hashes.get(str(named.source))}
    if named.kept:
        recorded.add(msgspec.json.decode(named.kept, type=built.Built).files)
    templates = sources.tokenizer_hashes.get(_TEMPLATES.format(named.source))
    found = _hashes(named) if any(recorded) else None
    other_templates = found and templates and templates != _templates_hash(named)
    if found and (recorded.isdisjoint(found) or other_templates):
        raise TokenizerChanged(
            f"The tokenizer in {named.source}, or its chat template, has changed since the run "
            "began. Restore it, or pass --tokenizer with the folder to use."
        )
    return named


def _templates_hash(named: TokenizerName) -> str | None:
    """The hash of the chat templates beside a tokenizer on disk, if it has any."""
    path = find_tokenizer(named.source)
    patterns = (pattern for pattern in hub.TOKENIZER_FILES if pattern.endswith(".jinja"))
    files = sorted(file for pattern in patterns for file in path.parent.glob(pattern))
    settings = settings_beside(path).get("tokenizer_config.json", {})
    if not files and not settings.get("chat_template"):
        return None
    return built.hash_of(b"", {"files": {file.name: read_text(file, 1) for file in files}})


def _hashes(named: TokenizerName) -> _Hashes | None:
    if named.source == BYTES or not hub.is_local(named.source, named.revision):
        return None
    path = find_tokenizer(named.source)
    if not exists(path):
        return None
    with opened(path) as file:
        content, files = file.read(), settings_beside(path)
    exact = built.hash_of(content, files)
    try:
        files[path.name] = msgspec.json.decode(content, type=Table)
    except msgspec.MsgspecError:
        return _Hashes(exact, exact)
    plain = {name: {k: keys[k] for k in keys.keys() - _NOTES} for name, keys in files.items()}
    return _Hashes(exact, built.hash_of(b"", plain))
