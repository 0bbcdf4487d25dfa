"""Where an answer begins and ends, for templates that join, move or tag its parts."""

import pytest

from samebits import Refused
from tests.data.text.test_turns import ASK, BODY, EACH, HEAD, MARKERS, PLAIN, chat, prepared, save
from tests.data.tokenizers import configure

ON, OFF = "{% generation %}", "{% endgeneration %}"
TAGS_END_AT_THE_TOKEN = EACH + HEAD + ON + BODY + "<done>" + OFF + "\n" + ASK
TAGS_OMIT_REASONING = (
    EACH + HEAD + "{% set parts = m.content.split('</think>') %}"
    "{% if m.thinking %}<think>{{ m.thinking }}</think>{% endif %}"
    "{% if parts[1:] %}{{ parts[0] }}</think>{% endif %}" + ON + "{{ parts[-1] }}<done>" + OFF + ASK
)
# As Mistral's newer templates do, it joins the answers in a row.
JOINS = (
    EACH + "{% if loop.first or loop.previtem.role != m.role %}" + HEAD + "{% endif %}" + BODY
) + ("{{ '<done>' if loop.last or loop.nextitem.role != m.role else '|' }}" + ASK)
# As Gemma 4's do, it writes a call, the tool's result, and then the text beside the call.
LATE_TEXT = (
    "{% for m in messages %}{% if m.role == 'user' %}<user>{{ m.content }}<done><bot>"
    "{% elif m.tool_calls %}{{ m.tool_calls[0].function.name }}<last>"
    "{% if not loop.last %}={{ loop.nextitem.content }};{% endif %}{{ m.content }}AFTER"
    "{% elif m.role == 'assistant' %}{{ m.content }}<done>{% endif %}{% endfor %}"
)


def answer(text, call=None, **keys):
    calls = {"tool_calls": [{"name": call, "arguments": {}}]} if call else {}
    return {"role": "assistant", "content": text, **calls, **keys}


def targets(folder, template, messages):
    save(folder, template)
    return prepared(folder, {"messages": messages})[1]


def test_a_line_feed_that_the_tags_leave_out_is_no_target(tmp_path):
    found = targets(tmp_path, TAGS_END_AT_THE_TOKEN, chat("a", "1", "b", "2"))
    assert found == ["1<done>", "2<done>"]


@pytest.mark.parametrize("given", [answer("1", thinking="why"), answer("<think>why</think>1")])
def test_reasoning_that_the_tags_leave_out_is_no_target(tmp_path, given):
    assert targets(tmp_path, TAGS_OMIT_REASONING, [*chat("a"), given]) == ["1<done>"]


@pytest.mark.parametrize(
    "template",
    [
        "{% if messages and messages[0].role != 'system' %}<go>system\nBe kind.<done>{% endif %}"
        + PLAIN,
        PLAIN.replace("if add_generation_prompt", "if add_generation_prompt and messages"),
    ],
)
def test_nothing_before_an_opening_answer_is_a_target(tmp_path, template):
    assert targets(tmp_path, template, chat("a", "1", "b", "2")[1:]) == ["1<done>\n", "2<done>\n"]


@pytest.mark.parametrize(
    ("template", "answers", "wanted"),
    [
        (JOINS, [answer("1"), answer("2")], ["1|2<done>"]),
        (JOINS, [answer("1", weight=0), answer("2")], ["|2<done>"]),
        (JOINS, [answer("1"), answer("2", weight=0)], ["1"]),
        (MARKERS, [answer("<b>1</b>"), answer("2")], ["<b>1</b>", "2<user>"]),
    ],
)
def test_answers_in_a_row_may_share_an_end_token(tmp_path, template, answers, wanted):
    assert targets(tmp_path, template, [*chat("a"), *answers]) == wanted


def test_the_last_of_them_still_needs_one(tmp_path):
    template = JOINS.replace("'<done>'", "'.'").replace("<go>", "")
    with pytest.raises(Refused, match="no end token after message 3"):
        targets(tmp_path, template, [*chat("a"), answer("1"), answer("2")])


@pytest.mark.parametrize(
    ("after", "weight", "wanted"),
    [
        ("<done>", 1, ["f<last>", "1<done>g<last>", "<b>2</b><done>3<done>"]),
        ("", 1, ["f<last>", "1g<last>", "<b>2</b>3<done>"]),
        ("", 0, ["f<last>", "1", "3<done>"]),
    ],
)
def test_text_may_follow_the_result_of_its_call(tmp_path, after, weight, wanted):
    result = {"role": "tool", "content": "r"}
    second = answer("<b>2</b>", "g", weight=weight)
    messages = [*chat("a"), answer("1", "f"), result, second, result, answer("3")]
    save(tmp_path, LATE_TEXT.replace("AFTER", after))
    configure(tmp_path, eos_token="<done>")
    configure(tmp_path, "generation_config.json", eos_token="<last>")
    assert prepared(tmp_path, {"messages": messages})[1] == wanted


def test_an_opening_answer_whose_thought_is_dropped_keeps_its_text(tmp_path):
    shown = "{{ m.content if loop.last else m.content.split('</think>')[-1] }}"
    template = PLAIN.replace(BODY, shown).replace(
        "generation_prompt", "generation_prompt and messages"
    )
    messages = [answer("<think>why</think>Hello"), *chat("b", "2")]
    assert targets(tmp_path, template, messages) == ["Hello<done>\n", "2<done>\n"]


@pytest.mark.parametrize("text", ["", "1"])
def test_the_call_of_an_opening_answer_is_a_target(tmp_path, text):
    body = "{% for c in m.tool_calls %}{{ c.function.name }}(){% endfor %}{{ m.content }}"
    template = PLAIN.replace(BODY, body).replace("_prompt", "_prompt and messages")
    assert targets(tmp_path, template, [answer(text, "f")]) == [f"f(){text}<done>\n"]
