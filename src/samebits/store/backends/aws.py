"""AWS profiles, which obstore doesn't read. botocore resolves them, as it does for the AWS CLI."""

import os
import re
from collections.abc import Iterator
from contextlib import contextmanager
from datetime import UTC, datetime, timedelta
from importlib.util import find_spec
from typing import TYPE_CHECKING, Any

from samebits.errors import Refused, Rejected
from samebits.store.backends.throttling import is_throttling

if TYPE_CHECKING:
    from obstore.store import S3Credential

ENDPOINTS = (
    "AWS_ENDPOINT_URL_S3",
    "AWS_ENDPOINT_URL",
    "AWS_ENDPOINT",
)  # The first that is set counts.
REGIONS = ("AWS_REGION", "AWS_DEFAULT_REGION")
_PROFILES = ("AWS_PROFILE", "AWS_DEFAULT_PROFILE")
_FILES = {"AWS_CONFIG_FILE": "~/.aws/config", "AWS_SHARED_CREDENTIALS_FILE": "~/.aws/credentials"}
# obstore asks again five minutes before this is up. botocore renews keys ten or more before theirs.
_GOOD_FOR = timedelta(minutes=6)
_IN_FILES = ("shared-credentials-file", "config-file")  # botocore's names for those sources
_LONGEST_WAIT = 60.0  # seconds


def profile_settings(wait: float) -> dict[str, Any]:
    """Arguments for `S3Store` from the profile in force, if any. The AWS_* variables come first.

    A service that gives keys may take `wait` seconds to answer.
    """
    name = _first_of(_PROFILES)
    files = [os.path.expanduser(os.environ.get(*item)) for item in _FILES.items()]
    if not name and (_given("AWS_ACCESS_KEY_ID") or not any(map(os.path.isfile, files))):
        return {}
    name = name or "default"
    if not find_spec("botocore"):
        raise Refused(f"The AWS profile {name!r} needs: pip install 'samebits[s3]'.")

    with _explained(name):
        session = _session(wait)
        profile = session.get_scoped_config()
        if "mfa_serial" in profile and not _given("AWS_ACCESS_KEY_ID"):
            raise Refused(
                f"The AWS profile {name!r} asks for an MFA code, which nobody can type into a job. "
                "Use a profile without mfa_serial."
            )
        services = session.full_config.get("services", {}).get(profile.get("services"), {})
        credentials = session.get_credentials()

    def keys() -> "S3Credential":
        with _explained(name):
            # botocore renews keys that expire, but never reads its files a second time.
            latest = _session(wait).get_credentials() if credentials.method in _IN_FILES else None
            now = (latest or credentials).get_frozen_credentials()
        return {
            "access_key_id": now.access_key,
            "secret_access_key": now.secret_key,
            "token": now.token,
            "expires_at": datetime.now(UTC) + _GOOD_FOR,
        }

    settings: dict[str, Any] = {}
    if credentials:
        keys()  # Here a failure keeps its kind, which it would lose inside obstore.
        settings["credential_provider"] = keys
    if not _given(*REGIONS):
        settings["region"] = profile.get("region")
    if not _given(*ENDPOINTS):
        settings["endpoint"] = (profile | services.get("s3", {})).get("endpoint_url")
    return {key: value for key, value in settings.items() if value}


def new_session() -> Any:
    """A botocore session that reads the variables as obstore does, and puts a profile first."""
    from botocore.session import Session

    session = Session(
        {
            "profile": (None, None, _first_of(_PROFILES), None),
            "region": ("region", [name for name in REGIONS if _given(name)], None, None),
        }
    )
    sources = session.get_component("credential_provider")
    pods_role = sources.get_provider("assume-role-with-web-identity")
    sources.remove(pods_role.METHOD)
    sources.insert_after("config-file", pods_role)
    return session


def _session(wait: float) -> Any:
    from botocore.config import Config

    session = new_session()
    wait = min(wait, _LONGEST_WAIT)
    twice = {"total_max_attempts": 2}  # `Store` waits out a longer outage
    session.set_default_client_config(
        Config(connect_timeout=wait, read_timeout=wait, retries=twice)
    )
    # obstore looks for a container's or a machine's role itself, and retries.
    for source in ("container-role", "iam-role"):
        session.get_component("credential_provider").remove(source)
    return session


def without_token(text: str) -> str:
    """`text` without a web identity's token, which a proxy's page may quote, escaped or not."""
    return re.sub(r"WebIdentityToken(=|%)[^&\s)]+", "WebIdentityToken=...", text)


def text_of(error: Exception) -> str:
    """The text of a botocore error, without a reply that it quotes, which may hold keys."""
    from botocore.parsers import ResponseParserError

    if isinstance(error, ResponseParserError):
        return "A reply was cut short, or is not XML"
    return without_token(str(error)).strip().rstrip(".")


def _first_of(variables: tuple[str, ...]) -> str | None:
    return next(filter(None, map(os.environ.get, variables)), None)


def _given(*variables: str) -> bool:
    return any(map(os.environ.get, variables))


@contextmanager
def _explained(name: str) -> Iterator[None]:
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
        RuntimeError,
    ) as error:
        kind = OSError if _may_pass(error) else Rejected
        raise kind(f"The AWS profile {name!r} can't be used: {text_of(error)}") from None


def _may_pass(error: Exception) -> bool:
    """Whether a retry may help. Only a fault in the profile, or a service's clear no, is final.

    A `credential_process` that fails doesn't say which it is.
    """
    from botocore import exceptions, parsers

    if isinstance(error, exceptions.ClientError):
        status = error.response.get("ResponseMetadata", {}).get("HTTPStatusCode", 500)
        code = error.response.get("Error", {}).get("Code", "")
        return status >= 500 or code == "IDPCommunicationError" or is_throttling(status, code)
    return isinstance(
        error,
        exceptions.ConnectionError
        | exceptions.HTTPClientError
        | exceptions.CredentialRetrievalError
        | parsers.ResponseParserError
        | RuntimeError,  # botocore's, for keys that had expired when they were given
    )
