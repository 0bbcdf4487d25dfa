"""Which mask file belongs to which token file."""

from collections.abc import Iterable, Sequence
from pathlib import Path

from samebits.data.bucket import File
from samebits.data.dataset import Dataset
from samebits.data.formats import Paths, find_anywhere, listed, mask_beside

_SUFFIX = ".mask.npy"


def find_masks(patterns: Paths, tokens: Sequence[File], base: Path = Path()) -> list[File]:
    """The masks of `tokens`, in their order. A list that names each mask keeps its own order.

    A pattern's order says nothing: part-10.mask.npy sorts before part-2.mask.npy.
    """
    masks = find_anywhere(patterns, base)
    if [mask.name for mask in masks] == [Path(name).name for name in listed(patterns)]:
        return masks
    if len(masks) != len(tokens):
        return masks
    beside = [mask_beside(path) for path in tokens]
    if set(beside) == set(masks):
        return beside
    by_stem = {_stem(mask): mask for mask in masks}
    if len(by_stem) == len(masks) and by_stem.keys() == {path.stem for path in tokens}:
        return [by_stem[path.stem] for path in tokens]
    return masks


def mispaired_masks(datasets: Iterable[Dataset]) -> str | None:
    """Why the targets would be wrong, if a token file is given the mask of another."""
    for dataset in datasets:
        stems = {tokens.stem for tokens, _ in dataset.masks}
        masks = {mask for _, mask in dataset.masks}
        mask_stems = set(map(_stem, masks))
        for tokens, mask in dataset.masks:
            own = mask_beside(tokens)
            if mask == own:
                continue
            if _stem(mask) == tokens.stem:
                swapped = own in masks and mask.name == own.name
            else:
                swapped = _stem(mask) in stems and tokens.stem in mask_stems
            if swapped or (_is_anothers(mask, tokens) and own.exists()):
                return (
                    f"{tokens} would be masked by {mask}, which belongs to other tokens. Name "
                    "each file's own mask, in the order of the files, or match all by a pattern."
                )
    return None


def _is_anothers(mask: File, tokens: File) -> bool:
    """Whether `prepare` wrote it for a token file of another name, which is still beside it."""
    if not mask.name.endswith(_SUFFIX) or _stem(mask) == tokens.stem:
        return False
    return mask.with_name(_stem(mask) + tokens.suffix).exists()


def _stem(mask: File) -> str:
    return mask.name.removesuffix(_SUFFIX) if mask.name.endswith(_SUFFIX) else mask.stem
