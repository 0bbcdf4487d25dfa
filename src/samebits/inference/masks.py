"""A graph that was traced without a mask can't follow one that it is given later."""

import math
from collections.abc import Iterator
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from samebits.data.dataset import Batch, Dataset
from samebits.errors import Refused
from samebits.graph.graph import Graph
from samebits.graph.ops.attention import Settings
from samebits.inference.ranks import RankState
from samebits.interop.pytorch.unfed_arguments import OF_TOKENIZERS
from samebits.job.padding import counts_padding, is_numbered_from_zero, is_padded_at_the_end
from samebits.models.trained.model import Trained

_AT_ONCE = 256  # rows
_UNFOLLOWED = (
    "The model doesn't follow the batch's {}, so prompts and padding would count too. Give it a "
    "dataset of whole rows, or if it hides them by itself, leave that field out."
)
_OTHER_TYPES = (
    "The model doesn't follow the batch's token_type_ids, since it trained without them. Leave "
    "them out to give every token the type 0, or export the run and use transformers."
)
_OTHER_POSITIONS = (
    "The model doesn't follow the batch's position_ids, and they don't count from 0. Give each "
    "document a row of its own, or a built-in model a `documents` field that numbers them. To "
    "count through each row, leave position_ids out."
)
_UNFED = (
    "The model doesn't follow the batch's {0}. Its forward takes that argument, but it trained "
    "without it. Leave {0} out to use the default, or load the run's state_dict in PyTorch."
)
_UNRECORDED = (
    "The model doesn't follow the batch's {0}, and the release that trained it didn't record "
    "whether its forward takes that. Leave {0} out, or load the run's state_dict in PyTorch."
)
_TOKENS = {"input_ids", "labels", "targets"}  # A language model gets them by other names.


class Unread(NamedTuple):
    """Fields that have a meaning for a model, and that its graph may not read."""

    names: set[str]
    may_pool: bool = False  # whether its output may be a mean over the tokens that aren't padding
    is_causal_lm: bool = False  # by its class in transformers
    may_be_causal: bool = False  # whether it is such a model with code of the user's
    refusal: str = _UNFED


def is_the_runs(dataset: Dataset, trained: Trained) -> bool:
    held_out = trained.held_out
    return dataset.seal() in (trained.data, held_out.fingerprint, *held_out.sets.values())


def unread_fields(trained: Trained, dataset: Dataset) -> Unread:
    sources, graph = trained.sources, trained.graph
    names, refusal = set(sources.unfed_arguments or ()), _UNFED
    # Without the record, any field may have a meaning, unless the run itself had this dataset.
    is_unknown = (
        trained.imported and sources.unfed_arguments is None and not is_the_runs(dataset, trained)
    )
    if is_unknown:
        names, refusal = set(dataset.fields), _UNRECORDED
    names -= _TOKENS
    if "targets" in graph.fields:  # `require_within_mask` checks it.
        names.discard("mask")
    if sources.transformers or trained.table:
        if sources.unfed_arguments is None or not sources.own_code or "inputs" in graph.fields:
            names |= OF_TOKENIZERS
        if (sources.transformers.get("type_vocab_size") or 0) <= 1:
            names.discard("token_type_ids")
        kind = "".join(sources.transformers.get("architectures") or ())
        is_stock = not is_unknown and not sources.own_code
        is_causal_lm = is_stock and kind.endswith("ForCausalLM")
        is_edited = not is_unknown and not is_stock and kind.endswith("ForCausalLM")
        return Unread(names, is_causal_lm=is_causal_lm, may_be_causal=is_edited, refusal=refusal)
    shape = () if graph.output is None else graph.types[graph.output].shape
    return Unread(names, may_pool=math.prod(shape[:-1]) <= graph.batch, refusal=refusal)


def require_plain(
    graph: Graph,
    fields: Unread,
    data: Dataset,
    rows: NDArray[np.int64],
    rank: RankState,
    scored: bool = True,
) -> None:
    """Refuses rows that need one of the unread `fields`.

    In a causal model no token sees the padding at a row's end, which must not be `scored`.
    """
    attentions = [Settings(*node.ints).causal for node in graph.nodes if node.op == "attention"]
    causal = all(attentions) if attentions else fields.is_causal_lm or "inputs" in graph.fields
    unread = fields.names & (data.fields.keys() - graph.fields.keys())
    if fields.may_be_causal and not (attentions or causal) and "attention_mask" in unread:
        causal = _sees_no_later_token(graph, rank)
    for batch in _batches(data, rows) if unread else ():
        for name in sorted(unread - OF_TOKENIZERS):
            is_a_mask = name == "mask" or name.endswith("attention_mask")
            if not (is_a_mask and batch[name].all()):
                raise Refused(fields.refusal.format(name))
        if "attention_mask" in unread and not batch["attention_mask"].all():
            unseen = causal and not fields.may_pool and is_padded_at_the_end(batch)
            if not unseen or (scored and counts_padding(batch)):
                raise Refused(_UNFOLLOWED.format("attention_mask"))
        if "token_type_ids" in unread and batch["token_type_ids"].any():
            raise Refused(_OTHER_TYPES)
        if "documents" not in graph.fields:
            batch.pop("documents", None)
        if "position_ids" in unread and not is_numbered_from_zero(batch, causal and scored):
            raise Refused(_OTHER_POSITIONS)


def _sees_no_later_token(graph: Graph, rank: RankState) -> bool:
    """Whether the first half of a row's logits keeps its bits when all later tokens change."""
    if graph.output is None or "input_ids" not in graph.fields:
        return False
    size, width = graph.leaf_rows, graph.types[graph.output].shape[-1]
    forward = rank.forward(graph, graph.output, size)
    batch = {name: np.ones((size, *x.shape), x.dtype) for name, x in graph.fields.items()}
    half = batch["input_ids"].shape[-1] // 2
    before = forward.run(batch)[0].reshape(-1, width)[:half].copy()
    batch["input_ids"][..., half:] = 0
    return np.array_equal(before, forward.run(batch)[0].reshape(-1, width)[:half])


def require_within_mask(graph: Graph, data: Dataset, rows: NDArray[np.int64], counted: int) -> None:
    """A model that reads no mask may still leave out the same targets, as those of -100."""
    unread = "mask" in data.fields.keys() - graph.fields.keys() and "targets" in graph.fields
    if unread and counted > sum(np.count_nonzero(x["mask"]) for x in _batches(data, rows)):
        raise Refused(_UNFOLLOWED.format("mask"))


def _batches(data: Dataset, rows: NDArray[np.int64]) -> Iterator[Batch]:
    return (data.read(rows[at : at + _AT_ONCE]) for at in range(0, len(rows), _AT_ONCE))
