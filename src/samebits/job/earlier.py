"""A job's model as an earlier release traced it, which only that release's runs need."""

import warnings
from collections.abc import Callable
from contextlib import ExitStack, suppress
from functools import cached_property
from pathlib import Path
from typing import Generic, TypeVar

import msgspec

from samebits import models, nn
from samebits.config import Table
from samebits.errors import Refused
from samebits.models.pytorch.model import Imported
from samebits.nn.mending import unmended

AnyJob = TypeVar("AnyJob")


class Earlier(Generic[AnyJob]):
    """`make` gives the job of a model. Other processes get None in its place."""

    def __init__(self, make: Callable[..., AnyJob], model: nn.Module) -> None:
        self._make = make
        self._model = model

    def __reduce__(self) -> tuple[type, tuple[()]]:
        return type(None), ()

    def of_published(self, origin: Table) -> AnyJob | None:
        """The job with a published model as it comes, such as that of an earlier commit."""
        with suppress(Refused), warnings.catch_warnings(action="ignore"):
            model, weights = models.from_table(origin, Path())
            return self._make(model, weights=weights)
        return None

    def may_have_begun(self, recorded: Table) -> bool:
        """False for a run with this `[model]` table that lacks a key which that release ignored."""
        if not isinstance(self._model, Imported) or "pretrained" not in recorded:
            return True
        as_stored = msgspec.json.decode(msgspec.json.encode(self._model.ignored_keys))
        return all(key in recorded and recorded[key] == x for key, x in as_stored.items())

    @cached_property
    def job(self) -> AnyJob | None:
        """None if that release refused it."""
        return self._traced(only_layout=False)

    @cached_property
    def job_in_its_layout(self) -> AnyJob | None:
        """With every fix that a checkpoint of that release can take."""
        return self._traced(only_layout=True)

    def _traced(self, only_layout: bool) -> AnyJob | None:
        with ExitStack() as stack, suppress(Refused):
            stack.enter_context(unmended(only_layout))
            stack.enter_context(warnings.catch_warnings(action="ignore"))
            model = self._model
            if isinstance(model, Imported):
                model = stack.enter_context(model.afresh())
            return self._make(model)
        return None
