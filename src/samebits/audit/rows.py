"""The rows of a step's batch, from the spec and the data. Nothing is computed."""

import math
import operator
from collections.abc import Mapping
from contextlib import suppress
from os import PathLike
from typing import Any

import numpy as np
from msgspec import Struct

from samebits import config
from samebits import job as jobs
from samebits.arithmetic.floats import Array
from samebits.audit.given_inputs import brought_inputs
from samebits.audit.inputs import Mismatch
from samebits.audit.status import Run
from samebits.data.text.tokenizer import Tokenizer, load_tokenizer
from samebits.data.text.tokenizer_hashes import unchanged_tokenizer
from samebits.errors import Refused, SamebitsError
from samebits.job.data_finder import era_after, eras_of, memo_of
from samebits.store import open_store
from samebits.store.log.run_log import RunLog
from samebits.store.log.settling import open_settled
from samebits.store.log.step_search import step_record
from samebits.text import printable


class Row(Struct, frozen=True):
    """Row `place` of the batch, which is row `number` of its `source`, or of all the data.

    A row of tokens begins in `file`, after `offset` tokens. `tokens` are a language model's inputs
    and last target, and `text` is theirs. `loss` is the mean over its targets, where that is known.
    """

    place: int
    source: str | None
    number: int
    file: str | None
    offset: int | None
    tokens: tuple[int, ...] | None
    text: str | None
    loss: float | None


def rows(
    run: Run,
    step: int | None = None,
    *,
    job: jobs.Job | str | PathLike[str] | None = None,
    data: Any = None,
    overrides: config.Overrides = (),
    tokenizer: str | PathLike[str] | None = None,
) -> list[Row]:
    """The rows of any step, past or to come. Those that the log names as its worst have a loss.

    `step` is by default the last committed one. The data is found as `replay` finds it.
    """
    log = open_settled(open_store(run))
    state, last = log.state, last_step(log)
    step = max(state.step, state.first_step + 1) if step is None else step
    step = own_step(log, step, last)
    memo = memo_of(log, read_only=True)
    try:
        inputs = brought_inputs(log, eras_of(log), job, data, overrides, memo=memo)
        stored = inputs.job(era_after(log, state.amendments_before(step)), from_start=False)
    except Mismatch as error:
        raise error.difference.error() from None
    record = step_record(log, step)
    worst = {row: math.nan if x is None else x for row, x in (record.worst if record else ())}
    return rows_of(stored, step, tokenizer_for(log, step, tokenizer), worst)


def rows_of(
    job: jobs.Job, step: int, tokenizer: Tokenizer | None, losses: Mapping[int, float]
) -> list[Row]:
    order = job.spec.order(job.data, job.spec.rows(step))
    batch, found = job.data.read(order), []
    for place, index in enumerate(order.tolist()):
        tokens = _tokens({name: values[place] for name, values in batch.items()})
        text = tokenizer.decode(tokens) if tokenizer and tokens else None
        file, offset = job.data.position(index) or (None, None)
        found.append(
            Row(place, *job.data.origin(index), file, offset, tokens, text, losses.get(place))
        )
    return found


def last_step(log: RunLog) -> int:
    """The run's planned end, or its last step if it was shortened to end before that."""
    return max(log.state.step, log.state.length(log.spec_after(()).train.steps))


def own_step(log: RunLog, step: int, last: int) -> int:
    """`step`, if it is one of this run's own, up to `last`."""
    state, step = log.state, operator.index(step)
    if state.start and state.start.parent and 1 <= step <= state.first_step:
        raise Refused(
            f"This run was forked at step {state.first_step}, so step {step} is its parent's. "
            f"Inspect {printable(state.start.parent.url)}."
        )
    if not 1 <= step <= last:
        raise Refused(
            f"Can't inspect step {step}: the run is at step {state.step}, so choose one from "
            f"{state.first_step + 1} to {last}."
        )
    return step


def tokenizer_for(log: RunLog, step: int, chosen: str | PathLike[str] | None) -> Tokenizer | None:
    """The tokenizer to show rows with, or None if the run's has changed or is out of reach."""
    if chosen:
        return load_tokenizer(chosen)
    with suppress(SamebitsError):
        if named := unchanged_tokenizer(log.sources(log.state.amendments_before(step))):
            return load_tokenizer(*named)
    return None


def _tokens(row: dict[str, Array]) -> tuple[int, ...] | None:
    inputs, targets = row.get("inputs"), row.get("targets")
    if inputs is None or inputs.ndim != 1 or inputs.dtype.kind != "i":
        return None
    if targets is None or targets.shape != inputs.shape or targets[-1] < 0:
        return tuple(inputs.tolist())
    shifted = np.array_equal(inputs[1:], targets[:-1])
    return tuple((np.append(inputs, targets[-1]) if shifted else inputs).tolist())
