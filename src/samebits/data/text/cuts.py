"""Moves the cuts of a long text to places where its tokenizer begins a token."""

from collections.abc import Iterable, Iterator

import numpy as np
from msgspec.structs import replace

from samebits.data.text.documents import Part, Passage
from samebits.data.text.tokenizer import Tokenizer
from samebits.errors import Refused

_CONTEXT = 256  # characters that the tokenizer sees on each side of a cut
_LONGEST = 64 << 20  # characters that are tokenized at once, as for a line of JSON


def between_tokens(parts: Iterable[Part], tokenizer: Tokenizer) -> Iterator[Part]:
    """The same text, in which each continued passage has the text `before` it as context."""
    held: Passage | None = None
    for part in parts:
        if not isinstance(part, Passage) or (part.first and part.last):
            yield part
            continue
        if held is None:
            held = part
            continue
        left, right = str(held.text), str(part.text)
        if (cut := _first_cut(left, right, tokenizer)) is not None:
            left += right[:cut]
            yield replace(held, text=left)
            held = replace(part, text=right[cut:], before=left[-_CONTEXT:])
        elif len(left) > _LONGEST:
            raise Refused(
                f"{part.where} has over {_LONGEST >> 20} Mi characters that this tokenizer can "
                "only take whole. Split the file."
            )
        else:
            held = replace(held, text=left + right, last=part.last, bytes_read=part.bytes_read)
        if held.last:
            yield held
            held = None


def _first_cut(left: str, right: str, tokenizer: Tokenizer) -> int | None:
    """A place near the start of `right`, before which no token depends on what follows."""
    for cut in range(min(_CONTEXT, len(right) - _CONTEXT)):
        before = (left[-_CONTEXT:] + right[:cut])[-_CONTEXT:]
        texts = [before, before + right[cut : cut + _CONTEXT]]
        head, both = tokenizer.encode(texts, [False, False])
        if len(head) < len(both) and np.array_equal(head, both[: len(head)]):
            return cut
    return None
