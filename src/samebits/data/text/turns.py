"""Finds the assistant's answers in a rendered chat.

The chat is rendered again with marks around the text of each message, which show where the
template put it, and whether it did. An answer begins where the generation prompt would end, runs
through its end token, and never reaches a mark of another message.
"""

import re
from bisect import bisect_left, bisect_right
from collections.abc import Mapping
from contextlib import suppress
from functools import cached_property
from itertools import takewhile, zip_longest
from operator import itemgetter
from typing import Any, NamedTuple

import numpy as np
from numpy.typing import NDArray

from samebits.data.text.marks import (
    LEFT,
    MARK,
    OPEN,
    RIGHT,
    TAG,
    Render,
    core_of,
    strings_in,
    with_marks,
)
from samebits.data.text.messages import Messages, Structured, is_trained
from samebits.data.text.tool_calls import ToolCalls, require_arguments
from samebits.errors import Refused

Span = tuple[int, int]

_REST_OF_LINE = re.compile(r".*\n+|")
_SYMBOL = re.compile(r"<[^<>]*>|\[[^\[\]]*\]|.", re.DOTALL)
_WORD = re.compile(r"<[^<>\s]*>|\[[^\[\]\s]*\]|(\w+)")  # Templates may rewrite tags.
_THINKING = re.compile("</?think>")  # Templates write these themselves.
_FEW = 8  # messages, whose whole prompt takes no longer to render than its end


def answers(
    messages: Messages, render: Render, render_end: Render, ending: re.Pattern[str], training: bool
) -> tuple[str, list[Span]]:
    """The chat's text, and its ranges that are targets. `ending` matches what ends an answer.

    Only `training` needs an end token. To be scored, an answer may end with its line.
    `render_end` gives an end of what `render` does, in less time.
    """
    marked, layout = _laid_out(messages, render, render_end)
    text, parts = layout.text, _parts(messages, marked, layout, render, render_end, ending)
    spans: list[Span] = []
    done = 0
    for part, following in zip_longest(parts, parts[1:]):
        index, owner, start, said = part
        _, after = layout.neighbours(owner, start)
        if start < done or any(not start <= at <= after for at in layout.places(owner)):
            raise Refused(f"The chat template mixes message {index + 1} with the others.")
        is_last = index == len(messages) - 1
        # The text's last tags may hold an end token. That ends it only if nothing else follows.
        tags = core_of(messages[index]["content"] or "")[2].rstrip()
        behind = said + len(tags) if text.startswith(tags, said) else said
        own = (each for each in ending.finditer(text, said, after) if each.end() >= behind)
        end = ending.search(text, behind, after) or next(own, None)
        if end is None and is_last:
            text += _next_marker(messages, render, ending)
            end = ending.search(text, behind)
        if following and _goes_on(messages, part, following, end):
            end = re.compile(f"{re.escape(tags)}|").match(text, said)
        if end is None and not training:
            end = _REST_OF_LINE.match(text, said, after)
        if end is None:
            raise Refused(
                f"The chat template puts no end token after message {index + 1}, so the model "
                "would not learn to stop. Have it write one, or name its own as an eos_token_id."
            )
        done = end.start()
        if is_trained(messages[index]):
            stop = end.end()
            if owner == index:
                require_arguments(messages, index, text[start:stop])
            while is_last and (more := ending.match(text, stop)):
                stop = more.end()  # the chat's own end token
            spans += layout.tagged(owner, (start, stop), end) or [(start, stop)]
    return text, spans


class _Part(NamedTuple):
    """A stretch of a `message`, whose marks are those of `owner`. It can't end before `said`."""

    message: int
    owner: float
    start: int
    said: int


def _parts(
    messages: Messages,
    marked: Messages,
    layout: "_Layout",
    render: Render,
    render_end: Render,
    ending: re.Pattern[str],
) -> list[_Part]:
    """One for each answer, or two if its text follows the results of its calls, as in Gemma 4."""
    starts, calls = {}, ToolCalls(messages, render, layout.text, ending)
    for index, message in enumerate(messages):
        if message["role"] != "assistant":
            continue
        prompt = _prompts_end(marked[:index], render_end, layout) if index > _FEW else None
        prompt = prompt or _prompt(marked[:index], render, layout, "tool_calls" in message)
        starts[index] = layout.start(index, prompt, ending)
        if prompt is None:
            first = layout.before_rest(index, starts[index], message)
            starts[index] = layout.before_tags(first, message)
            if "tool_calls" in message:  # No mark shows where a call begins.
                try:
                    opening = _before_a_text(marked[:index], render)
                    starts[index] = min(starts[index], layout.start(index, opening, ending))
                except Refused:  # Some templates let only a call open a chat.
                    if calls.last(index) < starts[index]:
                        raise
    parts = []
    for index, start in starts.items():
        call, late = calls.last(index), []
        results = list(takewhile(lambda m: m["role"] == "tool", messages[index + 1 :]))
        last = index + len(results)
        if call and results and (owner := layout.move_text(index, behind=last)):
            first, said = layout.places(owner)
            late = [_Part(index, owner, layout.before_tags(first, messages[index]), said)]
        parts += [_Part(index, index, start, max(start, call, *layout.places(index))), *late]
    return parts


def _goes_on(messages: Messages, part: _Part, following: _Part, end: re.Match[str] | None) -> bool:
    """Whether the template writes the next answer after this text with no end token between."""
    if following.owner != int(part.owner) + 1:
        return False
    if "tool_calls" in messages[part.message] and part.owner == part.message:
        return False  # No mark shows where a call ends.
    return end is None or part.said <= following.start < following.said <= end.start()


class _Layout:
    """A marked rendering, taken apart into its text, its marks and its generation tags."""

    def __init__(self, rendered: str) -> None:
        self.marks: dict[tuple[float, str], int] = {}  # by message and name, in the text's order
        tags, parts, size, taken = [], [], 0, 0
        for found in MARK.finditer(rendered):
            parts.append(rendered[taken : found.start()])
            size += len(parts[-1])
            taken = found.end()
            if found[1]:
                self.marks[int(found[1]), found[2]] = size
            else:
                tags.append(size)
        self.text = "".join(parts) + rendered[taken:]
        self._tags = list(zip(tags[::2], tags[1::2], strict=False))

    def has(self, index: int, name: str, given: str) -> bool:
        """Whether both marks of a text are here, with all words of the `given` one between."""
        start, end = (self.marks.get((index, each)) for each in (name, f"{name}end"))
        if start is None or end is None:
            return False
        parts = strings_in(given.value) if isinstance(given, Structured) else [given]
        core = core_of("\n".join(parts))[1]
        if self.text.startswith(core, start):
            return True
        for word in filter(None, _WORD.findall(core)):
            if (start := self.text.find(word, start, end)) < 0:
                return False
            start += len(word)
        return True

    def places(self, index: float) -> list[int]:
        return self._by_owner.get(index, [])

    @cached_property
    def _by_owner(self) -> dict[float, list[int]]:
        found: dict[float, list[int]] = {}
        for (owner, _), place in self.marks.items():
            found.setdefault(owner, []).append(place)
        return found

    @cached_property
    def _columns(self) -> tuple[NDArray[Any], NDArray[Any]]:
        """The marks' owners, and their places, once `move_text` has moved all that it will."""
        return np.array([owner for owner, _ in self.marks]), np.fromiter(self.marks.values(), int)

    def before_tags(self, at: int, message: Mapping[str, Any]) -> int:
        """A text's first mark is inside any tags that it opens with."""
        tags = core_of(message["content"] or "")[0].lstrip()
        return len(self.text[:at].removesuffix(tags))

    def before_rest(self, index: int, at: int, message: Mapping[str, Any]) -> int:
        """A template that drops the thought in a text drops the text's first mark with it."""
        if (index, "text") in self.marks or self.marks.get((index, "textend")) != at:
            return at
        rest = core_of(message["content"])[1].rpartition("</think>")[2].lstrip()
        if is_trained(message) and not self.text.endswith(rest, 0, at):
            raise Refused(
                f"The chat template drops the start of message {index + 1}, which opens the chat. "
                "Put a user's message before it."
            )
        return len(self.text[:at].removesuffix(rest))

    def move_text(self, index: int, behind: int) -> float | None:
        """If a message's text stands behind a later message, it gets an owner that sorts there."""
        names, others = ("text", "textend"), self.places(behind)
        if not others or any(self.marks.get((index, name), -1) < max(others) for name in names):
            return None
        for name in names:
            self.marks[behind + 0.5, name] = self.marks.pop((index, name))
        del self._by_owner
        return behind + 0.5

    def start(self, index: int, prompt: "_Layout | None", ending: re.Pattern[str]) -> int:
        """Steps from the mark before an answer over what its prompt has there too."""
        first = min(self.places(index), default=len(self.text))
        if prompt is None:
            return first
        shared = [mark for mark in prompt.marks if mark in self.marks]
        anchor = max(shared, key=prompt.marks.__getitem__, default=None)
        at, theirs = (self.marks[anchor], prompt.marks[anchor]) if anchor else (0, 0)
        turn_end = re.compile(f"(?:{ending.pattern})\n*")
        while symbol := _SYMBOL.match(prompt.text, theirs):
            if self.text.startswith(symbol[0], at, first):
                at += len(symbol[0])
            else:  # An answer just before may have another end token where it is the last.
                ours = turn_end.match(self.text, at, first)
                symbol = turn_end.match(prompt.text, theirs)
                if not ours or not symbol:
                    break
                at = ours.end()
            theirs = symbol.end()
        return at

    def neighbours(self, index: float, start: int) -> Span:
        """Where the text of other messages ends before an answer, and begins after it."""
        owners, places = self._columns
        earlier = (owners < index) & (places <= start)
        others = (owners != index) & ~earlier
        return int(places[earlier].max(initial=0)), int(places[others].min(initial=len(self.text)))

    def tagged(self, index: float, answer: Span, end: re.Match[str]) -> list[Span]:
        """The template's own choice, on through the end token, if it has just that answer.

        It may leave out the reasoning, as templates do whose prompts turn thinking off.
        """
        first = bisect_right(self._tags, answer[0], key=itemgetter(1))
        spans = self._tags[first : bisect_left(self._tags, answer[1], key=itemgetter(0))]
        if not spans:
            return []
        before, after = self.neighbours(index, answer[0])
        if spans[0][0] < before or spans[-1][1] > after:
            return []
        has_thought = self.text[: spans[0][0]].rstrip().endswith("</think>")
        for name in ("textend",) if has_thought else ("text", "textend"):
            at = self.marks.get((index, name))
            if at is not None and not any(first <= at <= last for first, last in spans):
                return []
        if spans[-1][1] >= end.start() + len(end[0].rstrip("\n")):
            return spans
        return [*spans[:-1], (spans[-1][0], end.end())]


def _prompt(messages: Messages, render: Render, layout: _Layout, has_calls: bool) -> _Layout | None:
    """The layout of the prompt that asks for an answer after `messages`.

    It is None for an answer that opens the chat, if the template can't ask for one.
    """
    try:
        if messages:
            rendered = render(messages, True)
            return _from_last_mark(rendered, layout) or _Layout(rendered)
        prompt = _Layout(render(messages, True))
        if not (layout.places(0) or has_calls):
            return prompt
        # For no messages, templates leave out their own system text, or the answer's header.
        asks = prompt.text != render(messages, False)
        return prompt if asks and layout.text.startswith(prompt.text) else None
    except Refused:
        if any(message["role"] != "system" for message in messages):
            raise
        return None


def _prompts_end(messages: Messages, render_end: Render, layout: _Layout) -> _Layout | None:
    """What `_prompt` would give, if the end of the prompt's text is enough to tell."""
    with suppress(Refused):
        return _from_last_mark(render_end(messages, True), layout)
    return None


def _from_last_mark(rendered: str, whole: _Layout) -> _Layout | None:
    """The end of a prompt that `whole.start` reads: all from the last mark that both have.

    None unless that is the prompt's very last mark, and no other is at the same place.
    """
    at = rendered.rfind(LEFT)
    if at > 0 and not OPEN <= rendered[at - 1] <= RIGHT:
        end = _Layout(rendered[at:])
        if any(mark in whole.marks for mark in end.marks):
            return end
    return None


def _before_a_text(messages: Messages, render: Render) -> _Layout:
    """All that would come before the text of an answer to these messages."""
    mark = f"{LEFT}{len(messages)}text{RIGHT}"
    rendered = render([*messages, {"role": "assistant", "content": mark}], False)
    return _Layout(rendered.partition(mark)[0])


def _laid_out(messages: Messages, render: Render, render_end: Render) -> tuple[Messages, _Layout]:
    """The messages with marks that change nothing else in the text, and where those went."""
    text = TAG.sub("", render(messages, False))
    if re.search(f"[{OPEN}-{RIGHT}]", "".join(str(m["content"]) for m in messages) + text):
        raise Refused("It holds one of U+FDD0 to U+FDD3, which are not characters. Remove them.")
    marked = [with_marks(message, index) for index, message in enumerate(messages)]
    layout = _Layout(render(marked, False))
    _require_rendered(messages, marked, layout, render, render_end)
    if layout.text != text:  # Templates test for empty texts, and edit the system's.
        marked = [
            given if given["role"] == "system" or not core_of(given["content"] or "")[1] else each
            for given, each in zip(messages, marked, strict=True)
        ]
        layout = _Layout(render(marked, False))
    if layout.text != text:
        raise Refused("The chat template rewrites the messages, so the answers can't be found.")
    _require_tags(messages, layout)
    return marked, layout


def _says_nothing(text: str) -> bool:
    return not _THINKING.sub("", text).strip()


def _require_tags(messages: Messages, layout: _Layout) -> None:
    """Marks go inside a text's tags, so they don't show whether a text of only tags is written."""
    for index, message in enumerate(messages):
        given = message["content"] or ""
        text = "\n".join(strings_in(given.value)) if isinstance(given, Structured) else given
        if core_of(text)[1] or _says_nothing(text):
            continue
        stop = max(layout.places(index), default=len(layout.text))
        # Some templates move the system's text.
        at = 0 if message["role"] == "system" else layout.neighbours(index, stop)[0]
        for word in re.findall(r"\w+", _THINKING.sub("", text), re.ASCII):
            if (at := layout.text.find(word, at, stop)) < 0:
                raise _dropped("text", index, message, "Move or remove it")
            at += len(word)


def _dropped(name: str, index: int, message: Mapping[str, Any], way: str) -> Refused:
    return Refused(
        f"The chat template drops the {name} of message {index + 1}, whose role is "
        f"{message['role']!r}. {way}, or use a template that writes it."
    )


def _require_rendered(
    messages: Messages, marked: Messages, layout: _Layout, render: Render, render_end: Render
) -> None:
    """A template may forget the reasoning of rounds before the last trained one, but no more."""
    last = max((index for index, each in enumerate(messages) if is_trained(each)), default=0)
    asked = max((index for index in range(last) if messages[index]["role"] == "user"), default=0)
    for index, message in enumerate(messages):
        for key, name in ("content", "text"), ("reasoning", "reasoning"):
            given = message.get(key) or ""
            # Only an answer must have all its words. Templates take switches out of other texts.
            wanted = index, name, given if is_trained(message) else ""
            # An empty text has marks too, unless it is an answer's. A system's is no message.
            is_absent = message["role"] in ("assistant", "system") or key != "content"
            if (is_absent and _says_nothing(given)) or layout.has(*wanted):
                continue
            shown = layout.places(index) or "tool_calls" in message
            if message["role"] == "assistant" and shown:
                if not is_trained(message):
                    continue
                texts = (each(marked[: index + 1], False) for each in (render_end, render))
                if index < asked and any(_Layout(text).has(*wanted) for text in texts):
                    continue
            if layout.has(index, name, ""):
                name = f"middle of the {name}"
            elif name == "text" and (index, "textend") in layout.marks:
                name = "reasoning" if message["role"] == "assistant" else "start"
            way = "Move or remove it"
            if name == "reasoning" and any(each["role"] == "user" for each in messages[last:]):
                way = "End the chat with its last answer"
            raise _dropped(name, index, message, way)


def _next_marker(messages: Messages, render: Render, ending: re.Pattern[str]) -> str:
    """Some templates end an answer only with the marker of whoever speaks next."""
    role = "tool" if "tool_calls" in messages[-1] else "user"
    longer = render([*messages, {"role": role, "content": LEFT}], False)
    found = list(ending.finditer(longer.partition(LEFT)[0]))
    return found[-1][0] if found else ""
