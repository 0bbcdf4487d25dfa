"""What a run records of the script that made its model, to tell an upgrade from an edit."""

import sys
from collections.abc import Iterator, Mapping
from functools import cache, partial
from pathlib import Path
from types import FunctionType

from blake3 import blake3

from samebits import nn
from samebits.config import Table
from samebits.graph.nodes import Field
from samebits.interop.pytorch.model import OWN_LINES, Imported
from samebits.job.model_hash import BY_NAME, LIBRARIES, hash_of, is_installed, package_of

SCRIPT = "script"  # in the sources
_ARGUMENTS = "arguments"


def script_record(model: nn.Module, fields: Mapping[str, Field], from_a_config: bool) -> Table:
    """The hash of all that the user's side gives to a trace, and the versions that trace it."""
    libraries: tuple[str, ...]
    if isinstance(model, Imported):
        libraries, roots = LIBRARIES, [model.module, model.options]
        weights = list(model.module.parameters())
    else:
        libraries, roots, weights = LIBRARIES[:1], [model], []
    roots.append(sorted(fields.items()))
    if not from_a_config:
        roots += [sorted(_users_files()), list(_patches(libraries))]
    loaded = [name for name in libraries if name in sys.modules]
    versions = {name: str(sys.modules[name].__version__) for name in loaded}
    arguments = {} if from_a_config else _arguments()
    return {"hash": hash_of(roots, weights), "versions": versions} | arguments


def _arguments() -> Table:
    """A hash of the script's arguments, with which it may set a library's own variables."""
    if (
        getattr(sys.modules["__main__"], "__package__", None) == "samebits"
        or Path(sys.argv[0]).name == "samebits"
    ):
        return {}  # A command runs the script, and these are the command's.
    return {_ARGUMENTS: blake3(repr(sys.argv[1:]).encode()).hexdigest()}


def is_only_upgraded(recorded: Table, own: Table) -> bool:
    """Whether the sources of a run and of a job show one script, and other libraries.

    With the same libraries, another graph can only come from an edit that the hash has missed.
    """
    then, now = recorded.get(SCRIPT), own.get(SCRIPT)
    if not then or not now or then["hash"] is None or then["hash"] != now["hash"]:
        return False
    if _ARGUMENTS in then and _ARGUMENTS in now and then[_ARGUMENTS] != now[_ARGUMENTS]:
        return False
    both = then["versions"].keys() & now["versions"].keys()
    is_upgraded = any(then["versions"][name] != now["versions"][name] for name in both)
    return is_upgraded and recorded.get(OWN_LINES) == own.get(OWN_LINES)


def _is_a_users_function(function: FunctionType) -> bool:
    is_a_librarys = package_of(function) in BY_NAME
    return not is_a_librarys and not is_installed(function.__code__.co_filename)


def _users_files() -> Iterator[str]:
    """The hash of each Python file that this process has loaded and that isn't installed."""
    for name, module in list(sys.modules.items()):
        variables = getattr(module, "__dict__", {})
        home = variables.get("__package__") or name  # `python -m samebits` has a `__main__` too.
        if home.partition(".")[0] not in LIBRARIES and name != "__mp_main__":
            path = str(variables.get("__file__"))
            if path.endswith(".py") and not is_installed(path):
                yield _file_hash(path)


@cache
def _file_hash(path: str) -> str:
    """Cached, since a later edit of the file changes nothing in this process."""
    return blake3(Path(path).read_bytes() if Path(path).is_file() else b"").hexdigest()


def _patches(libraries: tuple[str, ...]) -> Iterator[tuple[str, object]]:
    """The user's functions in the libraries' modules, and in transformers' registries there."""
    for home, module in sorted(sys.modules.copy().items()):
        if home.partition(".")[0] not in libraries:
            continue
        for name, value in list(getattr(module, "__dict__", {}).items()):
            members = value.items() if name.endswith("ATTENTION_FUNCTIONS") else [(name, value)]
            for key, each in members:
                function = each.func if type(each) is partial else each
                if type(function) is FunctionType and _is_a_users_function(function):
                    yield key, each
