"""Which text of a chat is a target, for each way in which templates write turns."""

import json

import numpy as np
import pytest

from samebits import Refused, prepare
from samebits.data.text.tokenizer import TokenizerName, load_tokenizer
from samebits.interop.hf.folder import tokenizer_files
from tests import needs
from tests.data import tokenizers

ADDED = ["<go>", "<done>", "<last>", "<user>", "<bot>"]
EACH = "{% for m in messages %}"
ASK = "{% endfor %}{% if add_generation_prompt %}<go>assistant\n{% endif %}"
BODY = "{{ m.content }}{% for c in m.tool_calls %}{{ c.function | tojson }}{% endfor %}"
HEAD = "<go>{{ m.role }}\n"
PLAIN = EACH + HEAD + BODY + "<done>\n" + ASK
TOOLS = "{{ tools | tojson }}" + PLAIN
TAGGED = PLAIN.replace(BODY, "{% generation %}" + BODY + "{% endgeneration %}")
MARKERS = (
    EACH + "{{ '<user>' if m.role == 'user' else '<bot>' }}{{ m.content }}{% endfor %}"
    "{% if add_generation_prompt %}<bot>{% endif %}"
)
BRACKETS = (
    EACH + "{% if m.role == 'user' %}[I] {{ m.content | trim }} [/I]"
    "{% else %} {{ m.content | trim }} <end>{% endif %}{% endfor %}"
)
OWN_LAST = (
    EACH + HEAD + BODY + "{{ '<last>' if loop.last and m.role != 'user' else '<done>' }}" + ASK
)
THINKS = PLAIN.replace(
    BODY, "{% if loop.last and m.thinking %}<t>{{ m.thinking }}</t>{% endif %}" + BODY
)


def chat(*texts, **keys):
    roles = ({"role": "user"}, {"role": "assistant", **keys})
    return [roles[at % 2] | {"content": text} for at, text in enumerate(texts)]


def save(folder, template):
    needs.module("jinja2")
    backend = tokenizers.byte_level(folder)
    backend.add_special_tokens(ADDED)
    backend.save(str(folder / "tokenizer.json"))
    (folder / "chat_template.jinja").write_text(template)


def prepared(folder, *records, path=None, **keys):
    """The text of the tokens, and of each stretch of targets."""
    if path is None:
        path = folder / "a.jsonl"
        path.write_text("\n".join(map(json.dumps, records)))
    done = prepare(
        path, folder / "t.npy", field="messages", tokenizer=folder, overwrite=True, **keys
    )
    tokens, mask = np.load(done.path), np.load(done.mask)
    edges = np.flatnonzero(np.diff(mask, prepend=False, append=False)).reshape(-1, 2)
    decode = load_tokenizer(folder).decode
    return decode(tokens.tolist()), [decode(tokens[a:b].tolist()) for a, b in edges]


@pytest.mark.parametrize(
    ("template", "targets", "stop"),
    [
        (PLAIN, ["1<done>\n", "2<done>\n"], "<done>"),
        (TAGGED, ["1<done>\n", "2<done>\n"], "<done>"),
        (
            PLAIN + "{{ '' if add_generation_prompt else '<end>' }}",
            ["1<done>\n", "2<done>\n<end>"],
            "<done>",
        ),
        (OWN_LAST, ["1<done>", "2<last>"], "<last>"),
        (MARKERS, ["1<user>", "2<user>"], "<user>"),
        (BRACKETS, [" 1 <end>", " 2 <end>"], "<end>"),
    ],
)
@pytest.mark.parametrize("question", ["2", "", "<done> 1"])
def test_targets_are_the_answers_through_a_stop(tmp_path, template, targets, stop, question):
    save(tmp_path, template)
    assert prepared(tmp_path, {"messages": chat("1", "1", question, "2")})[1] == targets
    tokenizer = load_tokenizer(tmp_path)
    assert {tokenizer.decode([token]) for token in tokenizer.stops} == {"<end>", stop}


def test_the_export_stops_where_the_template_ends_a_turn(tmp_path):
    save(tmp_path, PLAIN)
    files = tokenizer_files(TokenizerName(tmp_path), "llama", 512).files
    stops = json.loads(files["generation_config.json"])["eos_token_id"]
    assert load_tokenizer(tmp_path).decode(stops) == "<end><done>"


@pytest.mark.slow
@pytest.mark.parametrize("template", [PLAIN, TAGGED])
@pytest.mark.parametrize(
    "keys", [{"weight": 0}, {"train": False}, {"loss": False}, {"masked": True}]
)
def test_an_answer_may_be_context_alone(tmp_path, template, keys):
    save(tmp_path, template)
    text, targets = prepared(tmp_path, {"messages": chat("a", "1", **keys) + chat("b", "2")})
    assert "1<done>" in text and targets == ["2<done>\n"]


@pytest.mark.parametrize(("opened", "last"), [("", "<t>r</t>2<done>\n"), ("<t>", "r</t>2<done>\n")])
def test_a_template_may_forget_earlier_reasoning(tmp_path, opened, last):
    save(tmp_path, THINKS.replace("assistant\n", f"assistant\n{opened}"))
    messages = chat("a", "1", "b", "2", reasoning_content="r")
    assert prepared(tmp_path, {"messages": messages})[1] == ["1<done>\n", last]


CALL = {"name": "add", "arguments": {"a": 1}}
TOOL = {"type": "function", "function": {"name": "add"}}
CALLING = [
    {"role": "system", "content": "s"},
    {"role": "user", "content": "q"},
    {"role": "assistant", "content": "", "tool_calls": [{"type": "function", "function": CALL}]},
    {"role": "tool", "content": '{"sum": 1}'},
    {"role": "assistant", "content": "1"},
]


@pytest.mark.parametrize(
    ("template", "record", "cause"),
    [
        (PLAIN.replace("messages", "messages if m.role != 'system'"), {}, "text of message 1"),
        (PLAIN.replace("messages", "messages if m.role != 'tool'"), {}, "text of message 4"),
        (PLAIN.replace(BODY, "{{ m.content }}"), {}, "tool call of message 3"),
        (PLAIN, {"tools": [TOOL]}, "drops its tools"),
        (PLAIN, {"messages": chat("a", "1", thinking="r")}, "reasoning of message 2"),
        (EACH + "{{ m.role }}: " + BODY + "{% endfor %}", {}, "no end token after message 3"),
    ],
)
def test_what_a_template_leaves_out_is_named(tmp_path, template, record, cause):
    save(tmp_path, template)
    with pytest.raises(Refused, match=cause):
        prepared(tmp_path, {"messages": CALLING} | record)


AS_TEXT = {"name": "add", "arguments": '{"a":1}'}
SHARED = {"human": "q", "function_call": json.dumps(CALL), "observation": '{"sum": 1}', "gpt": "1"}
OPENAI = [
    {"role": "developer", "content": [{"type": "text", "text": "s"}]},
    {"role": "user", "content": "q", "tool_calls": None},
    {"role": "assistant", "content": None, "function_call": AS_TEXT},
    {"role": "function", "content": {"sum": 1}},
    {"role": "assistant", "content": "1", "tool_calls": [], "weight": 1},
]


@pytest.mark.parametrize(
    "record",
    [
        {"messages": CALLING, "tools": [TOOL], "system": "s"},
        {"messages": json.dumps(CALLING), "tools": json.dumps([TOOL])},
        {"messages": OPENAI, "functions": [json.dumps(TOOL)]},
        {
            "messages": [{"from": k, "value": v} for k, v in SHARED.items()],
            "system": "s",
            "tools": [TOOL],
        },
    ],
)
def test_every_form_of_a_record_gives_the_same(tmp_path, record):
    save(tmp_path, TOOLS)
    text, targets = prepared(tmp_path, record)
    right = tokenizers.auto(tmp_path).apply_chat_template(CALLING, tools=[TOOL], tokenize=False)
    assert text == right and targets == [json.dumps(CALL) + "<done>\n", "1<done>\n"]


def test_a_template_may_want_null_content_and_arguments_as_text(tmp_path):
    calls = "{% for c in m.tool_calls %}{{ c.function.name + c.function.arguments }}{% endfor %}"
    body = "{% if m.content is none %}" + calls + "{% else %}{{ m.content }}{% endif %}"
    save(tmp_path, PLAIN.replace(BODY, body))
    assert prepared(tmp_path, {"messages": CALLING})[1] == ['add{"a": 1}<done>\n', "1<done>\n"]


def test_an_answer_runs_through_its_last_call(tmp_path):
    each = "{{ m.content }}{% for c in m.tool_calls %}{{ c.function.name * 2 }}<done>{% endfor %}"
    save(tmp_path, PLAIN.replace(BODY, each))
    record = {"messages": chat("q", "", tool_calls=[CALL, CALL])}
    assert prepared(tmp_path, record)[1] == ["addadd<done>addadd<done><done>\n"]
    save(tmp_path, PLAIN.replace("m.tool_calls", "(m.tool_calls or [])[:1]"))
    with pytest.raises(Refused, match="drops a tool call"):
        prepared(tmp_path, record)


def test_a_template_may_edit_the_punctuation_in_a_tool_s_name(tmp_path):
    name = "{{ c.function.name | replace('.', '_') }}"
    body = "{{ m.content }}{% for c in m.tool_calls %}" + name + "{% endfor %}"
    save(tmp_path, PLAIN.replace(BODY, body))
    record = {"messages": chat("q", "", tool_calls=[CALL])}
    assert prepared(tmp_path, record)[1] == ["add<done>\n"]


def test_parquet_adds_no_nulls_to_calls(tmp_path):
    save(tmp_path, PLAIN)
    calls = [{"name": "f", "arguments": {key: 1}} for key in "ab"]
    records = [{"messages": chat("q", "", tool_calls=[call])} for call in calls]
    path = tmp_path / "a.parquet"
    (tmp_path / "a.jsonl").write_text("\n".join(map(json.dumps, records)))
    table = needs.module("pyarrow.json").read_json(tmp_path / "a.jsonl")
    needs.module("pyarrow.parquet").write_table(table, path)
    assert prepared(tmp_path, path=path)[1] == [json.dumps(call) + "<done>\n" for call in calls]


def test_a_system_text_that_only_prompts_have_is_trained_where_they_have_it(tmp_path):
    asked = "[I] {{ messages[0].content + '\n\n' if loop.last and messages[0].role == 'system' }}"
    template = BRACKETS.replace("[I] ", asked).replace(
        "messages %", "messages if m.role != 'system' %"
    )
    save(tmp_path, template)
    messages = [CALLING[0], *chat("a", "1", "b", "2")]
    prompt = tokenizers.auto(tmp_path).apply_chat_template(messages[:-1], tokenize=False)
    assert "s\n\nb" in prompt
    assert prepared(tmp_path, {"messages": messages}) == (
        prompt + " 2 <end>",
        [" 1 <end>", " 2 <end>"],
    )


def test_an_unknown_role_is_refused_unless_the_record_or_the_template_explains_it(tmp_path):
    save(tmp_path, PLAIN)
    agent = {"role": "agent", "content": "x"}
    with pytest.raises(Refused, match="Message 3 has the role 'agent'"):
        prepared(tmp_path, {"messages": [*chat("a", "1"), agent]})
    text, targets = prepared(tmp_path, {"messages": [*chat("a", "1"), agent | {"weight": 0}]})
    assert text.endswith("agent\nx<done>\n") and targets == ["1<done>\n"]
    save(tmp_path, PLAIN.replace(BODY, "{{ '' if m.role == 'agent' }}" + BODY))
    assert prepared(tmp_path, {"messages": [*chat("a", "1"), agent]}) == (text, targets)


def test_a_prompt_and_its_completion_are_one_chat(tmp_path):
    save(tmp_path, PLAIN)
    messages = chat("a", "1", "b", "2")
    record = {"prompt": messages[:3], "messages": messages[3:]}
    text, targets = prepared(tmp_path, record, prompt_field="prompt")
    assert text == prepared(tmp_path, {"messages": messages})[0] and targets == ["2<done>\n"]


NEEDS_A_QUESTION = "{{ raise_exception('No') if 'user' not in messages | map(attribute='role') }}"


@pytest.mark.parametrize("check", ["", NEEDS_A_QUESTION])
def test_an_answer_may_open_the_chat(tmp_path, check):
    save(tmp_path, check + PLAIN)
    messages = chat("a", "<b>1</b>", "b", "2")[1:]
    for system in [], CALLING[:1]:
        targets = prepared(tmp_path, {"messages": system + messages})[1]
        assert targets == ["<b>1</b><done>\n", "2<done>\n"]


def test_messages_as_text_are_never_taken_for_prose(tmp_path):
    save(tmp_path, PLAIN)
    messages = [{"id": 7} | message for message in chat("a", "1")]
    assert prepared(tmp_path, {"messages": json.dumps(messages)})[1] == ["1<done>\n"]
    with pytest.raises(Refused, match="not valid JSON"):
        prepared(tmp_path, {"messages": repr(messages)})


@pytest.mark.parametrize("name", ["system_prompt", "system_message", "system_instruction"])
def test_a_system_text_beside_the_messages_has_several_names(tmp_path, name):
    save(tmp_path, PLAIN)
    record = {"messages": chat("a", "1"), name: "s"}
    assert prepared(tmp_path, record) == prepared(tmp_path, record | {"system": "s"})
    assert prepared(tmp_path, record)[0].startswith("<go>system\ns<done>")
    with pytest.raises(Refused, match="different texts"):
        prepared(tmp_path, record | {"system": "t"})


@pytest.mark.parametrize("first", ["1", "<b>1</b>"])
def test_no_header_is_trained_between_two_answers_in_a_row(tmp_path, first):
    save(
        tmp_path,
        OWN_LAST.replace("'<done>'", "'<done>\n'").replace("assistant\n", "assistant\n<t>"),
    )
    messages = chat("a", first) + chat("b", "2")[1:]
    assert prepared(tmp_path, {"messages": messages})[1] == [f"{first}<done>", "2<last>"]


ONLY_TAGS = '<weather city="Oslo"/>'


@pytest.mark.parametrize(
    ("role", "text", "condition"),
    [
        ("tool", ONLY_TAGS, "m.role != 'tool'"),
        ("tool", [{"type": "text", "text": ONLY_TAGS}], "m.role != 'tool'"),
        ("tool", "", "m.role != 'tool'"),
        ("system", "<a><b>", "m.role != 'system'"),
        ("user", ONLY_TAGS, "not m.content.endswith('/>')"),
        ("assistant", ONLY_TAGS, "loop.index != 3"),
    ],
)
def test_a_dropped_message_without_words_is_a_bad_line(tmp_path, role, text, condition):
    messages = chat("Warm?", "Wait.")
    messages += [{"role": role, "content": text}, {"role": "assistant", "content": "It is."}]
    save(tmp_path, PLAIN)
    assert (ONLY_TAGS in prepared(tmp_path, {"messages": messages})[0]) == ("Oslo" in str(text))
    save(tmp_path, PLAIN.replace(BODY, "{% if " + condition + " %}" + BODY + "{% endif %}"))
    with pytest.raises(Refused, match="drops the text of message 3"):
        prepared(tmp_path, {"messages": messages})


def test_so_is_one_whose_tags_the_template_strips(tmp_path):
    save(tmp_path, PLAIN.replace("m.content", "m.content | striptags"))
    with pytest.raises(Refused, match="drops the text of message 1"):
        prepared(tmp_path, {"messages": chat(ONLY_TAGS, "Warm.")})
