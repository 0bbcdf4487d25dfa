import json

import numpy as np
import pytest

from samebits import Refused, prepare
from samebits.data.text.tokenizer import load_tokenizer
from tests import needs
from tests.data import tokenizers

CALL = {"function": {"name": "add", "arguments": {"b": 2, "a": "<\u00e9>"}}}
CHATS = [
    [
        {"role": "system", "content": "Be brief."},
        {"role": "user", "content": "The type of 2?"},
        {"role": "assistant", "content": " int, \u4e16\u754c "},
        {"role": "user", "content": "int"},
        {"role": "assistant", "content": "int", "tool_calls": [CALL]},
    ],
    [{"role": "user", "content": "a"}, {"role": "assistant", "content": ""}],
]
TAGGED = (
    "{{ bos_token }}{% for m in messages %}{{ m.role }}:{{ '\n' }}{% if m.role == 'assistant' %}"
    "{% generation %}{LAST}{{ m.content | trim }}"
    "{% if m.tool_calls %}{{ m.tool_calls | tojson }}{% endif %}{{ eos_token + '\n' }}"
    "{% endgeneration %}{% else %}{{ m.content + eos_token }}{% endif %}{% endfor %}"
    "{% if add_generation_prompt %}assistant:{{ '\n' }}{% endif %}"
)
THINKS = "{% if loop.last %}<think></think>{% endif %}"


def untagged(template):
    return template.replace("{% generation %}", "").replace("{% endgeneration %}", "")


def prepared(folder, chats, template=None, tokenizer=None, **keys):
    needs.module("jinja2")
    if template:
        tokenizers.start_token(folder)
        tokenizers.configure(folder, chat_template=template)
    lines = [json.dumps({"messages": chat}) for chat in chats]
    (folder / "a.jsonl").write_text("\n".join(lines))
    keys |= {"field": "messages", "tokenizer": tokenizer or folder}
    return prepare(folder / "a.jsonl", folder / "t.npy", **keys)


def require_as_transformers(done, source, chats, template):
    keys = {"chat_template": template, "return_assistant_tokens_mask": True}
    right = tokenizers.auto(source).apply_chat_template(chats, **keys)
    assert np.load(done.path).tolist() == np.concatenate(right.input_ids).tolist()
    assert np.load(done.mask).tolist() == np.concatenate(right.assistant_masks).tolist()


@pytest.mark.parametrize("last", ["", THINKS])
@pytest.mark.parametrize("form", [str, untagged])
def test_tokens_and_mask_are_transformers_with_or_without_tags(tmp_path, form, last):
    template = TAGGED.replace("{LAST}", last)
    require_as_transformers(prepared(tmp_path, CHATS, form(template)), tmp_path, CHATS, template)


def test_a_parquet_column_of_messages_gives_the_same(tmp_path):
    done = prepared(tmp_path, CHATS, TAGGED)
    table = needs.module("pyarrow.json").read_json(tmp_path / "a.jsonl")
    needs.module("pyarrow.parquet").write_table(table, tmp_path / "a.parquet")
    other = prepare(
        tmp_path / "a.parquet", tmp_path / "p.npy", field="messages", tokenizer=tmp_path
    )
    assert other.mask.read_bytes() == done.mask.read_bytes()
    assert np.array_equal(np.load(other.path), np.load(done.path))


def test_a_prompt_ends_where_the_answer_begins(tmp_path):
    needs.module("jinja2")
    tokenizers.start_token(tmp_path)
    (tmp_path / "chat_template.jinja").write_text(TAGGED)
    text = load_tokenizer(tmp_path).chat_template().render(CHATS[1][:1], prompt=True)
    assert text == "<s>user:\na</s>assistant:\n"


@pytest.mark.parametrize(
    ("chat", "cause"),
    [
        ([{"speaker": "human", "text": "a"}], 'Message 1 must be an object with a "role"'),
        ([{"role": "user", "content": "a"}], "no message with the role"),
        ([{"role": "user", "content": 3}], "neither a string"),
        ([{"role": "assistant", "content": None}], 'no "content"'),
        ([{"role": "assistant", "content": "\ud800"}], "lone surrogate"),
        ([{"role": "assistant", "content": "\ufdd0"}], "FDD0"),
        ([*CHATS[1], {"role": "Assistant", "content": "a"}], "Message 3 has the role 'Assistant'"),
        ([{"role": "user", "content": [{"type": "image"}]}], "neither a string"),
        ([{"role": "assistant", "content": "a", "weight": 0.5}], "must be 0 or 1"),
        ([{"role": "assistant", "tool_calls": "[{"}], "not valid JSON"),
        ("plain", "the first documents have messages"),
    ],
)
def test_a_bad_chat_is_named_or_skipped(tmp_path, chat, cause):
    with pytest.raises(Refused, match=f"line 2, .*{cause}"):
        prepared(tmp_path, [CHATS[0], chat], TAGGED)
    assert prepared(tmp_path, [CHATS[0], chat], skip_bad=True).skipped == 1


@pytest.mark.parametrize(
    ("template", "cause"),
    [
        ("{{ messages.__class__.__mro__ }}", "unsafe"),
        ("{{ messages.append(1) }}", "unsafe"),
        ("{{ messages[0].__class__.__mro__ }}", "unsafe"),
        ("{{ namespace(update=1).update }}{{ {'update': 1}.update(a=1) }}", "unsafe"),
        ("{% if %}", "not valid, at line 1"),
        ("{{ messages | length }}", "drops the text of message 1"),
    ],
)
def test_a_bad_template_is_refused(tmp_path, template, cause):
    with pytest.raises(Refused, match=cause):
        prepared(tmp_path, CHATS, template)


def test_chats_need_a_template(tmp_path):
    tokenizers.byte_level(tmp_path)
    for tokenizer in "bytes", tmp_path:
        with pytest.raises(Refused, match="no chat template"):
            prepared(tmp_path, CHATS, tokenizer=tokenizer, skip_bad=True)
