"""Calls a feed's function, with a loaded model that computes on a trainer's own weights."""

import copy
import traceback
from collections.abc import Callable, Mapping
from functools import partial

from samebits.arithmetic import machine
from samebits.arithmetic.float_mode import OwnMode
from samebits.arithmetic.floats import Array
from samebits.data import Feed
from samebits.data.dataset import Batch
from samebits.data.feed import FeedCalls, FeedFunction, FeedInterrupted
from samebits.errors import SamebitsError
from samebits.inference.loaded import LoadedModel
from samebits.job import Job
from samebits.models.trained.model import Trained


class FeedCaller:
    """Makes a step's rows. `weights_for(step)` is the working copy that the step reads."""

    def __init__(
        self,
        feed: Feed,
        function: FeedFunction,
        job: Job,
        weights_for: Callable[[int], Mapping[str, Array]],
    ) -> None:
        self._feed, self._function = feed, function
        self._spec, self._sources = job.spec, job.sources
        self._instruction_set = machine.instruction_set()
        self._weights_for = weights_for
        self._models: dict[int, LoadedModel] = {}  # by the identity of a working copy
        self._mode = OwnMode()

    def __call__(self, step: int) -> Batch:
        FeedCalls.require_none_failed()
        model, count = self._model_for(step), self._spec.rows(step).size
        try:
            returned = self._mode.call(self._function, model, step, count)
        except BaseException as error:
            FeedCalls.has_failed = True
            if isinstance(error, KeyboardInterrupt | FeedInterrupted):
                raise
            # Always this kind, or an error of the user's could be taken for a fault of the host.
            text = "".join(traceback.format_exception(error)).rstrip()
            raise SamebitsError(f"The feed's function failed in step {step}.\n{text}") from None
        return self._feed.checked(returned, step, count)

    def _model_for(self, step: int) -> LoadedModel:
        weights = self._weights_for(step)
        if id(weights) not in self._models:
            trained = Trained.at_start("The feed's model", self._spec, self._sources, None)
            with machine.using(1, self._instruction_set):
                self._models[id(weights)] = LoadedModel.over(trained, weights)
        model = self._models[id(weights)]
        model.weights_changed(step - 1)
        return model


def with_a_feeder(job: Job) -> Job:
    """`job` as trainers get it, since they can't import inference themselves."""
    if not isinstance(feed := job.data, Feed) or feed.function is None:
        return job
    FeedCalls.require_none_failed()
    job = copy.copy(job)
    job.feeder = partial(FeedCaller, feed, feed.function)
    return job
