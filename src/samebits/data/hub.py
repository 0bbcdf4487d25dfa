"""Files of a Hugging Face model, from a folder or by name."""

import importlib
import os
import re
from collections.abc import Mapping, Sequence
from pathlib import Path
from typing import Any

import msgspec

from samebits.config import Table
from samebits.errors import Refused, Unavailable
from samebits.userfiles import expanded, read_text

MAX_JSON_MIB = 64
TOKENIZER_FILES = (
    *("tokenizer.json", "tokenizer_config.json", "special_tokens_map.json", "added_tokens.json"),
    *("vocab.json", "merges.txt", "tokenizer.model", "chat_template.jinja"),
    *("chat_template.json", "additional_chat_templates/*.jinja", "generation_config.json"),
)


def resolve(source: str, base: Path) -> str:
    """`source` as an absolute path if it is a path from `base`, or else the name that it is."""
    local = base / expanded(source)
    return str(local.absolute()) if local.exists() or source.startswith((".", "~")) else source


def pinned(
    source: str | os.PathLike[str], revision: str | None, commits: Mapping[str, str]
) -> str | None:
    """The commit that `commits` has for a name and revision, or else the revision itself."""
    return commits.get(_key(source, revision), revision)


def pin(
    source: str | os.PathLike[str], revision: str | None, commits: Mapping[str, str]
) -> dict[str, str]:
    """`commits`, with the one that a name and revision stand for now if it isn't among them."""
    if (key := _key(source, revision)) in commits or expanded(source).exists():
        return dict(commits)
    if revision and re.fullmatch("[0-9a-f]{40}", revision):
        return {**commits, key: revision}
    # The cache names each folder by its commit.
    return {**commits, key: fetch(source, ["config.json", "tokenizer_config.json"], revision).name}


def _key(source: str | os.PathLike[str], revision: str | None) -> str:
    return f"{os.fspath(source)}@{revision or 'main'}"


def fetch(
    source: str | os.PathLike[str], patterns: Sequence[str], revision: str | None = None
) -> Path:
    """The folder `source`, or the cache's folder with those files of the model of that name."""
    path = expanded(source)
    if path.is_dir():
        return path.absolute()
    if path.exists():
        raise Refused(f"{path} is a file. Name the folder that holds it.")
    if not isinstance(source, str) or not re.fullmatch(r"\w[\w.-]*(/[\w.-]+)?", source):
        raise Refused(f"There is no folder {path}.")
    client = extra("huggingface_hub")
    errors = extra("huggingface_hub.errors")
    try:
        with extra("huggingface_hub.utils").disable_progress_bars():
            found = client.snapshot_download(
                source, revision=revision, allow_patterns=list(patterns), ignore_patterns="model*/*"
            )
    except errors.HFValidationError:
        raise Refused(f"There is no folder {path}, and it is not a model's name.") from None
    except (errors.RepositoryNotFoundError, errors.RevisionNotFoundError):
        raise Refused(
            f"{source} is not a folder, and the Hugging Face hub gives us no such model or "
            "revision. Check the name. A gated or private model needs hf auth login."
        ) from None
    except Exception as error:  # which ones depends on the client's HTTP library
        reason = str(error).strip().partition("\n")[0]
        raise Unavailable(f"{source} is not a folder, and can't be downloaded: {reason}") from None
    return Path(found)


def name_of(folder: Path) -> tuple[str, str | None]:
    """The name and commit of a folder in the cache, or else its path. Some rules go by name."""
    cache = Path(extra("huggingface_hub.constants").HF_HUB_CACHE)
    model = folder.parent.parent
    cached = folder.parent.name == "snapshots" and (cache / model.name).resolve() == model.resolve()
    # transformers takes the name from config.json. Without one, it would ask the hub for that.
    if cached and (folder / "config.json").exists():
        return model.name.removeprefix("models--").replace("--", "/"), folder.name
    return str(folder.absolute()), None


def read_json(path: Path) -> Table:
    """The JSON object in a file."""
    try:
        return msgspec.json.decode(read_text(path, MAX_JSON_MIB), type=dict[str, Any])
    except (msgspec.MsgspecError, RecursionError) as error:
        raise Refused(f"{path} is not a JSON object: {error}.") from None


def extra(module: str) -> Any:
    """A module that the `hf` extra installs."""
    try:
        return importlib.import_module(module)
    except ImportError:
        raise Refused(f"This needs {module}. Run: pip install 'samebits[hf]'") from None
