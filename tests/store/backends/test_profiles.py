"""Where a bucket's keys come from. The bucket, STS and the metadata service are all one server of
the test's own, and the home folder is empty, so no look-up can reach anything else."""

import os
import re
import sys
import threading
from contextlib import suppress
from datetime import UTC, datetime, timedelta
from hashlib import md5
from http.server import ThreadingHTTPServer

import pytest

from samebits.errors import Refused, Unavailable
from samebits.store import open_store
from tests import needs
from tests.store.servers import StandIn

ROLE = b"""<AssumeRoleResponse><AssumeRoleResult><Credentials>
<AccessKeyId>of-the-role</AccessKeyId><SecretAccessKey>dummy</SecretAccessKey>
<SessionToken>dummy</SessionToken><Expiration>2999-01-01T00:00:00Z</Expiration>
</Credentials></AssumeRoleResult></AssumeRoleResponse>"""
MACHINE = b"""{"AccessKeyId": "of-the-machine", "SecretAccessKey": "dummy", "Token": "dummy",
"Expiration": "2999-01-01T00:00:00Z"}"""
# Each time it is run it gives new keys, which are about to expire.
PROGRAM = """
import datetime, json, pathlib, sys
count = pathlib.Path(sys.argv[0] + ".count")
if count.with_suffix(".fail").exists():
    sys.exit("Log in again")
count.write_text((count.read_text() if count.exists() else "") + "i")
soon = datetime.datetime.now(datetime.UTC) + datetime.timedelta(minutes=5)
keys = {"AccessKeyId": count.read_text(), "SecretAccessKey": "dummy"}
print(json.dumps(keys | {"Version": 1, "Expiration": soon.isoformat()}))
"""


def keys(name):
    return f"aws_access_key_id = {name}\naws_secret_access_key = dummy\n"


class Handler(StandIn):
    def do_PUT(self):
        sent = self.rfile.read(int(self.headers.get("Content-Length", 0)))
        status, body = 200, b""
        if self.command == "POST":
            status, body = self.server.answer
        elif self.path.startswith("/latest/"):
            status = 200 if self.server.has_role else 404
            body = MACHINE if self.path.endswith("/dummy") else b"dummy"
        else:
            signed = re.search(r"Credential=(.*?)/\d+/(.*?)/", self.headers["Authorization"])
            self.server.signed.append(signed.groups())
        self.send_response(status)
        self.send_header("ETag", f'"{md5(sent).hexdigest()}"')
        self.send_header("Content-Length", str(len(body)))
        self.end_headers()
        self.wfile.write(body)

    do_GET = do_POST = do_PUT


@pytest.fixture
def server(monkeypatch, tmp_path):
    needs.module("obstore")
    needs.module("botocore")
    for name in [name for name in os.environ if name.startswith("AWS_")]:
        monkeypatch.delenv(name)
    (tmp_path / ".aws").mkdir()
    with ThreadingHTTPServer(("127.0.0.1", 0), Handler) as server:
        server.signed, server.has_role, server.answer = [], False, (200, ROLE)
        server.url = f"http://127.0.0.1:{server.server_port}"
        server.config = tmp_path / ".aws" / "config"
        for name in ("AWS_ENDPOINT_URL", "AWS_METADATA_ENDPOINT"):
            monkeypatch.setenv(name, server.url)
        monkeypatch.setenv("AWS_EC2_METADATA_DISABLED", "true")  # botocore's own look-up
        monkeypatch.setenv("NO_PROXY", "127.0.0.1")
        monkeypatch.setenv("HOME", str(tmp_path))
        threading.Thread(target=server.serve_forever, args=(0.01,)).start()
        yield server
        server.shutdown()


def write(store=None):
    (store or open_store("s3://runs/a", patience=0)).create("a", [b"1"])


@pytest.mark.parametrize(
    ("variables", "signed"),
    [
        ({}, ("usual", "eu-west-1")),
        ({"AWS_PROFILE": ""}, ("usual", "eu-west-1")),
        (
            {"AWS_WEB_IDENTITY_TOKEN_FILE": __file__, "AWS_ROLE_ARN": "arn:aws:iam::0:role/a-pods"},
            ("usual", "eu-west-1"),
        ),
        ({"AWS_PROFILE": "nowhere", "AWS_REGION": "us-west-2"}, ("of-the-role", "us-west-2")),
        ({"AWS_PROFILE": "lab"}, ("of-the-lab", "eu-north-1")),
        ({"AWS_PROFILE": "lab", "AWS_REGION": "us-west-2"}, ("of-the-lab", "us-west-2")),
        ({"AWS_PROFILE": "role"}, ("of-the-role", "eu-west-2")),
        ({"AWS_ACCESS_KEY_ID": "given", "AWS_SECRET_ACCESS_KEY": "dummy"}, ("given", "us-east-1")),
        (
            {"AWS_ACCESS_KEY_ID": "given", "AWS_SECRET_ACCESS_KEY": "dummy", "AWS_PROFILE": "lab"},
            ("given", "eu-north-1"),
        ),
    ],
)
def test_variables_come_first_and_then_the_profile(server, monkeypatch, variables, signed):
    server.config.write_text(
        "[default]\nregion = eu-west-1\n[profile lab]\nregion = eu-north-1\n"
        "[profile nowhere]\nsource_profile = lab\nrole_arn = arn:aws:iam::0:role/dummy\n"
        "[profile role]\nregion = eu-west-2\nsource_profile = lab\n"
        "role_arn = arn:aws:iam::000000000000:role/dummy\n"
    )
    credentials = f"[default]\n{keys('usual')}[lab]\n{keys('of-the-lab')}"
    server.config.with_name("credentials").write_text(credentials)
    for name, value in variables.items():
        monkeypatch.setenv(name, value)
    write()
    assert server.signed == [signed]


@pytest.mark.parametrize(
    "lines", ["endpoint_url = {}", "services = own\n[services own]\ns3 =\n  endpoint_url = {}"]
)
def test_a_profile_names_the_server_unless_a_variable_does(server, monkeypatch, lines):
    """No request is made: a client that missed the profile's server would go to Amazon."""
    from samebits.store.backends.aws import settings_for

    server.config.write_text(f"[default]\n{keys('usual')}{lines.format(server.url + '/own')}\n")
    assert settings_for("s3://runs", 1).endpoint == server.url
    monkeypatch.delenv("AWS_ENDPOINT_URL")
    assert settings_for("s3://runs", 1).endpoint == f"{server.url}/own"


def test_keys_that_expire_are_renewed_and_a_failure_to_renew_may_pass(
    server, monkeypatch, tmp_path
):
    monkeypatch.setattr("samebits.store.backends.aws._GOOD_FOR", timedelta(0))
    (tmp_path / "keys").write_text(PROGRAM)
    server.config.write_text(f"[default]\ncredential_process = {sys.executable} {tmp_path}/keys\n")
    store = open_store("s3://runs/a", patience=0)
    write(store)
    (tmp_path / "keys.fail").touch()
    with pytest.raises(Unavailable, match=r"profile 'default'.*Log in again"):
        write(store)
    (tmp_path / "keys.fail").unlink()
    write(store)
    assert len(set(server.signed)) == 2


@pytest.mark.parametrize(
    ("config", "reason"),
    [
        ("", "could not be found"),
        ("[profile lab", "Unable to parse"),
        ("[profile lab]\naws_access_key_id = half", "aws_secret_access_key"),
        ("[profile lab]\ncredential_process = /no/such/program", "/no/such/program"),
        ("[profile lab]\nmfa_serial = dummy\nrole_arn = dummy", "MFA code"),
        (
            "[profile lab]\nsso_start_url = http://127.0.0.1\nsso_region = eu-west-1\n"
            "sso_account_id = 0\nsso_role_name = dummy",
            "SSO Token",
        ),
    ],
)
def test_a_profile_that_cannot_work_is_refused_by_name(server, monkeypatch, config, reason):
    server.config.write_text(config)
    server.has_role = True  # It must not be used in the profile's place.
    monkeypatch.setenv("AWS_PROFILE", "lab")
    with pytest.raises(Refused, match=rf"AWS profile 'lab'.*{reason}"):
        write()
    assert server.signed == []


@pytest.mark.parametrize(
    ("status", "code", "error"),
    [
        (503, "ServiceUnavailable", Unavailable),
        (502, None, Unavailable),
        (400, "Throttling", Unavailable),
        (400, "IDPCommunicationError", Unavailable),
        (403, "AccessDenied", Refused),
    ],
)
def test_only_a_clear_no_from_the_source_of_keys_is_final(server, status, code, error):
    role = "role_arn = arn:aws:iam::000000000000:role/dummy\nsource_profile = lab\n"
    server.config.write_text(
        f"[default]\nregion = eu-west-1\n{role}[profile lab]\n{keys('of-the-lab')}"
    )
    body = f"<ErrorResponse><Error><Code>{code}</Code></Error></ErrorResponse>" if code else "Down"
    server.answer = status, body.encode()
    with pytest.raises(error, match="profile 'default'"):
        write(store := open_store("s3://runs/a", patience=0))
    server.answer = 200, ROLE
    write(store)


def test_a_program_that_fails_to_give_the_first_keys_is_worth_a_retry(server):
    server.config.write_text("[default]\ncredential_process = false\n")
    server.has_role = True  # It must not be used in the profile's place.
    with pytest.raises(Unavailable, match=r"profile 'default'.*custom-process"):
        write()
    assert server.signed == []


@pytest.mark.parametrize("config", [None, "[default]\noutput = json", f"[profile b]\n{keys('b')}"])
def test_without_keys_the_machines_role_is_used(server, config):
    if config:
        server.config.write_text(config)
    with pytest.raises(Unavailable, match=r"no keys.*AWS_PROFILE"):
        write()
    server.has_role = True
    write()
    assert server.signed == [("of-the-machine", "us-east-1")]


def test_a_credentials_file_needs_no_config_file_and_may_get_new_keys(server, monkeypatch):
    monkeypatch.setattr("samebits.store.backends.aws._GOOD_FOR", timedelta(0))
    store = open_store("s3://runs/a", patience=0)
    for name in "first", "rotated":
        server.config.with_name("credentials").write_text(f"[default]\n{keys(name)}")
        write(store)
    assert server.signed == [("first", "us-east-1"), ("rotated", "us-east-1")]


def test_a_program_for_keys_that_fails_once_is_asked_again_whoever_opens_the_store(
    server, tmp_path
):
    (program := tmp_path / "keys.py").write_text(PROGRAM)
    server.config.write_text(f"[default]\ncredential_process = {sys.executable} {program}\n")
    (failing := tmp_path / "keys.py.fail").touch()
    store = open_store("s3://runs/a")
    assert store.backend.remote
    failing.unlink()
    write(store)
    assert server.signed


def test_a_failure_to_renew_a_roles_keys_is_not_remembered(server, monkeypatch):
    monkeypatch.setattr("samebits.store.backends.aws._GOOD_FOR", timedelta(0))
    role = "role_arn = arn:aws:iam::000000000000:role/dummy\nsource_profile = lab\n"
    server.config.write_text(f"[default]\nregion = eu-west-1\n{role}[profile lab]\n{keys('lab')}")
    soon = (datetime.now(UTC) + timedelta(minutes=5)).isoformat().encode()
    server.answer = 200, ROLE.replace(b"2999-01-01T00:00:00Z", soon)
    write(store := open_store("s3://runs/a", patience=0))
    server.answer = 400, b"<ErrorResponse><Error><Code>Unheard</Code></Error></ErrorResponse>"
    with suppress(Unavailable):
        write(store)
    server.answer = 200, ROLE.replace(b"of-the-role", b"renewed")
    write(store)
    assert server.signed[-1][0] == "renewed"
