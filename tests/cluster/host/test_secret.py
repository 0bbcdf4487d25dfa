import os
import stat
import tempfile

import pytest

from samebits.cluster.host.secret import NAME, agree_on_secret
from samebits.errors import Refused
from samebits.store import open_store
from tests import needs

GIVEN = b"correct horse battery staple"
GROUP, FIRST, SECOND = 4000, 4001, 4002


@pytest.fixture
def as_user():
    """Calls a function on a group's store, as one of its users."""
    if os.geteuid():
        needs.missing("acting as two users needs root")
    with tempfile.TemporaryDirectory() as folder:  # pytest's own folders are private
        os.chown(folder, FIRST, GROUP)
        os.chmod(folder, 0o770 | stat.S_ISGID)

        def call(user, given):
            umask, group = os.umask(0o002), os.getgid()
            os.setresgid(GROUP, GROUP, group)
            os.setresuid(user, user, 0)
            try:
                return agree_on_secret(open_store(folder), given)
            finally:
                os.setresuid(0, 0, 0)
                os.setresgid(group, group, group)
                os.umask(umask)

        yield call


def test_a_second_user_of_the_group_joins_with_the_same_secret_file(as_user):
    assert as_user(FIRST, GIVEN) == as_user(SECOND, GIVEN) == GIVEN
    with pytest.raises(Refused, match="another secret file"):
        as_user(SECOND, GIVEN * 2)


def test_a_second_user_is_told_how_to_share_a_run_whose_secret_was_made(as_user):
    as_user(FIRST, None)
    with pytest.raises(Refused, match=f"Only its owner can read .*{NAME}.*--secret-file"):
        as_user(SECOND, None)
