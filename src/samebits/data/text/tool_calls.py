"""Finds a chat's tool calls in its text, by marks behind their names."""

import re
from contextlib import suppress
from functools import partial
from itertools import accumulate

from samebits.data.text.marks import LEFT, RIGHT, TAG, Render, strings_in, with_strings
from samebits.data.text.messages import Arguments, Messages, with_function
from samebits.errors import Refused

_Call = tuple[int, int]  # a message, and which of its tool calls
# A template may write arguments in Python's notation, or in ASCII, and so escape a mark.
_LEFT, _RIGHT = (rf"(?:{each}|\\u{ord(each):x})" for each in (LEFT, RIGHT))
_MARK = re.compile(rf"{_LEFT}(\d+){_LEFT}(\d+)(end)?{_RIGHT}")
_WORD = re.compile(r"[A-Za-z]+")  # which no way of quoting changes


class ToolCalls:
    """`ending` matches what ends an answer. In a call's arguments it ends nothing."""

    def __init__(
        self, messages: Messages, render: Render, text: str, ending: re.Pattern[str]
    ) -> None:
        self._messages = messages
        self._render = render
        self._ending = ending
        self._places: dict[_Call, int] = {}
        calls = [call for index in range(len(messages)) for call in self._of(index)]
        with suppress(Refused):
            unmarked, places = self._marking(calls) if calls else (text, {})
            if unmarked == text:
                self._places = places

    def last(self, index: int) -> int:
        """The place before which a message's last call can't end, or 0 if it has none."""
        for call in self._of(index):
            # Marks change the text of a template that looks names up, so it gets one at a time.
            if call not in self._places:
                self._places |= self._marking([call])[1]
            if call not in self._places:
                raise Refused(
                    f"The chat template drops a tool call of message {index + 1}. "
                    "Use a template that writes it."
                )
        return self._places[calls[-1]] if (calls := self._of(index)) else 0

    def _of(self, index: int) -> list[_Call]:
        return [(index, at) for at in range(len(self._messages[index].get("tool_calls", [])))]

    def _marking(self, calls: list[_Call]) -> tuple[str, dict[_Call, int]]:
        """Renders with these calls marked. Gives the text without marks, and each call's place.

        That is where its name first stands, or else the last end token in its arguments.
        """
        marked = [dict(message) for message in self._messages]
        for index, number in calls:
            own = marked[index]["tool_calls"] = [*marked[index]["tool_calls"]]
            function, mark = own[number]["function"], f"{LEFT}{index}{LEFT}{number}"
            behind_ends = partial(self._ending.sub, f"\\g<0>{mark}end{RIGHT}")
            arguments = Arguments(with_strings(function["arguments"], behind_ends))
            keys = {"name": function["name"] + mark + RIGHT, "arguments": arguments}
            own[number] = with_function(own[number], keys)
        pieces = _MARK.split(TAG.sub("", self._render(marked, False)))
        ends = accumulate(map(len, pieces[::4]))
        places: dict[_Call, int] = {}
        marks = zip(pieces[1::4], pieces[2::4], pieces[3::4], ends, strict=False)
        for owner, which, is_end, at in marks:
            if (call := (int(owner), int(which))) not in places or is_end:
                places[call] = at
        return "".join(pieces[::4]), places


def require_arguments(messages: Messages, index: int, answer: str) -> None:
    """Refuses the text of an `answer` that lacks a word of its calls' arguments."""
    arguments = [call["function"]["arguments"] for call in messages[index].get("tool_calls", ())]
    words = {word for text in strings_in(arguments) for word in _WORD.findall(text)}
    if words and not all(word in answer for word in words.difference(_WORD.findall(answer))):
        raise Refused(
            f"The chat template drops arguments of a tool call of message {index + 1}. "
            "Use a template that writes them."
        )
