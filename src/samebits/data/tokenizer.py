"""Text to tokens and back: as bytes, or with a Hugging Face tokenizer."""

import os
from collections.abc import Sequence
from pathlib import Path
from typing import Any, Protocol

import numpy as np
from numpy.typing import NDArray

from samebits.data import hub
from samebits.errors import Refused
from samebits.userfiles import expanded

BYTES = "bytes"


class Tokenizer(Protocol):
    vocab: int
    start: tuple[int, ...]  # what goes before every document
    end: int | None  # what goes after it
    stops: frozenset[int]  # what ends a generated text

    def encode(self, texts: Sequence[str], continued: Sequence[bool]) -> list[NDArray[Any]]:
        """Each text's tokens. A continued text is the rest of one that was cut before a space."""

    def decode(self, tokens: Sequence[int]) -> str: ...


def load_tokenizer(source: str | os.PathLike[str], revision: str | None = None) -> Tokenizer:
    """The tokenizer "bytes", or that of a Hugging Face name, folder or `tokenizer.json`."""
    return Bytes() if source == BYTES else Published(find_tokenizer(source, revision))


def find_tokenizer(source: str | os.PathLike[str], revision: str | None = None) -> Path:
    """Where the `tokenizer.json` of `source` would be."""
    if (path := expanded(source)).is_file():
        return path
    return hub.fetch(source, [*hub.TOKENIZER_FILES, "config.json"], revision) / "tokenizer.json"


class Bytes:
    """One token for each byte of UTF-8."""

    vocab = 256
    start: tuple[int, ...] = ()
    end: int | None = None
    stops: frozenset[int] = frozenset()

    def encode(self, texts: Sequence[str], continued: Sequence[bool]) -> list[NDArray[Any]]:
        return [np.frombuffer(text.encode(), np.uint8) for text in texts]

    def decode(self, tokens: Sequence[int]) -> str:
        # A model's vocabulary may be larger than 256. Byte 255 is never valid UTF-8.
        return bytes(min(token, 255) for token in tokens).decode(errors="replace")


class Published:
    """A `tokenizer.json`, with the special tokens that the files beside it name."""

    def __init__(self, path: Path) -> None:
        if not path.exists():
            raise Refused(f"{path.parent} has no tokenizer.json. Name another tokenizer, or bytes.")
        library = hub.extra("tokenizers")
        try:
            self._tokenizer = library.Tokenizer.from_file(str(path))
        except Exception as error:  # the library raises nothing narrower
            raise Refused(f"{path} is not a tokenizer: {error}.") from None
        self._tokenizer.no_truncation()
        self._tokenizer.no_padding()
        self.vocab: int = max(self._tokenizer.get_vocab().values()) + 1
        probe = self._tokenizer.encode("a")
        self.start = tuple(probe.ids[: [*probe.special_tokens_mask, 0].index(0)])
        ends = self._end_tokens(path.parent)
        self.end = ends[0] if ends else None
        self.stops = frozenset(ends)
        # SentencePiece tokenizers put a space before every text, so a continued one loses its own.
        whole, left, right = self.encode(["a b", "a", " b"], [False] * 3)
        self._adds_space = whole.tolist() != [*left, *right]

    def encode(self, texts: Sequence[str], continued: Sequence[bool]) -> list[NDArray[Any]]:
        texts = [
            text.removeprefix(" ") if rest and self._adds_space else text
            for text, rest in zip(texts, continued, strict=True)
        ]
        encodings = self._tokenizer.encode_batch_fast(texts, add_special_tokens=False)
        return [np.array(encoding.ids, np.uint32) for encoding in encodings]

    def decode(self, tokens: Sequence[int]) -> str:
        return str(self._tokenizer.decode(list(tokens), skip_special_tokens=False))

    def _end_tokens(self, folder: Path) -> list[int]:
        found: list[object] = []
        for name in ("tokenizer_config.json", "generation_config.json", "config.json"):
            keys = hub.read_json(folder / name) if (folder / name).exists() else {}
            token = keys.get("eos_token")
            if isinstance(token := token.get("content") if isinstance(token, dict) else token, str):
                found.append(self._tokenizer.token_to_id(token))
            ids = keys.get("eos_token_id")
            found += ids if isinstance(ids, list) else [ids]
        return [token for token in found if isinstance(token, int) and 0 <= token < self.vocab]
