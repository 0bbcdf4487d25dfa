"""A run's published starting weights, for a host that goes on from a checkpoint and lacks them.

It reads them only to redo step 1, or to mend a frozen shard. So they are fetched only then.
"""

import os
import threading
from collections.abc import Sequence
from pathlib import Path
from typing import Any

import numpy as np
from numpy.typing import NDArray

from samebits import models, nn
from samebits.config import Table
from samebits.data import Memo
from samebits.data.memo import confirmed
from samebits.errors import Refused
from samebits.graph.nodes import ParameterInfo
from samebits.job.data_finder import memo_of
from samebits.models.arrays import kept_in_the_run
from samebits.store.log.run_log import RunLog

_OPENING = threading.Lock()


class DeferredWeights:
    """A `Weights` that is opened, and compared with its `fingerprint`, at its first use."""

    def __init__(self, origin: Table, fingerprint: str, memo: Memo) -> None:
        self.origin, self._fingerprint, self._memo = origin, fingerprint, memo
        self.unused: list[str] = []
        self._parameters: Sequence[ParameterInfo] = ()
        self._weights: models.Weights | None = None

    def __getstate__(self) -> dict[str, Any]:
        return self.__dict__ | {"_weights": None}

    def seal(self, memo: Memo | None = None) -> str:
        return self._fingerprint

    def meant_for(self, model: nn.Module) -> models.Weights:
        return self._opened().meant_for(model)

    def fitted(self, parameters: Sequence[ParameterInfo]) -> "DeferredWeights":
        fitted = DeferredWeights(self.origin, self._fingerprint, self._memo)
        fitted._parameters = parameters
        return fitted

    def __contains__(self, name: str) -> bool:
        return name in self._opened()

    def lacks(self, name: str) -> bool:
        return self._opened().lacks(name)

    def read(self, name: str, start: int, stop: int) -> NDArray[np.float32]:
        return self._opened().read(name, start, stop)

    def _opened(self) -> models.Weights:
        with _OPENING:
            if self._weights is None:
                self._weights = self._open()
            return self._weights

    def _open(self) -> models.Weights:
        advice = "If it has moved, say where with --set model.pretrained=FOLDER."
        try:
            weights = models.from_table(self.origin, Path.cwd())[1]
        except Refused as error:
            raise Refused(f"The run needs its base model again. {error} {advice}") from None
        wanted = self._fingerprint
        if weights is None or confirmed(weights.seal, {wanted}, self._memo) != wanted:
            raise Refused(
                f"The run needs its base model again, but {self.origin['pretrained']} now has "
                f"other weights. {advice}"
            )
        return weights.fitted(self._parameters) if self._parameters else weights


def is_elsewhere(model: Table) -> bool:
    """Whether a resolved `[model]` table names a published model that is not on this disk."""
    source = model.get("pretrained")
    return source is not None and not (os.path.isabs(source) and os.path.exists(source))


def deferred_weights(log: RunLog) -> DeferredWeights | None:
    """None unless the run has a checkpoint, and its starting weights would have to be fetched."""
    sources = log.sources()
    model, fingerprint = sources.model, log.spec_after(()).weights
    if not (fingerprint and log.state.saved and is_elsewhere(model)) or kept_in_the_run(sources):
        return None
    return DeferredWeights(model, fingerprint, memo_of(log, read_only=True))
