"""Recognises the answers by which a service asks its clients to slow down."""

import re

# Several come with a status that usually means something else: Amazon's KMS and STS throttle with
# 400, and Azure with 500. MinIO's SlowDownRead is left out, since a damaged object gets it too.
_CODES = re.compile(
    r"(KMS\.)?(Request)?Throttl\w*|TooManyRequests\w*|\w+LimitExceeded|RequestTimeout|SlowDown"
    r"|SlowDownWrite|ServiceUnavailable|ServerBusy|OperationTimedOut|OperationAborted"
)
_STATUSES = (408, 429, 503, 509)


def is_throttling(status: int | None, code: str) -> bool:
    """Whether an HTTP status and an error code, either of which may be missing, mean "later"."""
    return code != "SlowDownRead" and (status in _STATUSES or bool(_CODES.fullmatch(code)))


def tells_of_throttling(text: str) -> bool:
    """`is_throttling` for an error of obstore's, which has the answer only as text."""
    status, code = re.search(r"status code: (\d{3})", text), re.search("<Code>(.*?)<", text)
    return is_throttling(int(status[1]) if status else None, code[1] if code else "")
