"""The model that a user names: a run, or a Hugging Face name or folder."""

import dataclasses
import math
import os
from collections.abc import Mapping

import numpy as np

from samebits import job as jobs
from samebits import models, nn
from samebits.config import Train
from samebits.data import hub, token_fields
from samebits.errors import Refused
from samebits.graph.nodes import Field
from samebits.interop.hf.folder import ADAPTER_CONFIG, CONFIG
from samebits.interop.hf.load import PublishedWeights
from samebits.interop.pytorch.model import Imported
from samebits.models.trained.addresses import holds_weights
from samebits.models.trained.lineage import exported_mark
from samebits.models.trained.model import Trained
from samebits.sources import Sources
from samebits.store.checkpoints.masters import OnRead
from samebits.store.log.records import has_log
from samebits.userfiles import expanded

_PUBLISHED_TRAIN = Train(steps=1, batch=64)
_PUBLISHED_SEQ = 1024
_PROBED = 8  # tokens


def open_model(
    source: str | os.PathLike[str],
    step: int | None = None,
    on_read: OnRead = lambda done, total: None,
) -> Trained:
    """A run, by its store, or a published model, by its Hugging Face name or folder."""
    name = os.fspath(source)
    if not holds_weights(name) and ("://" in name or _holds_a_run(name)):
        return Trained.from_run(name, step, on_read)
    if step is not None:
        raise Refused(f"{name} is not a run, so it has no step {step}.")
    try:
        return _published(source)
    except Refused:
        _require_no_classifier(name)
        raise


def _holds_a_run(name: str) -> bool:
    """A run may have been exported into its own folder, and have trained on since."""
    folder = expanded(name)
    if has_log(folder):
        return True
    if os.path.exists(folder / CONFIG):
        return False
    if os.path.exists(folder / ADAPTER_CONFIG):
        raise Refused(f"{name} holds an adapter alone. Name its run, or a merged export.")
    return folder.is_dir()


def _require_no_classifier(name: str) -> None:
    path = expanded(name) / CONFIG
    kinds = hub.read_json(path).get("architectures") if os.path.exists(path) else None
    if isinstance(kinds, list) and kinds and str(kinds[0]).endswith("Classification"):
        raise Refused(
            f"{name} holds a {kinds[0]}, and only a language model runs from its folder. Name the "
            "run that trained it, or load the folder with transformers."
        ) from None


def _published(source: str | os.PathLike[str]) -> Trained:
    model, weights = models.pretrained(source)
    if isinstance(model, Imported):
        seq = min(_PUBLISHED_SEQ, model.positions or _PUBLISHED_SEQ)
        job = _captured(model, weights, token_fields(seq), _PUBLISHED_TRAIN)
        job.require_fit_for_a_new_run()
        _require_causal(model)
        start = Trained.at_start(source, job.draft, job.sources, job.weights)
        return dataclasses.replace(
            start,
            step=None,
            captured_for=lambda *given: _captured(model, weights, *given).draft.graph,
        )
    if isinstance(weights, PublishedWeights) and (flaw := weights.flaw or weights.ambiguity):
        raise Refused(flaw)
    seq = min(_PUBLISHED_SEQ, getattr(model.config, "positions", _PUBLISHED_SEQ))
    return Trained(
        name=os.fspath(source),
        step=None,
        train=_PUBLISHED_TRAIN,
        graph=nn.trace(model, token_fields(seq), _PUBLISHED_TRAIN),
        table=models.to_table(model),
        sources=Sources(model=weights.origin, token_mark=exported_mark(weights.origin)),
        weights=weights,
    )


def _require_causal(model: Imported) -> None:
    """A model that sees later tokens would see its targets, and the padding after them."""
    tokens = np.arange(_PROBED + 1)[None] % model.vocab
    with model.eager.as_captured():
        model.eager.require_plain_loss({"inputs": tokens[:, :-1], "targets": tokens[:, 1:]})


def _captured(
    model: Imported, weights: models.Weights, fields: Mapping[str, Field], train: Train
) -> jobs.Job:
    seq = math.prod(fields["inputs"].shape)
    if model.positions and seq > model.positions:
        raise Refused(f"The model takes {model.positions:,} tokens a row at most, not {seq:,}.")
    read = {name: fields[name] for name in token_fields(seq) if name in fields}
    rows = {name: np.ones((1, *each.shape), each.dtype) for name, each in read.items()}
    return jobs.Job(model, rows, train, weights=weights)  # Only their shape matters.
