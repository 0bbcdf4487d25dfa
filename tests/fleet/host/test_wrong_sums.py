"""The test of adding that an owner takes once its total has failed."""

import numpy as np

from samebits.fleet import hashes
from samebits.fleet.host.wrong_sums import WrongSums


def test_a_sound_host_passes():
    assert not WrongSums().after_a_test().adds_wrongly


def test_a_host_whose_checks_agree_only_with_each_other_fails(monkeypatch):
    monkeypatch.setattr(hashes, "_GOLDEN", hashes._GOLDEN ^ np.uint64(1 << 20))
    monkeypatch.setattr(hashes, "_column_weights", hashes._column_weights.__wrapped__)
    assert WrongSums().after_a_test().adds_wrongly
