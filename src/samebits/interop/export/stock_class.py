"""The rule for a model from PyTorch: its export names a class of transformers only if that class,
unpatched, has the run's graph and gives its outputs, or if the user has named it.
"""

import dataclasses
from contextlib import suppress
from functools import partial
from importlib.util import find_spec
from pathlib import Path

import numpy as np

from samebits.config import Table
from samebits.data import Dataset, as_dataset
from samebits.data.dataset import Batch
from samebits.errors import Refused
from samebits.interop.export.class_names import refusal_to_claim
from samebits.interop.export.comparison import TOLERANCE, Comparison
from samebits.interop.export.loss_terms import why_unclear
from samebits.interop.export.predictions import predictions
from samebits.interop.hf import tensors
from samebits.job.data_finder import DataFinder, eras_of
from samebits.job.kept_rows import chosen_rows, kept_rows
from samebits.models.trained.model import Trained
from samebits.store.fed_rows import FedRows, LoggedRows
from samebits.store.log.run_log import RunLog


class StockCheck:
    """Refuses at once if nothing can be compared, so that no weights are written in vain."""

    def __init__(self, trained: Trained, config: Table, prefix: str, data: Dataset | None) -> None:
        (self._name,) = config["architectures"]
        self._loaded_in = str(config.get("dtype"))
        if unclear := why_unclear(trained.graph):
            problem = f"It isn't clear that the model predicts with its logits. {unclear}"
            raise refusal_to_claim(problem, self._name)
        try:
            if not predictions(trained.graph):
                raise Refused("The model has no output, and its loss takes no softmax of logits.")
            if not all(map(find_spec, ("torch", "transformers"))):
                raise Refused("That takes PyTorch. Run: pip install 'samebits[torch]'.")
            rows = _rows(trained, config, data)
        except Refused as reason:
            raise self._cannot_compare(reason) from None
        self._comparison = Comparison(trained, self._name, prefix, rows)

    def require_same(
        self, config: bytes, weights: Path, dtype: tensors.FloatName, adapter: Path | None = None
    ) -> str:
        """Gives a note on what was compared. PEFT loads the folder `adapter` onto the model."""
        self._comparison = dataclasses.replace(self._comparison, adapter=adapter)
        try:
            compare = partial(self._comparison.difference, config, weights, dtype)
            gap, changed = compare()
            if gap > TOLERANCE and self._loaded_in in ("bfloat16", "float16"):
                # Built in 16 bits, the stock class itself rounds constants, as Gemma does a scale.
                gap = min(gap, compare(self._loaded_in)[0])
        except (Refused, OSError) as reason:
            raise self._cannot_compare(reason) from None
        rows = f"{len(self._comparison.rows)} rows"
        if gap <= TOLERANCE and changed:
            raise refusal_to_claim(
                f"transformers' {self._name} has another graph than the trained model. {changed} "
                f"Their outputs are close on {rows}, which can't show that for all others. An "
                "edit, a wrapper, or a run from other versions of the libraries can cause that.",
                self._name,
            )
        if gap <= TOLERANCE:
            return f"transformers' {self._name} gives the run's outputs on {rows}."
        how = f"by {gap:.2%} of the largest" if np.isfinite(gap) else "in shape, or aren't finite"
        raise refusal_to_claim(
            f"transformers' {self._name} doesn't compute the trained model. On {rows}, their "
            f"outputs differ {how}. A subclass, a hook, a patch or a wrapper can cause that, "
            "and so can a softmax at another temperature, or two heads whose labels have other "
            "names than in transformers.",
            self._name,
        )

    def _cannot_compare(self, reason: Exception) -> Refused:
        problem = f"Can't compare the export with transformers' {self._name}. {reason}"
        return refusal_to_claim(problem, self._name)


def _rows(trained: Trained, config: Table, data: Dataset | None) -> list[Batch]:
    """Batches of one row each, from `data` or else from the run's own."""
    if data is not None:
        data.seal()
        rows = chosen_rows(trained.graph, data, config)
    elif fed := _fed_rows(trained):
        rows = chosen_rows(trained.graph, fed, config)
    elif kept := kept_rows(trained.sources):
        rows = kept
    else:
        rows = chosen_rows(trained.graph, _own_data(trained), config)
    if {"inputs", "targets", "documents"} <= rows.keys():
        # transformers takes a row as one document. A 0 or a 1 here would be taken for a mask.
        rows = {**rows, "documents": np.full_like(rows["documents"], -1)}
    count = len(next(iter(rows.values())))
    return [{name: x[at : at + 1] for name, x in rows.items()} for at in range(count)]


def _fed_rows(trained: Trained) -> Dataset | None:
    """The rows of a fed run's last step. A feed's example has only the shapes of real rows."""
    if not trained.is_fed:
        return None
    log = RunLog.open(trained.name)
    if (step := log.state.step) == log.state.first_step:
        raise Refused("Its feed has given no rows yet. Pass some as data=...")
    spec = log.spec_after(log.state.amendments_before(step))
    rows = FedRows(log.store, spec, lambda: LoggedRows.of(log.steps(), log.state))
    return as_dataset(rows.read(np.arange(*spec.rows(step))))


def _own_data(trained: Trained) -> Dataset:
    """The training data of a run that keeps no rows, from the files that its config named."""
    problem = "The run keeps no rows of its data, since they are large, or it began before 0.5.0."
    if trained.sources.data:
        finder = DataFinder(None, {}, trained.memo)
        for era in eras_of(RunLog.open(trained.name)):
            with suppress(Refused):
                return finder.dataset(era)
        problem += " The files that it trained on have moved or changed."
    raise Refused(f"{problem} Pass its data as data=..., or with --script FILE.")
