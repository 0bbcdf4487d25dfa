"""The keys of each kind of `[data]` table."""

from collections.abc import Mapping
from typing import Any, Literal

from samebits.config import Count, Section, Seed, Table, Whole, convert
from samebits.data import hub
from samebits.data.text.tokenizer import BYTES, RULES, Rules, TokenizerName
from samebits.errors import Refused

TokenType = Literal["uint8", "uint16", "uint32", "int16", "int32", "int64"]
Patterns = str | tuple[str, ...]


class TokenizerKeys(Section, frozen=True, kw_only=True):
    """The keys that pin a table's tokenizer.

    `commits` has the hub's commit for each NAME@REVISION. A run records it at its start.
    """

    tokenizer_revision: str | None = None
    tokenizer_rules: Rules = RULES
    tokenizer_built: str | None = None
    tokenizer_starts: bool = False
    commits: dict[str, str] = {}  # noqa: RUF012

    def named(self, tokenizer: str) -> TokenizerName:
        revision = hub.pinned(tokenizer, self.tokenizer_revision, self.commits)
        return TokenizerName(tokenizer, revision, self.tokenizer_rules, self.tokenizer_built)


class PydocTable(TokenizerKeys, frozen=True):
    kind: str
    seq: Count
    held_out: Whole = 0
    tokenizer: str = BYTES


class ZipfTable(Section, frozen=True):
    kind: str
    seq: Count
    seed: Seed = 0
    held_out: Whole = 0


class TextTable(TokenizerKeys, frozen=True):
    kind: str
    seq: Count
    files: Patterns
    field: str | None = None
    held_out: Whole | Patterns = 0
    tokenizer: str = BYTES
    documents: bool | Whole = False
    allow_overlap: bool = False


class TokensTable(TokenizerKeys, frozen=True):
    kind: str
    seq: Count
    files: Patterns
    dtype: TokenType | None = None
    mask: Patterns | None = None
    held_out: Whole | Patterns = 0
    held_out_mask: Patterns | None = None
    tokenizer: str | None = None
    documents: bool | Whole = False
    allow_overlap: bool = False


class MixtureTable(TokenizerKeys, frozen=True):
    """Each source is a table of another kind, with a `weight`. The other keys are for them all."""

    kind: str
    seq: Count
    sources: dict[str, Any]
    dtype: TokenType | None = None
    documents: bool | Whole = False
    held_out: Whole | Patterns = 0
    held_out_mask: Patterns | None = None
    tokenizer: str | None = None
    allow_overlap: bool = False


DataTable = PydocTable | ZipfTable | TextTable | TokensTable | MixtureTable
KINDS: Mapping[str, type[DataTable]] = {
    "tokens": TokensTable,
    "text": TextTable,
    "pydoc": PydocTable,
    "zipf": ZipfTable,
    "mixture": MixtureTable,
}


def typed_table(table: Table) -> DataTable:
    implied = "mixture" if "sources" in table else "tokens" if "files" in table else None
    kind = table.get("kind", implied)
    if kind == "mixture" and "files" in table:
        raise Refused(
            "[data] has both files and sources. For a config with sources, set "
            "data.sources.NAME.files. For one without, set data.files, even if an amendment has "
            "made its run a mixture since."
        )
    if not isinstance(kind, str) or kind not in KINDS:
        given = "The config needs data.kind" if kind is None else f"data.kind can't be {kind!r}"
        raise Refused(f"{given}. The kinds are {', '.join(KINDS)}.")
    return convert(table | {"kind": kind}, KINDS[kind], "data")
