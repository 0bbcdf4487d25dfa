"""A causal language model on `inputs` and `targets` reads no `attention_mask` or `position_ids`.

That is right for rows that are padded at their end, out of the loss, and numbered from 0.
"""

from collections.abc import Iterable

import numpy as np

from samebits.arithmetic.floats import Array
from samebits.data.dataset import Batch, Dataset
from samebits.errors import Refused
from samebits.job.definition import Job
from samebits.job.masks import require_documents_read, require_mask_read

_SEARCHED, _AT_ONCE = 4096, 256  # rows, spread over the data


def is_padded_at_the_end(batch: Batch) -> bool:
    real = batch["attention_mask"] != 0
    if real.ndim == 2:
        return bool((real[:, :-1] >= real[:, 1:]).all())
    return bool(real.all()) or _is_causal(batch["attention_mask"])


def _is_causal(mask: Array) -> bool:
    """Whether it hides just the later keys: by a 0, a 1 or a large negative number."""
    if mask.ndim < 3 or mask.shape[-1] != mask.shape[-2]:
        return False
    seen = np.tri(mask.shape[-1], dtype=bool)
    forms = mask == seen, mask == ~seen, np.where(seen, mask == 0, mask <= -1e4)
    return any(each.all() for each in forms)


def counts_padding(batch: Batch) -> bool:
    """Whether the loss has targets where the `attention_mask` has padding."""
    padding, targets = batch["attention_mask"] == 0, batch.get("targets", batch.get("labels"))
    if targets is None or targets.shape != padding.shape:
        return False
    return bool((padding & (targets >= 0) & (batch.get("mask", 1) != 0)).any())


def _needs_no_mask(batch: Batch) -> bool:
    return is_padded_at_the_end(batch) and not counts_padding(batch)


def is_numbered_from_zero(batch: Batch, causal: bool = True) -> bool:
    """Whether `position_ids` count from 0 in each row, or in each of its documents.

    Padding may have any number. In a `causal` model, so may what follows the last counted target.
    """
    ids = batch["position_ids"]
    if ids.ndim != 2:
        return False
    plain = ids == (places := np.arange(ids.shape[-1]))
    if "documents" in batch:
        starts = np.where(np.diff(batch["documents"], prepend=0) != 0, places, 0)
        plain |= ids == places - np.maximum.accumulate(starts, axis=-1)
    if (real := batch.get("attention_mask")) is not None and real.shape == ids.shape:
        plain |= real == 0
    targets = batch.get("targets", batch.get("labels"))
    if causal and targets is not None and targets.shape == ids.shape:
        counted = (targets >= 0) & (batch.get("mask", 1) != 0)
        plain |= ~np.logical_or.accumulate(counted[:, ::-1], axis=1)[:, ::-1]
    return bool(plain.all())


_PLAIN = {"attention_mask": _needs_no_mask, "position_ids": is_numbered_from_zero}


def require_plain_rows(job: Job) -> None:
    """Refuses a new run or a fork whose rows need a field that its model doesn't read."""
    every = list(filter(None, (job.data, job.held_out, *job.held_out_sets.values())))
    if job.other_batches:  # Without the model's code, nobody could make it read them.
        require_documents_read(job)
        require_mask_read(job, every)
    require_no_padding(job, every)


def require_no_padding(job: Job, datasets: Iterable[Dataset]) -> None:
    imported = job.unchecked.model
    if not (job.draft.model or (imported and imported.on_tokens)):
        return
    for data in datasets:
        rows = np.arange(0, len(data), len(data) // _SEARCHED + 1)
        for name in sorted(_PLAIN.keys() & (data.fields.keys() - job.graph.fields.keys())):
            if data.is_fed:
                raise Refused(f"The model doesn't read the feed's {name}. Leave that field out.")
            parts = (data.read(rows[at : at + _AT_ONCE]) for at in range(0, len(rows), _AT_ONCE))
            if not all(map(_PLAIN[name], parts)):
                raise Refused(
                    f"The model doesn't read the data's {name}, so its rows must be padded at "
                    "their end and numbered from 0, with a `mask` that leaves out the padding's "
                    "targets. Make them so, or import transformers' model "
                    f'with from_torch(module, arguments={{"{name}": "{name}"}}).'
                )
