"""Files of a Hugging Face model, from a folder on a disk or in a bucket, or by name."""

import importlib
import os
import re
from collections.abc import Mapping, Sequence
from pathlib import Path
from typing import Any

import msgspec

from samebits.config import Table
from samebits.data import bucket
from samebits.data.downloads import folder_on_disk
from samebits.errors import Refused, Unavailable
from samebits.userfiles import address, expanded, read_text

MAX_JSON_MIB = 64
TOKENIZER_FILES = (
    *("tokenizer.json", "tokenizer_config.json", "special_tokens_map.json", "added_tokens.json"),
    *("vocab.json", "merges.txt", "tokenizer.model", "chat_template.jinja"),
    *("chat_template.json", "additional_chat_templates/*.jinja", "generation_config.json"),
)
_SETTINGS = ("config.json", "tokenizer_config.json")  # which transformers always asks for
_NAME = re.compile(r"\w[\w.-]*(/[\w.-]+)?")
_COMMIT = re.compile("[0-9a-f]{40}")


def resolve(source: str, base: Path, commits: Mapping[str, str] = {}) -> str:
    """`source` as an absolute path if it is a path from `base`, or else the name that it is.

    What has one of a run's `commits` is a name, whatever folders there are.
    """
    if any(key.startswith(f"{source}@") for key in commits):
        return source
    if url := address(source):
        return url.rstrip("/")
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
    if (key := _key(source, revision)) in commits or _is_a_place(source):
        return dict(commits)
    if revision and _COMMIT.fullmatch(revision):
        return {**commits, key: revision}
    # The cache names each folder by its commit.
    return {**commits, key: fetch(source, _SETTINGS, revision).name}


def _key(source: str | os.PathLike[str], revision: str | None) -> str:
    return f"{os.fspath(source)}@{revision or 'main'}"


def is_local(source: str | os.PathLike[str], revision: str | None) -> bool:
    """A name with a commit is the hub's, since a folder of that name holds no commit."""
    is_name = isinstance(source, str) and _NAME.fullmatch(source)
    return _is_a_place(source) and not (is_name and _COMMIT.fullmatch(revision or ""))


def _is_a_place(source: str | os.PathLike[str]) -> bool:
    return bool(address(source)) or expanded(source).exists()


def fetch(
    source: str | os.PathLike[str], patterns: Sequence[str], revision: str | None = None
) -> Path:
    """The folder `source`, or the cache's folder with those files of the model of that name."""
    path = bucket.file_at(source)
    if not isinstance(path, Path):
        return folder_on_disk(path, patterns)
    if is_local(source, revision):
        if not path.is_dir():
            raise Refused(f"{path} is a file. Name the folder that holds it.")
        return path.absolute()
    if not (isinstance(source, str) and _NAME.fullmatch(source)):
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


def is_offline() -> bool:
    """Whether the user has said that the cache is all there is."""
    return bool(extra("huggingface_hub.constants").HF_HUB_OFFLINE)


def fetch_tokenizer(source: str | os.PathLike[str], revision: str | None = None) -> Path:
    """A tokenizer's folder. Raises `Unavailable` if the hub is down and the cache has only part."""
    folder = fetch(source, [*TOKENIZER_FILES, "config.json"], revision)
    if is_local(source, revision):
        return folder
    for name in _SETTINGS:
        if not _is_known(os.fspath(source), folder, name):
            raise Unavailable(
                f"{source} can't be downloaded, and the cache has only part of it: it doesn't say "
                f"whether there is a {name}. Try again, or name a folder with all of its files."
            )
    return folder


def _is_known(name: str, folder: Path, file: str) -> bool:
    """Whether the cache has the file, or knows that there is none."""
    client = extra("huggingface_hub")
    if (folder / file).exists() or client.try_to_load_from_cache(name, file, revision=folder.name):
        return True
    try:
        client.get_cached_repo_tree(name, revision=folder.name)
    except extra("huggingface_hub.errors").CachedRepoTreeNotFoundError:
        return False
    return True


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
