"""Finding the data that made a step's loss or gradient not finite."""

from collections.abc import Iterator
from contextlib import contextmanager

import numpy as np

from samebits.arithmetic.tree import Span
from samebits.data import Dataset
from samebits.errors import NonFinite
from samebits.spec import Spec


@contextmanager
def naming_bad_data(spec: Spec, data: Dataset, step: int) -> Iterator[None]:
    """Let a `NonFinite` name a row of `step` that holds NaN or an infinity, if there is one.

    Such data isn't refused beforehand, because a model may mask it out.
    """
    try:
        yield
    except NonFinite:
        if text := bad_data(spec, data, step, spec.rows(step)):
            raise NonFinite(text) from None
        raise


def bad_data(spec: Spec, data: Dataset, step: int, positions: Span) -> str:
    """What to say if `step` is not finite, or "" if the rows at these `positions` are finite."""
    for row in spec.order(data, positions):
        fields = {k: x for k, x in data.read(np.array([row])).items() if x.dtype.kind == "f"}
        if not fields:
            break
        for name, values in fields.items():
            if len(bad := values[~np.isfinite(values)]):
                source, own = data.origin(row)
                where = f"the source {source}" if source else "its data"
                return (
                    f"The result of step {step} is not finite, so no weight was updated. "
                    f"Row {own} of {where} holds {bad[0]} in {name!r}. Unless the model masks "
                    'that out, mend the data or set train.non_finite = "skip" in a new run.'
                )
    return ""


def names_bad_data(text: str) -> bool:
    """Whether a failure's text is that of `bad_data`. Only its text leaves a rank."""
    return "no weight was updated. Row " in text
