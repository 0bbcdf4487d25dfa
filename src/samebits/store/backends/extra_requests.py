"""A botocore client, for the few S3 requests that obstore can't make."""

import base64
import hashlib
import os
import ssl
import tempfile
from functools import cached_property
from pathlib import Path
from typing import IO, Any

from samebits.store.backends.aws import new_session, text_of

_OLD_KEYS = ("InvalidAccessKeyId", "SignatureDoesNotMatch", "ExpiredToken", "InvalidTokenId")
_SYSTEM_BUNDLES = (
    "/etc/ssl/certs/ca-certificates.crt",
    "/etc/pki/tls/certs/ca-bundle.crt",
    "/etc/ssl/ca-bundle.pem",
)


class Answer(OSError):
    """The server's answer to a request that it didn't carry out."""

    def __init__(self, code: str, text: str) -> None:
        super().__init__(text)
        self.code = code


class ExtraRequests:
    """Requests to `s3://bucket/prefix`. `settings` are those of obstore's client for it."""

    def __init__(self, url: str, settings: dict[str, Any], wait: float) -> None:
        self._bucket, _, self._prefix = url.removeprefix("s3://").partition("/")
        self._settings, self._wait = settings, wait

    def key(self, name: str) -> str:
        return f"{self._prefix}/{name}".lstrip("/")

    def send(self, operation: str, **arguments: Any) -> dict[str, Any]:
        """Calls one of botocore's methods on the bucket. Any failure is an `OSError`."""
        from botocore.exceptions import BotoCoreError, ClientError
        from botocore.parsers import ResponseParserError

        try:
            return dict(getattr(self._client, operation)(Bucket=self._bucket, **arguments))
        except ClientError as error:
            code = error.response["Error"].get("Code", "")
            if code in _OLD_KEYS:  # The next client reads the credentials file again.
                vars(self).pop("_client", None)
            raise Answer(code, text_of(error)) from None
        except (BotoCoreError, ResponseParserError) as error:
            raise OSError(text_of(error)) from None

    @cached_property
    def _client(self) -> Any:
        from botocore import UNSIGNED  # botocore is slow to import
        from botocore.config import Config

        is_public = self._is_on("skip_signature")
        client = new_session().create_client(
            "s3",
            region_name=self._settings.get("region"),
            endpoint_url=self._settings.get("endpoint"),
            verify=f"/proc/self/fd/{self._trusted.fileno()}" if self._trusted.tell() else None,
            config=Config(
                connect_timeout=self._wait,
                read_timeout=self._wait,
                retries={"max_attempts": 1},
                signature_version=UNSIGNED if is_public else None,
                ignore_configured_endpoint_urls=True,
            ),
        )
        client.meta.events.register("before-call.s3.DeleteObjects", _add_md5)
        if self._is_on("virtual_hosted_style_request") and self._settings.get("endpoint"):
            client.meta.events.register("before-sign.s3", self._leave_out_bucket)
        return client

    def _is_on(self, setting: str) -> bool:
        return os.environ.get(f"AWS_{setting.upper()}", "").lower() in ("true", "1")

    def _leave_out_bucket(self, request: Any, **_: object) -> None:
        """obstore takes a virtual host's endpoint to name the bucket already."""
        endpoint = self._settings["endpoint"].rstrip("/")
        rest = request.url.removeprefix(f"{endpoint}/{self._bucket}")
        if rest != request.url:
            request.url = f"{endpoint}/{rest.removeprefix('/')}"

    @cached_property
    def _trusted(self) -> IO[bytes]:
        file = tempfile.TemporaryFile()  # noqa: SIM115
        file.write(_authorities())
        file.flush()
        return file


def _add_md5(params: dict[str, Any], **_: object) -> None:
    """botocore sends a newer checksum, and older servers demand this one."""
    digest = hashlib.md5(params["body"], usedforsecurity=False).digest()
    params["headers"]["Content-MD5"] = base64.b64encode(digest).decode()


def _authorities() -> bytes:
    """The certificates that obstore trusts: the system's. botocore would trust only its own."""
    files = [os.environ.get("SSL_CERT_FILE", "")]
    for folder in filter(os.path.isdir, os.environ.get("SSL_CERT_DIR", "").split(":")):
        files += [entry.path for entry in os.scandir(folder)]
    if not any(files):
        files = [*_SYSTEM_BUNDLES, ssl.get_default_verify_paths().cafile or ""]
    found = (
        Path(file).read_bytes()
        for file in files
        if os.path.isfile(file) and os.access(file, os.R_OK)
    )
    return b"\n".join(text for text in found if b"-----BEGIN CERTIFICATE-----" in text)
