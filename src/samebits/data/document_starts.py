"""Some tokenizers write one token both before and after each text. Only the second ends it."""

from typing import Any

import numpy as np
from numpy.typing import NDArray

from samebits.config import Table
from samebits.sources import Sources

KEY = "tokenizer_starts"  # of a `[data]` table. Release 0.3.0 cut after every such token.
HEAD = 1 << 18  # tokens that show which kind of data it is


def has_start_tokens(head: NDArray[Any], end: int) -> bool:
    """Whether most texts are parted by an `end` token and a start, and not by padding alone."""
    texts = np.flatnonzero(head != end)
    gaps = np.diff(texts) - 1
    gaps = gaps[gaps > 0]
    opens = bool(len(texts) and texts[0] > 0)
    if not len(gaps):
        return opens and bool(head[-1] == end)
    return 2 * int(np.count_nonzero(gaps >= 2 if opens else gaps == 2)) > len(gaps)


def starts_in(rows: NDArray[Any], end: int) -> NDArray[np.bool_]:
    """The start tokens among all but each row's last. A first one counts whatever came before."""
    ends = rows == end
    starts: NDArray[np.bool_] = ends[:, :-1] & ~ends[:, 1:]
    starts[:, 1:] &= ends[:, :-2]
    return starts


def cuts_at_a_token(table: Table) -> bool:
    tables = [table, *table.get("sources", {}).values()]
    return any(not isinstance(own.get("documents", False), bool) for own in tables)


def has_the_earlier_rule(sources: Sources) -> bool:
    """Whether a run with these `sources` cuts after every such token, if it cuts at any."""
    if table := sources.data:
        return cuts_at_a_token(table) and not table.get(KEY)
    return bool(sources) and sources.callers_rows != []


def with_start_tokens(table: Table, sources: Sources) -> Table:
    """A resolved `table` with the rule of the run that has these `sources`, or of a new run."""
    if KEY in table or not cuts_at_a_token(table) or has_the_earlier_rule(sources):
        return table
    return table | {KEY: True}
