"""Tokens that stand for single bytes, in a tokenizer that falls back to them."""

from collections.abc import Sequence
from itertools import groupby
from typing import Any


class ByteTokens:
    """The library decodes a run of them as a whole, and loses all of it to one invalid byte."""

    def __init__(self, backend: Any) -> None:
        falls_back = "ByteFallback" in repr(backend.decoder)
        ids = (backend.token_to_id(f"<0x{byte:02X}>") for byte in range(256 * falls_back))
        self._ids = {byte: token for byte, token in enumerate(ids) if token is not None}
        self._bytes = {token: byte for byte, token in self._ids.items()}

    def made_valid(self, tokens: Sequence[int]) -> list[int]:
        """`tokens`, with those of U+FFFD in the place of any that make no character."""
        valid: list[int] = []
        for are_bytes, group in groupby(tokens, self._bytes.__contains__):
            run = list(group)
            if are_bytes:
                mended = (
                    bytes(self._bytes[token] for token in run).decode(errors="replace").encode()
                )
                if self._ids.keys() >= set(mended):
                    run = [self._ids[byte] for byte in mended]
            valid += run
        return valid
