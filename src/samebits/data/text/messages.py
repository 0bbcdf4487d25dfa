"""Puts the records of public chat sets into the one form that chat templates read."""

import json
import re
from collections.abc import Mapping, Sequence
from typing import Any, NamedTuple

from samebits.errors import Refused

Message = dict[str, Any]
Messages = Sequence[Mapping[str, Any]]

_SYSTEM = ("system", "system_prompt", "system_message", "system_instruction")
BESIDE = ("tools", "functions", "chat_template_kwargs", *_SYSTEM)  # fields that belong to a chat
REASONING = ("reasoning_content", "thinking", "reasoning")
ROLES = ("system", "user", "assistant", "tool")
_SWITCHES = ("weight", "train", "training", "loss")  # 0 or false keeps a message as mere context
# Messages as text. Those in Python's quotes are then refused, and not taken for prose.
# Each further encoding as JSON adds a quote, and backslashes before the others.
_KEY = r"""["'](?:{})\\*["']\s*:"""
_AS_JSON = re.compile(
    rf'(?s)[\s"\\]*\[(?:[\s"]|\\+[nrt"])*\{{'
    rf"(?=.*?{_KEY.format('role|from')})(?=.*?{_KEY.format('content|value')})"
)
# One message, or a record with messages. In any other field it may be a JSON file, or an answer.
_CHAT_FIELDS = ("messages", "conversation", "conversations")
_AS_JSON_OBJECT = re.compile(
    rf"""(?s)\s*\{{(?=.*?{_KEY.format("role")}\s*\\*["'](?:{"|".join(ROLES)})\\*["'])"""
    rf"(?=.*?{_KEY.format('content')})"
)
_ARGUMENTS = ("arguments", "parameters", "args", "input")
_OF_A_CALL = ("name", "id", "call_id", "index", "type", *_ARGUMENTS)
_TEXT_TYPES = ("text", "input_text", "output_text")
_TEXT_KEYS = ("type", "text", "cache_control")  # the last says only how a service is to bill it
_OTHER_NAMES = {
    **dict.fromkeys(("human", "prompter"), "user"),
    **dict.fromkeys(("gpt", "chatgpt", "bard", "bing", "model", "bot", "ai"), "assistant"),
    "function_call": "assistant",
    **dict.fromkeys(("function", "function_response", "observation"), "tool"),
}


class Chat(NamedTuple):
    """A chat as it was given. `variables` are for the template, such as `enable_thinking`."""

    messages: Any
    tools: Any = None
    variables: Any = None
    systems: Sequence[Any] = ()  # from the fields beside the messages
    context: Any = ()  # the messages of a prompt, which go first and are not trained on
    functions: Any = None  # OpenAI's earlier form of the tools, which has no wrappers


class Arguments(dict[str, Any]):
    """A call's arguments. Some templates read them as an object, and others as its JSON text."""

    def __str__(self) -> str:
        return json.dumps(self, ensure_ascii=False)

    def __radd__(self, before: str) -> str:
        return before + str(self)


class Structured(str):
    """The text of content that was given as a `value` of text parts, or as a tool's JSON.

    A template gets the value itself if it can write that, and else this text.
    """

    value: Any
    has_parts: bool

    @staticmethod
    def of(value: Any, has_parts: bool) -> "Structured":
        if has_parts:
            content = Structured("".join(part["text"] for part in value))
        else:
            content = Structured(json.dumps(value, ensure_ascii=False, default=str))
        content.value = value
        content.has_parts = has_parts
        return content


class _Unwrapped(dict[str, Any]):
    """A call that came without its wrapper. A template that expects none finds its keys too."""

    def __missing__(self, key: str) -> Any:
        return self["function"][key]


def with_function(call: Message, keys: Message) -> Message:
    """A call in the normal form, with these keys of its function replaced."""
    return type(call)(call, function=call["function"] | keys)


def chat_in(
    record: Mapping[str, Any], field: str, prompt_field: str | None, where: str
) -> Chat | None:
    """The record's chat, if its fields hold messages. Those of the prompt are only context."""
    messages, context = record.get(field), record.get(prompt_field) if prompt_field else []
    if field == "text" and isinstance(messages, str) and not context:
        return None
    is_chat, is_after_chat = _are_messages(messages, field), _are_messages(context, prompt_field)
    if not (is_chat and is_after_chat):
        if prompt_field and ((messages and is_chat) or (context and is_after_chat)):
            raise Refused(
                f'{where} has messages in only one of "{prompt_field}" and "{field}". '
                "Give both as lists of messages, or both as plain text."
            )
        return None
    systems = [record[name] for name in _SYSTEM if record.get(name)]
    tools, functions = (record.get(name) or None for name in ("tools", "functions"))
    return Chat(messages, tools, record.get("chat_template_kwargs"), systems, context, functions)


def _are_messages(value: object, field: str | None) -> bool:
    """Whether it is a list of messages. The list, or each message, may be JSON text."""
    if isinstance(value, str):
        return bool(
            _AS_JSON.match(value) or (field in _CHAT_FIELDS and _AS_JSON_OBJECT.match(value))
        )
    return isinstance(value, list) and all(
        isinstance(each, dict) or (isinstance(each, str) and _AS_JSON.match(f"[{each}"))
        for each in value
    )


def normalised(chat: Chat) -> Chat:
    """Every message has a `role` and a text as `content`, and no part is JSON text or null."""
    subject, messages = "It", []
    try:
        tools = _objects(chat.tools, "tools") or [
            each if "function" in each else {"type": "function", "function": each}
            for each in _objects(chat.functions, "functions")
        ]
        variables = _objects(chat.variables, "chat_template_kwargs")
        system, *others = {_text(each, "system") for each in chat.systems} or {""}
        if others:
            raise Refused(f"has different texts in two of {', '.join(_SYSTEM)}. Keep one.")
        context = [each | {"weight": 0} for each in _objects(chat.context, "prompt messages")]
        for number, given in enumerate(context + _objects(chat.messages, "messages"), 1):
            subject = f"Message {number}"
            messages.append(_message(given))
    except Refused as problem:
        raise Refused(f"{subject} {problem}") from None
    if system and messages[0]["content"] != system:
        messages.insert(0, {"role": "system", "content": system})
    return Chat(messages, tools or None, variables[0] if variables else {})


def is_trained(message: Mapping[str, Any]) -> bool:
    """Whether it is an answer that its record doesn't keep as mere context."""
    return message["role"] == "assistant" and not is_context(message)


def is_context(message: Mapping[str, Any]) -> bool:
    """Whether its record says that it is not to be trained on."""
    return bool(message.get("masked")) or not all(message.get(key, True) for key in _SWITCHES)


def _message(given: Message) -> Message:
    message = {key: value for key, value in given.items() if value is not None}
    role = message.pop("role" if "role" in message else "from", None)
    if not isinstance(role, str):
        raise Refused('must be an object with a "role" and a "content", or a "from" and a "value".')
    known = (*ROLES, *_OTHER_NAMES)
    if role not in known and role.strip(" .:").lower() in known:  # It would miss the mask.
        raise Refused(f"has the role {role!r}, not one of {', '.join(ROLES)}.")
    message["role"] = _OTHER_NAMES.get(role, role)
    if message["role"] == "assistant":
        for key in (*_SWITCHES, "masked"):
            if message.get(key, 1) not in (0, 1):
                raise Refused(f'has {message[key]!r} as its "{key}", which must be 0 or 1.')

    content = message.pop("content" if "content" in message else "value", None)
    calls = message.pop("tool_calls", None) or message.pop("function_call", None)
    if role == "function_call":
        content, calls = "", content
    if calls := _objects(calls, "tool calls"):
        message["tool_calls"] = [_call(call) for call in calls]
    reasoning = [text for key in REASONING if (text := message.pop(key, None))]
    if reasoning:
        message |= dict.fromkeys(REASONING, str(_text(reasoning[0], role)))
    if content is None and not calls and not reasoning:
        raise Refused('has no "content".')
    return message | {"content": "" if content is None else _text(content, message["role"])}


def _text(content: object, role: str) -> str:
    if isinstance(content, str):
        return content
    no_results = role == "tool" and content == []
    if isinstance(content, list) and all(map(_is_text_part, content)) and not no_results:
        return Structured.of([{"type": "text", "text": part["text"]} for part in content], True)
    if role == "tool":
        return Structured.of(json.loads(json.dumps(content, default=str)), False)
    raise Refused(
        "has content that is neither a string nor a list of text parts, each with only a "
        '"type" and a "text".'
    )


def _is_text_part(part: object) -> bool:
    """Whether its text is all that it says."""
    if not isinstance(part, Mapping) or not isinstance(part.get("text"), str):
        return False
    others = [value for key, value in part.items() if key not in _TEXT_KEYS]
    if "type" not in part:
        return not others
    return part["type"] in _TEXT_TYPES and all(value in (None, [], {}) for value in others)


def _call(call: Message) -> Message:
    if "function" not in call:
        function = {key: value for key, value in call.items() if key not in ("id", "type")}
        ids = [call[key] for key in ("call_id", "id") if call.get(key) is not None]
        call = _Unwrapped({"id": ids[0]} if ids else {}, type="function", function=function)
    function = call["function"]
    if not isinstance(function, Mapping) or not isinstance(function.get("name"), str):
        raise Refused('has a tool call with no "name".')
    keys = [key for key in _ARGUMENTS if function.get(key) is not None]
    if len(keys) > 1:
        raise Refused(f'has a tool call with both "{keys[0]}" and "{keys[1]}". Keep one.')
    others = [key for key in function if key not in _OF_A_CALL]
    if others and not keys:
        raise Refused(f'has a tool call with "{others[0]}", but with no "arguments".')
    given = _objects(function[keys[0]] if keys else None, "arguments")
    if len(given) > 1:
        raise Refused("has a list as the arguments of a tool call. They must be one object.")
    kept = [key for key in function if key in ("name", *keys, *others)]
    renamed = {"arguments" if key in keys else key: function[key] for key in kept}
    return type(call)(call, function=renamed | {"arguments": Arguments(*given)})


def _objects(value: object, what: str) -> list[Message]:
    """Tables often keep nested values as JSON text: the whole list, or each of its items."""
    if isinstance(value, str):
        try:
            value = json.loads(value.strip() or "null")
        except (ValueError, RecursionError) as error:
            raise Refused(f"has {what} that are not valid JSON: {error}.") from None
        if isinstance(value, str):
            return _objects(value, what)
    if value is None:
        return []
    if isinstance(value, list | tuple):
        return [each for item in value for each in _objects(item, what)]
    if not isinstance(value, Mapping):
        raise Refused(f"has {what} that are not JSON objects.")
    return [dict(value)]
