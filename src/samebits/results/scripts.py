"""What a host's script is doing, which decides whether it is asked for a feed's rows."""

from enum import IntEnum


class Script(IntEnum):
    """The function and the callbacks take turns in one thread. Later states answer sooner."""

    ABSENT = 0  # The host has no feed's function.
    FAILED = 1  # A call raised or was interrupted, so none may follow.
    LONG_CALL = 2  # of the function, past the watchdog's time
    LONG_CALLBACK = 3  # or a pause, likewise
    CALLBACK = 4
    READY = 5  # between callbacks, or in the function
