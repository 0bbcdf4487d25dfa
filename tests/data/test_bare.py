"""A file is read as bare tokens only if it holds nothing else."""

import io
import pickle
import struct
import tarfile
from contextlib import nullcontext

import numpy as np
import pytest

from samebits import Refused, Tokens
from samebits.data.new_files import require_sound_files
from tests.data.writers import megatron, patch

TOKENS = np.random.default_rng(0).integers(3, 32000, 8196).astype("<u2")
BYTES, COUNT = TOKENS.tobytes(), len(TOKENS)
TEXTS = np.split(TOKENS, [100, 350, 900, 1000, 3000, 3100, 5000, 8000])


def with_offsets(settings=b"", dtype="<u2"):
    items = [text.astype(dtype).tobytes() for text in TEXTS]
    first = 4 * (len(items) + 2) + len(settings)
    offsets = np.cumsum([first, *map(len, items)], dtype="<u4")
    return struct.pack("<I", len(items)) + offsets.tobytes() + settings + b"".join(items)


def records(form, unit=1):
    return b"".join(struct.pack(form, len(text) * unit) + text.tobytes() for text in TEXTS)


def archived():
    with tarfile.open(fileobj=(out := io.BytesIO()), mode="w") as archive:
        member = tarfile.TarInfo("0.bin")
        member.size = len(BYTES)
        archive.addfile(member, io.BytesIO(BYTES))
    return out.getvalue()


CONTAINERS = {
    "lit-gpt": b"LITPKDS" + struct.pack("<QBQ", 1, 8, COUNT) + BYTES,
    "LitData": with_offsets(),
    "Streaming": with_offsets(b'{"format": "mds"} '),
    "Modalities": struct.pack("<QI", len(BYTES), 2) + BYTES + pickle.dumps([(0, 9)]),
    "safetensors": struct.pack("<Q", 8) + b'{"a":{}}' + BYTES,
    "tar": archived(),
    "a pickle": pickle.dumps(TOKENS),
    "an older pickle": pickle.dumps(TOKENS, 3),
    "llm.c's questions": struct.pack("<4I", 20240522, 1, 9, 99).ljust(1024, b"\0") + BYTES,
    "a name": b"TOKS" + struct.pack("<I", 1) + BYTES,
    "a count": struct.pack("<I", COUNT) + BYTES,
    "a count of bytes": struct.pack("<Q", len(BYTES)) + BYTES,
    "a big-endian count": struct.pack(">I", COUNT) + BYTES,
    "a count in a long header": struct.pack("<3I", 7, 1, COUNT).ljust(256, b"\0") + BYTES,
    "a shape": struct.pack("<II", 4, COUNT // 4) + BYTES,
    "a footer": BYTES + struct.pack("<Q", COUNT),
    "lengths": records("<I"),
    "lengths in bytes": records("<Q", 2),
    "TFRecord": (bytes.fromhex("1800000000000000a37f4b22") + BYTES[:28]) * 9,
    "a JSON header": b'{"dtype": "uint16"}'.ljust(256) + BYTES,
    "one after its length": struct.pack("<I", 20) + b'{"dtype": "uint16"} ' + BYTES,
}


def check(folder, data, dtype="uint16"):
    (folder / "a.bin").write_bytes(data + b"\0" * (len(data) % 2))
    require_sound_files([Tokens(folder / "a.bin", seq=8, vocab=1 << 17, dtype=dtype)])


@pytest.mark.parametrize("name", CONTAINERS)
def test_a_container_is_refused(tmp_path, name):
    with pytest.raises(Refused, match=r"a\.bin is not just tokens"):
        check(tmp_path, CONTAINERS[name])


@pytest.mark.parametrize("name", ["lit-gpt", "LitData"])
def test_nobody_is_asked_for_the_type_of_a_known_container(tmp_path, name):
    with pytest.raises(Refused, match=name):
        check(tmp_path, CONTAINERS[name], None)


def test_offsets_before_wide_tokens_are_refused(tmp_path):
    with pytest.raises(Refused, match="LitData"):
        check(tmp_path, with_offsets(dtype="<u4"), "uint32")


@pytest.mark.parametrize(
    ("written", "read"), [("<u4", "uint16"), ("<i8", "uint16"), ("<i8", "uint32"), ("<u4", "uint8")]
)
def test_wider_tokens_are_not_read_in_parts(tmp_path, written, read):
    with pytest.raises(Refused, match=f"numbers of {8 * np.dtype(written).itemsize} bits"):
        check(tmp_path, TOKENS.astype(written).tobytes(), read)


def test_nor_are_those_of_a_tiny_vocabulary(tmp_path):
    with pytest.raises(Refused, match="numbers of 32 bits"):
        check(tmp_path, (TOKENS % 5).astype("<u4").tobytes())
    check(tmp_path, (TOKENS % 4).tobytes())


def test_tokens_of_64_bits_are_no_lengths_of_records(tmp_path):
    text = b"so many of its bytes are a multiple of 8, like p and h and the space " * 99
    for start in range(69):
        check(tmp_path, np.array(list(text[start:]), "<i8").tobytes(), "int64")


@pytest.mark.parametrize("counted", [1, 3])
def test_a_count_that_may_be_a_token_must_be_in_other_files_too(tmp_path, counted):
    for number in range(3):
        tokens = TOKENS[number * 999 :].astype("<u4")
        if number < counted:
            tokens[0] = len(tokens) - 1
        tokens.tofile(tmp_path / f"{number}.bin")
    data = Tokens(tmp_path / "*.bin", seq=8, vocab=32000, dtype="uint32")
    with pytest.raises(Refused, match="states its length") if counted == 3 else nullcontext():
        require_sound_files([data])


@pytest.mark.parametrize("dtype", ["uint16", "uint32"])
def test_tokens_pass(tmp_path, dtype):
    random = np.random.default_rng(1)
    for number in range(100):
        tokens = random.zipf(1.1, random.integers(300, 30_000)) % 50257
        if number % 2:  # padded rows
            tokens *= np.arange(len(tokens)) % 1024 < random.integers(20, 1024)
        check(tmp_path, tokens.astype(dtype).tobytes(), dtype)


def test_a_stored_runs_file_still_opens_as_it_did(tmp_path):
    (tmp_path / "a.bin").write_bytes(CONTAINERS["lit-gpt"])
    tokens = Tokens(tmp_path / "a.bin", seq=20, vocab=32000, dtype="uint16")
    assert tokens.read(np.arange(1))["inputs"][0, 12:].tolist() == TOKENS[:8].tolist()


def test_a_megatron_index_must_cover_its_tokens(tmp_path):
    path = megatron(tmp_path, TOKENS)
    require_sound_files([Tokens(path, seq=8, vocab=32000)])
    patch(path.with_suffix(".idx"), 34, struct.pack("<i", 100))  # the first sequence's length
    with pytest.raises(Refused, match=r"don't lie end to end.*number 1"):
        require_sound_files([Tokens(path, seq=8, vocab=32000)])
