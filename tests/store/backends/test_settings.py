"""Settings of S3 clients. No test here sends a request to anything but a server of its own."""

import json
import ssl
import subprocess
import threading
from http.server import ThreadingHTTPServer

import pytest

from samebits.errors import Refused, Unavailable
from samebits.store import open_store
from samebits.store.backends.minio import Server, identify
from tests import needs
from tests.store.servers import BUCKET, environment_for, minio, s3_url  # noqa: F401
from tests.store.test_rejections import Handler, server  # noqa: F401


@pytest.mark.parametrize("name", ["AWS_ENDPOINT", "AWS_ENDPOINT_URL", "AWS_ENDPOINT_URL_S3"])
def test_both_clients_have_the_stores_endpoint(server, monkeypatch, name):  # noqa: F811
    """It only reads the client's settings, since a request might go to Amazon."""
    needs.module("botocore")
    own = environment_for(server.server_port)["AWS_ENDPOINT_URL"]
    monkeypatch.delenv("AWS_ENDPOINT_URL")
    monkeypatch.setenv(name, own)
    monkeypatch.setenv("AWS_REGION", "eu-west-3")
    backend = open_store("s3://runs/a").backend
    ours, obstores = backend._requests.settings, backend._client.config
    assert (ours.endpoint, ours.region) == (own, "eu-west-3")
    assert (obstores["endpoint"], obstores["region"]) == (own, "eu-west-3")


@pytest.mark.parametrize(
    ("name", "spoil"),
    [
        ("AWS_ENDPOINT_URL", lambda value: value.removeprefix("http://")),
        ("AWS_ENDPOINT_URL", lambda value: f"{value} "),
        ("AWS_ACCESS_KEY_ID", lambda value: f"{value}\n"),
        ("AWS_REGION", lambda value: f"{value}\r"),
    ],
)
def test_a_malformed_setting_is_refused_by_name(server, monkeypatch, name, spoil):  # noqa: F811
    monkeypatch.setenv(name, spoil(environment_for(server.server_port)[name]))
    with pytest.raises(Refused, match=name):
        open_store("s3://runs/a").read("a")


def test_keys_that_had_expired_when_given_are_worth_a_retry(server, monkeypatch, tmp_path):  # noqa: F811
    needs.module("botocore")
    keys = {"Version": 1, "AccessKeyId": "dummy", "SecretAccessKey": "dummy"}
    (tmp_path / "keys").write_text(json.dumps(keys | {"Expiration": "2020-01-01T00:00:00Z"}))
    (tmp_path / "config").write_text(f"[profile job]\ncredential_process = cat {tmp_path}/keys\n")
    for name in "AWS_ACCESS_KEY_ID", "AWS_SECRET_ACCESS_KEY", "AWS_DEFAULT_PROFILE":
        monkeypatch.delenv(name)
    monkeypatch.setenv("AWS_CONFIG_FILE", str(tmp_path / "config"))
    monkeypatch.setenv("AWS_SHARED_CREDENTIALS_FILE", str(tmp_path / "none"))
    monkeypatch.setenv("AWS_PROFILE", "job")
    with pytest.raises(Unavailable, match="expired"):
        open_store("s3://runs/a", patience=0.05).read("a")


def test_both_clients_trust_what_the_system_does_and_nothing_else(monkeypatch, tmp_path):
    needs.module("botocore")
    needs.module("obstore")
    key, certificate = tmp_path / "key", tmp_path / "certificate"
    line = [needs.program("openssl"), "req", "-x509", "-newkey", "rsa:2048", "-nodes", "-days", "2"]
    line += ["-keyout", key, "-out", certificate, "-subj", "/CN=store"]
    no_authority = "-addext", "basicConstraints=critical,CA:FALSE"
    subprocess.run([*line, "-addext", "subjectAltName=IP:127.0.0.1", *no_authority], check=True)
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
    context.load_cert_chain(certificate, key)
    with ThreadingHTTPServer(("127.0.0.1", 0), Handler) as secure:
        secure.socket = context.wrap_socket(secure.socket, server_side=True)
        secure.errors, secure.taken, secure.begun, secure.requests = [], 0, [], []
        for name, value in environment_for(secure.server_port).items():
            monkeypatch.setenv(name, value.replace("http:", "https:"))
        threading.Thread(target=secure.serve_forever, args=(0.01,)).start()
        try:
            doubting = open_store("s3://runs/a", patience=0)
            for request in doubting.read, doubting.list:
                with pytest.raises(Refused, match="SSL_CERT_FILE"):
                    request("a")
            monkeypatch.setenv("SSL_CERT_FILE", str(certificate))
            backend = open_store("s3://runs/a").backend
            assert backend.read("a", 1) == b""
            assert identify(backend._requests) is Server.OTHER
            backend._requests.delete("a", {})
        finally:
            secure.shutdown()
    assert secure.requests == ["GET", "DELETE"]


def test_a_folders_marker_is_no_file(minio, s3_url):  # noqa: F811
    session = needs.module("botocore.session").Session({"profile": (None, None, None, None)})
    client = session.create_client("s3", endpoint_url=minio.environment["AWS_ENDPOINT_URL"])
    prefix = s3_url.removeprefix(f"s3://{BUCKET}/")
    for key in "tokens/", "tokens/a":
        client.put_object(Bucket=BUCKET, Key=f"{prefix}/{key}", Body=b"")
    assert open_store(s3_url).files("tokens") == ["a"]


def test_a_failed_exchange_of_a_web_identity_shows_no_token():
    exceptions, s3 = needs.module("obstore.exceptions"), needs.module("samebits.store.backends.s3")
    text = "Error performing POST https://sts/?WebIdentityToken=dummy-token&RoleArn=a in 1s"
    with pytest.raises(OSError, match="RoleArn") as error, s3.translated("s3://runs/a"):
        raise exceptions.GenericError(text)
    assert "dummy-token" not in str(error.value)
