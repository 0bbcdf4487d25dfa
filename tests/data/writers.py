"""Token files as their own tools write them."""

import struct

import numpy as np


def npy(folder, tokens, name="tokens"):
    np.save(folder / f"{name}.npy", tokens)
    return folder / f"{name}.npy"


def bare(folder, tokens, name="tokens"):
    tokens.tofile(folder / f"{name}.bin")
    return folder / f"{name}.bin"


def llmc(folder, tokens, name="tokens"):
    header = np.zeros(256, "<i4")
    header[:3] = *{2: (20240520, 1), 4: (20240801, 7)}[tokens.itemsize], len(tokens)
    (folder / f"{name}.bin").write_bytes(header.tobytes() + tokens.tobytes())
    return folder / f"{name}.bin"


def megatron(folder, tokens, name="tokens"):
    code = {"uint8": 1, "int8": 2, "int16": 3, "int32": 4, "int64": 5, "uint16": 8}
    lengths = np.array([len(part) for part in np.array_split(tokens, 3)], "<i4")
    offsets = (np.cumsum(lengths) - lengths).astype("<i8") * tokens.itemsize
    header = b"MMIDIDX\0\0" + struct.pack("<QBQQ", 1, code[tokens.dtype.name], 3, 4)
    tables = lengths.tobytes() + offsets.tobytes() + np.arange(4, dtype="<i8").tobytes()
    (folder / f"{name}.idx").write_bytes(header + tables)
    bare(folder, tokens, name)
    return folder / name


def some_tokens(count, vocab=1000, dtype=np.uint16, seed=0):
    return np.random.default_rng(seed).integers(0, vocab, count).astype(dtype)


def patch(path, offset, data):
    with open(path, "r+b") as file:
        file.seek(offset)
        file.write(data)


def everything(dataset):
    return dataset.read(np.arange(len(dataset)))
