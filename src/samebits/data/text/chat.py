"""A tokenizer's chat template, rendered as transformers renders it, in Jinja's sandbox."""

import json
import re
from collections.abc import Callable, Mapping, Sequence
from dataclasses import dataclass
from datetime import datetime
from functools import cached_property, lru_cache, partial
from pathlib import Path
from typing import Any, NoReturn

from samebits.compat import vocabulary
from samebits.config import Table
from samebits.data import hub
from samebits.data.bucket import exists
from samebits.data.links import require_inside
from samebits.data.text.marks import CLOSE, OPEN, MarkedValue
from samebits.data.text.messages import ROLES, Chat, Messages, Structured, is_context, normalised
from samebits.data.text.structures import as_the_template_takes
from samebits.data.text.template_ends import GAP, with_short_loops
from samebits.data.text.turns import Span, answers
from samebits.errors import Refused
from samebits.text import printable
from samebits.userfiles import read_text

# Sample messages, which show how a template ends an answer.
_ASKED = {"role": "user", "content": "Question"}
_SAID = {"role": "assistant", "content": "Zq7"}
_CALL = {"id": "a1b2c3d4e", "type": "function", "function": {"name": "Zq7", "arguments": {}}}
_RESULT = {"role": "tool", "tool_call_id": "a1b2c3d4e", "name": "f", "content": "Question"}


@dataclass(frozen=True)
class ChatTemplate:
    """`templates` are Jinja sources by name, and `tokens` have names such as `eos_token`. `ends`
    are the end tokens that the settings name, and `added` are all added tokens.
    """

    templates: Mapping[str, str]
    tokens: Mapping[str, str]
    ends: tuple[str, ...]
    added: tuple[str, ...]

    def render(self, messages: Messages, tools: Any = None, *, prompt: bool = False) -> str:
        """A chat's text. With `prompt`, it ends where the assistant's next turn would begin.

        It has every special token that it needs, so add none when you encode it.
        """
        chat = self._fitted(Chat(messages, tools))
        return self._render(chat, chat.messages, prompt)

    def turns(self, chat: Chat, *, training: bool = True) -> tuple[str, list[Span]]:
        """A chat's text, and the ranges of its characters that are targets."""
        chat = self._fitted(chat)
        self._require_known_roles(chat.messages)
        chat = chat._replace(messages=self._with_system_kept(chat.messages))
        render = partial(self._render, chat, tags=True)
        found = answers(chat.messages, render, partial(render, end=True), self._ending, training)
        if chat.tools:
            without = self._render(chat._replace(tools=None), chat.messages, False)
            if found[0].startswith(without):
                raise Refused("The chat template drops its tools. Use a template that writes them.")
        return found

    @cached_property
    def stops(self) -> tuple[str, ...]:
        """The tokens at which an answer is over, whether the settings name them or not."""
        last = self._following([_ASKED, _SAID])
        ends = [token for token in last if token in (*self.ends, *self._earlier_end)]
        stops = [*self.ends, *(ends[:1] or last[:1] or self._earlier_end)]
        call = {"role": "assistant", "content": "", "tool_calls": [_CALL, _CALL]}
        if not set(stops) & set(self._following([_ASKED, call, _RESULT])):
            calls = self._following([_ASKED, call])
            stops += [token for token in calls[-1:] if calls.count(token) == 1]
        return tuple(stops)

    @cached_property
    def _earlier_end(self) -> list[str]:
        """What ends an answer when the chat goes on. It need not be a stop, as in gpt-oss."""
        found = self._following([_ASKED, _SAID, _ASKED])
        return [token for token in found if token in self.ends][:1] or found[:1]

    @cached_property
    def _ending(self) -> re.Pattern[str]:
        """An end token, with the line feeds that belong to its turn and not to the next."""
        tokens = _any_of([*self.stops, *self._earlier_end])
        own_lines = re.search(f"(?:{tokens})\n", self._tail([_ASKED, _SAID]))
        return re.compile(f"(?:{tokens})\n*" if own_lines else tokens)

    @cached_property
    def _calls_need_null(self) -> bool:
        """Whether the template writes a tool call only if the message's content is null."""
        call = normalised(Chat([{"role": "assistant", "tool_calls": [_CALL]}])).messages[0]
        return not self._tail([_ASKED, call]) and bool(
            self._tail([_ASKED, {**call, "content": None}])
        )

    @cached_property
    def _after_system(self) -> str | None:
        """Mistral's templates put the system's text before the last message, but only if that is
        the user's. For those, this is what they write between the two.
        """
        system = {"role": "system", "content": _SAID["content"]}
        if self._tail([system, _ASKED, {**_SAID, "content": "Answer"}]):
            return None
        between = self._tail([system, _ASKED])
        return between if between.isspace() else None

    def _with_system_kept(self, messages: Messages) -> Messages:
        """The messages, with the system text in the last question if a prompt has it there."""
        questions = [at for at, message in enumerate(messages) if message["role"] == "user"]
        if not questions or messages[0]["role"] != "system" or self._after_system is None:
            return messages
        system, question = messages[0], messages[questions[-1]]
        content = system["content"] + self._after_system + question["content"]
        before, after = messages[1 : questions[-1]], messages[questions[-1] + 1 :]
        return [*before, {**question, "content": content}, *after]

    def _require_known_roles(self, messages: Messages) -> None:
        """Refuses a role that the template doesn't name.

        Most templates write any role, and one that was meant to answer would stay untrained.
        """
        for number, message in enumerate(messages, 1):
            if (role := message["role"]) in ROLES or is_context(message):
                continue
            if not re.search(f"['\"]{re.escape(role)}['\"]", "".join(self.templates.values())):
                raise Refused(
                    f"Message {number} has the role {role!r}, which the template doesn't know. "
                    f'Use one of {", ".join(ROLES)}, or keep it as context with "weight": 0.'
                )

    def _following(self, messages: Messages) -> list[str]:
        tail = self._tail(self._fitted(Chat(messages)).messages)
        return re.findall(_any_of([*self.ends, *self.added]), tail)

    def _tail(self, messages: Messages) -> str:
        """What the template writes between the sample answer and the next message."""
        try:
            text = self._render(Chat(messages, None, {}), messages, False)
        except Refused:  # A real chat of this kind will be refused, with the cause.
            return ""
        return text.partition(_SAID["content"])[2].partition(_ASKED["content"])[0]

    def _fitted(self, given: Chat) -> Chat:
        """The normal form, but for the points on which templates disagree."""
        chat = normalised(given)
        messages = [dict(message) for message in chat.messages]
        for message in messages:
            if message["role"] == "developer" and "developer" not in self.templates["default"]:
                message["role"] = "system"
            if "tool_calls" in message and not message["content"] and self._calls_need_null:
                message["content"] = None
        return chat._replace(messages=as_the_template_takes(messages, partial(self._render, chat)))

    def _render(
        self, chat: Chat, messages: Messages, prompt: bool, tags: bool = False, end: bool = False
    ) -> str:
        """With `end`, it may leave out the start of the text."""
        name = "tool_use" if chat.tools and "tool_use" in self.templates else "default"
        template = _compiled(self.templates[name], tags, end)
        messages = [
            {**each, "content": each["content"].value}
            if type(each["content"]) is Structured
            else each
            for each in messages
        ]
        keys = {"messages": messages, "tools": chat.tools, "add_generation_prompt": prompt}
        try:
            text = template.render({"documents": None, **self.tokens, **chat.variables, **keys})
        except Exception as error:  # A template is a program, and may raise anything.
            raise Refused(f"The chat template fails: {printable(str(error))}.") from None
        return str(text.rpartition(GAP)[2] if end else text)


def _any_of(tokens: Sequence[str]) -> str:
    """A pattern for these tokens. With none, it matches nothing."""
    return "|".join(map(re.escape, sorted(tokens, key=len, reverse=True))) or "(?!)"


def load_template(
    folder: Path, keys: Table, ends: tuple[str, ...], added: tuple[str, ...]
) -> ChatTemplate:
    """The template of the tokenizer in `folder`, whose settings are `keys`."""
    given = keys.get("chat_template")
    templates = {"default": given}
    if isinstance(given, list):
        templates = {str(t.get("name")): t.get("template") for t in given if isinstance(t, dict)}
    files = {path.stem: path for path in folder.glob("additional_chat_templates/*.jinja")}
    if exists(folder / "chat_template.jinja"):
        files["default"] = folder / "chat_template.jinja"
    require_inside(folder, files.values())
    if files:
        templates = {name: read_text(path, 1) for name, path in files.items()}
    sources = {name: text for name, text in templates.items() if isinstance(text, str)}
    if "default" not in sources:
        raise Refused(
            f"The tokenizer in {folder} has no chat template. Name that of a chat model, or put a "
            "chat_template.jinja beside it."
        )
    for source in sources.values():
        _compiled(source, False, False)
    named = {key: vocabulary.content(keys[key]) for key in keys if key.endswith("_token")}
    tokens = {key: text for key, text in named.items() if text}
    return ChatTemplate(sources, tokens, ends, added)


@lru_cache(maxsize=16)
def _compiled(source: str, marked: bool, end: bool) -> Any:
    jinja, extensions = hub.extra("jinja2"), hub.extra("jinja2.ext")

    class Generation(extensions.Extension):  # type: ignore[misc,name-defined]
        tags = frozenset({"generation"})

        def parse(self, parser: Any) -> Any:
            line = next(parser.stream).lineno
            body = parser.parse_statements(["name:endgeneration"], drop_needle=True)
            return jinja.nodes.CallBlock(self.call_method("_turn"), [], [], body, lineno=line)

        def _turn(self, caller: Callable[[], str]) -> str:
            return OPEN + caller() + CLOSE if marked else caller()

    def refuse(message: str) -> NoReturn:
        raise jinja.TemplateError(message)

    environment = _sandbox()(
        trim_blocks=True, lstrip_blocks=True, extensions=[Generation, extensions.loopcontrols]
    )
    environment.filters["tojson"] = _to_json
    for name in "boolean", "float", "integer", "number":
        environment.tests[name] = partial(_through_marks, environment.tests[name])
    environment.globals["raise_exception"] = refuse
    environment.globals["strftime_now"] = lambda form: datetime.now().strftime(form)
    try:
        return with_short_loops(environment, source) if end else environment.from_string(source)
    except jinja.TemplateSyntaxError as error:
        raise Refused(f"The chat template is not valid, at line {error.lineno}: {error}") from None


def _sandbox() -> Any:
    """Jinja's immutable sandbox, with quicker ways to the same values and the same refusals."""
    safe: dict[tuple[type, str], bool] = {}

    class Sandbox(hub.extra("jinja2.sandbox").ImmutableSandboxedEnvironment):  # type: ignore[misc]
        def getattr(self, obj: Any, attribute: str) -> Any:
            if type(obj) is dict and not hasattr(obj, attribute):  # Jinja would raise and catch.
                if attribute in obj:
                    return obj[attribute]
                return self.undefined(obj=obj, name=attribute)
            return super().getattr(obj, attribute)

        def is_safe_attribute(self, obj: Any, attr: str, value: Any) -> bool:
            key = type(obj), attr  # Jinja's answer depends on nothing else.
            if key not in safe:
                safe[key] = super().is_safe_attribute(obj, attr, value)
            return safe[key]

    return Sandbox


def _through_marks(test: Callable[[object], bool], value: object) -> bool:
    return test(value.given if isinstance(value, MarkedValue) else value)


def _to_json(value: object, ensure_ascii: bool = False, **keys: Any) -> str:
    """Jinja's own filter would escape HTML and sort the keys."""
    marked: list[str] = []

    def as_text(part: object) -> str:
        if not isinstance(part, MarkedValue):
            raise TypeError(f"{type(part).__name__} is not JSON")
        marked.append(str(part))
        return str(part)

    text = json.dumps(value, ensure_ascii=ensure_ascii, default=as_text, **keys)
    for part in marked:
        text = text.replace(json.dumps(part, ensure_ascii=ensure_ascii), part)
    return text
