"""A run's report: one HTML page, and the same facts as JSON."""

from os import PathLike
from pathlib import Path

import msgspec

from samebits.audit.facts import Report, gather
from samebits.audit.page import render
from samebits.audit.status import Run
from samebits.errors import Refused


def report(run: Run, out: str | PathLike[str] | None = None, *, head: str | None = None) -> Report:
    """Verifies a run and returns its facts. The page goes to `out`, and the JSON beside it."""
    page = None if out is None else Path(out)
    if page and page.suffix not in (".html", ".htm"):
        raise Refused(f"The report's name must end in .html, unlike {page}.")
    facts = gather(run, head)
    if page:
        try:
            page.parent.mkdir(parents=True, exist_ok=True)
            page.write_text(render(facts), "utf-8")
            page.with_suffix(".json").write_bytes(msgspec.json.encode(facts) + b"\n")
        except OSError as error:
            raise Refused(f"Can't write {error.filename or page}: {error.strerror}.") from None
    return facts
