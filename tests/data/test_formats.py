import gc
import gzip
import time
import tracemalloc

import numpy as np
import pytest
from hypothesis import given
from hypothesis import strategies as st

from samebits.data import Tokens, formats
from samebits.errors import Refused
from tests.data.writers import bare, everything, llmc, megatron, npy, patch, some_tokens


@pytest.mark.parametrize(
    ("write", "dtype"),
    [
        *((npy, dtype) for dtype in ("u1", "<u2", ">u2", "<i4", "<i8", "<u8")),
        *((write, dtype) for write in (bare, llmc) for dtype in ("<u2", "<u4")),
        *((megatron, dtype) for dtype in ("u1", "i1", "<i2", "<u2", "<i4", "<i8")),
    ],
)
def test_every_format_gives_its_tokens(tmp_path, write, dtype):
    tokens = some_tokens(1001, 120, dtype)
    stated = tokens.dtype.name if write is bare else None
    rows = everything(Tokens(write(tmp_path, tokens), seq=10, vocab=120, dtype=stated))
    assert rows["inputs"].ravel().tolist() == tokens[:-1].tolist()
    assert rows["targets"].ravel().tolist() == tokens[1:].tolist()
    assert rows["mask"].all()


def test_the_fingerprint_is_of_the_tokens_and_not_their_format_or_path(tmp_path):
    tokens = some_tokens(500)
    paths = [write(tmp_path, tokens, write.__name__) for write in (npy, bare, llmc, megatron)]
    assert len({Tokens(p, seq=8, vocab=1000, dtype="uint16").seal() for p in paths}) == 1


@pytest.mark.parametrize("name", ["tokens", "tokens.bin", "tokens.idx", "tok*"])
def test_a_megatron_pair_is_read_once_by_any_of_its_names(tmp_path, name):
    megatron(tmp_path, some_tokens(101))
    assert len(Tokens(tmp_path / name, seq=10, vocab=1000)) == 10


def test_a_bare_file_is_told_by_content_and_needs_its_type(tmp_path):
    path = bare(tmp_path, some_tokens(101, dtype=np.uint32)).rename(tmp_path / "dolma.npy")
    with pytest.raises(Refused, match=r"no header.*data\.dtype"):
        Tokens(path, seq=10, vocab=1000)
    assert len(Tokens(path, seq=10, vocab=1000, dtype="uint32")) == 10


@pytest.mark.parametrize("write", [npy, bare, llmc, megatron])
def test_a_file_that_was_cut_short_is_refused(tmp_path, write):
    path = write(tmp_path, some_tokens(101))
    data = path if path.exists() else path.with_suffix(".bin")
    data.write_bytes(data.read_bytes()[:-1])
    with pytest.raises(Refused, match=r"tokens\.\w+ (should have|has 201 bytes)"):
        Tokens(path, seq=10, vocab=1000, dtype="uint16")


def test_unknown_versions_and_types_are_named(tmp_path):
    patch(llmc(tmp_path, some_tokens(50), "a"), 4, b"\x02")
    with pytest.raises(Refused, match=r"llm\.c file of version 2"):
        Tokens(tmp_path / "a.bin", seq=4, vocab=1000)
    patch(megatron(tmp_path, some_tokens(50), "b").with_suffix(".idx"), 17, b"\x07")
    with pytest.raises(Refused, match="type code 7"):
        Tokens(tmp_path / "b", seq=4, vocab=1000)


def test_files_that_hold_no_tokens_are_named_for_what_they_are(tmp_path):
    np.savez(tmp_path / "a.npz", some_tokens(50))
    (tmp_path / "b.bin").write_bytes(gzip.compress(b"\1\0" * 50))
    (tmp_path / "c.txt").write_text("words " * 50)
    np.save(tmp_path / "d.npy", np.ones(50))
    np.save(tmp_path / "e.npy", np.array([[1], [1, 2]], object))
    np.save(tmp_path / "f.npy", np.ones((5, 9), int).T)
    causes = {"a.npz": "npz", "b.bin": "gzip", "c.txt": "prepare", "d.npy": "float64"}
    causes |= {"e.npy": "object", "f.npy": "Fortran", "g.npy": "No file matches", ".": "folder"}
    for name, cause in causes.items():
        with pytest.raises(Refused, match=cause):
            Tokens(tmp_path / name, seq=4, vocab=1 << 16, dtype="uint16")


@pytest.mark.parametrize("write", [npy, llmc, megatron])
@given(
    edits=st.lists(st.tuples(st.integers(0, 127), st.binary(min_size=1, max_size=8)), max_size=4),
    keep=st.none() | st.integers(0, 140),
)
def test_a_damaged_header_is_read_or_refused_in_little_memory(tmp_path, write, edits, keep):
    path = write(tmp_path, some_tokens(101))
    header = path if path.exists() else path.with_suffix(".idx")
    for offset, data in edits:
        patch(header, offset, data)
    header.write_bytes(header.read_bytes()[:keep])
    tracemalloc.start()
    try:
        assert everything(Tokens(path, seq=10, vocab=1000))["inputs"].max() < 1000
    except Refused as error:
        assert "tokens." in str(error)
    finally:
        peak = tracemalloc.get_traced_memory()[1]
        tracemalloc.stop()
    assert peak < 4 << 20


def test_headers_are_read_side_by_side_while_garbage_is_collected(tmp_path):
    """Python code that runs in a collection lets threads switch in the middle of a parse."""
    paths = [tmp_path / f"{index}.npy" for index in range(32)]
    for index, path in enumerate(paths):
        np.save(path, np.zeros(index + 1, "<u2"))

    def switch_threads(phase, info):
        time.sleep(0)

    thresholds = gc.get_threshold()
    gc.callbacks.append(switch_threads)
    gc.set_threshold(1, 1 << 30, 1 << 30)
    try:
        arrays = formats.open_all(paths * 32, None)
    finally:
        gc.set_threshold(*thresholds)
        gc.callbacks.remove(switch_threads)
    assert [array.shape for array in arrays] == [(index + 1,) for index in range(32)] * 32


def test_a_pattern_gives_each_file_once(tmp_path):
    (path := tmp_path / "a/train/train/t.npy").parent.mkdir(parents=True)
    np.save(path, some_tokens(9))
    assert formats.find("**/train/**/*.npy", tmp_path) == [path]
