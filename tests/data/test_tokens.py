import numpy as np
import pytest
from blake3 import blake3
from hypothesis import given, settings
from hypothesis import strategies as st

from samebits.data import Tokens, Zipf
from samebits.errors import Refused
from tests.data.writers import bare, everything, npy, some_tokens


@settings(max_examples=40)
@given(sizes=st.lists(st.integers(0, 30), min_size=1, max_size=8), seq=st.integers(1, 20))
def test_many_files_are_one_stream(tmp_path, sizes, seq):
    sizes = [*sizes, seq + 1]
    tokens = some_tokens(sum(sizes))
    parts = np.split(tokens, np.cumsum(sizes)[:-1])
    types = ["uint16", "int64", "uint32"]
    paths = [npy(tmp_path, part.astype(types[i % 3]), i) for i, part in enumerate(parts)]
    rows = everything(Tokens(paths, seq=seq, vocab=1000))
    used = (len(tokens) - 1) // seq * seq
    assert rows["inputs"].ravel().tolist() == tokens[:used].tolist()
    assert rows["targets"].ravel().tolist() == tokens[1 : used + 1].tolist()


@pytest.mark.parametrize("shape", [(6, 5), (25,)])
def test_a_mask_says_which_tokens_are_targets(tmp_path, shape):
    tokens = some_tokens(shape)
    mask = tokens % 3 == 0
    data = Tokens(npy(tmp_path, tokens), seq=4, vocab=1000, mask=npy(tmp_path, mask, "mask"))
    rows = everything(data)
    assert len(data) == 6
    assert rows["targets"].ravel().tolist() == tokens[..., 1:].ravel().tolist()
    assert rows["mask"].tolist() == (rows["targets"] % 3 == 0).tolist()
    other = Tokens(npy(tmp_path, tokens), seq=4, vocab=1000, mask=npy(tmp_path, ~mask, "mask"))
    assert other.seal() != data.seal()


@pytest.mark.parametrize(
    ("mask", "cause"),
    [(np.ones(24, bool), r"shape \(24,\)"), (np.arange(25), "mask value 2 at offset 2")],
)
def test_a_mask_that_does_not_fit_is_refused(tmp_path, mask, cause):
    with pytest.raises(Refused, match=cause):
        path = npy(tmp_path, some_tokens(25))
        Tokens(path, seq=4, vocab=1000, mask=npy(tmp_path, mask, "mask")).seal()


@pytest.mark.parametrize("value", [1000, -100, 2**32 + 5])
def test_a_token_outside_the_vocabulary_is_named_at_the_start_and_when_read(tmp_path, value):
    tokens = some_tokens(600_000, dtype=np.int64)
    tokens[555_555] = value
    paths = [npy(tmp_path, some_tokens(45), "a"), npy(tmp_path, tokens, "b")]
    message = rf"b\.npy has the token {value} at offset 555555, outside .* of 1000"
    with pytest.raises(Refused, match=message):
        Tokens(paths, seq=64, vocab=1000).seal()
    with pytest.raises(Refused, match=message):
        Tokens(paths, seq=64, vocab=1000).read(np.array([555_600 // 64]))


def test_rows_of_another_length_and_too_few_tokens_are_refused(tmp_path):
    with pytest.raises(Refused, match="Set seq to 7"):
        Tokens(npy(tmp_path, some_tokens((3, 8))), seq=8, vocab=1000)
    with pytest.raises(Refused, match="has 8 tokens, but one row of seq = 8 needs 9"):
        Tokens(bare(tmp_path, some_tokens(8)), seq=8, vocab=1000, dtype="uint16")


def test_zipf_rows_follow_the_law_and_depend_on_their_index_alone():
    data = Zipf(seq=999, vocab=50)
    rows = data.read(np.arange(200))["inputs"]
    law = 1 / np.arange(1, 51)
    assert np.bincount(rows.ravel()) / rows.size == pytest.approx(law / law.sum(), rel=0.12)
    assert data.read(np.array([7, 3]))["inputs"].tolist() == rows[[7, 3]].tolist()
    assert Zipf(seq=999, vocab=50, seed=1).read(np.array([0]))["inputs"][0].tolist() != [*rows[0]]
    assert blake3(rows.tobytes()).hexdigest(8) == "aedf6ca83b3fd7f3"
