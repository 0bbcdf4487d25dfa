"""What the hosts of one job must have in common besides the spec, and how two of them differ."""

from collections.abc import Collection, Iterator, Mapping
from typing import Any

import msgspec
from blake3 import blake3

from samebits import config
from samebits.cluster.protocol.messages import Envelope, Terms
from samebits.compat.old_settings import predates_settings
from samebits.config import Settings
from samebits.store.log.entries import RunState
from samebits.store.log.parts import Checkpoint

# Raise this in each release, so that its hosts know an older one's job. A change to the fields of a
# message between agents makes a new `PROTOCOL` by itself, but not a newer one.
VERSION = 14
# A host uses this before it has met any other, so it can't take the job's value.
TIMEOUT = "cluster.timeout"
_HASHED = " (fingerprint)"  # ends the name of a fact whose value would tell a reader nothing


def _shape(info: Any) -> object:
    """The names and tags in a type, which are what goes on the wire."""
    if isinstance(info, msgspec.inspect.StructType):
        return info.tag, [(field.encode_name, _shape(field.type)) for field in info.fields]
    parts = [*getattr(info, "types", ()), *getattr(info, "item_types", ())]
    parts += [getattr(info, name) for name in ("item_type", "value_type") if hasattr(info, name)]
    return [_shape(part) for part in parts]


def short_hash(value: object) -> str:
    return blake3(msgspec.json.encode(value)).hexdigest(6)


PROTOCOL = f"{VERSION}-{short_hash(_shape(msgspec.inspect.type_info(Envelope)))}"


def is_older(protocol: str, ours: str) -> bool:
    theirs, own = (each.partition("-")[0] for each in (protocol, ours))
    return theirs.isdecimal() and own.isdecimal() and int(theirs) < int(own)


def flatten(settings: Settings) -> dict[str, Any]:
    """Every setting by its dotted key."""
    return config.dotted(msgspec.to_builtins(settings))


def not_default(settings: Settings) -> dict[str, Any]:
    defaults = flatten(Settings())
    return {key: value for key, value in flatten(settings).items() if value != defaults[key]}


def with_given(settings: Settings, given: Mapping[str, Any]) -> Settings:
    return config.convert(config.override(msgspec.to_builtins(settings), given), Settings)


def amended_settings(state: RunState, checkpoint: Checkpoint | None) -> dict[str, Any]:
    """The amended settings for a generation from `checkpoint`, which scores a redo as before."""
    due = state.amendments_through(checkpoint.step if checkpoint else 0)
    then = due[-1].settings if due else {}
    scoring = {key: value for key, value in then.items() if key.startswith("eval.")}
    others = {key: value for key, value in state.settings.items() if not key.startswith("eval.")}
    return others | scoring


def amended_among(state: RunState, given: Mapping[str, Any]) -> set[str]:
    """The keys for which a host has `given` an amendment's value, as with an updated config."""
    amended = (pair for each in state.amendments for pair in each.settings.items())
    return {key for key, value in amended if key in given and given[key] == value}


def unamended_values(state: RunState, given: Mapping[str, Any]) -> dict[str, Any]:
    """The last generation's own value of each key for which hosts have `given` an amended one.

    That one must not outlast its amendment, or score earlier steps that are redone.
    """
    current = state.current
    if not state.amendments or current is None or predates_settings(current):
        return {}
    defaults = flatten(Settings())
    last = defaults | current.settings
    copied = sorted(amended_among(state, defaults | dict(given)))
    redone = [key for key in copied if key.startswith("eval.") and state.saved < state.step]
    return {key: last[key] for key in copied if key in state.settings or key in redone}


def conflicts(
    job: Terms, host: Terms, running: bool, amended: Collection[str] = ()
) -> Iterator[str]:
    """A line such as `layout.tp: 2 against 4` for each reason why `host` can't be part of `job`.

    A setting that only one side gave is no conflict at the start, where it becomes the job's. A
    `running` job has a value for every setting, and no joiner may change it. What hosts give for
    an `amended` setting counts for nothing.
    """
    if job.protocol != host.protocol:
        yield f"samebits protocol: {job.protocol} against {host.protocol}"
        return
    for key in sorted(job.facts.keys() | host.facts.keys()):
        ours, theirs = job.facts.get(key), host.facts.get(key)
        if ours != theirs and key.endswith(_HASHED):
            sides = " against ".join("some" if each else "none" for each in (ours, theirs))
            yield f"{key.removesuffix(_HASHED)}: {'other contents' if ours and theirs else sides}"
        elif ours != theirs:
            yield f"{key}: {_show(ours)} against {_show(theirs)}"
    fixed = (flatten(Settings()) if running else {}) | job.given
    for key, value in sorted(host.given.items()):
        if key not in amended and key not in host.facts and fixed.get(key, value) != value:
            yield f"{key}: {_show(fixed[key])} against {_show(value)}"


def refusal(job: str, host: str, lines: list[str]) -> str:
    """The message for a host that is refused alone."""
    return (
        f"Host {host} can't join the job of host {job} (the job's values come first):"
        f" {'; '.join(lines)}. Give it the same samebits release, settings and data as the others."
        " To change a setting, use samebits amend. For the rest, stop every host, and then start"
        " them all again."
    )


def _show(value: object) -> str:
    return "none" if value is None else str(value)
