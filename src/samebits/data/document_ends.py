"""How a run's rows are cut into documents: at a token, or (True) at boundaries beside the files."""

from samebits.data.dataset import Dataset, Rows
from samebits.data.mixture import Mixture
from samebits.data.tokens import Tokens
from samebits.sources import Sources

Ends = list[bool | int]


def document_ends(dataset: Dataset) -> Ends:
    """One for each set of packed token files in it, for a script's run to record."""
    if isinstance(dataset, Mixture):
        return [end for source in dataset.sources.values() for end in document_ends(source)]
    if isinstance(dataset, Rows):
        return document_ends(dataset.whole)
    if isinstance(dataset, Tokens) and "documents" in dataset.fields:
        return [True if dataset.end is None else dataset.end]
    return []


def recorded_ends(sources: Sources) -> Ends:
    """The different ones of a run with these sources. Release 0.3.0 recorded none for a script."""
    table = sources.data
    common = table.get("documents", False)
    ends = [own.get("documents", common) for own in table.get("sources", {}).values() or [table]]
    ends = ends if table else sources.documents
    return list({repr(end): end for end in ends if end is not False}.values())
