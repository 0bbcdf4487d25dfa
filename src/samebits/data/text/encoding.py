"""Turns passages into tokens, and says which of them are targets."""

import statistics
from collections.abc import Callable, Generator, Iterable, Iterator, Sequence
from contextlib import closing
from typing import Any, NamedTuple, cast

import numpy as np
from numpy.typing import NDArray

from samebits.data.bucket import File
from samebits.data.text.chat import ChatTemplate
from samebits.data.text.cuts import between_tokens
from samebits.data.text.documents import Part, Passage, Undecoded, decoded, parts_of
from samebits.data.text.messages import Chat
from samebits.data.text.token_lists import TokenList
from samebits.data.text.tokenizer import PublishedTokenizer, Tokenizer
from samebits.data.text.workers import in_order
from samebits.errors import Refused

_GROUP = 1 << 19  # characters that are tokenized together


class TokenPiece(NamedTuple):
    """The tokens of some passages, with those that start or end their documents."""

    tokens: NDArray[Any]
    targets: NDArray[np.bool_]
    firsts: NDArray[np.bool_]  # of a document
    ends: int  # how many documents end in it
    chat: bool  # or it has labels, so that it needs a mask as well
    bytes_read: int  # of all files, so far

    def head(self, count: int) -> "TokenPiece":
        return TokenPiece(self.tokens[:count], self.targets[:count], self.firsts[:count], *self[3:])

    def __reduce__(self) -> tuple[Any, ...]:
        """Bytes cross a pipe several times faster than small arrays do."""
        arrays = self.tokens.tobytes(), self.targets.tobytes(), self.firsts.tobytes()
        return _unpickled, (self.tokens.dtype.str, arrays, *self[3:])


def _unpickled(dtype: str, arrays: tuple[bytes, bytes, bytes], *rest: Any) -> TokenPiece:
    tokens, targets, firsts = map(np.frombuffer, arrays, (dtype, "?", "?"))
    return TokenPiece(tokens, targets, firsts, *rest)


def joined(parts: Sequence[TokenPiece]) -> TokenPiece:
    tokens, targets, firsts, ends, chats, reads = zip(*parts, strict=True)
    return TokenPiece(
        np.concatenate(tokens),
        np.concatenate(targets),
        np.concatenate(firsts),
        sum(ends),
        any(chats),
        max(reads),
    )


def _piece(passage: Passage, tokens: NDArray[Any], targets: NDArray[np.bool_]) -> TokenPiece:
    firsts = np.zeros(len(tokens), bool)
    firsts[:1] = passage.first
    chat = isinstance(passage.text, Chat)
    return TokenPiece(tokens, targets, firsts, passage.last, chat, passage.bytes_read)


class OtherKind(Refused):
    """A text among chats, or a chat among texts."""


class _PassageGroup(NamedTuple):
    """Most documents of the first group say whether all are `chats`."""

    parts: list[Part]
    chats: bool | None

    def passages(self) -> Iterator[Passage | Refused]:
        for found in decoded(self.parts):
            if isinstance(found, Passage) and isinstance(found.text, Chat) != self.chats:
                kinds = ("text", "messages") if self.chats else ("messages", "text")
                problem = "has {}, but the first documents have {}. Prepare them apart."
                found = OtherKind(f"{found.where} {problem.format(*kinds)}")
            yield found


def _as_text(parts: Iterable[Part]) -> Iterator[Part]:
    """Runs have trained on messages in JSON text as on any text, and need those tokens again."""
    for found in decoded(parts):
        chat = found.text if isinstance(found, Passage) else None
        if isinstance(found, Passage) and isinstance(chat, Chat) and isinstance(chat.messages, str):
            found.text = chat.messages
        yield found


def _stop(problem: Refused) -> None:
    raise problem


def pieces(
    paths: Iterable[File],
    tokenizer: Tokenizer,
    field: str | None = None,
    prompt: str | None = None,
    on_bad: Callable[[Refused], None] = _stop,
    apart: bool = False,
    new: bool = False,
) -> Generator[TokenPiece, None, None]:
    """The tokens of every document, in order. `on_bad` gets each bad line.

    With `apart`, no piece has more than one document. Unless the files are `new`, they are read
    as a stored run may have read them: messages in JSON text are text, and a cut file may pass.
    """
    parts = parts_of(paths, field, prompt, new)
    if tokenizer.needs_context:
        parts = between_tokens(parts, tokenizer)
    groups = _groups(parts if new or field in (None, "text") else _as_text(parts))
    encode = _Encoder(tokenizer, apart).encode
    # Bytes are their own tokens, so sending them to other processes would be all of the work.
    encoded = (
        in_order(encode, groups)
        if isinstance(tokenizer, PublishedTokenizer)
        else (encode(g) for g in groups)
    )
    with closing(encoded):
        for group in encoded:
            for piece in group:
                if isinstance(piece, Refused):
                    on_bad(piece)
                else:
                    yield piece


def _groups(parts: Iterable[Part]) -> Iterator[_PassageGroup]:
    group: list[Part] = []
    size, chats = 0, None
    for part in parts:
        if isinstance(part, Undecoded):
            size += len(part.lines.text)
        elif isinstance(part, Passage):
            size += len(str(part.text)) + len(part.prompt)
            size += len(part.given.tokens) if part.given else 0
        group.append(part)
        if (size := size + 64) >= _GROUP:
            chats = _are_chats(group) if chats is None else chats
            yield _PassageGroup(group, chats)
            group, size = [], 0
    yield _PassageGroup(group, _are_chats(group) if chats is None else chats)


def _are_chats(parts: list[Part]) -> bool | None:
    kinds = [isinstance(each.text, Chat) for each in decoded(parts) if isinstance(each, Passage)]
    return statistics.mode(kinds) if kinds else None


class _Encoder(NamedTuple):
    tokenizer: Tokenizer
    apart: bool

    def encode(self, group: _PassageGroup) -> list[TokenPiece | Refused]:
        every = list(group.passages())
        good = [passage for passage in every if isinstance(passage, Passage) and not passage.given]
        encoded = self._chats(good) if group.chats else self._texts(good)
        results: list[TokenPiece | Refused] = []
        for found in every:
            if isinstance(found, Refused):
                results.append(found)
            else:
                results.append(self._given(found, found.given) if found.given else next(encoded))
        parts = [found for found in results if isinstance(found, TokenPiece)]
        if self.apart or not parts:
            return results
        # The one process that writes would spend more on each short document than its tokens cost.
        return [*(found for found in results if isinstance(found, Refused)), joined(parts)]

    def _given(self, passage: Passage, given: TokenList) -> TokenPiece | Refused:
        """The tokens as they are, with none added."""
        tokens, vocab = given.tokens, self.tokenizer.vocab
        if len(outside := tokens[(tokens < 0) | (tokens >= vocab)]):
            return Refused(
                f"{passage.where} has the token {outside[0]}, outside the tokenizer's vocabulary "
                f"of {vocab}. Name the --tokenizer that made it."
            )
        targets = np.ones(len(tokens), bool) if given.targets is None else given.targets
        piece = _piece(passage, tokens.astype(np.uint32), targets)
        return piece._replace(chat=given.targets is not None)

    def _texts(self, group: list[Passage]) -> Iterator[TokenPiece | Refused]:
        tokenizer = self.tokenizer
        closings = [tokenizer.closing(str(p.text)) if p.last else ("", ()) for p in group]
        # A prompt and its answer are one text, since a token can depend on what is beside it.
        texts = [f"{p.text}{more}" for p, (more, _) in zip(group, closings, strict=True)]
        if any(p.prompt for p in group):
            bodies = answers(tokenizer, [p.prompt for p in group], texts)
        else:
            bodies = [(tokens, 0) for tokens in self._continued(group, texts)]
        for passage, (body, given), (_, end) in zip(group, bodies, closings, strict=True):
            start = tokenizer.opening(body) if passage.first else ()
            masked = len(start) + given
            if start or end:
                body = np.concatenate([np.array(start, np.uint32), body, np.array(end, np.uint32)])
            targets = np.arange(len(body)) >= masked
            yield _piece(passage, body, targets)

    def _continued(self, group: list[Passage], texts: list[str]) -> list[NDArray[Any]]:
        """The tokens of each text, as it follows what stands `before` its passage."""
        befores = [passage.before for passage in group]
        whole = [before + text for before, text in zip(befores, texts, strict=True)]
        bodies = self.tokenizer.encode(whole, [not passage.first for passage in group])
        contexts = list(filter(None, befores))
        heads = iter(self.tokenizer.encode(contexts, [False] * len(contexts)))
        pairs = zip(befores, bodies, strict=True)
        return [body[len(next(heads)) :] if before else body for before, body in pairs]

    def _chats(self, group: list[Passage]) -> Iterator[TokenPiece | Refused]:
        template = self.tokenizer.chat_template()
        rendered = [_rendered(template, passage) for passage in group]
        texts = [found[0] for found in rendered if not isinstance(found, Refused)]
        encoded = iter(self.tokenizer.located(texts))
        for passage, found in zip(group, rendered, strict=True):
            if isinstance(found, Refused):
                yield found
                continue
            tokens, places = next(encoded)
            yield _piece(passage, tokens, in_turns(places, found[1]))


def _rendered(
    template: ChatTemplate, passage: Passage
) -> tuple[str, list[tuple[int, int]]] | Refused:
    try:
        text, turns = template.turns(cast(Chat, passage.text))
        text.encode()
    except Refused as problem:
        return Refused(f"{passage.where} has a bad chat. {problem}")
    except UnicodeEncodeError as error:
        return Refused(f"{passage.where} has the lone surrogate {text[error.start]!a}. Remove it.")
    if not turns:
        return Refused(f'{passage.where} has no message with the role "assistant" to train on.')
    return text, turns


def in_turns(places: NDArray[Any], turns: Sequence[tuple[int, int]]) -> NDArray[np.bool_]:
    """For each token, whether its `places` reach into one of these ranges of characters."""
    targets = np.zeros(len(places), bool)
    for start, end in turns:
        targets |= (places[:, 0] < end) & (places[:, 1] > start)
    return targets


def answers(
    tokenizer: Tokenizer, prompts: Sequence[str], texts: Sequence[str]
) -> list[tuple[NDArray[Any], int]]:
    """The tokens of each prompt with the text that follows, and how many are the prompt's alone.

    One that reaches into the text is not.
    """
    whole = [prompt + text for prompt, text in zip(prompts, texts, strict=True)]
    found = []
    for prompt, (tokens, places) in zip(prompts, tokenizer.located(whole), strict=True):
        in_answer = np.append(places[:, 1] > len(prompt), True)
        found.append((tokens, int(in_answer.argmax()) if prompt else 0))
    return found
