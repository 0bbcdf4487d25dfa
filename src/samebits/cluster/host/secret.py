"""The secret that a run's hosts prove to each other."""

import os
from pathlib import Path

from samebits.errors import Refused
from samebits.store import Store
from samebits.transport.frames import derive_key

NAME = "cluster/secret"
MIN_BYTES, MAX_BYTES = 16, 4096
_MADE, _GIVEN = b"made ", b"given "


def read_secret_file(path: Path) -> bytes:
    """The file's bytes, without what an editor may add at either end."""
    try:
        with path.open("rb") as file:
            raw = file.read(MAX_BYTES + 1)
    except OSError as error:
        raise Refused(f"Can't read the secret file {path}: {error.strerror}.") from None
    secret = raw.removeprefix(b"\xef\xbb\xbf").strip()
    if len(secret) < MIN_BYTES or len(raw) > MAX_BYTES:
        raise Refused(
            f"The secret file {path} must hold {MIN_BYTES} to {MAX_BYTES} bytes. "
            "`openssl rand -hex 32` makes a good one."
        )
    return secret


def agree_on_secret(store: Store, given: bytes | None) -> bytes:
    """The run's secret. The first host makes one, or leaves only a hash of the one it was given."""
    if given is None:
        ours = _MADE + os.urandom(32).hex().encode()
    else:
        ours = _GIVEN + derive_key(given, "fingerprint").hex().encode()

    def stored() -> bytes:
        if (found := store.read(NAME, MAX_BYTES)) is None:
            store.create(NAME, [ours], private=given is None)  # Other users need the hash.
            found = store.read(NAME, MAX_BYTES)
        if found is None:
            raise OSError("It was written, but can't be read")
        return found

    if os.path.exists(path := store.path(NAME)) and not os.access(path, os.R_OK):
        raise Refused(
            f"Only its owner can read {path}. To share the run between users, stop every "
            "host, delete that file, and give every host the same --secret-file."
        )
    found = store.retry("read", NAME, stored)
    if given is None and found.startswith(_MADE):
        return found
    if given is not None and found == ours:
        return given
    if found.startswith(_GIVEN):
        problem = "another secret file" if given else "a secret file: give it with --secret-file"
    else:
        problem = "a secret kept in the store" if found.startswith(_MADE) else "a damaged secret"
    raise Refused(
        f"This run uses {problem}. To change the secret, stop every host and delete "
        f"{store.path(NAME)}."
    )
