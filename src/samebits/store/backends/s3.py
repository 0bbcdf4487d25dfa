"""An S3 bucket: the client for its files' bytes, its listings, and its errors."""

import os
import re
from collections.abc import Iterator
from contextlib import contextmanager
from datetime import datetime
from typing import TYPE_CHECKING, Any
from xml.etree.ElementTree import Element

from obstore import exceptions
from obstore.store import S3Store

from samebits.errors import NoBucket, Refused, Rejected
from samebits.store.backends.aws import Settings, without_token
from samebits.store.backends.failures import PAGE, failure
from samebits.store.backends.listings import Listed, Listing
from samebits.store.backends.s3_requests import Failed, Requests

if TYPE_CHECKING:
    from obstore.store import ClientConfig, RetryConfig

_ELSEWHERE = (
    "<Code>(AuthorizationHeaderMalformed|PermanentRedirect|IllegalLocationConstraintException|"
    "InvalidRegion)<|redirect without LOCATION"
)
_REJECTIONS = {
    "<Code>(ExpiredToken|InvalidToken|InvalidTokenId|TokenRefreshRequired)<": (
        "The session token has expired or is not valid ({}). Renew AWS_SESSION_TOKEN and its keys"
    ),
    "<Code>InvalidBucketName<": "The bucket's name is not valid ({})",
    "<Code>MissingContentMD5<|<Code>InvalidRequest<.*Content-MD5": (
        "It demands a checksum ({}). Set AWS_CHECKSUM_ALGORITHM=sha256"
    ),
}
_ADVICE = (
    "Check AWS_ACCESS_KEY_ID, AWS_SECRET_ACCESS_KEY, AWS_SESSION_TOKEN, AWS_REGION and "
    "AWS_ENDPOINT_URL, or AWS_PROFILE"
)


def connect(settings: Settings, options: "ClientConfig", retries: "RetryConfig") -> S3Store:
    more: dict[str, Any] = {}
    if settings.keys and not settings.keys.are_fixed:  # Fixed ones it reads from the variables.
        more["credential_provider"] = settings.keys.current
    if settings.is_amazon and not os.environ.get("AWS_CHECKSUM_ALGORITHM"):
        more["checksum_algorithm"] = "sha256"  # An object lock demands it. Other servers may balk.
    return S3Store(
        settings.bucket,
        prefix=settings.prefix or None,
        endpoint=settings.endpoint,
        region=settings.region,
        virtual_hosted_style_request=settings.is_virtual_host,
        request_payer=settings.requester_pays,
        skip_signature=not settings.keys,
        client_options=options,
        retry_config=retries,
        **more,
    )


def listing(requests: Requests, folder: str, start: str) -> Listing:
    """obstore would take any web page for a listing's last page, with nothing on it."""
    prefix = requests.key(f"{folder}/" if folder else "")
    files, folders = {}, []
    for page in _pages(requests, {"prefix": prefix + start, "delimiter": "/"}):
        for item in page.iterfind("Contents"):
            if (key := item.findtext("Key", "")) != prefix:  # A console's marker is no file.
                files[requests.name(key)] = _listed(item)
        for item in page.iterfind("CommonPrefixes"):
            folders.append(requests.name(item.findtext("Prefix", "")).removesuffix("/"))
    return Listing(files, folders)


def names_under(requests: Requests, folder: str) -> list[str]:
    """The whole names of a folder's files, at any depth."""
    pages = _pages(requests, {"prefix": requests.key(f"{folder}/" if folder else "")})
    return [requests.name(key.text or "") for page in pages for key in page.iter("Key")]


def _pages(requests: Requests, query: dict[str, str]) -> Iterator[Element]:
    markers = {"continuation-token": "NextContinuationToken"}
    return requests.pages("ListBucketResult", {"list-type": "2", **query}, markers)


def _listed(item: Element) -> Listed:
    try:
        changed_at = datetime.fromisoformat(item.findtext("LastModified", "")).timestamp()
        return Listed(int(item.findtext("Size", "")), changed_at, item.findtext("ETag"))
    except ValueError:
        raise OSError(PAGE) from None


@contextmanager
def translated(url: str) -> Iterator[None]:
    """Turns either client's errors into `OSError` if trying again may work, or else `Refused`."""
    try:
        yield
    except (exceptions.BaseError, Failed, FileNotFoundError, ValueError) as error:
        text, _, causes = without_token(str(error)).partition("\n\nDebug source")
        reason = re.search(r"<Message>(.*?)</Message>", text)
        problem = (reason[1] if reason else text).rstrip(". ")
        if "NoSuchBucket" in text:
            raise NoBucket(f"The bucket of {url} doesn't exist. Create it first") from None
        if re.search(_ELSEWHERE, text):
            advice = "Set AWS_REGION to the bucket's"
            raise NoBucket(f"The region is wrong ({problem}). {advice}") from None
        if "RequestTimeTooSkewed" in text:
            raise OSError(f"{problem}. Set this host's clock") from None
        for signs, advice in _REJECTIONS.items():
            if re.search(signs, text):
                raise Rejected(advice.format(problem)) from None
        if isinstance(error, ValueError | exceptions.InvalidPathError):
            raise Refused(f"{url} is not a usable S3 address: {problem}.") from None
        raise failure(text + causes, problem, _ADVICE) from None
