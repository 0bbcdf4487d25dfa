"""Whoever has the secret, but not a host's key pair, can pass for none of its ranks."""

import pytest

from samebits.transport.key_pairs import KEY_BYTES, KeyPair
from samebits.transport.mesh import PeerLost, RankKeys
from tests.transport.test_mesh import network, talk  # noqa: F401

PAIRS = [KeyPair(bytes([rank + 1]) * KEY_BYTES) for rank in range(3)]
PUBLIC = [pair.public for pair in PAIRS]
CLAIMS = {"its own key": None, "the rank's key": PUBLIC[0], "a key of zeros": bytes(KEY_BYTES)}


def impostor(claim):
    pair = KeyPair(b"x" * KEY_BYTES)
    pair.public = CLAIMS[claim] or pair.public
    return RankKeys(pair, PUBLIC)


@pytest.mark.parametrize("claim", CLAIMS)
def test_an_impostor_that_dials_disturbs_nothing(network, claim):  # noqa: F811
    false = network.start(0, keys=impostor(claim), timeout=0.3)
    b = network.start(1, keys=RankKeys(PAIRS[1], PUBLIC))
    with pytest.raises(PeerLost, match="did not accept"):
        false.send(1, 1, "x", [b"x"]).wait()
    assert b.received_bytes == 0
    assert talk(network.start(2, keys=RankKeys(PAIRS[2], PUBLIC)), b)


@pytest.mark.parametrize("claim", CLAIMS)
def test_an_impostor_that_listens_is_sent_nothing(network, claim):  # noqa: F811
    false = network.start(0, keys=impostor(claim))
    b = network.start(1, keys=RankKeys(PAIRS[1], PUBLIC), timeout=0.3)
    with pytest.raises(PeerLost, match="did not accept"):
        b.send(0, 1, "x", [b"x"]).wait()
    assert false.received_bytes == 0
