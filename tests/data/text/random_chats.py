"""Seeded chats with tools, reasoning and typed parts, and the forms in which files have them.

Each word occurs once, and its first letter says whose it is: Q for a prompt's, A for an answer's,
and R for reasoning.
"""

import json
import re
from itertools import count

SCHEMA = {
    "name": "look",
    "description": "Looks.",
    "parameters": {"type": "object", "properties": {"q": {"type": "string", "description": "It."}}},
}


def words(value, letters):
    return re.findall(f"[{letters}][0-9]+x", json.dumps(value))


def random_chat(rng, end, *, tools=True, reasoning=True, parts=True, values=True):
    """A record as `apply_chat_template` takes it. Its texts may hold the `end` token."""
    numbers = count()

    def text(letter):
        between = rng.choice([" ", "\n\n", ' "é" ', f" {end} ", " <b>"])
        return f"{letter}{next(numbers)}x{between}{letter}{next(numbers)}x"

    def content(letter):
        if parts and rng.random() < 0.3:
            return [{"type": "text", "text": text(letter)} for _ in range(rng.randint(1, 3))]
        return text(letter) + rng.choice(["", ".", f"{end}</b>"])

    def answer(said):
        keys = ("reasoning_content", "thinking", "reasoning")
        thought = dict.fromkeys(keys, text("R")) if reasoning and rng.random() < 0.4 else {}
        return {"role": "assistant", "content": said, **thought}

    def call():
        function = {"name": "look", "arguments": {"q": text("A"), "n": [1, {"k": text("A")}]}}
        return {"id": f"{next(numbers):09}", "type": "function", "function": function}

    def result(call):
        kinds = [{"a": text("Q"), "b": [text("Q")]}, {"a": 1, "ab": None}, 2.5, [1, 2], [text("Q")]]
        said = rng.choice(kinds) if values and rng.random() < 0.7 else content("Q")
        return {"role": "tool", "tool_call_id": call["id"], "name": "look", "content": said}

    messages = [{"role": "system", "content": content("Q")}] * (rng.random() < 0.3)
    has_tools = tools and rng.random() < 0.6
    for _ in range(rng.randint(1, 4)):
        messages.append({"role": "user", "content": content("Q")})
        while has_tools and rng.random() < 0.4:
            calls = [call() for _ in range(rng.choice([1, 1, 1, 2]))]
            messages += [answer("") | {"tool_calls": calls}, *map(result, calls)]
        messages.append(answer(content("A")))
    wrapped = [{"type": "function", "function": SCHEMA}]
    return {"messages": messages, "tools": wrapped if has_tools else None}


def in_another_form(rng, record):
    def call(given):
        key = rng.choice(["arguments", "parameters", "args", "input"])
        arguments = rng.choice([dict, json.dumps])(given["function"]["arguments"])
        function = {"name": given["function"]["name"], key: arguments}
        flat = {"type": "tool_use", rng.choice(["id", "call_id"]): given["id"], "index": 0}
        return rng.choice([given | {"function": function}, flat | function])

    def message(given):
        other = dict(given)
        if "reasoning" in given:
            for key in rng.sample(["reasoning_content", "thinking", "reasoning"], 2):
                del other[key]
        if "tool_calls" in given:
            other["tool_calls"] = list(map(call, given["tool_calls"]))
        if rng.random() < 0.3:
            names = {"user": "human", "assistant": "gpt", "tool": "observation"}
            other |= {"from": names.get(other.pop("role"), "system"), "value": other.pop("content")}
        return other

    tools = rng.choice([{"functions": [SCHEMA]}, {"tools": json.dumps(record["tools"])}])
    return {"messages": list(map(message, record["messages"]))} | (tools if record["tools"] else {})
