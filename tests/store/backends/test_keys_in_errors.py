"""A failure's text goes to the run's log, so it shows nothing that STS was sent or gave."""

from urllib.parse import quote

import pytest

from samebits.errors import Unavailable
from samebits.store.backends.aws import settings_for
from samebits.store.backends.s3_deletion import purge
from samebits.store.backends.s3_requests import Requests
from tests import needs
from tests.store.backends.test_profiles import ROLE, server, write  # noqa: F401

REQUEST = "/?WebIdentityToken=dummy-key&RoleArn=a"
ANSWERS = {
    "cut short": (200, ROLE.replace(b">dummy<", b">dummy-key<")[:-20]),
    "a proxy's page": (403, f"<a href='/login?next={quote(REQUEST, safe='')}'>".encode()),
    "an echo": (500, f"<E><Error><Message>{quote(REQUEST)}</Message></Error></E>".encode()),
}


@pytest.fixture
def sts(server, tmp_path):  # noqa: F811
    (tmp_path / "token").write_text("dummy-key")
    server.config.write_text(
        "[default]\nregion = eu-west-1\nrole_arn = arn:aws:iam::000000000000:role/dummy\n"
        f"web_identity_token_file = {tmp_path}/token\n"
    )
    return server


@pytest.mark.parametrize("answer", ANSWERS)
def test_a_profiles_failure_shows_no_key(sts, answer):
    sts.answer = ANSWERS[answer]
    with pytest.raises(Unavailable, match="profile 'default'") as error:
        write()
    assert "dummy-key" not in str(error.value)


@pytest.mark.parametrize("answer", ANSWERS)
def test_a_failure_to_delete_versions_shows_no_key_and_may_pass(sts, answer):
    requests = Requests(settings_for("s3://runs/a", 60), 60)
    sts.answer = ANSWERS[answer]
    with pytest.raises(OSError) as error:
        purge(requests, "a")
    assert "dummy-key" not in str(error.value)


def test_a_proxys_page_that_obstore_quotes_shows_no_token():
    exceptions, s3 = needs.module("obstore.exceptions"), needs.module("samebits.store.backends.s3")
    with pytest.raises(OSError, match="login") as error, s3.translated("s3://runs/a"):
        raise exceptions.GenericError(ANSWERS["a proxy's page"][1].decode())
    assert "dummy-key" not in str(error.value)
