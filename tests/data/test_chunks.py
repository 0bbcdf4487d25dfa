import os
import pickle
import shutil

import numpy as np
import pytest

from samebits.data import Tokens, chunks
from samebits.errors import Refused
from tests.data.writers import bare, everything, npy, patch, some_tokens

COUNT = 300_001
MIDDLE = 150_050


class Memo(dict):
    recalls, by_place = True, False

    def put(self, key, value):
        return self.setdefault(key, value) is value


def opened(path):
    return Tokens(path, seq=100, vocab=1000, dtype="uint16")


@pytest.fixture
def path(tmp_path):
    tokens = some_tokens(COUNT)
    tokens[MIDDLE] = 1
    return bare(tmp_path, tokens)


@pytest.fixture
def large(monkeypatch):
    """Makes every file count as large. Gives the sizes of all reads that hashing makes."""
    monkeypatch.setattr(chunks, "ALWAYS_READ", 0)
    sizes, load = [], chunks._load
    monkeypatch.setattr(chunks, "_load", lambda *part: sizes.append(part[2]) or load(*part))
    return sizes


def test_one_changed_token_changes_the_fingerprint_of_small_data_despite_a_memo(path):
    memo = Memo()
    before = opened(path).seal(memo)
    patch(path, 2 * MIDDLE, b"\2")
    assert opened(path).seal(memo) != before


def test_a_token_that_changes_after_it_was_once_read_is_never_returned(path):
    data = opened(path)
    rows = everything(data)
    patch(path, 2 * MIDDLE, b"\2")
    with pytest.raises(Refused, match=r"tokens\.bin has changed .* 262144 and 327679"):
        data.read(np.array([MIDDLE // 100]))
    assert data.read(np.array([0]))["inputs"].tolist() == rows["inputs"][:1].tolist()


def test_a_file_cut_short_while_it_is_mapped_is_refused_and_is_no_bus_error(path):
    data = opened(path)
    everything(data)
    os.truncate(path, 1000)
    with pytest.raises(Refused, match="has 1000 bytes, but had 600002"):
        everything(data)


def test_a_restart_on_a_read_only_copy_reads_almost_nothing(path, tmp_path, large):
    memo = Memo()
    first = opened(path).seal(memo)
    assert sum(large) >= 2 * COUNT
    (copy := tmp_path / "elsewhere").mkdir()
    shutil.copy(path, copy / "renamed.bin")
    copy.chmod(0o555)
    large.clear()
    assert opened(copy / "renamed.bin").seal(memo) == first
    assert sum(large) == 8192
    assert os.listdir(copy) == ["renamed.bin"]
    assert opened(path).seal() == first


def test_a_change_that_the_restart_did_not_see_is_caught_before_it_is_used(path, large):
    memo = Memo()
    first = opened(path).seal(memo)
    patch(path, 2 * MIDDLE, b"\2")
    data = opened(path)
    assert data.seal(memo) == first
    with pytest.raises(Refused, match="has changed"):
        pickle.loads(pickle.dumps(data)).read(np.array([MIDDLE // 100]))


def test_a_damaged_memo_is_not_believed(path, large):
    memo = Memo()
    first = opened(path).seal(memo)
    for key, value in memo.items():
        memo[key] = value[:40] + bytes([value[40] ^ 1]) + value[41:]
    data = opened(path)
    assert data.seal(memo) == first
    assert len(everything(data)["inputs"]) == 3000


def test_many_files_need_few_descriptors(tmp_path):
    for index in range(300):
        npy(tmp_path, some_tokens(100, seed=index), f"{index:03}")
    before = len(os.listdir("/proc/self/fd"))
    data = opened(tmp_path / "*.npy")
    everything(data)
    assert len(os.listdir("/proc/self/fd")) - before <= 64
