"""What a run inherits along with its weights: the tokenizer and the context length.

A run records both in its sources when it begins, and hands them on to its forks and to the runs
that start from its weights. Every tool reads them there, so none needs the earlier run.
"""

import os
import warnings
from collections.abc import Sequence
from contextlib import suppress
from pathlib import Path

from samebits.compat import vocabulary
from samebits.config import Table
from samebits.data import hub, tokenizer_of
from samebits.data.links import require_inside
from samebits.data.table import tokenizes
from samebits.data.text.tokenizer import (
    BYTES,
    PublishedTokenizer,
    TokenizerName,
    as_list,
    find_tokenizer,
    load_tokenizer,
)
from samebits.data.text.tokenizer_hashes import own_tokenizer
from samebits.errors import Refused, SamebitsError, Unavailable
from samebits.graph.graph import Graph
from samebits.interop.hf.folder import CONFIG, PROVENANCE, is_byte_tokenizer
from samebits.interop.hf.settings import positions_in, text_settings, with_positions
from samebits.store.evidence.ancestors import WEIGHTS_DIGEST
from samebits.userfiles import address

TOKENIZER = "tokenizer"  # in the sources: the fields of a `TokenizerName`
CONTEXT = "context_length"  # in the sources: the longest of the models that the run descends from
GENERATION = "generation"  # in the sources: the base model's `generation_config.json`
MIXING = ("attention", "causal_conv", "delta_rule")  # the operations that look across positions
_GENERATION_FILE = "generation_config.json"
_ENDS = "end_tokens"  # in that record, by their text, since another tokenizer may have other ids
_HASHES = "tokenizer_hashes"


def of_sources(sources: Table) -> Table:
    """What a run, or a published model, with these sources hands on."""
    keys: Table = {}
    if named := own_tokenizer(sources):
        keys[TOKENIZER] = named._replace(source=os.fspath(named.source))._asdict()
        keys[_HASHES] = sources.get(_HASHES, {})
    with suppress(Refused):  # A run from before 0.6.0 has no record, and its base may be gone.
        try:
            keys[CONTEXT] = inherited_length(sources)
        except Unavailable as error:
            warnings.warn(f"The base model's context length is left out. {error}", stacklevel=2)
    if GENERATION in sources:
        keys[GENERATION] = sources[GENERATION]
    return keys


def of_run(sources: Table, graph: Graph) -> Table:
    keys = of_sources(sources)
    return keys | {CONTEXT: max(keys.get(CONTEXT, 0), longest_row(graph))}


def of_folder(folder: Path, name: str) -> Table:
    """What a folder of weights, such as an export, hands on. All hosts find it by its `name`."""
    keys: Table = {}
    if folder.is_dir() and find_tokenizer(folder).exists():
        keys = of_sources({"data": {"tokenizer": address(name) or str(folder)}})
    if (folder / CONFIG).exists():
        keys[CONTEXT] = positions_in(hub.read_json(folder / CONFIG))
    elif (folder / PROVENANCE).exists():
        length = hub.read_json(folder / PROVENANCE).get(CONTEXT)
        keys[CONTEXT] = length if type(length) is int else 0
    return keys


def inherited(sources: Table, *handed_on: Table) -> Table:
    """The keys to add to a new run's `sources`. Its nearest ancestor comes first."""
    keys: Table = {}
    if handed_on and WEIGHTS_DIGEST in handed_on[0]:
        keys[WEIGHTS_DIGEST] = handed_on[0][WEIGHTS_DIGEST]
    if length := max(each.get(CONTEXT, 0) for each in (sources, *handed_on)):
        keys[CONTEXT] = length
    if found := [each[GENERATION] for each in (sources, *handed_on) if GENERATION in each]:
        keys[GENERATION] = found[0]
    nearest = with_the_tokenizer(handed_on)
    if not nearest or tokenizer_of({"data": sources.get("data", {})}):
        return keys
    if TokenizerName(**nearest[TOKENIZER]) != own_tokenizer(sources):
        keys[TOKENIZER] = nearest[TOKENIZER]
        if hashes := sources.get(_HASHES, {}) | nearest[_HASHES]:
            keys[_HASHES] = hashes
    return keys


def base_generation(origin: Table) -> Table:
    """The key for how a published model generates, since another tokenizer may not say."""
    if not (base := tokenizer_of({"model": origin})):
        return {}
    with suppress(SamebitsError):
        folder = hub.fetch(base.source, [_GENERATION_FILE], base.revision)
        require_inside(folder, [folder / _GENERATION_FILE])
        keys = hub.read_json(folder / _GENERATION_FILE)
        ids, added = as_list(keys.get("eos_token_id")), _added_tokens(load_tokenizer(*base))
        options = {key: value for key, value in keys.items() if not key.endswith("_token_id")}
        return {GENERATION: options | {_ENDS: [text for text in added if added[text] in ids]}}
    return {}


def lacking_generation(sources: Table, tokenizer: object) -> Table:
    """The base model's settings, for a tokenizer that was saved without any."""
    if not isinstance(tokenizer, PublishedTokenizer) or _GENERATION_FILE in tokenizer.settings:
        return {}
    keys, added = dict(sources.get(GENERATION, {})), _added_tokens(tokenizer)
    ends = [added[text] for text in keys.pop(_ENDS, ()) if text in added]
    return keys | ({"eos_token_id": ends} if ends else {})


def _added_tokens(tokenizer: object) -> dict[str, int]:
    if not isinstance(tokenizer, PublishedTokenizer):
        return {}
    return {x.content: id for id, x in sorted(tokenizer.backend.get_added_tokens_decoder().items())}


def require_no_other_tokens(sources: Table, handed_on: Table) -> None:
    """Refuses text that names no tokenizer, and so would be bytes, if the weights have another."""
    theirs = handed_on.get(TOKENIZER, {}).get("source", BYTES)
    for table in (sources.get("data", {}), *sources.get("held_out_tables", {}).values()):
        if tokenizes(table) and "tokenizer" not in table and not is_byte_tokenizer(theirs):
            raise Refused(
                f"The weights were trained with the tokenizer of {theirs}, and by default text is "
                f'read as bytes. Set data.tokenizer = "{theirs}", or "{BYTES}" if you mean that.'
            )


def require_the_runs_tokenizer(sources: Table, recorded: Sequence[Table]) -> None:
    """Refuses a restart on token files with a tokenizer that the run never had, and ignores."""
    table = sources.get("data", {})
    if "tokenizer" not in table or tokenizes(table) or "data" not in recorded[0]:
        return
    named, known = tokenizer_of(sources), [x for x in map(tokenizer_of, recorded) if x]
    if named is None or any(named.source == each.source for each in known):
        return
    try:
        known = [x for x in known if _was_there(x, recorded)]
        if _behaviour(named) in (_behaviour(x._replace(rules=named.rules)) for x in known):
            return
    except SamebitsError:  # It may have moved.
        return
    raise Refused(
        f"The run has never had the tokenizer of {named.source}. To change to it, first run "
        f"`samebits amend RUN --set data.tokenizer={named.source}`."
    )


def _was_there(named: TokenizerName, recorded: Sequence[Table]) -> bool:
    """False for a published model that came without a tokenizer."""
    if named.source != recorded[0].get("model", {}).get("pretrained"):
        return True
    was_hashed = any(named.source in each.get(_HASHES, {}) for each in recorded)
    path = find_tokenizer(named.source, named.revision)
    return was_hashed or path.exists() or not path.with_name(CONFIG).exists()


def with_the_tokenizer(handed_on: Sequence[Table]) -> Table | None:
    """The nearest ancestor that has a tokenizer, or an earlier one that it has copied it from.

    So a run that starts from an export doesn't need that folder for its base model's tokenizer.
    """
    found = [each for each in handed_on if TOKENIZER in each]
    for earlier in found[:0:-1]:
        nearest, other = (TokenizerName(**each[TOKENIZER]) for each in (found[0], earlier))
        with suppress(SamebitsError):  # One that can't be read isn't known to be the same.
            if nearest.source != other.source and _behaviour(nearest) == _behaviour(other):
                return earlier
    return next(iter(found), None)


def _behaviour(named: TokenizerName) -> object:
    """All that decides the tokens for texts, chats and padding, and where an answer ends."""
    if not isinstance(own := load_tokenizer(*named), PublishedTokenizer):
        return BYTES
    templates = None
    with suppress(Refused):
        templates = own.chat_template().templates
    padding = own.id_of(own.keys.get("pad_token")), own.keys.get("padding_side", "right")
    special = own.start, own.end, own.stops, padding
    return named.rules, vocabulary.behaviour(own.backend), special, templates


def inherited_length(sources: Table) -> int:
    """The context length of the model that a run began as, or 0 if it has none."""
    text = text_settings(sources.get("transformers", {}))
    stated = positions_in(with_positions(text, sources.get(CONTEXT, 0)))
    if length := stated or sources.get(CONTEXT):
        return int(length)
    folder = published_folder(sources.get("adapter_base") or sources.get("model", {}))
    return positions_in(hub.read_json(folder / CONFIG)) if folder else 0


def longest_row(graph: Graph) -> int:
    """The most tokens that the layers of a graph look across, or 0 if none does."""
    mixing = (x for x in graph.nodes if x.op in MIXING)
    return max((graph.types[node.inputs[0]].shape[1] for node in mixing), default=0)


def published_folder(model: Table, files: Sequence[str] = ()) -> Path | None:
    """The folder of the `pretrained` model of a recorded `[model]` table, if it has one."""
    if not (name := model.get("pretrained")):
        return None
    revision = hub.pinned(name, model.get("revision"), model.get("commits", {}))
    return hub.fetch(name, [CONFIG, *files], revision)
