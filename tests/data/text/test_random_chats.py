"""A prepared chat has the text of `apply_chat_template`, and all of each answer is a target."""

import json
import random

import pytest

from samebits import Refused
from tests import needs
from tests.data import tokenizers
from tests.data.text.random_chats import in_another_form, random_chat, words
from tests.data.text.test_turns import ASK, EACH, HEAD, PLAIN, chat, prepared, save

START = "{% if tools %}<go>tools\n{{ tools | tojson }}<done>\n{% endif %}"
THOUGHT = (
    "{% if m.thinking and 'user' not in messages[loop.index:] | map(attribute='role') %}"
    "<think>{{ m.thinking }}</think>{% endif %}"
)
PARTS = "{{ m.content if m.content is string else m.content | map(attribute='text') | join('\n') }}"
FUNCTIONS = "{% for c in m.tool_calls %}{{ c.id }}{{ c.function | tojson }}{% endfor %}"
KEYWORDS = (
    "{% for c in m.tool_calls %}{{ c.function.name }}("
    "{% for key, x in c.function.arguments.items() %}{{ key }}={{ x }},{% endfor %}){% endfor %}"
)
BY_TYPE = (
    "{% if m.content is mapping %}{% for key, x in m.content | dictsort %}{{ key }}:"
    "{{ x | tojson }};{% endfor %}{% elif m.content is number %}#{{ m.content }}"
    "{% else %}{{ m.content | tojson(indent=1) }}{% endif %}"
)


def body(result, calls):
    either = "{% if m.role == 'tool' %}" + result + "{% else %}" + PARTS + "{% endif %}"
    return THOUGHT + either + calls


TEMPLATES = {
    "json": (START + EACH + HEAD + body("{{ m.content | tojson }}", FUNCTIONS) + "<done>\n" + ASK),
    "typed": START + EACH + HEAD + body(BY_TYPE, KEYWORDS) + "<done>\n" + ASK,
    "markers": START
    + EACH
    + "{{ '<bot>' if m.role == 'assistant' else '<user>' }}"
    + body(BY_TYPE, FUNCTIONS)
    + "{% endfor %}{% if add_generation_prompt %}<bot>{% endif %}",
}


def written(path, records):
    if path.suffix == ".jsonl":
        path.write_text("\n".join(map(json.dumps, records)))
    elif path.suffix == ".json":
        path.write_text(json.dumps(records, indent=1))
    else:
        names = "messages", "tools", "functions"
        columns = {name: [json.dumps(each.get(name)) for each in records] for name in names}
        table = needs.module("pyarrow").table(columns)
        if path.suffix == ".parquet":
            needs.module("pyarrow.parquet").write_table(table, path)
        else:
            with needs.module("pyarrow").ipc.new_file(path, table.schema) as writer:
                writer.write_table(table)
    return path


@pytest.mark.parametrize("suffix", [".jsonl", ".json", ".parquet", ".arrow"])
@pytest.mark.parametrize("name", TEMPLATES)
def test_any_form_has_the_text_of_transformers_and_whole_answers(tmp_path, name, suffix):
    save(tmp_path, TEMPLATES[name])
    rng, end = random.Random(name + suffix), "<user>" if name == "markers" else "<done>"
    records = [random_chat(rng, end) for _ in range(40)]
    path = written(tmp_path / f"a{suffix}", [in_another_form(rng, each) for each in records])
    text, targets = prepared(tmp_path, path=path)

    auto, last = tokenizers.auto(tmp_path), end if name == "markers" else ""
    assert text == "".join(
        auto.apply_chat_template(each["messages"], tools=each["tools"], tokenize=False) + last
        for each in records
    )
    answers = [m for each in records for m in each["messages"] if m["role"] == "assistant"]
    assert [words(each, "AQ") for each in targets] == [words(each, "A") for each in answers]
    assert words(targets, "R") == words(text, "R")
    assert "".join(targets).count("</b>") == json.dumps(answers).count("</b>")
    assert all(each.rstrip().endswith(end) for each in targets)


def test_a_template_that_expects_strings_gets_text_and_json(tmp_path):
    save(tmp_path, PLAIN)
    parts = [{"type": "text", "text": "a"}, {"type": "text", "text": "b"}]
    messages = [*chat(parts, "1"), {"role": "tool", "content": {"a": None}}, chat("", "2")[1]]
    text, _ = prepared(tmp_path, {"messages": messages})
    assert "\nab<done>" in text and '\n{"a": null}<done>' in text


def test_a_template_may_read_a_call_that_has_no_wrapper(tmp_path):
    save(tmp_path, PLAIN.replace("c.function | tojson", "c.name }}{{ c['arguments'] | tojson"))
    messages = chat("a", "", tool_calls=[{"name": "f", "args": {"q": 1}}])
    assert prepared(tmp_path, {"messages": messages})[1] == ['f{"q": 1}<done>\n']


CUTS = PLAIN.replace("m.content", "m.content.split('</think>')[::2] | join")
NAMES = PLAIN.replace("c.function | tojson", "c.function.name")


@pytest.mark.parametrize(
    ("template", "messages", "cause"),
    [
        (TEMPLATES["json"], chat("a", "1", "Thanks.", thinking="r"), "reasoning .* End the chat"),
        (CUTS, chat("a", "why</think>Cut at </think> and strip."), "middle of the text"),
        (NAMES, chat("a", "", tool_calls=[{"name": "f", "args": {"q": "Oslo"}}]), "arguments"),
    ],
    ids=["reasoning", "middle", "arguments"],
)
def test_a_chat_is_bad_if_the_template_drops_part_of_an_answer(tmp_path, template, messages, cause):
    save(tmp_path, template)
    with pytest.raises(Refused, match=f"drops.*{cause}"):
        prepared(tmp_path, {"messages": messages})
