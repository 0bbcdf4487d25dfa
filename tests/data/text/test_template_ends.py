"""A template with short loops gives an end of the whole text, whatever the template does."""

from collections.abc import Iterator
from contextlib import suppress

import pytest

from samebits.data.text import turns
from samebits.data.text.chat import ChatTemplate
from samebits.data.text.messages import Chat
from samebits.data.text.template_ends import LAZY_FILTERS
from tests import needs
from tests.data.text import test_turns
from tests.data.text.test_turns import ADDED, EACH, chat

jinja = needs.module("jinja2")

END = "{{ m.content }}{% endfor %}."
COUNT = "{% set n = namespace(x=0) %}"
ADD = "{% set n.x = n.x + 1 %}"
SHORTENED = [
    EACH + "{{ [loop.index, loop.revindex, loop.first, loop.last, loop.length] }}" + END,
    EACH + "{{ loop.previtem }}{{ loop.nextitem }}{{ loop.cycle(1, 2, 3) }}" + END,
    "{% set x = 1 %}" + EACH + "{% set x = x + 1 %}{{ x }}" + END + "{{ x }}",
    "{% if false %}{% elif true %}{% for m in messages[1:] %}{{ loop.index }}"
    f"{END}{{% endif %}}",
    "{% for m in messages | selectattr('content') %}{{ loop.index }}" + END,
    EACH + "{% for key in m %}{{ loop.index }}{% endfor %}" + END + EACH + END,
]
WHOLE = [
    COUNT + EACH + ADD + END + "{{ n.x }}",
    COUNT + EACH + "{% set n.x %}{{ n.x }}a{% endset %}" + END + "{{ n.x }}",
    COUNT + "{% macro f() %}" + ADD + "{{ n.x }}{% endmacro %}" + EACH + "{{ f() }}" + END,
    EACH + "{% if loop.index == 3 %}{% break %}{% endif %}" + END,
    EACH + "{{ loop.changed(1) }}" + END,
    EACH + "{{ loop | first }}" + END,
    "{% set c = cycler(1, 2, 3) %}" + EACH + "{{ c.next() }}" + END,
    "{% set j = joiner() %}" + EACH + "{{ j() }}" + END,
    "{% set g = messages | map(attribute='content') %}" + EACH + "{{ g | first }}" + END,
    "{% set g = [messages] | map('reverse') | list %}" + EACH + "{{ g[0] | first }}" + END,
    "{% set all %}" + EACH + END + "{% endset %}{{ all | length }}",
    "{% filter length | string %}" + EACH + END + "{% endfilter %}",
    "{% for m in messages if m.role == 'user' %}{{ loop.index }}" + END,
]


def template_of(source):
    return ChatTemplate({"default": source}, {}, ("<end>",), (*ADDED, "<end>"))


def long_chat(count):
    return Chat(chat(*map(str, range(count))), None, {})


@pytest.mark.parametrize("source", SHORTENED + WHOLE)
def test_it_gives_an_end_of_the_text(source):
    render = template_of(source)._render
    for given in map(long_chat, range(8)):
        whole, end = (render(given, given.messages, True, end=end) for end in (False, True))
        assert whole.endswith(end)
    assert end == whole if source in WHOLE else 0 < len(end) < len(whole) / 2


def test_every_filter_that_gives_an_iterator_is_listed():
    environment, lazy = jinja.Environment(), set()
    for name in environment.filters:
        for text in f"[1] | {name}", f"[1] | {name}(1)", f"dict(a=1) | {name}":
            with suppress(Exception):
                if isinstance(environment.compile_expression(text)(), Iterator):
                    lazy.add(name)
    assert lazy == LAZY_FILTERS


@pytest.fixture
def sizes(monkeypatch):
    """The length of each text that a template renders."""
    plain, found = ChatTemplate._render, []

    def render(*arguments, **options):
        text = plain(*arguments, **options)
        found.append(len(text))
        return text

    monkeypatch.setattr(ChatTemplate, "_render", render)
    return found


@pytest.mark.parametrize("name", ["PLAIN", "TAGGED", "MARKERS", "BRACKETS", "OWN_LAST", "THINKS"])
def test_a_long_chat_has_the_same_targets_from_a_linear_amount_of_text(name, monkeypatch, sizes):
    template = template_of(getattr(test_turns, name))
    found = template.turns(long_chat(200))
    assert sum(sizes) < 5 * max(sizes)
    monkeypatch.setattr(turns, "_FEW", 200)
    assert template.turns(long_chat(200)) == found


# As Qwen3 does, this finds the last question first, and writes only the thoughts that follow it.
THINKS_AFTER_THE_LAST_QUESTION = (
    COUNT + EACH + "{% if m.role == 'user' %}{% set n.x = loop.index %}{% endif %}{% endfor %}"
) + test_turns.THINKS.replace("loop.last", "loop.index > n.x")
CALLS = "{{ m.content }}{% for c in m.tool_calls %}<done>NAME{% endfor %}"
NAME = "{{ c.function.name }}"
LOOKED_UP = "{{ 'a function that the template knows: ' if c.function.name == 'f' }}" + NAME


def targets(source, given):
    text, spans = template_of(source).turns(given)
    return [text[start:stop] for start, stop in spans]


def test_dropped_thoughts_take_a_linear_amount_of_text(sizes):
    given = Chat(chat(*"qa" * 100, reasoning_content="r"), None, {})
    found = targets(THINKS_AFTER_THE_LAST_QUESTION, given)
    assert found == ["a<done>\n"] * 99 + ["<t>r</t>a<done>\n"]
    assert sum(sizes) < 8 * max(sizes)


@pytest.mark.parametrize("name", [NAME, LOOKED_UP])
def test_all_tool_calls_share_a_rendering_unless_their_marks_change_the_text(name, sizes):
    source = test_turns.PLAIN.replace(test_turns.BODY, CALLS.replace("NAME", name))
    calls = [{"name": each, "arguments": {}} for each in "fg"]
    found = targets(source, Chat(chat(*"qa" * 20, tool_calls=calls), None, {}))
    known = "a function that the template knows: " * (name == LOOKED_UP)
    assert found == [f"a<done>{known}f<done>g<done>\n"] * 20
    assert (sum(sizes) < 8 * max(sizes)) == (name == NAME)
