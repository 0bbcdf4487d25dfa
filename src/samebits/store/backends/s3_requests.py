"""The S3 requests that obstore can't make, or whose replies it can't check."""

import base64
import hashlib
import ipaddress
import os
import ssl
from collections.abc import Iterator, Mapping
from contextlib import suppress
from email.utils import parsedate_to_datetime
from functools import cached_property
from typing import TYPE_CHECKING
from urllib.parse import quote, unquote, unquote_plus, urlencode, urlsplit
from xml.etree import ElementTree
from xml.etree.ElementTree import Element

from samebits.errors import Refused
from samebits.store.backends.aws import Settings
from samebits.store.backends.failures import PAGE, status_and_code

if TYPE_CHECKING:
    from urllib3 import BaseHTTPResponse, PoolManager

CONNECT_SECONDS = 5
REQUEST_ID = "x-amz-request-id"  # a header that a gateway's own reply lacks
_KEPT_CONNECTIONS = 16
_SYSTEM_BUNDLES = (
    "/etc/ssl/certs/ca-certificates.crt",
    "/etc/pki/tls/certs/ca-bundle.crt",
    "/etc/ssl/ca-bundle.pem",
)


class Failed(Exception):
    """A request that wasn't carried out. The text has obstore's form, so one rule reads both."""

    def __init__(self, text: str, has_request_id: bool = False) -> None:
        super().__init__(text)
        self.status, self.code = status_and_code(text)
        self.is_the_stores = has_request_id or bool(self.code)


class Requests:
    """Requests to a bucket whose server may take `wait` seconds to answer.

    It may take `sending` seconds to accept a connection, and as many to take a request's body.
    """

    def __init__(self, settings: Settings, wait: float, sending: float = CONNECT_SECONDS) -> None:
        self.settings, self._wait, self._sending = settings, wait, sending

    def key(self, name: str) -> str:
        return f"{self.settings.prefix}/{name}" if self.settings.prefix else name

    def name(self, key: str) -> str:
        return key.removeprefix(self.key(""))

    def document(
        self,
        root: str,
        method: str,
        query: Mapping[str, str],
        key: str = "",
        body: bytes = b"",
        headers: Mapping[str, str] = {},
    ) -> Element:
        """The reply, which must be an XML document of the kind `root`. Tags lose namespaces."""
        reply = self.signed(method, key, query, body, headers)
        try:
            document = ElementTree.fromstring(reply.data.strip())
        except ElementTree.ParseError:
            raise OSError(PAGE) from None
        for element in document.iter():
            element.tag = element.tag.rpartition("}")[2]
        if document.tag != root:
            raise OSError(PAGE)
        return document

    def pages(
        self, root: str, query: Mapping[str, str], markers: Mapping[str, str]
    ) -> Iterator[Element]:
        """A listing. `markers` has, for each parameter that asks for more, the tag of its value."""
        places: list[dict[str, str]] = [{}]
        while True:
            page = self.document(root, "GET", {**query, **places[-1], "encoding-type": "url"})
            if page.findtext("EncodingType") == "url":
                for element in page.iter():
                    if element.tag in ("Key", "Prefix", "NextKeyMarker"):
                        element.text = unquote_plus(element.text or "")
            names = (each.text or "" for tag in ("Key", "Prefix") for each in page.iter(tag))
            if not all(name.startswith(query["prefix"]) for name in names):
                raise OSError("The listing of another folder came, as from a cache")
            is_truncated = page.findtext("IsTruncated")
            place = {name: text for name, tag in markers.items() if (text := page.findtext(tag))}
            if is_truncated != "false" and (is_truncated != "true" or place in places):
                raise OSError("A page of a listing neither ends it nor leads on")
            yield page
            if is_truncated == "false":
                return
            places.append(place)

    def delete(self, key: str, query: Mapping[str, str]) -> None:
        reply = self.signed("DELETE", key, query)
        if reply.status != 204 and (reply.data or REQUEST_ID not in reply.headers):
            raise OSError(PAGE)

    def age(self, key: str) -> float:
        """Seconds since an object was written, by the server's clock, or 0 if it is gone."""
        try:
            headers = self.signed("GET", key, {}).headers
        except Failed as answer:
            if answer.code == "NoSuchKey":
                return 0.0
            raise
        if not ("Date" in headers and "Last-Modified" in headers):
            raise OSError(PAGE)
        now, written = (parsedate_to_datetime(headers[each]) for each in ("Date", "Last-Modified"))
        return (now - written).total_seconds()

    def unsigned(self, path: str) -> "BaseHTTPResponse":
        """Whatever the endpoint answers for a page that needs no keys."""
        return self._send("GET", self.settings.endpoint + path, {}, b"")

    def signed(
        self,
        method: str,
        key: str,
        query: Mapping[str, str],
        body: bytes = b"",
        headers: Mapping[str, str] = {},
    ) -> "BaseHTTPResponse":
        from botocore.auth import S3SigV4Auth  # slow to import
        from botocore.awsrequest import AWSRequest
        from botocore.credentials import Credentials

        settings, headers = self.settings, dict(headers)
        path = "/".join(filter(None, ["" if settings.is_virtual_host else settings.bucket, key]))
        url = f"{settings.endpoint}/{quote(path)}?{urlencode(query, quote_via=quote)}".rstrip("?")
        if settings.requester_pays:
            headers["x-amz-request-payer"] = "requester"
        if body:
            digest = hashlib.md5(body, usedforsecurity=False).digest()
            headers["Content-MD5"] = base64.b64encode(digest).decode()
        request = AWSRequest(method, url, headers, body)
        if settings.keys:
            keys = settings.keys.current()
            signer = Credentials(keys["access_key_id"], keys["secret_access_key"], keys["token"])
            S3SigV4Auth(signer, "s3", settings.region).add_auth(request)
        reply = self._send(method, url, dict(request.headers), body)
        if reply.status >= 300:
            text = reply.data[:2000].decode(errors="replace")
            text = f"It answers with status code: {reply.status} {reply.reason}: {text}"
            raise Failed(text, REQUEST_ID in reply.headers)
        return reply

    def _send(
        self, method: str, url: str, headers: dict[str, str], body: bytes
    ) -> "BaseHTTPResponse":
        from urllib3 import exceptions

        def send() -> "BaseHTTPResponse":
            return self._pool.urlopen(method, url, False, body=body or None, headers=headers)

        try:
            with suppress(exceptions.ProtocolError):  # The server has closed a kept connection.
                return send()
            return send()
        except exceptions.HTTPError as error:
            if type(error) in (exceptions.ReadTimeoutError, exceptions.ConnectTimeoutError):
                raise TimeoutError("It doesn't answer") from None
            raise Failed(f"{self.settings.endpoint} doesn't answer: {error}") from None

    @cached_property
    def _pool(self) -> "PoolManager":
        import urllib3

        endpoint = self.settings.endpoint
        options = {
            "maxsize": _KEPT_CONNECTIONS,
            "retries": False,
            "timeout": urllib3.Timeout(connect=self._sending, read=self._wait),
            "ssl_context": _trust() if endpoint.startswith("https") else None,
        }
        if not (proxy := _proxy_for(endpoint)):
            return urllib3.PoolManager(**options)  # type: ignore[arg-type]
        login = urllib3.util.parse_url(proxy).auth
        headers = urllib3.make_headers(proxy_basic_auth=login and unquote(login))
        return urllib3.ProxyManager(proxy, proxy_headers=headers, **options)  # type: ignore[arg-type]


def _trust() -> ssl.SSLContext:
    """Trusts what obstore does: the system's authorities, of which Python's build may not know."""
    file, folders = os.environ.get("SSL_CERT_FILE"), os.environ.get("SSL_CERT_DIR", "")
    files = [file] if file else []
    for folder in filter(os.path.isdir, folders.split(":")):
        files += [entry.path for entry in os.scandir(folder)]
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
    for each in files or [*_SYSTEM_BUNDLES, ssl.get_default_verify_paths().openssl_cafile]:
        with suppress(OSError):  # It is absent, or holds no certificate.
            context.load_verify_locations(each)
    return context


def _proxy_for(endpoint: str) -> str | None:
    """The proxy that obstore takes from the usual variables. NO_PROXY may list whole networks."""
    from urllib.request import getproxies, proxy_bypass

    proxies, parts = getproxies(), urlsplit(endpoint)
    if not (proxy := proxies.get(parts.scheme) or proxies.get("all")) or proxy_bypass(parts.netloc):
        return None
    for entry in proxies.get("no", "").split(","):
        with suppress(ValueError):  # One of the two is a name.
            network = ipaddress.ip_network(entry.strip(), strict=False)
            if ipaddress.ip_address(parts.hostname or "") in network:
                return None
    if proxy.startswith("socks"):
        raise Refused(f"{endpoint} can't be reached through a SOCKS proxy. Add it to NO_PROXY.")
    return proxy if "://" in proxy else f"http://{proxy}"
