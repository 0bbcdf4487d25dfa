"""A tokenizer's chat template, rendered as transformers renders it, in Jinja's sandbox."""

import json
import re
from collections.abc import Callable, Mapping, Sequence
from datetime import datetime
from functools import lru_cache
from pathlib import Path
from typing import Any, NamedTuple, NoReturn

from samebits.config import Table
from samebits.data import hub, vocabulary
from samebits.errors import Refused
from samebits.text import printable
from samebits.userfiles import read_text

Messages = Sequence[Mapping[str, Any]]
Tools = Sequence[Mapping[str, Any]] | None

_TAGGED = re.compile(r"\{%[-+]?\s*generation\s*[-+]?%\}")
# Unicode sets these two aside for a program's own use. They stand for the generation tags.
_OPEN, _CLOSE = "\ufdd0", "\ufdd1"
_ROLES = ("system", "user", "assistant", "tool")
_REASONING = ("reasoning_content", "thinking", "reasoning")


class Chat(NamedTuple):
    messages: Messages
    tools: Tools = None


class ChatTemplate(NamedTuple):
    """`templates` are Jinja sources by name, `tokens` have names such as `eos_token`, and `ends`
    are the texts that end a turn.
    """

    templates: Mapping[str, str]
    tokens: Mapping[str, str]
    ends: tuple[str, ...]

    def render(self, messages: Messages, tools: Tools = None, *, prompt: bool = False) -> str:
        """A chat's text. With `prompt`, it ends where the assistant's next turn would begin.

        It has every special token that it needs, so add none when you encode it.
        """
        return self._render(_checked(messages), tools, prompt)

    def turns(self, messages: Messages, tools: Tools = None) -> tuple[str, list[tuple[int, int]]]:
        """A chat's text, and the ranges of its characters that the assistant wrote."""
        messages = _checked(messages)
        if _TAGGED.search(self._chosen(tools)):
            return self._tagged_turns(messages, tools)
        text = self._render(messages, tools, False)
        answers = [i for i, message in enumerate(messages) if message["role"] == "assistant"]
        return text, [self._turn(text, messages, tools, index) for index in answers]

    def _tagged_turns(self, messages: Messages, tools: Tools) -> tuple[str, list[tuple[int, int]]]:
        text = self._render(messages, tools, False)
        parts = re.split(f"[{_OPEN}{_CLOSE}]", self._render(messages, tools, False, marked=True))
        if "".join(parts) != text:
            raise Refused("It holds U+FDD0 or U+FDD1, which are not characters. Remove them.")
        spans, at = [], 0
        for number, part in enumerate(parts):
            if number % 2:
                spans.append((at, at + len(part)))
            at += len(part)
        return text, spans

    def _turn(self, text: str, messages: Messages, tools: Tools, index: int) -> tuple[int, int]:
        """Without tags, a turn is what a message adds to the prompt that asks for it."""
        last = index == len(messages) - 1
        through = text if last else self._render(messages[: index + 1], tools, False)
        prompt = self._render(messages[:index], tools, True) if index else None
        if prompt is None:  # Few templates can render an empty chat, so look for the words.
            prompt = text[: max(text.find(str(messages[0].get("content", "")).strip()), 0)]
        if text.startswith(prompt):
            if text.startswith(through):
                return len(prompt), len(through)
            # Some templates write a chat's last turn in another way, such as with its reasoning.
            ending = re.compile(f"({'|'.join(map(re.escape, self.ends))})\n*")
            if self.ends and (found := ending.search(text, len(prompt))):
                return len(prompt), found.end()
        raise Refused(
            f"The chat template rewrites earlier text at message {index + 1}, so the assistant's "
            "turn can't be found. Put {% generation %} and {% endgeneration %} around it there."
        )

    def _chosen(self, tools: Tools) -> str:
        return self.templates.get("tool_use" if tools else "default", self.templates["default"])

    def _render(self, messages: Messages, tools: Tools, prompt: bool, marked: bool = False) -> str:
        template = _compiled(self._chosen(tools), marked)
        keys = {"tools": tools, "documents": None, "add_generation_prompt": prompt}
        try:
            return str(template.render(messages=messages, **keys, **self.tokens))
        except Exception as error:  # A template is a program, and may raise anything.
            raise Refused(f"The chat template fails: {printable(str(error))}.") from None


def load_template(folder: Path, keys: Table, ends: tuple[str, ...]) -> ChatTemplate:
    """The template of the tokenizer in `folder`, whose settings are `keys`."""
    given = keys.get("chat_template")
    templates = {"default": given}
    if isinstance(given, list):
        templates = {str(t.get("name")): t.get("template") for t in given if isinstance(t, dict)}
    files = {path.stem: path for path in folder.glob("additional_chat_templates/*.jinja")}
    if (folder / "chat_template.jinja").exists():
        files["default"] = folder / "chat_template.jinja"
    if files:
        templates = {name: read_text(path, 1) for name, path in files.items()}
    sources = {name: text for name, text in templates.items() if isinstance(text, str)}
    if "default" not in sources:
        raise Refused(
            f"The tokenizer in {folder} has no chat template. Name that of a chat model, or put a "
            "chat_template.jinja beside it."
        )
    for source in sources.values():
        _compiled(source, False)
    named = {key: vocabulary.content(keys[key]) for key in keys if key.endswith("_token")}
    return ChatTemplate(sources, {key: text for key, text in named.items() if text}, ends)


def _checked(messages: Messages) -> Messages:
    """The messages as transformers gives them to a template: with no nulls, which tables add."""
    checked = []
    for number, given in enumerate(messages, 1):
        if not isinstance(given, Mapping) or not isinstance(given.get("role"), str):
            raise Refused(f'Message {number} must be an object with a "role" and a "content".')
        role = given["role"]
        if role not in _ROLES and role.strip(" .:").lower() in _ROLES:  # It would miss the mask.
            raise Refused(
                f"Message {number} has the role {role!r}, not one of {', '.join(_ROLES)}."
            )
        message = {key: value for key, value in given.items() if value is not None}
        if reasoning := [message[key] for key in _REASONING if key in message]:
            message = {"thinking": reasoning[0], **message, "reasoning_content": reasoning[0]}
        if len(message) == 1:
            raise Refused(f'Message {number} has no "content".')
        checked.append(message)
    return checked


@lru_cache(maxsize=8)
def _compiled(source: str, marked: bool) -> Any:
    jinja, extensions = hub.extra("jinja2"), hub.extra("jinja2.ext")

    class Generation(extensions.Extension):  # type: ignore[misc,name-defined]
        tags = frozenset({"generation"})

        def parse(self, parser: Any) -> Any:
            line = next(parser.stream).lineno
            body = parser.parse_statements(["name:endgeneration"], drop_needle=True)
            return jinja.nodes.CallBlock(self.call_method("_turn"), [], [], body, lineno=line)

        def _turn(self, caller: Callable[[], str]) -> str:
            return _OPEN + caller() + _CLOSE if marked else caller()

    def refuse(message: str) -> NoReturn:
        raise jinja.TemplateError(message)

    environment = hub.extra("jinja2.sandbox").ImmutableSandboxedEnvironment(
        trim_blocks=True, lstrip_blocks=True, extensions=[Generation, extensions.loopcontrols]
    )
    environment.filters["tojson"] = _to_json
    environment.globals["raise_exception"] = refuse
    environment.globals["strftime_now"] = lambda form: datetime.now().strftime(form)
    try:
        return environment.from_string(source)
    except jinja.TemplateSyntaxError as error:
        raise Refused(f"The chat template is not valid, at line {error.lineno}: {error}") from None


def _to_json(value: object, ensure_ascii: bool = False, **keys: Any) -> str:
    """Jinja's own filter would escape HTML and sort the keys."""
    return json.dumps(value, ensure_ascii=ensure_ascii, **keys)
