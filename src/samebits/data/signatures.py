"""Knows by their first bytes the files that are neither tokens nor text, whatever their names."""

_POINTER = b"version https://git-lfs"
_SIGNATURES = {
    b"PK\x03\x04": "a zip or .npz archive. Unpack it, or save the array with numpy.save",
    b"\x1f\x8b\x08": "compressed with gzip. Unpack it first",
    b"\x28\xb5\x2f\xfd": "compressed with zstd. Unpack it first",
    b"\xfd7zXZ\0": "compressed with xz. Unpack it first",
    **{b"BZh%d1AY&SY" % n: "compressed with bzip2. Unpack it first" for n in range(1, 10)},
    b"PAR1": "a Parquet file. Run samebits prepare on it, under a name that ends in .parquet",
    b"ARROW1": "an Arrow file. Run samebits prepare on it, under a name that ends in .arrow",
    b"\x89HDF\r\n": "an HDF5 file. Save the array with numpy.save",
    b"SQLite format 3": "a database. Save its text as JSON Lines",
    _POINTER: "a Git LFS pointer. Fetch the file with git lfs pull",
}


def other_format(head: bytes) -> str | None:
    """What a file that begins so is, and what to do about it."""
    return next((what for magic, what in _SIGNATURES.items() if head.startswith(magic)), None)


def other_than_text(head: bytes) -> str | None:
    """`other_format`, but for words that only begin as a binary format does."""
    is_binary = any(byte < 9 for byte in head)
    return other_format(head) if is_binary or head.startswith(_POINTER) else None
