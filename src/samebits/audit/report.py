"""A run's report: one HTML page, and the same facts as JSON."""

import re
from collections.abc import Sequence
from os import PathLike, fspath

import msgspec

from samebits.audit.facts import Report, gather
from samebits.audit.page import render
from samebits.audit.receipts import Replay, read_receipt
from samebits.audit.signatures import signers_in
from samebits.audit.status import Run
from samebits.data.bucket import File, opened
from samebits.data.outputs import destination, whole_output
from samebits.errors import Refused
from samebits.text import printable

_PAGE_MARK = re.compile(rb"<!doctype html>\n<html .*? \xc2\xb7 samebits</title>", re.DOTALL)
_JSON_MARK = re.compile(rb'\{"url":".*?","written":[\d.]+,"store_format":')


def report(
    run: Run,
    out: str | PathLike[str] | None = None,
    *,
    head: str | None = None,
    receipts: Sequence[Replay | str | PathLike[str]] = (),
    signers: str | PathLike[str] | None = None,
    overwrite: bool = False,
    checkpoints: bool = False,
    parents: Sequence[Run] = (),
) -> Report:
    """Verifies a run's log and returns its facts. The page goes to `out`, and the JSON beside it.

    They replace an earlier report, but any other file only with `overwrite`. `receipts` are
    results of `replay`, or files that `replay --json` printed. With `checkpoints`, it also reads
    every byte of them, as `verify` does. `parents` are as there. `signers` is a file of public
    keys, one of which must have signed each receipt.
    """
    page = None if out is None else destination(out)
    if page and page.suffix not in (".html", ".htm"):
        raise Refused(f"The report's name must end in .html, unlike {page}.")
    if page and not overwrite:
        _require_replaceable(page, _PAGE_MARK)
        _require_replaceable(page.with_suffix(".json"), _JSON_MARK)
    if isinstance(receipts, str | PathLike | Replay):
        raise Refused("`receipts` is a list. Put a single one in brackets.")
    if signers is not None and not receipts:
        raise Refused("--signers checks receipts, and none was given.")
    trusted, named = None if signers is None else signers_in(signers), []
    for number, each in enumerate(receipts, 1):
        name = f"receipt {number}" if isinstance(each, Replay) else printable(fspath(each))
        receipt = read_receipt(name, each)
        if trusted is not None and receipt.signer not in trusted:
            raise Refused(f"{name} is not signed by a key in {signers}.")
        named.append((name, receipt))
    facts = gather(run, head, named, checkpoints, parents)
    if page:
        with whole_output(page) as output:
            output.open(page).write(render(facts).encode())
            output.open(page.with_suffix(".json")).write(msgspec.json.encode(facts) + b"\n")
    return facts


def _require_replaceable(path: File, mark: re.Pattern[bytes]) -> None:
    if not path.is_file():
        return
    with opened(path) as file:
        start = file.read(1 << 16)
    if start and not mark.match(start):
        raise Refused(
            f"The report would replace {path}, which is not an earlier report. "
            "Choose another name with --out, or pass --overwrite."
        )
