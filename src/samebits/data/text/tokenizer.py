"""Text to tokens and back: as bytes, or with a Hugging Face tokenizer."""

import os
from collections.abc import Mapping, Sequence
from functools import cached_property
from itertools import chain
from pathlib import Path
from typing import Any, Literal, NamedTuple, Protocol

import msgspec
import numpy as np
from blake3 import blake3
from numpy.typing import NDArray

from samebits.compat import vocabulary
from samebits.config import Table
from samebits.data import hub
from samebits.data.bucket import exists, file_at
from samebits.data.downloads import folder_on_disk
from samebits.data.text import built
from samebits.data.text.byte_tokens import ByteTokens
from samebits.data.text.chat import ChatTemplate, load_template
from samebits.errors import Refused, Unavailable, unless_absent

BYTES = "bytes"
# 4 gives transformers' tokens. The runs that began with the others need them to get theirs again:
# 1 reads tokenizer.json alone, and wraps every document in a start and an end token. 2 is in
# vocabulary.py. Up to 3, long text is cut at spaces unchecked, and "a" stands for any text.
Rules = Literal[1, 2, 3, 4]
RULES: Rules = 4
_SETTINGS = (
    *("tokenizer_config.json", "special_tokens_map.json", "added_tokens.json"),
    *("generation_config.json", "config.json"),
)
_USUAL_ENDS = ("<|endoftext|>", "<|end_of_text|>", "</s>", "<eos>", "<EOS>", "[EOS]", "<|eos|>")
# Files keep marks of these, so they never change. "Ġ" and "▁" are the two usual signs for a space.
_MARKING = [
    space + piece
    for space in ("", "Ġ", "▁")
    for piece in ("a", "e", ".", "0", "100", "in", "the", "tion", "world", "international")
]
_NO_CHATS = "The tokenizer bytes has no chat template. Name a chat model's with --tokenizer."


class Tokenizer(Protocol):
    vocab: int
    start: tuple[int, ...]  # what goes before every document
    end: int | None  # what goes after it
    built: str | None  # what transformers made of its files, for a run to keep
    needs_context: bool  # whether the rest of a cut text is tokenized after the text before it

    @property
    def stops(self) -> frozenset[int]:
        """What ends a generated text."""

    def encode(self, texts: Sequence[str], continued: Sequence[bool]) -> list[NDArray[Any]]:
        """Each text's tokens. A continued text is the rest of one that was cut before a space."""

    def decode(self, tokens: Sequence[int]) -> str: ...

    def located(self, texts: Sequence[str]) -> list[tuple[NDArray[Any], NDArray[Any]]]:
        """Each text's tokens, and the first character and the end of each, as [tokens, 2]."""

    def chat_template(self) -> ChatTemplate:
        """What turns messages into this tokenizer's text. Refused if there is none."""

    def opening(self, tokens: NDArray[Any]) -> tuple[int, ...]:
        """What goes before a document that starts with `tokens`: nothing, if it has its start."""

    def closing(self, text: str) -> tuple[str, tuple[int, ...]]:
        """The text and the tokens that go after a document that ends with `text`."""


class TokenizerName(NamedTuple):
    """The arguments of `load_tokenizer`."""

    source: str | os.PathLike[str]
    revision: str | None = None
    rules: Rules = RULES
    kept: str | None = None


def load_tokenizer(
    source: str | os.PathLike[str],
    revision: str | None = None,
    rules: Rules = RULES,
    kept: str | None = None,
) -> Tokenizer:
    """The tokenizer "bytes", or that of a Hugging Face name, folder or `tokenizer.json`.

    `kept` is the `built` of the tokenizer that a run began with.
    """
    if source == BYTES:
        return Bytes()
    path = find_tokenizer(source, revision)
    return PublishedTokenizer(path, settings_beside(path), rules, kept)


def tokenizer_if_there(name: TokenizerName | None) -> Tokenizer | None:
    """For the checks of token files, which need none. So a job may start without the hub."""
    try:
        with unless_absent():
            return name and load_tokenizer(*name)
    except Unavailable:
        if name and hub.is_local(name.source, name.revision):
            raise
    return None


def mark_of(tokenizer: Tokenizer) -> bytes | None:
    """Tells vocabularies apart by their ids for common pieces. Added tokens don't change it."""
    if isinstance(tokenizer, PublishedTokenizer):
        id_of = tokenizer.backend.model.token_to_id
        ids = list(map(id_of, _MARKING))
        if set(ids) == {None} and all(id_of(f"<0x{byte:02X}>") == byte for byte in range(256)):
            return BYTES.encode()  # as `export` writes that tokenizer
        return blake3(msgspec.json.encode(ids)).hexdigest(4).encode()
    is_bytes = isinstance(tokenizer, Bytes) and not isinstance(tokenizer, NoTokenizer)
    return BYTES.encode() if is_bytes else None


def find_tokenizer(source: str | os.PathLike[str], revision: str | None = None) -> Path:
    """Where the `tokenizer.json` of `source` would be."""
    path = file_at(source)
    if path.is_file():
        return (
            folder_on_disk(path.parent, [*_SETTINGS, *hub.TOKENIZER_FILES, path.name]) / path.name
        )
    return hub.fetch_tokenizer(source, revision) / "tokenizer.json"


def settings_beside(path: Path) -> dict[str, Table]:
    """The JSON files that say how to use the `tokenizer.json` at `path`, by name."""
    paths = map(path.with_name, _SETTINGS)
    return {path.name: hub.read_json(path) for path in paths if exists(path)}


def as_list(ids: object) -> list[object]:
    """A key such as `eos_token_id` holds one id or several."""
    return ids if isinstance(ids, list) else [ids]


def _line_feed(text: str) -> tuple[str, tuple[int, ...]]:
    """With no token to end a document, a line feed keeps it apart from the next."""
    return "" if text.endswith("\n") else "\n", ()


class Bytes:
    """One token for each byte of UTF-8."""

    vocab = 256
    start: tuple[int, ...] = ()
    end: int | None = None
    stops: frozenset[int] = frozenset()
    built: str | None = None
    needs_context = False

    def encode(self, texts: Sequence[str], continued: Sequence[bool]) -> list[NDArray[Any]]:
        return [np.frombuffer(text.encode(), np.uint8) for text in texts]

    def decode(self, tokens: Sequence[int]) -> str:
        # A model's vocabulary may be larger than 256. Byte 255 is never valid UTF-8.
        return bytes(min(token, 255) for token in tokens).decode(errors="replace")

    def located(self, texts: Sequence[str]) -> list[tuple[NDArray[Any], NDArray[Any]]]:
        found = []
        for tokens in self.encode(texts, [False] * len(texts)):
            ends = np.cumsum(tokens >> 6 != 0b10)  # Such a byte continues a character.
            found.append((tokens, np.stack([ends - 1, ends], 1)))
        return found

    def chat_template(self) -> ChatTemplate:
        raise Refused(_NO_CHATS)

    def opening(self, tokens: NDArray[Any]) -> tuple[int, ...]:
        return ()

    def closing(self, text: str) -> tuple[str, tuple[int, ...]]:
        return _line_feed(text)


class NoTokenizer(Bytes):
    """For files that may hold tokens already. Any text in them gets the `refusal`."""

    def __init__(self, vocab: int, refusal: Refused) -> None:
        self.vocab, self._refusal = vocab, refusal

    def encode(self, texts: Sequence[str], continued: Sequence[bool]) -> list[NDArray[Any]]:
        raise self._refusal

    def chat_template(self) -> ChatTemplate:
        raise self._refusal


class PublishedTokenizer:
    """A `tokenizer.json` and its `settings`. `keys` name special tokens, as in `eos_token`."""

    built: str | None = None
    _adds_space = False

    def __init__(
        self,
        path: Path,
        settings: Mapping[str, Table],
        rules: Rules,
        kept: str | None = None,
        content: bytes | None = None,
    ) -> None:
        if content is None and not path.exists():
            raise Refused(f"{path.parent} has no tokenizer.json. Name another tokenizer, or bytes.")
        library = hub.extra("tokenizers")
        self._path, self.settings = path, settings
        self._rules, self.keys = rules, settings.get("tokenizer_config.json", {})
        try:
            self._content = content or path.read_bytes()
            self.backend = library.Tokenizer.from_buffer(self._content)
            if rules == 2:
                self.keys = vocabulary.complete(self.backend, settings)
            elif rules >= 3:
                made = built.build(path, self._content, self.backend, settings, kept, rules > 3)
                self.backend = made.applied(self._content, self.backend)
                self.keys = self.keys | made.keys
                self.built = msgspec.json.encode(made).decode()
        except Exception as error:  # the library raises nothing narrower
            raise Refused(
                f"{path}, with the files beside it, is not a tokenizer: {error}."
            ) from None
        self._byte_tokens = ByteTokens(self.backend)
        self.backend.no_truncation()
        self.backend.no_padding()
        self.vocab: int = max(self.backend.get_vocab().values()) + 1
        probe = self.backend.encode(self._some_text() if rules > 3 else "a")
        self.start = tuple(probe.ids[: [*probe.special_tokens_mask, 0].index(0)])
        ends = self._named_ends(settings) or (self._implied_ends(probe) if rules > 1 else [])
        self.end = ends[0] if ends else None
        self._ends = ends
        added = self.backend.get_added_tokens_decoder()
        self._end_texts = tuple(added[token].content for token in ends if token in added)
        # SentencePiece tokenizers put a space before every text, so a continued one loses its own.
        if rules < 4:  # A batch starts the library's threads, after which no job can be forked.
            whole, left, right = self.encode(["a b", "a", " b"], [False] * 3)
            self._adds_space = whole.tolist() != [*left, *right]
        self.needs_context = rules > 3

    def __reduce__(self) -> tuple[Any, ...]:
        """The library's own pickle leaves out some of what the settings changed."""
        made_of = self._path.absolute(), self.settings, self._rules, self.built, self._content
        return PublishedTokenizer, made_of, {"_template": self._template}

    def encode(self, texts: Sequence[str], continued: Sequence[bool]) -> list[NDArray[Any]]:
        texts = [
            text.removeprefix(" ") if rest and self._adds_space else text
            for text, rest in zip(texts, continued, strict=True)
        ]
        encodings = self.backend.encode_batch_fast(texts, add_special_tokens=False)
        return [np.array(encoding.ids, np.uint32) for encoding in encodings]

    def decode(self, tokens: Sequence[int]) -> str:
        valid = self._byte_tokens.made_valid(tokens)
        return str(self.backend.decode(valid, skip_special_tokens=False))

    def located(self, texts: Sequence[str]) -> list[tuple[NDArray[Any], NDArray[Any]]]:
        return [
            (np.array(found.ids, np.uint32), np.fromiter(chain(*found.offsets), int).reshape(-1, 2))
            for found in self.backend.encode_batch(texts, add_special_tokens=False)
        ]

    def chat_template(self) -> ChatTemplate:
        if isinstance(self._template, Refused):
            raise Refused(str(self._template))
        return self._template

    @cached_property
    def _template(self) -> ChatTemplate | Refused:
        """The chat template, read once so that later changes to its folder don't count."""
        texts = (token.content for token in self.backend.get_added_tokens_decoder().values())
        added = filter(str.strip, texts)
        try:
            return load_template(self._path.parent, self.keys, self._end_texts, tuple(added))
        except Refused as refusal:
            return refusal

    @cached_property
    def stops(self) -> frozenset[int]:
        """A base model's settings often leave out the token with which its template ends turns."""
        try:
            of_turns = self.chat_template().stops
        except Refused:  # Without a template it has no turns.
            of_turns = ()
        return frozenset([*self._ends, *map(self.backend.token_to_id, of_turns)])

    def opening(self, tokens: NDArray[Any]) -> tuple[int, ...]:
        written = self._rules > 1 and tuple(tokens[: len(self.start)].tolist()) == self.start
        return () if written else self.start

    def closing(self, text: str) -> tuple[str, tuple[int, ...]]:
        if self.end is None:
            return _line_feed(text) if self._rules > 1 else ("", ())
        # Many chat templates put a line feed after the end token.
        written = self._rules > 1 and text.rstrip().endswith(self._end_texts)
        return "", () if written else (self.end,)

    def id_of(self, token: object) -> int | None:
        """The id of a token that a settings file names, if there is one."""
        text = vocabulary.content(token)
        return None if text is None else self.backend.token_to_id(text)

    def _some_text(self) -> str:
        """A text that has tokens. A tokenizer with no unknown token drops what it doesn't know."""
        words = (self.backend.decode([token]) for token in range(self.vocab))
        texts = chain("a", words)
        known = (text for text in texts if self.backend.encode(text, add_special_tokens=False).ids)
        return str(next(known, "a"))

    def _named_ends(self, settings: Mapping[str, Table]) -> list[int]:
        found: list[object] = []
        others = (settings.get(name, {}) for name in ("generation_config.json", "config.json"))
        for keys in (self.keys, *others):
            found += [self.id_of(keys.get("eos_token")), *as_list(keys.get("eos_token_id"))]
        return [token for token in found if isinstance(token, int) and 0 <= token < self.vocab]

    def _implied_ends(self, probe: Any) -> list[int]:
        """A `tokenizer.json` alone names no end token, but it may add one, or have a usual one."""
        if len(probe.ids) > len(self.start) and probe.special_tokens_mask[-1]:
            return [probe.ids[-1]]
        added = {token.content: id for id, token in self.backend.get_added_tokens_decoder().items()}
        return [added[text] for text in _USUAL_ENDS if text in added][:1]
