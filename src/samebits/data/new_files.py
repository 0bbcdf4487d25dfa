"""The checks of token files that are new to a run.

They look at neighbouring files, and later releases add to them. So they are no part of opening a
dataset, and never stand in the way of a run that has begun.
"""

from collections.abc import Callable, Iterable
from functools import partial

import numpy as np
from msgspec.structs import replace

from samebits.data.bare import require_only_tokens
from samebits.data.bucket import File
from samebits.data.dataset import Dataset
from samebits.data.document_starts import has_start_tokens
from samebits.data.formats import (
    ArrayFile,
    documents_beside,
    found_beside,
    mask_beside,
    pairs_once,
    require_end_to_end,
)
from samebits.data.held_out_leaks import ranges_of
from samebits.data.masks import require_own_masks
from samebits.data.parts import require_whole_sets
from samebits.data.patterns import require_each_once
from samebits.data.separators import require_end_tokens
from samebits.data.table import tokenizer_of
from samebits.data.text.tokenizer import BYTES, Tokenizer, mark_of, tokenizer_if_there
from samebits.data.tokens import Tokens, head_of
from samebits.errors import Refused
from samebits.sources import Sources

_MOST_FILES = 16  # of a dataset, evenly spread, whose first documents are looked at
_OWN_BOUNDARIES = "Prepare it with --pack, and set documents = true for it."


def require_sound_files(
    datasets: Iterable[Dataset], but: Iterable[Dataset] = (), sources: Sources | None = None
) -> None:
    """Refuses token files that would be read in another way than was meant, `but` for some.

    `sources` are those of the job that names them, if one does.
    """
    spared = {whole for dataset in but for whole, _ in ranges_of(dataset)}
    wholes = dict.fromkeys(whole for dataset in datasets for whole, _ in ranges_of(dataset))
    new = [whole for whole in wholes if whole not in spared]
    files = [each for each in (*wholes, *spared) if isinstance(each, Tokens)]
    had = {path for whole in spared for path in whole.paths}
    for whole in new:
        require_each_once(path for path in whole.paths if path not in had)
        if isinstance(whole, Tokens):
            every = (array for each in files for array in each.arrays)
            require_whole_sets(whole.arrays, whole.absent_parts, had, every)
            _require_sound(whole)
            _require_stated_type(whole, files)
    if sources is not None:
        kept = sources.token_mark or token_mark(spared)
        require_the_jobs_tokens(new, replace(sources, token_mark=kept))
        require_end_tokens(new, sources)


def require_the_jobs_tokens(datasets: Iterable[Dataset], sources: Sources) -> None:
    require_own_tokens(
        datasets, partial(_tokenizer, sources), "set data.tokenizer to", sources.token_mark
    )


def require_own_tokens(
    datasets: Iterable[Dataset],
    tokenizer: Callable[[], Tokenizer | Refused | None],
    how_to_name: str,
    trained_mark: str | None,
) -> None:
    """Refuses a file that `prepare` made with another vocabulary than the model's `tokenizer`.

    If that isn't known, the files must agree with each other, and with those it trained on.
    """
    marked = _marked(datasets)
    known = tokenizer() if marked else None
    if known is None or isinstance(known, Refused):  # Token files need no tokenizer.
        if len(marked) > 1:
            one, other, *_ = marked.values()
            raise Refused(
                f"{one} and {other} were prepared with different tokenizers, so a token means "
                "another thing in each. Prepare them with the same --tokenizer."
            )
        for mark, path in marked.items():
            if trained_mark not in (mark.decode(), None):
                raise Refused(
                    f"{path} was prepared with another tokenizer than the files that the model "
                    f"trained on. Prepare it again with that --tokenizer, or {how_to_name} the "
                    "one that made it."
                )
        return
    for mark, path in marked.items():
        if mark_of(known) not in (mark, None):
            used = "as bytes" if mark == BYTES.encode() else "with another tokenizer"
            raise Refused(
                f"{path} was prepared {used}, so its tokens mean other things to this model. "
                f"Prepare it again with the model's --tokenizer, or {how_to_name} the one that "
                "made it."
            )


def token_mark(datasets: Iterable[Dataset]) -> str | None:
    """The mark of the tokenizer that these files were prepared with, if they note just one."""
    marks = list(_marked(datasets))
    return marks[0].decode() if len(marks) == 1 else None


def _marked(datasets: Iterable[Dataset]) -> dict[bytes, File]:
    wholes = (whole for dataset in datasets for whole, _ in ranges_of(dataset))
    arrays = (array for whole in wholes if isinstance(whole, Tokens) for array in whole.arrays)
    return {array.tokenizer_mark: array.extent.path for array in arrays if array.tokenizer_mark}


def _tokenizer(sources: Sources) -> Tokenizer | None:
    return tokenizer_if_there(tokenizer_of(sources))


def _require_stated_type(tokens: Tokens, every: Iterable[Tokens]) -> None:
    """One `dtype` may serve several datasets, and must be the type of a file in one."""
    stated, first = tokens.stated_type, tokens.arrays[0]
    arrays = (array for each in every if each.stated_type == stated for array in each.arrays)
    if stated is not None and all(array.dtype.name != np.dtype(stated).name for array in arrays):
        raise Refused(
            f"dtype = {stated!r} has no effect, since the header of {first.extent.path} says "
            f"{first.dtype.name}. Leave dtype out, or set it to that type."
        )


def _require_sound(tokens: Tokens) -> None:
    if twice := set(tokens.named) - set(pairs_once(tokens.named)):
        raise Refused(
            f"{min(map(str, twice))} and its .bin are one Megatron pair, whose tokens would be "
            "read twice. Name only the .bin files, or match both by one pattern."
        )
    bare = [array.extent.path for array in tokens.arrays if array.is_bare]
    for array in tokens.arrays:
        if array.is_bare:
            require_only_tokens(array.extent.path, array.dtype, bare)
        if array.index_file:
            require_end_to_end(array.index_file, array.dtype.itemsize)
        if not tokens.masks:
            _require_no_mask(array)
    if tokens.masks:
        require_own_masks(tokens.arrays, tokens.mask_arrays)
    if tokens.masks and tokens.end is not None and not tokens.is_callers:
        _require_starts_kept(tokens, tokens.end)
        pairs = list(zip(tokens.arrays, tokens.mask_arrays, strict=True))
        for array, mask in pairs[:: -(-len(pairs) // _MOST_FILES)]:
            _require_prompts_kept(array, mask, tokens.end)


def _require_no_mask(array: ArrayFile) -> None:
    path = array.extent.path
    mask = found_beside(path, mask_beside)
    if not mask and path.suffix == ".ds":
        mask = found_beside(path, _datatroves_mask)
    if mask or array.pair:
        has = f"has the mask {mask} beside it" if mask else "was prepared with a mask"
        way = "save the tokens anew with numpy.save" if array.pair else "move it away"
        raise Refused(f"{path} {has}, but no mask is set. Set it, or {way} to count every token.")


def _datatroves_mask(path: File) -> File:
    return path.with_name(f"{path.name}.loss")


def _require_starts_kept(tokens: Tokens, end: int) -> None:
    """Padding parts an end token from the next start, so the rows don't show that there is one."""
    array = tokens.arrays[0]
    if tokens.has_starts or len(array.shape) == 1:
        return
    head, mask = head_of(array), head_of(tokens.mask_arrays[0])
    whole = len(head) - len(head) % array.shape[1]
    counted = mask[:whole].reshape(-1, array.shape[1]) != 0
    is_text = np.logical_or.accumulate(counted[:, ::-1], axis=1)[:, ::-1]
    if is_text.any() and has_start_tokens(head[:whole][is_text.ravel()], end):
        raise Refused(
            f"Token {end} both starts and ends the texts in the padded rows of {array.extent.path}"
            f", so documents = {end} would cut each start off from its text. {_OWN_BOUNDARIES}"
        )


def _require_prompts_kept(array: ArrayFile, mask: ArrayFile, end: int) -> None:
    if _has_prompts(array, mask, end):
        path = array.extent.path
        raise Refused(
            f"Token {end} ends the prompts in {path} too, as in chats, so documents = {end} would "
            f"hide each from its answer. {_OWN_BOUNDARIES} For tokens of your own, mark each "
            f"document's first in an array of booleans, saved as {documents_beside(path).name}."
        )


def _has_prompts(array: ArrayFile, mask: ArrayFile, end: int) -> bool:
    """Whether over a third of the parts have no target, unless they show that a filter did that.

    A filter keeps neighbours about as often as any part, but few answers follow another.
    """
    is_first = head_of(array)[:-1] == end
    is_target = head_of(mask)[1:][~is_first] != 0
    if not is_target.any():
        return False
    starts = np.flatnonzero(np.diff(is_first.cumsum()[~is_first], prepend=-1))
    kept = np.flatnonzero(np.logical_or.reduceat(is_target, starts))
    share = len(kept) / (kept[-1] + 1)  # What follows the last target may be padding.
    follows_one = np.diff(kept, prepend=-2) == 1
    # Answers mostly begin with a header that is no target.
    has_headers = is_target[starts[kept[~follows_one]]].mean() < 0.5
    by_chance = share * len(kept)
    has_neighbours = follows_one.sum() > max(by_chance / 3, by_chance - 3 * by_chance**0.5)
    is_filtered = has_neighbours and not (has_headers or array.pair)  # `prepare` never filters.
    return bool(share < 2 / 3 and not is_filtered)


def require_boundaries_read(training: Dataset, sets: Iterable[Dataset]) -> None:
    """Refuses a held-out set that has packed documents, if the training data doesn't."""

    def packed(dataset: Dataset) -> list[File]:
        return [path for path in dataset.paths if found_beside(path, documents_beside)]

    found = [path for each in sets if "documents" not in each.fields for path in packed(each)]
    if found and not packed(training):
        raise Refused(
            f"The held-out file {found[0]} holds packed documents, which would attend to each "
            "other. Prepare it without --pack, or pack the training data too and set "
            "data.documents = true."
        )
