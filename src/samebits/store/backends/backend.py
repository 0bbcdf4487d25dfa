"""What a place must offer to hold a run."""

from collections.abc import Sequence
from typing import Protocol

from samebits.errors import Rejected


class TooLarge(Rejected):
    """An upload is over a server's limit. That smaller ones have worked gives no hope for it."""


class Backend(Protocol):
    """Files by name, such as `log/000000/000000007.json`. Each call is one attempt.

    A call raises `OSError` if trying again may work, and `Refused` if it can't. It raises
    `TimeoutError` if the other side was silent.
    """

    remote: bool
    """Whether each call waits for a network, so that small reads gain from threads."""

    def create(self, name: str, parts: Sequence[memoryview], private: bool) -> bool:
        """Makes the file, whole and durable, unless it exists. Returns whether it made it."""

    def settle(self, name: str) -> None:
        """Makes sure of the file that has this name, and of those before it.

        Its writer may have died halfway through `create`, or `create` may be known to fall short.
        Raises `FileNotFoundError` on finding that there is none.
        """

    def is_settled(self, name: str) -> bool:
        """False if a log entry's writer is known not to have finished `settle`. It only reads."""

    def age(self, name: str) -> float:
        """A file's seconds by the store's own clock, or infinity if it was durable at once."""

    def replace(self, name: str, data: bytes) -> None:
        """Overwrites the file atomically. In `checkpoints/`, `settle` then makes it durable."""

    def read(self, name: str, most: int) -> bytes | None:
        """The file's first `most` bytes, or None if there is no such file."""

    def read_into(self, name: str, offset: int, parts: Sequence[memoryview]) -> int:
        """Fills `parts` in order from `offset`, until the file ends. Returns the bytes read."""

    def size(self, name: str) -> int | None: ...

    def stamp(self, name: str) -> str | None:
        """When the file came to be here, by a clock that no copying can set."""

    def list(self, folder: str, prefixes: bool) -> list[str]:
        """The names directly in `folder`. A bucket's folders count only with `prefixes`."""

    def details(self, folder: str) -> dict[str, tuple[int, float]]:
        """The size of each file in `folder`, and when it last changed, by the clock of `stamp`."""

    def delete(self, name: str) -> None:
        """Removes a file, or a folder and all in it, if it exists."""
