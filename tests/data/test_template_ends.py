"""A template with short loops gives an end of the whole text, whatever the template does."""

from collections.abc import Iterator
from contextlib import suppress

import pytest

from samebits.data import turns
from samebits.data.chat import ChatTemplate
from samebits.data.messages import Chat
from samebits.data.template_ends import LAZY_FILTERS
from tests import needs
from tests.data import test_turns
from tests.data.test_turns import ADDED, EACH, chat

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


@pytest.mark.parametrize("name", ["PLAIN", "TAGGED", "MARKERS", "BRACKETS", "OWN_LAST", "THINKS"])
def test_a_long_chat_has_the_same_targets_from_a_linear_amount_of_text(name, monkeypatch):
    template, plain, sizes = template_of(getattr(test_turns, name)), ChatTemplate._render, []

    def render(*arguments, **options):
        text = plain(*arguments, **options)
        sizes.append(len(text))
        return text

    monkeypatch.setattr(ChatTemplate, "_render", render)
    found = template.turns(long_chat(200))
    assert sum(sizes) < 5 * max(sizes)
    monkeypatch.setattr(turns, "_FEW", 200)
    assert template.turns(long_chat(200)) == found
