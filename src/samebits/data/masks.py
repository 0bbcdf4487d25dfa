"""Which mask file belongs to which token file."""

import os
import re
from collections.abc import Callable, Iterable, Sequence
from itertools import product
from pathlib import Path

from samebits.data.bucket import File
from samebits.data.dataset import Dataset
from samebits.data.formats import Paths, find_anywhere, identity, listed, mask_beside

_SUFFIX = ".mask.npy"


def find_masks(patterns: Paths, tokens: Sequence[File], base: Path = Path()) -> list[File]:
    """The masks of `tokens`, in their order. A list that names each mask keeps its own order.

    A pattern's order says nothing: part-10.mask.npy sorts before part-2.mask.npy.
    """
    masks = find_anywhere(patterns, base)
    if [mask.name for mask in masks] == [Path(name).name for name in listed(patterns)]:
        return masks
    return _by_name(masks, tokens) or masks


def _by_name(masks: Sequence[File], tokens: Sequence[File]) -> list[File] | None:
    """`masks` in the order of `tokens`, if their places, names or numbers pair them all."""
    beside = [mask_beside(path) for path in tokens]
    if len(masks) == len(tokens) and set(beside) == set(masks):
        return beside
    keys: list[Callable[[str], str]] = [str, _unmarked, _numbers]
    for names_of, key in product((_stems, _places), keys):
        by_key = dict(zip(map(key, names_of(masks)), masks, strict=True))
        wanted = list(map(key, names_of(tokens)))
        if len(by_key) == len(masks) == len(tokens) and by_key.keys() == set(wanted):
            return [by_key[each] for each in wanted]
    return None


def mispaired_masks(datasets: Iterable[Dataset]) -> str | None:
    """Why the targets would be wrong, if a token file is given the mask of another."""
    for dataset in datasets:
        files, masks = [pair[0] for pair in dataset.masks], [pair[1] for pair in dataset.masks]
        for tokens, mask, own in zip(files, masks, _by_name(masks, files) or masks, strict=True):
            if mask != own or (_is_anothers(mask, tokens) and mask_beside(tokens).exists()):
                return (
                    f"{tokens} would be masked by {mask}, which belongs to other tokens. Name "
                    "each file's own mask, in the order of the files, or match all by a pattern."
                )
    return None


def _is_anothers(mask: File, tokens: File) -> bool:
    """Whether `prepare` wrote it for another token file, which is still beside it."""
    if not mask.name.endswith(_SUFFIX):
        return False
    beside = mask.with_name(_stem(mask) + tokens.suffix)
    return beside.exists() and identity(beside) != identity(tokens)


def _stem(mask: File) -> str:
    return mask.name.removesuffix(_SUFFIX) if mask.name.endswith(_SUFFIX) else mask.stem


def _stems(files: Sequence[File]) -> list[str]:
    return list(map(_stem, files))


def _places(files: Sequence[File]) -> list[str]:
    """The stem of each file, after the folders that tell the files apart."""
    folders = [os.path.dirname(f"/{file}") for file in files]
    shared = os.path.commonpath(folders) if files else ""
    below = (os.path.relpath(folder, shared) for folder in folders)
    return [f"{folder}/{_stem(file)}" for folder, file in zip(below, files, strict=True)]


def _unmarked(name: str) -> str:
    return re.sub(r"(?i)masks?|[^\w/]|_", "", name)


def _numbers(name: str) -> str:
    folders, _, stem = name.rpartition("/")
    return " ".join([folders, *(number.lstrip("0") for number in re.findall(r"\d+", stem))])
