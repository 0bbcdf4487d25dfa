"""A container of Azure Blob Storage. Settings come from the usual AZURE_* variables."""

import os
import re
from collections.abc import Iterator
from contextlib import contextmanager
from typing import TYPE_CHECKING

import obstore
from obstore import exceptions
from obstore.store import AzureStore

from samebits.errors import NoBucket, Refused, Rejected
from samebits.store.backends.aws import require_address
from samebits.store.backends.failures import failure
from samebits.store.backends.listings import Listed, Listing

if TYPE_CHECKING:
    from obstore.store import ClientConfig, ObjectStore, RetryConfig

_ADVICE = "Check AZURE_STORAGE_ACCOUNT_NAME, and AZURE_STORAGE_ACCOUNT_KEY or the host's identity"


def connect(url: str, options: "ClientConfig", retries: "RetryConfig") -> AzureStore:
    """A client for `az://container/prefix`."""
    container, _, prefix = url.removeprefix("az://").partition("/")
    if not os.environ.get("AZURE_STORAGE_ACCOUNT_NAME"):
        raise Refused(f"Set AZURE_STORAGE_ACCOUNT_NAME to the account that holds {url}.")
    if endpoint := os.environ.get("AZURE_STORAGE_ENDPOINT"):
        require_address("AZURE_STORAGE_ENDPOINT", endpoint)
    try:
        return AzureStore(
            container, prefix=prefix or None, client_options=options, retry_config=retries
        )
    except (exceptions.BaseError, ValueError) as error:
        raise Refused(f"{url} can't be opened: {_problem(error)}. {_ADVICE}.") from None


def listing(client: "ObjectStore", folder: str) -> Listing:
    """Here, unlike with S3, obstore takes nothing else for a page of a listing."""
    found = obstore.list_with_delimiter(client, folder or None)
    files = {
        item["path"]: Listed(item["size"], item["last_modified"].timestamp(), item["e_tag"])
        for item in found["objects"]
        if item["path"] != folder  # A console's marker `folder/` is listed without its slash.
    }
    return Listing(files, found["common_prefixes"])


def delete(client: "ObjectStore", name: str) -> None:
    """Deletes a file, or a folder's files."""
    for batch in obstore.list(client, name, chunk_size=1000):
        obstore.delete(client, [item["path"] for item in batch])
    try:
        obstore.delete(client, name)
    except FileNotFoundError as error:
        if "Bulk delete request failed for key" not in str(error):  # the store's word on that blob
            raise


@contextmanager
def translated(url: str) -> Iterator[None]:
    """Turns obstore's errors into `OSError` if trying again may work, and `Refused` if not."""
    try:
        yield
    except (exceptions.BaseError, FileNotFoundError) as error:
        text, problem = str(error), _problem(error)
        if "ContainerNotFound" in text:
            raise NoBucket(f"The container of {url} doesn't exist. Create it first") from None
        if re.search("Request date header too (old|new)|not valid in the specified time", text):
            raise OSError(f"{problem}. Set this host's clock, or renew its token") from None
        if re.search('status code: 400.*"(invalid|unauthorized)_[a-z]+"', text):  # OAuth's no
            raise Rejected(f"It got no token: {problem}. {_ADVICE}") from None
        raise failure(text, problem, _ADVICE) from None


def _problem(error: Exception) -> str:
    text = str(error).partition("\n\nDebug source")[0]
    reason = re.search(r"<Message>([^<\n]*)", text)
    # A request's query can hold a shared access signature.
    return re.sub(r"sig=[^&\s)]+", "sig=...", reason[1] if reason else text).rstrip(". ")
