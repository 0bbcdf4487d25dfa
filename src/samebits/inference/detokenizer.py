"""A completion's text, as its tokens arrive."""

from collections.abc import Sequence

from samebits.data.text.tokenizer import Tokenizer

_CONTEXT = 8  # a token's text can depend on its neighbours, and on the prompt's


class Detokenizer:
    """The text ends just before the first of `stops`. Without a tokenizer it stays empty."""

    def __init__(
        self, tokenizer: Tokenizer | None, prompt: Sequence[int], stops: Sequence[str] = ()
    ) -> None:
        self._tokenizer, self._stops = tokenizer, stops
        self._prompt = prompt[-_CONTEXT:]
        self._tokens: list[int] = []
        self._decoded = 0  # how many of the tokens have made whole characters
        self._waiting = ""  # their last characters, if those may begin a stop string

    def add(self, token: int) -> str | None:
        """The text that is now certain, or None if `token` completes a stop string."""
        self._tokens.append(token)
        before = [*self._prompt, *self._tokens[max(0, self._decoded - _CONTEXT) : self._decoded]]
        text = self._waiting + self._after(before[-_CONTEXT:], self._tokens[self._decoded :])
        if any(stop in text for stop in self._stops):
            return None
        if text.endswith("\ufffd"):  # a character still lacks some of its bytes
            return ""
        begun = (n for stop in self._stops for n in range(len(stop)) if text.endswith(stop[:n]))
        certain = len(text) - max(begun, default=0)
        self._decoded, self._waiting = len(self._tokens), text[certain:]
        return text[:certain]

    def whole(self) -> str:
        text = self._after(self._prompt, self._tokens)
        return text[: min((text.index(x) for x in self._stops if x in text), default=None)]

    def _after(self, before: Sequence[int], tokens: Sequence[int]) -> str:
        if self._tokenizer is None:
            return ""
        old, new = self._tokenizer.decode(before), self._tokenizer.decode([*before, *tokens])
        return new[len(old) :] if new.startswith(old) else self._tokenizer.decode(tokens)
