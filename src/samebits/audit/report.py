"""A run's report: one HTML page, and the same facts as JSON."""

from os import PathLike

import msgspec

from samebits.audit.facts import Report, gather
from samebits.audit.page import render
from samebits.audit.status import Run
from samebits.errors import Refused
from samebits.userfiles import expanded, written


def report(run: Run, out: str | PathLike[str] | None = None, *, head: str | None = None) -> Report:
    """Verifies a run and returns its facts. The page goes to `out`, and the JSON beside it."""
    page = None if out is None else expanded(out)
    if page and page.suffix not in (".html", ".htm"):
        raise Refused(f"The report's name must end in .html, unlike {page}.")
    facts = gather(run, head)
    if page:
        with written(page) as file:
            file.write(render(facts).encode())
        with written(page.with_suffix(".json")) as file:
            file.write(msgspec.json.encode(facts) + b"\n")
    return facts
