"""Tells a bucket's passing failures from its lasting ones, for every service and client."""

import errno
import re

from samebits.errors import Rejected, Throttled
from samebits.store.backends.backend import TooLarge

PAGE = "A web page came in place of the store's reply, as from a gateway"
NOT_STORED = "Its upload was confirmed, as by a gateway's page, but it is not there"

# Several come with a status that usually means something else: Amazon's KMS and STS throttle with
# 400, and Azure with 500. MinIO's SlowDownRead is left out, since a damaged object gets it too.
_THROTTLING_CODES = re.compile(
    r"(KMS\.)?(Request)?Throttl\w*|TooManyRequests\w*|\w+LimitExceeded|RequestTimeout|SlowDown"
    r"|SlowDownWrite|ServiceUnavailable|ServerBusy|OperationTimedOut|OperationAborted"
)
_THROTTLING_STATUSES = (408, 429, 503, 509)
_HARMED_ON_THE_WAY = re.compile(r"BadDigest|IncompleteBody|\w*(SHA256|Checksum|Md5|Crc64)Mismatch")
_OF_THE_MOMENT = (404, 409, 412, 416)  # statuses that tell of an object as it is just now
_FROZEN = re.compile(r"\w*(Immutable|Archived|Disabled)\w*|InvalidObjectState|InvalidBlobType")


def is_throttling(status: int, code: str) -> bool:
    """Whether an HTTP status and an error code, either of which may be missing, mean "later"."""
    is_later = status in _THROTTLING_STATUSES or bool(_THROTTLING_CODES.fullmatch(code))
    return is_later and code != "SlowDownRead"


def status_and_code(text: str) -> tuple[int, str]:
    """Those of a failed request, or 0 and "". obstore has them only in its error's text."""
    status, code = re.search(r"(?:status |\()code: (\d{3})", text), re.search("<Code>(.*?)<", text)
    return int(status[1]) if status else 0, code[1] if code else ""


def failure(text: str, problem: str, advice: str) -> OSError:
    """The error for a failed request's `text`. `advice` says what to check after a denial.

    If the store itself finds fault with a request, it will do so again. An error without the
    store's code may be a gateway's, and so may pass.
    """
    status, code = status_and_code(text)
    if is_throttling(status, code):
        return Throttled(problem)
    if status == 507 or "QuotaExceeded" in code:
        return OSError(errno.ENOSPC, problem)
    if status in (401, 403):
        return Rejected(f"It denied access: {problem}. {advice}")
    if status == 413 or code == "EntityTooLarge":
        return TooLarge("The upload is over a limit of the server or its proxy. Raise that limit")
    if status == 501:
        return Rejected(f"It lacks a needed feature: {problem}")
    if re.search("invalid peer certificate|CERTIFICATE_VERIFY_FAILED|InvalidCertificate", text):
        return Rejected("Its certificate is not trusted. Check the endpoint, or set SSL_CERT_FILE")
    may_pass = not code or status in _OF_THE_MOMENT or _HARMED_ON_THE_WAY.fullmatch(code)
    if 400 <= status < 500 and (not may_pass or _FROZEN.fullmatch(code)):
        return Rejected(f"It refuses such a request ({code}): {problem}")
    if status >= 500 or "response body" in text:
        return OSError(errno.EIO, problem)
    return OSError(problem)
