"""S3 clients and their errors. Address and keys come from the AWS_* variables or a profile."""

import errno
import os
import re
from collections.abc import Iterator
from contextlib import contextmanager
from datetime import timedelta
from typing import TYPE_CHECKING, Any
from urllib.parse import urlsplit

from obstore import exceptions
from obstore.store import S3Store

from samebits.errors import NoBucket, Refused, Rejected, Throttled
from samebits.store.backends.aws import ENDPOINTS, REGIONS, profile_settings, without_token
from samebits.store.backends.throttling import tells_of_throttling

if TYPE_CHECKING:
    from obstore.store import ClientConfig, RetryConfig

_KEYS = ("AWS_ACCESS_KEY_ID", "AWS_SESSION_TOKEN")
_ELSEWHERE = (
    "<Code>(AuthorizationHeaderMalformed|PermanentRedirect|IllegalLocationConstraintException|"
    "InvalidRegion)<|redirect without LOCATION"
)
_REJECTIONS = {
    "<Code>(ExpiredToken|InvalidToken|InvalidTokenId|TokenRefreshRequired)<": (
        "The session token has expired or is not valid ({}). Renew AWS_SESSION_TOKEN and its keys"
    ),
    "<Code>InvalidBucketName<": "The bucket's name is not valid ({})",
    "403 Forbidden|401 Unauthorized": (
        "It denied access: {}. Check AWS_ACCESS_KEY_ID, AWS_SECRET_ACCESS_KEY, AWS_SESSION_TOKEN, "
        "AWS_REGION and AWS_ENDPOINT_URL, or AWS_PROFILE"
    ),
}


class OddName(Refused):
    """An address, or the name of a listed object, that obstore can't parse."""


def client_options(wait: float) -> "ClientConfig":
    return {
        "allow_http": True,  # It is used only if the user's own endpoint asks for it.
        "connect_timeout": timedelta(seconds=5),
        "read_timeout": timedelta(seconds=wait),
        "timeout": timedelta(days=1),  # A download that is moving is never cut off.
    }


def connect(url: str, wait: float, retries: "RetryConfig") -> S3Store:
    """A client for `s3://bucket/prefix`, whose server may take `wait` seconds to answer."""
    bucket, _, prefix = url.removeprefix("s3://").partition("/")
    return S3Store(
        bucket,
        prefix=prefix or None,
        client_options=client_options(wait),
        retry_config=retries,
        **_settings(wait),
    )


def _settings(wait: float) -> dict[str, Any]:
    """The client's settings. They name the endpoint and region, which `ExtraRequests` takes too."""
    for name in (*ENDPOINTS, *REGIONS, *_KEYS):
        if re.search(r"[^!-~]", os.environ.get(name, "")):
            raise Refused(f"{name} has a space, a line feed or another stray character in it.")
    settings = profile_settings(wait)
    given = {}
    for key, names in {"endpoint": ENDPOINTS, "region": REGIONS}.items():
        if name := next(filter(os.environ.get, names), ""):
            settings[key], given[key] = os.environ[name], name
    if endpoint := settings.get("endpoint"):
        require_address(given.get("endpoint", "The AWS profile's endpoint_url"), endpoint)
    return settings


def require_address(name: str, endpoint: str) -> None:
    parts = urlsplit(endpoint)
    if parts.scheme not in ("http", "https") or not parts.netloc:
        raise Refused(f"{name} must begin with http:// or https://, unlike {endpoint!r}.")


def failure(text: str, problem: str) -> OSError:
    """Any other error, with the number that a disk would give it."""
    if re.search("507 Insufficient Storage|QuotaExceeded", text):
        return OSError(errno.ENOSPC, problem)
    if re.search(r"status code: 5\d\d|response body", text):
        return OSError(errno.EIO, problem)
    return OSError(problem)


@contextmanager
def translated(url: str) -> Iterator[None]:
    """Turns obstore's errors into `OSError` if trying again may work, and `Refused` if not."""
    try:
        yield
    except (exceptions.BaseError, FileNotFoundError, ValueError) as error:
        text = without_token(str(error).partition("\n\nDebug source")[0])
        reason = re.search(r"<Message>(.*?)</Message>", text)
        problem = (reason[1] if reason else text).rstrip(". ")
        if tells_of_throttling(text):
            raise Throttled(problem) from None
        if "NoSuchBucket" in text:
            raise NoBucket(f"The bucket of {url} doesn't exist. Create it first") from None
        if re.search(_ELSEWHERE, text):
            advice = "Set AWS_REGION to the bucket's"
            raise NoBucket(f"The region is wrong ({problem}). {advice}") from None
        if "501 Not Implemented" in text:
            raise Rejected(f"The store {url} lacks a needed feature: {problem}") from None
        if "/latest/api/token" in text:  # A machine's role is the last place that obstore tries.
            raise OSError(
                "There are no keys, and this machine gave no role. Set AWS_PROFILE, or "
                "AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY"
            ) from None
        if "RequestTimeTooSkewed" in text:
            raise OSError(f"{problem}. Set this host's clock") from None
        for signs, advice in _REJECTIONS.items():
            if re.search(signs, text):
                raise Rejected(advice.format(problem)) from None
        if isinstance(error, ValueError | exceptions.InvalidPathError):
            raise OddName(f"{url} is not a usable S3 address: {problem}.") from None
        raise failure(text, problem) from None
