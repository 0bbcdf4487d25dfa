"""Marks in a chat's messages, which show where a template puts each, and whether it does."""

import json
import re
from collections.abc import Callable, Iterator, Mapping
from dataclasses import dataclass
from itertools import count
from typing import Any

from samebits.data.text.messages import REASONING, Messages, Structured

# Renders messages, with the generation prompt or without.
Render = Callable[[Messages, bool], str]

# Unicode sets these aside for a program's own use. The first two stand for the generation tags.
OPEN, CLOSE, LEFT, RIGHT = "\ufdd0\ufdd1\ufdd2\ufdd3"
# A mark or a tag. Beginning with one set of characters makes the search several times faster.
MARK = re.compile(f"[{OPEN}{CLOSE}{LEFT}](?:(?<={LEFT})(\\d+)([a-z]+){RIGHT})?")
TAG = re.compile(f"[{OPEN}{CLOSE}]")
# Templates trim a text and look for tags such as <think> at its edges, so marks go inside those.
_EDGE = re.compile(r"(?:\s|<[^<>]*>)*")
_REVERSED_EDGE = re.compile(r"(?:\s|>[^<>]*<)*")


@dataclass(frozen=True)
class MarkedValue:
    """Stands for JSON that has no string to put `marks` in, such as a number."""

    given: Any
    marks: str

    def __str__(self) -> str:
        return json.dumps(self.given) + self.marks


def core_of(text: str) -> tuple[str, str, str]:
    """A text's leading spaces and tags, the rest, and its trailing ones."""
    head = next(_EDGE.finditer(text))[0]
    rest = text[len(head) :]
    size = len(rest) - next(_REVERSED_EDGE.finditer(rest[::-1])).end()
    return head, rest[:size], rest[size:]


def with_marks(message: Mapping[str, Any], index: int) -> Mapping[str, Any]:
    def marks(name: str) -> tuple[str, str]:
        return f"{LEFT}{index}{name}{RIGHT}", f"{LEFT}{index}{name}end{RIGHT}"

    marked, content = dict(message), message["content"]
    if isinstance(content, Structured):
        marked["content"] = Structured.of(_within(content.value, *marks("text")), content.has_parts)
    elif content or (message["role"] != "assistant" and content == ""):
        marked["content"] = _around(content, *marks("text"))
    if message.get("reasoning", "").strip():
        marked |= dict.fromkeys(REASONING, _around(message["reasoning"], *marks("reasoning")))
    return marked


def _around(text: str, start: str, end: str) -> str:
    head, core, tail = core_of(text)
    return f"{head}{start}{core}{end}{tail}"


def _within(value: Any, start: str, end: str) -> Any:
    """`value` with marks in its first and last strings, or else behind the key that sorts last."""
    texts = list(strings_in(value))
    places = [at for at, text in enumerate(texts) if core_of(text)[1]]
    if places := places or [at for at, text in enumerate(texts) if text]:
        numbers = count()

        def mark(text: str) -> str:
            at = next(numbers)
            return _around(text, start if at == places[0] else "", end if at == places[-1] else "")

        return with_strings(value, mark)
    if isinstance(value, dict) and value:
        last = max(value, key=str.lower)
        return {key + start + end if key == last else key: value[key] for key in value}
    if isinstance(value, list) and value:
        return [*value[:-1], _within(value[-1], start, end)]
    return MarkedValue(value, start + end)


def strings_in(value: Any) -> Iterator[str]:
    """The strings in JSON, but for its keys, and for each `type`, on which templates decide."""
    if isinstance(value, str):
        yield value
    elif isinstance(value, Mapping):
        yield from strings_in([value[key] for key in value if key != "type"])
    elif isinstance(value, list):
        for each in value:
            yield from strings_in(each)


def with_strings(value: Any, change: Callable[[str], str]) -> Any:
    """A copy of `value`, in which each of its `strings_in` is changed, in their order."""
    if isinstance(value, str):
        return change(value)
    if isinstance(value, Mapping):
        return {key: x if key == "type" else with_strings(x, change) for key, x in value.items()}
    return [with_strings(each, change) for each in value] if isinstance(value, list) else value
