"""Which mask file belongs to which token file."""

import os
import re
from collections.abc import Callable, Sequence
from itertools import product
from pathlib import Path

from samebits.data.bucket import File
from samebits.data.formats import ArrayFile, Paths, find_anywhere, identity, listed, mask_beside
from samebits.errors import Refused

_SUFFIX = ".mask.npy"
_MARKER = re.compile(r"(?i)^masks?[-_.]?|[-_.]?masks?$")
_NUMBER = re.compile(r"\d+")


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


def require_own_masks(tokens: Sequence[ArrayFile], masks: Sequence[ArrayFile]) -> None:
    """Refuses a token file with the mask of another, by what `prepare` noted or else by names."""
    files, given = ([array.extent.path for array in arrays] for arrays in (tokens, masks))
    for array, mask, named in zip(tokens, masks, _by_name(given, files) or given, strict=True):
        file, path = array.extent.path, mask.extent.path
        if array.pair and mask.pair:
            is_wrong = array.pair != mask.pair
        else:
            is_wrong = path != named or _is_anothers(path, file)
        if is_wrong:
            raise Refused(
                f"{file} would be masked by {path}, which belongs to other tokens. Name each "
                "file's own mask, in the order of the files, or match all by a pattern. If that "
                f"mask is meant, save it with numpy.save as {mask_beside(file)}."
            )


def _is_anothers(mask: File, tokens: File) -> bool:
    """Whether the files around these two show that their names should agree, and they don't."""

    def is_another(path: File, name: str) -> bool:
        other = path.with_name(name)
        return other.exists() and identity(other) not in (identity(mask), identity(tokens))

    if len(_NUMBER.findall(mask.stem)) == len(_NUMBER.findall(tokens.stem)):
        pairs = (mask, tokens), (tokens, mask)
        differ = _numbers(mask.stem) != _numbers(tokens.stem)
        if differ and any(is_another(path, _renumbered(path, like)) for path, like in pairs):
            return True
    # Tokens may have been edited under a new name, and may have a second mask, but hardly both.
    core = _MARKER.sub("", mask.stem)
    if not core or not any(is_another(path, core + tokens.suffix) for path in (mask, tokens)):
        return False
    own = mask.name.replace(core, tokens.stem, 1)
    return is_another(mask, own) or is_another(tokens, mask_beside(tokens).name)


def _renumbered(path: File, like: File) -> str:
    """The name of `path`, with the numbers of another's."""
    numbers = iter(_NUMBER.findall(like.stem))
    return _NUMBER.sub(lambda _: next(numbers), path.stem) + path.suffix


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
    return " ".join([folders, *(number.lstrip("0") for number in _NUMBER.findall(stem))])
