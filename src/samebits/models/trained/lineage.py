"""What a run inherits along with its weights: the tokenizer and the context length.

A run records both in its sources when it begins, and hands them on to its forks and to the runs
that start from its weights. Every tool reads them there, so none needs the earlier run.
"""

import os
import warnings
from collections.abc import Sequence
from contextlib import suppress
from pathlib import Path

from msgspec.structs import replace

from samebits.compat import vocabulary
from samebits.config import Table
from samebits.data import hub, tokenizer_of
from samebits.data.bucket import exists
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
from samebits.data.text.tokenizer_hashes import own_tokenizer, tokenizer_hashes
from samebits.errors import Refused, SamebitsError, Unavailable, unless_absent
from samebits.graph.graph import Graph
from samebits.interop.hf.folder import CONFIG, PROVENANCE, is_byte_tokenizer
from samebits.interop.hf.settings import positions_in, text_settings, with_positions
from samebits.sources import Sources
from samebits.userfiles import address

MIXING = ("attention", "causal_conv", "delta_rule")  # the operations that look across positions
_GENERATION_FILE = "generation_config.json"
_ENDS = "end_tokens"  # in that record, by their text, since another tokenizer may have other ids


def of_sources(sources: Sources) -> Sources:
    """What a run, or a published model, with these sources hands on."""
    keys = Sources(generation=sources.generation, token_mark=sources.token_mark)
    if named := own_tokenizer(sources):
        tokenizer = named._replace(source=os.fspath(named.source))._asdict()
        keys = replace(keys, tokenizer=tokenizer, tokenizer_hashes=sources.tokenizer_hashes)
    with suppress(Refused):  # A run from before 0.6.0 has no record, and its base may be gone.
        try:
            keys = replace(keys, context_length=inherited_length(sources))
        except Unavailable as error:
            warnings.warn(f"The base model's context length is left out. {error}", stacklevel=2)
    return keys


def of_run(sources: Sources, graph: Graph) -> Sources:
    keys = of_sources(sources)
    return replace(keys, context_length=max(keys.context_length, longest_row(graph)))


def of_published(model: Table) -> Sources:
    """What the `pretrained` model of a `[model]` table hands on."""
    return of_sources(Sources(model=model, token_mark=exported_mark(model)))


def exported_mark(model: Table) -> str | None:
    """The mark of the token files behind that model, if it is an export in a folder or a bucket."""
    name = model.get("pretrained")
    if name and hub.is_local(name, model.get("revision")):
        with suppress(Refused):  # A run that has begun has its record, and its base may be gone.
            return _mark_in(hub.fetch(name, [CONFIG, PROVENANCE]))
    return None


def _mark_in(folder: Path) -> str | None:
    keys = hub.read_json(folder / PROVENANCE) if exists(folder / PROVENANCE) else {}
    return mark if isinstance(mark := keys.get("token_mark"), str) else None


def of_folder(folder: Path, name: str) -> Sources:
    """What a folder of weights, such as an export, hands on. All hosts find it by its `name`."""
    keys = Sources(token_mark=_mark_in(folder if folder.is_dir() else folder.parent))
    if folder.is_dir() and exists(find_tokenizer(folder)):
        keys = of_sources(Sources(data={"tokenizer": address(name) or str(folder)}))
    if exists(folder / CONFIG):
        return replace(keys, context_length=positions_in(hub.read_json(folder / CONFIG)))
    if exists(folder / PROVENANCE):
        length = hub.read_json(folder / PROVENANCE).get("context_length")
        return replace(keys, context_length=length if type(length) is int else 0)
    return keys


def inherited(sources: Sources, *handed_on: Sources) -> Sources:
    """What to add to a new run's `sources`. Its nearest ancestor comes first."""
    every = sources, *handed_on
    keys = Sources(
        weights_digest=handed_on[0].weights_digest,
        context_length=max(each.context_length for each in every),
        generation=next((each.generation for each in every if each.generation), {}),
        token_mark=next((each.token_mark for each in every if each.token_mark), None),
    )
    nearest = with_the_tokenizer(handed_on)
    if not nearest or tokenizer_of(Sources(data=sources.data)):
        return keys
    if TokenizerName(**nearest.tokenizer) == own_tokenizer(sources):
        return keys
    hashes = sources.tokenizer_hashes | nearest.tokenizer_hashes
    return replace(keys, tokenizer=nearest.tokenizer, tokenizer_hashes=hashes)


def base_generation(origin: Table, is_new: bool = False) -> Table:
    """How a published model generates, since another tokenizer may not say.

    A run that has begun needs no hub, and has its record. So only a new one waits for the hub.
    """
    if not (base := tokenizer_of(Sources(model=origin))):
        return {}
    try:
        with unless_absent():
            folder = hub.fetch(base.source, [_GENERATION_FILE, "tokenizer.json"], base.revision)
            require_inside(folder, [folder / _GENERATION_FILE])
            keys = hub.read_json(folder / _GENERATION_FILE)
            if not exists(folder / "tokenizer.json"):
                return {}
            ids, added = as_list(keys.get("eos_token_id")), _added_tokens(load_tokenizer(*base))
            options = {key: value for key, value in keys.items() if not key.endswith("_token_id")}
            return options | {_ENDS: [text for text in added if added[text] in ids]}
    except Unavailable:
        if hub.is_local(base.source, base.revision) or (is_new and not hub.is_offline()):
            raise
    return {}


def for_a_new_run(sources: Sources) -> Sources:
    """What a failure to read may have kept out of `sources`, which would then lack it for good."""
    generation = sources.generation or base_generation(sources.model, is_new=True)
    hashes = tokenizer_hashes(sources, is_new=True) | sources.tokenizer_hashes
    return Sources(generation=generation, tokenizer_hashes=hashes)


def lacking_generation(sources: Sources, tokenizer: object) -> Table:
    """The base model's settings, for a tokenizer that was saved without any."""
    if not isinstance(tokenizer, PublishedTokenizer) or _GENERATION_FILE in tokenizer.settings:
        return {}
    keys, added = dict(sources.generation), _added_tokens(tokenizer)
    ends = [added[text] for text in keys.pop(_ENDS, ()) if text in added]
    return keys | ({"eos_token_id": ends} if ends else {})


def _added_tokens(tokenizer: object) -> dict[str, int]:
    if not isinstance(tokenizer, PublishedTokenizer):
        return {}
    return {x.content: id for id, x in sorted(tokenizer.backend.get_added_tokens_decoder().items())}


def require_no_other_tokens(sources: Sources, handed_on: Sources) -> None:
    """Refuses text that names no tokenizer, and so would be bytes, if the weights have another."""
    theirs = handed_on.tokenizer.get("source", BYTES)
    has_only_a_mark = not handed_on.tokenizer and handed_on.token_mark not in (None, BYTES)
    if has_only_a_mark and tokenizes(sources.data) and "tokenizer" not in sources.data:
        raise Refused(
            "The weights were trained on another tokenizer's files, and by default text is read as "
            f'bytes. Set data.tokenizer to the one that made them, or "{BYTES}" if you mean that.'
        )
    for table in (sources.data, *sources.held_out_tables.values()):
        if tokenizes(table) and "tokenizer" not in table and not is_byte_tokenizer(theirs):
            raise Refused(
                f"The weights were trained with the tokenizer of {theirs}, and by default text is "
                f'read as bytes. Set data.tokenizer = "{theirs}", or "{BYTES}" if you mean that.'
            )


def require_the_runs_tokenizer(sources: Sources, recorded: Sequence[Sources]) -> None:
    """Refuses a restart on token files with a tokenizer that the run never had, and ignores."""
    table = sources.data
    if "tokenizer" not in table or tokenizes(table) or not recorded[0].data:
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


def _was_there(named: TokenizerName, recorded: Sequence[Sources]) -> bool:
    """False for a published model that came without a tokenizer."""
    if named.source != recorded[0].model.get("pretrained"):
        return True
    was_hashed = any(named.source in each.tokenizer_hashes for each in recorded)
    path = find_tokenizer(named.source, named.revision)
    return was_hashed or path.exists() or not path.with_name(CONFIG).exists()


def with_the_tokenizer(handed_on: Sequence[Sources]) -> Sources | None:
    """The nearest ancestor that has a tokenizer, or an earlier one that it has copied it from.

    So a run that starts from an export doesn't need that folder for its base model's tokenizer.
    """
    found = [each for each in handed_on if each.tokenizer]
    for earlier in found[:0:-1]:
        nearest, other = (TokenizerName(**each.tokenizer) for each in (found[0], earlier))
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


def inherited_length(sources: Sources) -> int:
    """The context length of the model that a run began as, or 0 if it has none."""
    text = text_settings(sources.transformers)
    stated = positions_in(with_positions(text, sources.context_length))
    if length := stated or sources.context_length:
        return int(length)
    folder = published_folder(sources.adapter_base or sources.model)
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
