"""The host process answers every request."""

from unittest.mock import Mock

import pytest

from samebits.fleet.host.process import HostProcess
from samebits.fleet.host.requests import encode
from samebits.fleet.messages import Commit, Ownership, Roster, Serial, Table
from samebits.fleet.transfers import FetchWeights, Later


@pytest.mark.parametrize("copies_have_them", [False, True])
def test_an_owner_that_finds_late_that_it_lacks_the_weights_says_so(copies_have_them):
    """As when a thread finds that the state's file has changed."""
    host, answer = object.__new__(HostProcess), Mock()
    host._me, host._owner, host._copies = "a", Mock(), Mock()
    host._table = Table(Serial(), 0, Roster((), (Ownership("a", Serial()),)), Commit(1, ()))
    host._early = None
    host._copies.serve.return_value = copies_have_them
    host._on_request("b", encode(FetchWeights(0, 2, 1, b"hash")), memoryview(b""), answer)
    *_, reply = host._owner.on_request.call_args.args
    reply(Later(), ())
    answers = [call.args for call in answer.call_args_list]
    assert answers == ([] if copies_have_them else [(encode(Later()), ())])
