"""Turns the sources that earlier releases recorded into today's."""

from samebits.config import Table, dotted, override
from samebits.data.text.tokenizer import BYTES
from samebits.models.arrays import kept_in_the_run
from samebits.sources import Sources


def bring_up_to_date(sources: Sources, of_a_fork: bool) -> None:
    """Changes the tables of sources that were just decoded."""
    data, model = sources.data, sources.model
    if data.get("tokenizer", BYTES) != BYTES:
        data.setdefault("tokenizer_rules", 1)  # They were first recorded when there were two.
    if isinstance(data.get("sources"), dict):
        _mend_dotted_names(data["sources"])
    if "pretrained" not in model or kept_in_the_run(sources):
        return
    if not sources.edition or of_a_fork:
        # In release 0.1.0 a replaced layer took the published values, and a fork inherits them.
        model.setdefault("fresh", [])
    if not sources.edition:
        # Such a run compared only the start of a tied output layer, and began without the rest.
        model["ignore"] = [*model.get("ignore", ()), "lm_head.weight"]


def _mend_dotted_names(tables: Table) -> None:
    """Release 0.3.0 recorded an amended weight of the source `a.b` under `b` in a source `a`."""
    split: Table = {}
    for name, own in list(tables.items()):
        inner = [key for key in own if isinstance(own[key], dict)] if isinstance(own, dict) else []
        split |= dotted({f"{name}.{key}": own.pop(key) for key in inner})
        if inner and not own:
            del tables[name]
    override(tables, split)
