"""Asks a cloud's metadata service whether this machine is about to be taken away."""

import re
import time
from collections.abc import Callable, Mapping
from contextlib import closing
from http.client import HTTPConnection, HTTPException
from urllib.parse import urlsplit

import msgspec

from samebits.errors import Refused

POLL_SECONDS = 1.0
_TIMEOUT = 2.0
_WARN_AFTER = 10.0  # seconds with no answer
_LINK_LOCAL = "http://169.254.169.254"  # the same on all three clouds
_MOST_BYTES = 1 << 20


class Service:
    """A metadata service. Its requests go through no proxy, and follow no redirect."""

    def __init__(self, url: str) -> None:
        self.url = url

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


class _AzureEvents(msgspec.Struct, rename="pascal"):
    events: list[_AzureEvent]


def _aws(service: Service) -> str | None:
    lifetime = {"X-aws-ec2-metadata-token-ttl-seconds": "60"}
    token = {"X-aws-ec2-metadata-token": service.get("/latest/api/token", lifetime, "PUT").decode()}
    try:
        answer = service.get("/latest/meta-data/spot/instance-action", token)
    except FileNotFoundError:
        return None
    notice = msgspec.json.decode(answer, type=_SpotAction)
    return f"AWS will {notice.action} this machine at {notice.time}"


def _google(service: Service) -> str | None:
    answer = service.get("/computeMetadata/v1/instance/preempted", {"Metadata-Flavor": "Google"})
    if answer.strip() not in (b"TRUE", b"FALSE"):
        raise ValueError(f"it answers {answer[:40]!r}, and not TRUE or FALSE")
    return "Google is preempting this machine" if answer.strip() == b"TRUE" else None


def _azure(service: Service) -> str | None:
    """Every machine of a scale set sees the others' events too. A `Freeze` is only a pause."""
    headers = {"Metadata": "true"}
    answer = service.get("/metadata/scheduledevents?api-version=2020-07-01", headers)
    events = msgspec.json.decode(answer, type=_AzureEvents).events
    if not (endings := [event for event in events if event.event_type != "Freeze"]):
        return None
    path = "/metadata/instance/compute/name?api-version=2021-02-01&format=text"
    name = service.get(path, headers).decode().strip()
    kinds = [event.event_type for event in endings if name in event.resources]
    return f"Azure has scheduled {kinds[0]} for this machine" if kinds else None


CLOUDS: Mapping[str, Callable[[Service], str | None]] = {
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

    def look(self, warn: Callable[[str], None]) -> str | None:
        """The notice, if there is one. A failing service stops no host, but `warn` is told."""
        try:
            notice = CLOUDS[self._cloud](self._service)
        except (OSError, HTTPException, ValueError) as error:
            self._failing_since = self._failing_since or time.monotonic()
            if time.monotonic() - self._failing_since >= _WARN_AFTER and not self._has_warned:
                self._has_warned = True
                warn(
                    f"This host gets no notice of a preemption while the {self._cloud} service at "
                    f"{self._service.url} fails: {error}."
                )
            return None
        self._failing_since, self._has_warned = None, False
        return notice
