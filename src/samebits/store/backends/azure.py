"""Azure Blob Storage clients and their errors. Settings come from the usual AZURE_* variables."""

import os
import re
from collections.abc import Iterator
from contextlib import contextmanager
from typing import TYPE_CHECKING

from obstore import exceptions
from obstore.store import AzureStore

from samebits.errors import NoBucket, Refused, Rejected, Throttled
from samebits.store.backends.s3 import client_options, failure, require_address
from samebits.store.backends.throttling import tells_of_throttling

if TYPE_CHECKING:
    from obstore.store import RetryConfig

_ADVICE = "Check AZURE_STORAGE_ACCOUNT_NAME, and AZURE_STORAGE_ACCOUNT_KEY or the host's identity"


def connect(url: str, wait: float, retries: "RetryConfig") -> AzureStore:
    """A client for `az://container/prefix`, whose server may take `wait` seconds to answer."""
    container, _, prefix = url.removeprefix("az://").partition("/")
    if not os.environ.get("AZURE_STORAGE_ACCOUNT_NAME"):
        raise Refused(f"Set AZURE_STORAGE_ACCOUNT_NAME to the account that holds {url}.")
    if endpoint := os.environ.get("AZURE_STORAGE_ENDPOINT"):
        require_address("AZURE_STORAGE_ENDPOINT", endpoint)
    try:
        return AzureStore(
            container,
            prefix=prefix or None,
            client_options=client_options(wait),
            retry_config=retries,
        )
    except (exceptions.BaseError, ValueError) as error:
        raise Refused(f"{url} can't be opened: {_problem(error)}. {_ADVICE}.") from None


@contextmanager
def translated(url: str) -> Iterator[None]:
    """Turns obstore's errors into `OSError` if trying again may work, and `Refused` if not."""
    try:
        yield
    except (exceptions.BaseError, FileNotFoundError) as error:
        if tells_of_throttling(str(error)):
            raise Throttled(_problem(error)) from None
        if "ContainerNotFound" in str(error):
            raise NoBucket(f"The container of {url} doesn't exist. Create it first") from None
        if re.search(
            "Request date header too (old|new)|not valid in the specified time", str(error)
        ):
            raise OSError(f"{_problem(error)}. Set this host's clock, or renew its token") from None
        if re.search(r"401 Unauthorized|403 Forbidden|InvalidResourceName", str(error)):
            raise Rejected(f"It denied access: {_problem(error)}. {_ADVICE}") from None
        raise failure(str(error), _problem(error)) from None


def _problem(error: Exception) -> str:
    text = str(error).partition("\n\nDebug source")[0]
    reason = re.search(r"<Message>([^<\n]*)", text)
    # A request's query can hold a shared access signature.
    return re.sub(r"sig=[^&\s)]+", "sig=...", reason[1] if reason else text).rstrip(". ")
