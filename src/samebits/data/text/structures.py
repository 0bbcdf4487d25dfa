"""Which of a chat's text parts and JSON results its template gets as they were given.

transformers passes them all on. But a template that expects a string then fails, drops them, or
writes Python's notation, and such a template gets their text.
"""

from collections.abc import Container, Mapping
from typing import Any

from samebits.data.text.marks import MARK, Render, with_marks
from samebits.data.text.messages import Messages, Structured
from samebits.errors import Refused

_Kind = tuple[str, bool, type]  # a role, whether it has text parts, and the value's type


def as_the_template_takes(messages: Messages, render: Render) -> Messages:
    """`messages`, with plain text in place of each kind of value that the template can't write."""
    kinds = list(dict.fromkeys(filter(None, map(_kind, messages))))
    if not kinds:
        return _with_only(messages, ())
    wanted = _shown(_with_only(messages, ()), render, exact=False) or set()

    def suits(chosen: list[_Kind]) -> bool:
        shown = _shown(_with_only(messages, chosen), render, exact=True)
        return shown is not None and wanted <= shown

    if not suits(kinds):
        candidates, kinds = kinds, []
        for kind in candidates:
            if suits([*kinds, kind]):
                kinds.append(kind)
    return _with_only(messages, kinds)


def _kind(message: Mapping[str, Any]) -> _Kind | None:
    content = message["content"]
    if not isinstance(content, Structured) or not content:
        return None
    return message["role"], content.has_parts, type(content.value)


def _with_only(messages: Messages, kinds: Container[_Kind | None]) -> Messages:
    return [
        {**message, "content": str(message["content"])}
        if isinstance(message["content"], Structured) and _kind(message) not in kinds
        else message
        for message in messages
    ]


def _shown(messages: Messages, render: Render, exact: bool) -> set[tuple[str, str]] | None:
    """The marks that the template writes. None if it fails, or if an `exact` test shows that marks
    in the values change its text.
    """
    marked = [with_marks(message, index) for index, message in enumerate(messages)]
    bare = [given if _kind(given) else each for given, each in zip(messages, marked, strict=True)]
    try:
        text = render(marked, False)
        if exact and MARK.sub("", text) != MARK.sub("", render(bare, False)):
            return None
    except Refused:
        return None
    return set(MARK.findall(text))
