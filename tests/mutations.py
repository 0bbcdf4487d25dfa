"""Seeded damage to bytes and to documents, for the fuzz tests."""

import json
from copy import deepcopy

import msgspec

NUMBERS = [0, 1, 2, 3, 7, 64, 255, -1, 2**20, 2**31 - 1, 2**31, 2**40, 2**47, 2**63, 2**64, 10**400]
OTHERS = [None, True, "", "../x", "\0", "é" * 99, 1e308, -1e308, 5e-324, 0.5, [], {}, [[]], [None]]


def mutate_bytes(choose, data, within=None):
    data = bytearray(data)
    for _ in range(choose.choice([1, 1, 2, 5])):
        at = choose.randrange(min(len(data), within or len(data)) + 1)
        match choose.randrange(7):
            case 0:
                del data[at:]
            case 1:
                del data[at : at + choose.randrange(9)]
            case 2:
                data[at:at] = choose.choice(
                    [b"[" * 9999, b'{"a":' * 9999, b"9" * 20, b"\xff", b"-"]
                )
            case 3 | 4:
                width = choose.choice([1, 2, 4, 8])
                number = choose.choice(NUMBERS) % 256**width
                data[at : at + width] = number.to_bytes(width, "little")
            case _:
                data[at : at + 1] = bytes(
                    byte ^ 1 << choose.randrange(8) for byte in data[at : at + 1]
                )
    return bytes(data)


def places(value):
    """Every (container, key) in a JSON value."""
    if isinstance(value, dict | list):
        for key in list(value) if isinstance(value, dict) else range(len(value)):
            yield value, key
            yield from places(value[key])


def mutate_json(choose, data):
    if choose.random() < 0.15:
        return mutate_bytes(choose, data)
    return json.dumps(mutate_values(choose, json.loads(data))).encode()


def mutate_msgpack(choose, data):
    if choose.random() < 0.3:
        return mutate_bytes(choose, data)
    numbers = [-(2**63), *(number for number in NUMBERS if number < 2**64)]
    return msgspec.msgpack.encode(mutate_values(choose, msgspec.msgpack.decode(data), numbers))


def mutate_values(choose, document, numbers=NUMBERS):
    for _ in range(choose.choice([1, 1, 1, 3])):
        if not (everywhere := list(places(document))):
            break
        holder, key = choose.choice(everywhere)
        kind, dice = type(holder[key]), choose.random()
        alike = [other[k] for other, k in everywhere if type(other[k]) is kind]
        if dice < 0.1:
            del holder[key]
        elif dice < 0.4:
            holder[key] = deepcopy(choose.choice(alike))
        else:
            pool = numbers + OTHERS
            pool = [value for value in pool if type(value) is kind or dice > 0.9] or pool
            holder[key] = deepcopy(choose.choice(pool))
    return document
