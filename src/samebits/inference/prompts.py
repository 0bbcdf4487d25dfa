"""Turns what a user gives a language model into tokens: text, a chat, or tokens."""

import dataclasses
import operator
from collections.abc import Iterable, Mapping, Sequence
from datetime import datetime
from typing import Any, cast

from samebits.data.text.chat import ChatTemplate
from samebits.data.text.messages import Messages
from samebits.data.text.tokenizer import Tokenizer
from samebits.errors import Refused

Prompt = str | Messages | Sequence[int]
_TODAY = datetime(2024, 7, 26)  # which Llama's templates write if they have no clock


def is_chat(item: object) -> bool:
    return isinstance(item, list | tuple) and bool(item) and isinstance(item[0], Mapping)


def has_text(item: object) -> bool:
    return isinstance(item, str) or is_chat(item)


def listed(items: Any) -> list[Any]:
    """One text or one chat stands for a list of one."""
    if isinstance(items, Mapping) or not isinstance(items, Iterable):
        raise Refused(f"Give text, a list of messages, or a list of those, not {items!r:.60}.")
    return [items] if has_text(items) else list(items)


def template_of(tokenizer: Tokenizer, **variables: object) -> ChatTemplate:
    """The chat template, with these variables. Its date is fixed, so no result depends on it."""
    template = tokenizer.chat_template()
    values: dict[str, Any] = {**template.tokens, "strftime_now": _TODAY.strftime, **variables}
    return dataclasses.replace(template, tokens=values)


def encode(prompts: Sequence[Prompt], tokenizer: Tokenizer | None) -> list[tuple[int, ...]]:
    """A chat ends where the assistant's next turn begins."""
    template = template_of(tokenizer) if tokenizer and any(map(is_chat, prompts)) else None
    encoded = []
    for prompt in prompts:
        if tokenizer and template and is_chat(prompt):
            text = template.render(cast(Messages, prompt), prompt=True)
            encoded.append(tuple(tokenizer.encode([valid(text)], [False])[0].tolist()))
        elif tokenizer and isinstance(prompt, str):
            (body,) = tokenizer.encode([valid(prompt)], [False])
            tokens = (*tokenizer.opening(body), *body.tolist())
            # A model that saw only documents with an end token between them starts one after it.
            encoded.append(tokens or (() if tokenizer.end is None else (tokenizer.end,)))
        else:
            encoded.append(as_tokens(prompt))
    return encoded


def valid(text: str) -> str:
    try:
        text.encode()
    except UnicodeEncodeError:
        raise Refused(f"The prompt {text[:40]!r} is not valid Unicode text.") from None
    return text


def as_tokens(prompt: Any) -> tuple[int, ...]:
    try:
        return tuple(map(operator.index, prompt))
    except TypeError:
        raise Refused(
            f"A prompt is text or a list of tokens, or of messages, not {prompt!r:.60}."
        ) from None


def require_known(tokens: Iterable[int], vocab: int, name: str) -> None:
    if outside := [token for token in tokens if not 0 <= token < vocab]:
        raise Refused(
            f"{name} has the token {outside[0]}, outside the model's vocabulary of {vocab}. "
            "Check the tokenizer."
        )
