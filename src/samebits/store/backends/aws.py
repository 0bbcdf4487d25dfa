"""The settings and keys that all of an S3 store's clients share, from variables or a profile."""

import os
import re
import threading
from collections.abc import Iterator
from contextlib import contextmanager
from datetime import UTC, datetime, timedelta
from typing import TYPE_CHECKING, Any, NamedTuple
from urllib.parse import urlsplit

from samebits.errors import Refused, Rejected
from samebits.store.backends.failures import is_throttling

if TYPE_CHECKING:
    from obstore.store import S3Credential

# Of each group, the first that is set counts.
_ENDPOINTS = ("AWS_ENDPOINT_URL_S3", "AWS_ENDPOINT_URL", "AWS_ENDPOINT")
_REGIONS = ("AWS_REGION", "AWS_DEFAULT_REGION")
_PROFILES = ("AWS_PROFILE", "AWS_DEFAULT_PROFILE")
_FILES = {"AWS_CONFIG_FILE": "~/.aws/config", "AWS_SHARED_CREDENTIALS_FILE": "~/.aws/credentials"}
_RENEWED_BEFORE = timedelta(minutes=5)  # their end, as obstore does
_GOOD_FOR = timedelta(minutes=6)
_LAST_SECONDS = 600  # of keys that expire, in which a new source of them is asked each time
_IN_FILES = ("shared-credentials-file", "config-file")  # botocore's names for those sources
_LONGEST_WAIT = 60.0  # seconds


class Keys:
    """The keys in the variables, or else those that botocore finds, as it does for the AWS CLI.

    Their source may take `wait` seconds to answer. A look that fails leaves nothing behind.
    """

    def __init__(self, wait: float) -> None:
        self._wait, self._lock = wait, threading.Lock()
        self._source: Any = None
        self._may_take_a_role = True  # not in place of a file's keys, while that is being rewritten
        self._keys: S3Credential | None = None
        self.are_fixed = _given("AWS_ACCESS_KEY_ID")
        if self.are_fixed:
            if not _given("AWS_SECRET_ACCESS_KEY"):
                raise Refused("AWS_ACCESS_KEY_ID is set, so set AWS_SECRET_ACCESS_KEY too.")
            self._keys = {
                "access_key_id": os.environ["AWS_ACCESS_KEY_ID"],
                "secret_access_key": os.environ["AWS_SECRET_ACCESS_KEY"],
                "token": os.environ.get("AWS_SESSION_TOKEN") or None,
                "expires_at": None,
            }

    def current(self) -> "S3Credential":
        with self._lock:
            end = self._keys["expires_at"] if self._keys else None
            if not self._keys or (end and end - _RENEWED_BEFORE <= datetime.now(UTC)):
                self._keys = self._look()
            return self._keys

    def _look(self) -> "S3Credential":
        source, self._source = self._source, None  # A source would remember its failure.
        with _explained():
            if not source or _is_spent(source):
                source = _session(self._wait, self._may_take_a_role).get_credentials() or source
            keys = source and source.get_frozen_credentials()
        if not keys:
            raise OSError(
                "There are no keys, and this machine gave no role. Set AWS_PROFILE, or "
                "AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY"
            )
        self._source, self._may_take_a_role = source, source.method not in _IN_FILES
        return {
            "access_key_id": keys.access_key,
            "secret_access_key": keys.secret_key,
            "token": keys.token,
            "expires_at": datetime.now(UTC) + _GOOD_FOR,
        }


def _is_spent(source: Any) -> bool:
    """botocore never reads a file again, and after a failure it renews no keys for minutes."""
    can_renew = hasattr(source, "refresh_needed")
    return bool(source.refresh_needed(_LAST_SECONDS) if can_renew else source.method in _IN_FILES)


class Settings(NamedTuple):
    bucket: str
    prefix: str
    endpoint: str
    region: str
    is_amazon: bool
    is_virtual_host: bool  # The endpoint then names the bucket already.
    requester_pays: bool
    deletes_singly: bool
    keys: Keys | None  # None for a public bucket


def settings_for(url: str, wait: float) -> Settings:
    """Those for `s3://bucket/prefix`. The AWS_* variables come before a profile."""
    for name in (*_ENDPOINTS, *_REGIONS, "AWS_ACCESS_KEY_ID", "AWS_SESSION_TOKEN"):
        if re.search(r"[^!-~]", os.environ.get(name, "")):
            raise Refused(f"{name} has a space, a line feed or another stray character in it.")
    if _is_on("AWS_S3_EXPRESS"):
        raise Refused("S3 Express is not supported. Unset AWS_S3_EXPRESS, and use another bucket.")
    bucket, _, prefix = url.removeprefix("s3://").partition("/")
    profile, is_virtual_host = _profile(wait), _is_on("AWS_VIRTUAL_HOSTED_STYLE_REQUEST")
    region = _first_of(_REGIONS) or profile.get("region") or "us-east-1"
    if endpoint := _first_of(_ENDPOINTS) or profile.get("endpoint_url"):
        name = next(filter(_given, _ENDPOINTS), "The AWS profile's endpoint_url")
        require_address(name, endpoint)
    amazons = f"https://{f'{bucket}.' if is_virtual_host else ''}s3.{region}.amazonaws.com"
    return Settings(
        bucket=bucket,
        prefix=prefix.strip("/"),
        endpoint=(endpoint or amazons).rstrip("/"),
        region=region,
        is_amazon=not endpoint,
        is_virtual_host=is_virtual_host,
        requester_pays=_is_on("AWS_REQUEST_PAYER"),
        deletes_singly=_is_on("AWS_DISABLE_BULK_DELETE"),
        keys=None if _is_on("AWS_SKIP_SIGNATURE") else Keys(wait),
    )


def encryption_headers() -> dict[str, str]:
    """For a new object. obstore makes the same from these variables for a run's files."""
    header, kind = "x-amz-server-side-encryption", os.environ.get("AWS_SERVER_SIDE_ENCRYPTION")
    if not kind:
        return {}
    if kind not in ("AES256", "aws:kms", "aws:kms:dsse"):
        raise Refused(
            f"An output can't be written with AWS_SERVER_SIDE_ENCRYPTION={kind}. Use AES256 or "
            "aws:kms, or write to a disk and upload from there."
        )
    headers = {header: kind}
    if kind != "AES256":
        if key := os.environ.get("AWS_SSE_KMS_KEY_ID"):
            headers[f"{header}-aws-kms-key-id"] = key
        if _given(name := "AWS_SSE_BUCKET_KEY_ENABLED"):
            headers[f"{header}-bucket-key-enabled"] = str(_is_on(name)).lower()
    return headers


def require_address(name: str, endpoint: str) -> None:
    parts = urlsplit(endpoint)
    if parts.scheme not in ("http", "https") or not parts.netloc:
        raise Refused(f"{name} must begin with http:// or https://, unlike {endpoint!r}.")


def _profile(wait: float) -> dict[str, str]:
    """The profile in force, if any, with its section for S3."""
    files = [os.path.expanduser(os.environ.get(*item)) for item in _FILES.items()]
    has_keys = _given("AWS_ACCESS_KEY_ID")
    if not _given(*_PROFILES) and (has_keys or not any(map(os.path.isfile, files))):
        return {}
    with _explained():
        session = _session(wait, roles=False)
        profile = session.get_scoped_config()
        services = session.full_config.get("services", {}).get(profile.get("services"), {})
    if "mfa_serial" in profile and not has_keys:
        raise Refused(
            f"The AWS profile {_profile_name()!r} asks for an MFA code, which nobody can type into "
            "a job. Use a profile without mfa_serial."
        )
    return dict(profile | services.get("s3", {}))


def _session(wait: float, roles: bool) -> Any:
    """A botocore session that puts a profile before a pod's, a container's or a machine's role."""
    from botocore.config import Config  # botocore is slow to import
    from botocore.credentials import InstanceMetadataProvider
    from botocore.session import Session
    from botocore.utils import InstanceMetadataFetcher

    session = Session(
        {
            "profile": (None, None, _first_of(_PROFILES), None),
            "region": ("region", [name for name in _REGIONS if _given(name)], None, None),
        }
    )
    wait = min(wait, _LONGEST_WAIT)
    twice = {"total_max_attempts": 2}  # `Store` waits out a longer outage
    session.set_default_client_config(
        Config(connect_timeout=wait, read_timeout=wait, retries=twice)
    )
    sources = session.get_component("credential_provider")
    pods_role = sources.get_provider("assume-role-with-web-identity")
    sources.remove(pods_role.METHOD)
    sources.insert_after("config-file", pods_role)
    if address := os.environ.get("AWS_METADATA_ENDPOINT"):
        sources.remove("iam-role")
        service = InstanceMetadataFetcher(timeout=wait, base_url=address, env={})
        sources.providers.append(InstanceMetadataProvider(service))
    if not roles:
        for source in pods_role.METHOD, "container-role", "iam-role":
            sources.remove(source)
    return session


def without_token(text: str) -> str:
    """`text` without a web identity's token, which a proxy's page may quote, escaped or not."""
    return re.sub(r"WebIdentityToken(=|%)[^&\s)]+", "WebIdentityToken=...", text)


def _text_of(error: Exception) -> str:
    """The text of a botocore error, without a reply that it quotes, which may hold keys."""
    from botocore.parsers import ResponseParserError

    if isinstance(error, ResponseParserError):
        return "A reply was cut short, or is not XML"
    return without_token(str(error)).strip().rstrip(".")


def _first_of(variables: tuple[str, ...]) -> str | None:
    return next(filter(None, map(os.environ.get, variables)), None)


def _given(*variables: str) -> bool:
    return any(map(os.environ.get, variables))


def _is_on(variable: str) -> bool:
    return os.environ.get(variable, "").lower() in ("1", "true", "on", "yes", "y", "requester")


def _profile_name() -> str:
    return _first_of(_PROFILES) or "default"


@contextmanager
def _explained() -> Iterator[None]:
    from botocore.exceptions import BotoCoreError, ClientError
    from botocore.parsers import ResponseParserError

    try:
        yield
    except (
        BotoCoreError,
        ClientError,
        ResponseParserError,
        OSError,
        ValueError,
        LookupError,
        RuntimeError,
    ) as error:
        kind = OSError if _may_pass(error) else Rejected
        source = f"The AWS profile {_profile_name()!r}, or this host's role,"
        raise kind(f"{source} can't be used: {_text_of(error)}") from None


def _may_pass(error: Exception) -> bool:
    """Whether a retry may help. Only a fault in the profile, or a service's clear no, is final.

    A `credential_process` that fails doesn't say which it is.
    """
    from botocore import exceptions, parsers

    if isinstance(error, exceptions.ClientError):
        status = error.response.get("ResponseMetadata", {}).get("HTTPStatusCode", 500)
        code = error.response.get("Error", {}).get("Code", "")
        is_final = status < 500 and code not in ("", str(status), "IDPCommunicationError")
        return not is_final or is_throttling(status, code)
    return isinstance(
        error,
        exceptions.ConnectionError
        | exceptions.HTTPClientError
        | exceptions.CredentialRetrievalError
        | parsers.ResponseParserError
        | LookupError  # for a reply that lacks the keys
        | RuntimeError,  # botocore's, for keys that had expired when they were given
    )
