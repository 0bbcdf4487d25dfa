"""A folder's tokenizer can be replaced after a run began. A commit on the hub can't."""

from contextlib import suppress

import msgspec

from samebits.config import Table
from samebits.data import built, hub
from samebits.data.table import tokenizer_of
from samebits.data.tokenizer import BYTES, TokenizerName, find_tokenizer, settings_beside
from samebits.errors import Refused
from samebits.userfiles import opened


class TokenizerChanged(Refused):
    """A tokenizer's files are not those that a run began with."""


def tokenizer_hashes(sources: Table) -> dict[str, str]:
    """The hash of the tokenizer on disk that `sources` name, by its path, for a run to record."""
    named = tokenizer_of(sources)
    with suppress(Refused):  # Training on token files doesn't need it.
        if named and not named.kept and (found := _hash(named)):
            return {str(named.source): found}
    return {}


def unchanged_tokenizer(sources: Table) -> TokenizerName | None:
    """The tokenizer of a run with these sources, if they name one."""
    if (named := tokenizer_of(sources)) is None:
        return None
    recorded = sources.get("tokenizer_hashes", {}).get(named.source)
    if named.kept:
        recorded = msgspec.json.decode(named.kept, type=built.Built).files
    if recorded and _hash(named) not in (recorded, None):
        raise TokenizerChanged(
            f"The tokenizer in {named.source} has changed since the run began. Restore it, or pass "
            "--tokenizer with a folder whose tokens you know to be the run's."
        )
    return named


def _hash(named: TokenizerName) -> str | None:
    if named.source == BYTES or not hub.is_local(named.source, named.revision):
        return None
    path = find_tokenizer(named.source)
    if not path.exists():
        return None
    with opened(path) as file:
        return built.hash_of(file.read(), settings_beside(path))
