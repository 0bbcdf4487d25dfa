"""A causal language model on `inputs` and `targets` reads no `attention_mask` or `position_ids`.

That is right for rows that are padded at their end, and numbered from 0.
"""

import numpy as np

from samebits.data.dataset import Batch
from samebits.errors import Refused
from samebits.job.definition import Job

_SEARCHED, _AT_ONCE = 4096, 256  # rows, spread over the data


def is_padded_at_the_end(batch: Batch) -> bool:
    real = batch["attention_mask"] != 0
    return bool((real[:, :-1] >= real[:, 1:]).all())


def _is_numbered_from_zero(batch: Batch) -> bool:
    """Padding may have any number."""
    plain = batch["position_ids"] == np.arange(batch["position_ids"].shape[-1])
    return bool((plain | (batch.get("attention_mask", 1) == 0)).all())


_PLAIN = {"attention_mask": is_padded_at_the_end, "position_ids": _is_numbered_from_zero}


def require_plain_rows(job: Job) -> None:
    imported = job.unchecked.model
    if not (job.draft.model or (imported and imported.on_tokens)):
        return
    for data in filter(None, (job.data, job.held_out, *job.held_out_sets.values())):
        rows = np.arange(0, len(data), len(data) // _SEARCHED + 1)
        for name in sorted(_PLAIN.keys() & (data.fields.keys() - job.graph.fields.keys())):
            parts = (data.read(rows[at : at + _AT_ONCE]) for at in range(0, len(rows), _AT_ONCE))
            if not all(map(_PLAIN[name], parts)):
                raise Refused(
                    f"The model doesn't read the data's {name}, so its rows must be padded at "
                    "their end and numbered from 0. Make them so, or import transformers' model "
                    f'with from_torch(module, arguments={{"{name}": "{name}"}}).'
                )
