"""Deletes for good in an S3 bucket that keeps versions, where a plain delete frees nothing.

obstore can't name a version in a delete, so botocore does.
"""

import os
import re
import ssl
import tempfile
from pathlib import Path
from typing import Any

from botocore.config import Config
from botocore.exceptions import BotoCoreError, ClientError
from botocore.parsers import ResponseParserError
from botocore.session import Session

from samebits.cloud.aws import text_of

_PASSING = "InternalError|SlowDown|ServiceUnavailable|RequestTimeout|OperationAborted"
_SYSTEM_BUNDLES = (
    "/etc/ssl/certs/ca-certificates.crt",
    "/etc/pki/tls/certs/ca-bundle.crt",
    "/etc/ssl/ca-bundle.pem",
)


class Versions:
    """The versions under `s3://bucket/prefix`. `settings` are those of obstore's client for it."""

    def __init__(self, url: str, settings: dict[str, Any], wait: float) -> None:
        self._bucket, _, self._prefix = url.removeprefix("s3://").partition("/")
        # obstore takes an empty AWS_PROFILE for none, and botocore would look for that name.
        profile = os.environ.get("AWS_PROFILE") or os.environ.get("AWS_DEFAULT_PROFILE") or None
        session = Session({"profile": (None, None, profile, None)})
        self._trusted = tempfile.TemporaryFile()  # noqa: SIM115
        self._trusted.write(authorities := _authorities())
        self._trusted.flush()
        self._client = session.create_client(
            "s3",
            region_name=settings.get("region"),
            endpoint_url=settings.get("endpoint"),
            verify=f"/proc/self/fd/{self._trusted.fileno()}" if authorities else None,
            config=Config(
                connect_timeout=wait,
                read_timeout=wait,
                retries={"max_attempts": 1},
                ignore_configured_endpoint_urls=True,
            ),
        )

    def purge(self, name: str) -> None:
        """Deletes every version of a file or of a folder's files, as far as the bucket allows."""
        key = f"{self._prefix}/{name}".lstrip("/")
        listing = self._client.get_paginator("list_object_versions")
        try:
            for page in listing.paginate(Bucket=self._bucket, Prefix=key):
                # Oldest first, so that no earlier version shows again in between.
                found = page.get("Versions", [])[::-1] + page.get("DeleteMarkers", [])
                doomed = [
                    {"Key": each["Key"], "VersionId": each["VersionId"]}
                    for each in found
                    if each["Key"] == key or each["Key"].startswith(f"{key}/")
                ]
                if doomed:
                    self._delete(doomed)
        except ClientError as error:
            status = error.response["ResponseMetadata"]["HTTPStatusCode"]
            if status >= 500 and status != 501:  # Any other answer is the bucket's last word.
                raise OSError(text_of(error)) from None
        except (BotoCoreError, ResponseParserError) as error:
            raise OSError(text_of(error)) from None

    def _delete(self, versions: list[dict[str, str]]) -> None:
        """A reply of 200 lists the keys that failed."""
        reply = self._client.delete_objects(Bucket=self._bucket, Delete={"Objects": versions})
        for error in reply.get("Errors", []):
            if re.match(_PASSING, error.get("Code", "")):
                raise OSError(f"{error['Code']} for {error.get('Key')}")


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
