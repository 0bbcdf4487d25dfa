"""Checks that the token which `documents` names does end the documents of new data."""

from collections.abc import Iterable

from samebits.config import Table
from samebits.data import hub
from samebits.data.dataset import Dataset, Targets
from samebits.data.formats import documents_beside
from samebits.data.table import tokenizer_of
from samebits.data.text.tokenizer import (
    TokenizerName,
    as_list,
    find_tokenizer,
    settings_beside,
    tokenizer_if_there,
)
from samebits.data.tokens import InMemoryTokens, Tokens
from samebits.errors import Refused, unless_absent
from samebits.sources import Sources

_MOST_FILES = 16  # of a dataset, evenly spread, that are searched
_SEARCHED, _READ = 1 << 22, 1 << 14  # tokens of each, in all and at a time
_LONG = 1 << 16  # tokens: a shorter file may be a part of one document
# llm.c writes these before each text. GPT-2's is its end token too, and Llama 3's is not.
_LLMC_STARTS = {50256: False, 128000: True}


def require_end_tokens(datasets: Iterable[Dataset], sources: Sources) -> None:
    """`datasets` are whole ones of a job that has these `sources`."""
    cut = [
        (whole, _some_files(whole), whole.end)
        for whole in datasets
        if isinstance(whole, Tokens | InMemoryTokens) and whole.end is not None
    ]
    lacking = [[x for x in files if not _has(whole, x, end)] for whole, files, end in cut]
    found = {end for (_, files, end), own in zip(cut, lacking, strict=True) if own != files}
    for (whole, files, end), own in zip(cut, lacking, strict=True):
        if long := [each for each in own if each.stop > _LONG or end not in found]:
            raise _never_found(whole, long[0], end)
        if not whole.has_starts and _only_starts(whole, files, end, sources):
            raise Refused(
                f"Token {end} seems to start the texts in {files[0].file}, but documents = {end} "
                "ends a document after it, which would cut each start off from its text. "
                f"{_way_on(whole, files[0], f'tokens == {end}')}"
            )


def _some_files(whole: Tokens | InMemoryTokens) -> list[Targets]:
    files = whole.targets(0, len(whole) + 1)
    return [*files[: -1 : -(-len(files) // _MOST_FILES)], files[-1]]


def _never_found(whole: Tokens | InMemoryTokens, file: Targets, end: int) -> Refused:
    return Refused(
        f"documents = {end} has no effect on {file.file}, since that token is not among its "
        f"first {min(file.stop, _SEARCHED):,}. Name the token that ends its documents, or "
        f"leave the key out. {_way_on(whole, file, 'booleans')}"
    )


def _has(whole: Tokens | InMemoryTokens, file: Targets, token: int) -> bool:
    stop = min(file.stop, _SEARCHED)
    starts = range(0, stop, _READ)
    return any(token in whole.stretches([(file.file, at)], min(_READ, stop - at)) for at in starts)


def _only_starts(
    whole: Tokens | InMemoryTokens, files: list[Targets], token: int, sources: Sources
) -> bool:
    """By the files' own ends, or by the tokenizer, since a shard may be cut anywhere."""
    opens = whole.stretches([(each.file, 0) for each in files], 1)[:, 0] == token
    closes = whole.stretches([(each.file, each.stop - 1) for each in files], 1)[:, 0] == token
    if closes[-1]:
        return False
    starts, ends = _named_tokens(sources)
    if token in (*starts, *ends):
        return token not in ends
    return _LLMC_STARTS.get(token, bool(opens[0] or opens.mean() > 0.5))


def _named_tokens(sources: Sources) -> tuple[list[object], list[object]]:
    """The start tokens and the end tokens of a job's tokenizer, or else of its model's config."""
    if not (name := tokenizer_of(sources)):
        return [], []
    if tokenizer := tokenizer_if_there(name):
        return [*tokenizer.start], [tokenizer.end, *tokenizer.stops]
    if not hub.is_local(name.source, name.revision):
        return [], []
    settings = _settings_of(name).values()
    starts, ends = (
        [token for each in settings for token in as_list(each.get(key))]
        for key in ("bos_token_id", "eos_token_id")
    )
    return starts, ends


def _way_on(whole: Dataset, file: Targets, marks: str) -> str:
    if not isinstance(whole, Tokens):
        return "With documents = true, each text is a document."
    return (
        f"To say where documents begin, set documents = true, and beside each file save an array "
        f"that is true at their first tokens ({marks}), as {documents_beside(file.file).name}."
    )


def _settings_of(name: TokenizerName) -> dict[str, Table]:
    with unless_absent():
        return settings_beside(find_tokenizer(name.source, name.revision))
    return {}
