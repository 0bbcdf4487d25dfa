"""Asks a cloud's metadata service whether this machine is about to be taken away."""

import re
import time
from collections.abc import Callable, Mapping
from contextlib import closing, suppress
from datetime import datetime
from email.utils import parsedate_to_datetime
from http.client import HTTPConnection, HTTPException
from typing import NamedTuple
from urllib.parse import urlsplit

import msgspec

from samebits.errors import Refused

POLL_SECONDS = 1.0
_TIMEOUT = 2.0
_WARN_AFTER = 10.0  # seconds with no answer
_LINK_LOCAL = "http://169.254.169.254"  # the same on all three clouds
_MOST_BYTES = 1 << 20
_GOOGLES_NOTICE = 30.0  # seconds. Its service gives no time.
_NEAR = 900.0  # seconds before its end from which a host leaves: Azure's usual notice of a reboot


class Preemption(NamedTuple):
    """A cloud's notice. `deadline` is when the machine may go, by `time.monotonic`."""

    text: str
    deadline: float


class Service:
    """A metadata service. Its requests go through no proxy, and follow no redirect."""

    def __init__(self, url: str) -> None:
        self.url = url
        self.safe_at: float | None = None  # when it last said that there was no notice

    def get(self, path: str, headers: Mapping[str, str], method: str = "GET") -> bytes:
        """Raises `FileNotFoundError` for a 404, and `OSError` for any other failure."""
        with closing(HTTPConnection(urlsplit(self.url).netloc, timeout=_TIMEOUT)) as connection:
            connection.request(method, path, headers=headers)
            reply = connection.getresponse()
            if reply.status != 200:
                kind = FileNotFoundError if reply.status == 404 else OSError
                raise kind(f"it answers {reply.status} for {path}")
            return reply.read(_MOST_BYTES)


class _SpotAction(msgspec.Struct):
    action: str
    time: str


class _AzureEvent(msgspec.Struct, rename="pascal"):
    event_type: str
    resources: list[str]
    not_before: str = ""  # empty once it has started


class _AzureEvents(msgspec.Struct, rename="pascal"):
    events: list[_AzureEvent]


def _aws(service: Service) -> Preemption | None:
    lifetime = {"X-aws-ec2-metadata-token-ttl-seconds": "60"}
    token = {"X-aws-ec2-metadata-token": service.get("/latest/api/token", lifetime, "PUT").decode()}
    try:
        answer = service.get("/latest/meta-data/spot/instance-action", token)
    except FileNotFoundError:
        return None
    notice = msgspec.json.decode(answer, type=_SpotAction)
    text = f"AWS will {notice.action} this machine at {notice.time}"
    return Preemption(text, _deadline(notice.time, datetime.fromisoformat))


def _google(service: Service) -> Preemption | None:
    answer = service.get("/computeMetadata/v1/instance/preempted", {"Metadata-Flavor": "Google"})
    if answer.strip() not in (b"TRUE", b"FALSE"):
        raise ValueError(f"it answers {answer[:40]!r}, and not TRUE or FALSE")
    if answer.strip() == b"FALSE":
        service.safe_at = time.monotonic()
        return None
    began = service.safe_at or time.monotonic()
    return Preemption("Google is preempting this machine", began + _GOOGLES_NOTICE)


def _azure(service: Service) -> Preemption | None:
    """Every machine of a scale set sees the others' events too. A `Freeze` is only a pause."""
    headers = {"Metadata": "true"}
    answer = service.get("/metadata/scheduledevents?api-version=2020-07-01", headers)
    events = msgspec.json.decode(answer, type=_AzureEvents).events
    if not (endings := [event for event in events if event.event_type != "Freeze"]):
        return None
    path = "/metadata/instance/compute/name?api-version=2021-02-01&format=text"
    name = service.get(path, headers).decode().strip()
    ours = [
        Preemption(
            f"Azure has scheduled {event.event_type} for this machine",
            _deadline(event.not_before, parsedate_to_datetime),
        )
        for event in endings
        if name in event.resources
    ]
    return min(ours, key=lambda notice: notice.deadline, default=None)


def _deadline(text: str, parse: Callable[[str], datetime]) -> float:
    """An end with no time that can be read may come at once."""
    with suppress(ValueError):
        return time.monotonic() + parse(text).timestamp() - time.time()
    return time.monotonic()


CLOUDS: Mapping[str, Callable[[Service], Preemption | None]] = {
    "aws": _aws,
    "google": _google,
    "azure": _azure,
}


class Notices:
    """The notices of `CLOUD`, or of `CLOUD=URL` for a service at another address."""

    def __init__(self, text: str) -> None:
        cloud, has_url, url = str(text).partition("=")
        if cloud not in CLOUDS:
            raise Refused(f"notices must be one of {', '.join(CLOUDS)}, not {cloud!r}.")
        if has_url and not re.fullmatch(r"http://([\w.-]+|\[[\da-f:]+\])(:\d{1,5})?/?", url):
            raise Refused(f"The address for notices must be http://HOST[:PORT], not {url!r}.")
        self._cloud, self._service = cloud, Service(url or _LINK_LOCAL)
        self._failing_since: float | None = None
        self._has_warned = False
        self._notice: Preemption | None = None  # in the service's last answer

    def look(self, warn: Callable[[str], None]) -> Preemption | None:
        """The notice, once its end is near. A failing service stops no host, but `warn` is told."""
        try:
            self._notice = CLOUDS[self._cloud](self._service)
        except (OSError, HTTPException, ValueError) as error:
            self._failing_since = self._failing_since or time.monotonic()
            if time.monotonic() - self._failing_since >= _WARN_AFTER and not self._has_warned:
                self._has_warned = True
                warn(
                    f"This host gets no notice of a preemption while the {self._cloud} service at "
                    f"{self._service.url} fails: {error}."
                )
        else:
            self._failing_since, self._has_warned = None, False
        if self._notice and self._notice.deadline < time.monotonic() + _NEAR:
            return self._notice
        return None
