"""`prepare` reads all of each input as it was meant, or names it. It loses nobody's output."""

import bz2
import errno
import gzip
import json
import lzma
import os
import zlib
from pathlib import Path
from unittest.mock import Mock

import numpy as np
import pytest

from samebits import Refused, data, prepare, userfiles
from samebits.data.text import encoding
from tests import needs
from tests.data.text.test_turns import PLAIN, chat, prepared, save

LINES = b'{"text": "a"}\n' * 50
POINTER = b"version https://git-lfs.github.com/spec/v1\noid sha256:abab\nsize 123\n"


@pytest.fixture(autouse=True)
def folder(tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    Path("a.jsonl").write_bytes(LINES)


@pytest.mark.parametrize("seq", [None, 4])
def test_an_output_that_was_written_meanwhile_stays(monkeypatch, seq):
    def read_slowly(*arguments):
        Path("out.npy").write_text("another's")
        return parts_of(*arguments)

    parts_of = encoding.parts_of
    monkeypatch.setattr(encoding, "parts_of", read_slowly)
    with pytest.raises(Refused, match="another command wrote it"):
        prepare("a.jsonl", "out.npy", seq=seq)
    assert sorted(os.listdir()) == ["a.jsonl", "out.npy"]
    assert Path("out.npy").read_text() == "another's"


def test_so_does_one_from_a_host_that_sees_no_locks(monkeypatch):
    def link_late(source, target):
        Path("out.npy").write_text("another's")
        link(source, target)

    link = os.link
    monkeypatch.setattr(userfiles.os, "link", link_late)
    with pytest.raises(Refused, match="another command wrote it"):
        prepare("a.jsonl", "out.npy", seq=4)
    assert sorted(os.listdir()) == ["a.jsonl", "out.npy"]


def test_a_disk_without_links_takes_an_output(monkeypatch):
    monkeypatch.setattr(userfiles.os, "link", Mock(side_effect=OSError(errno.EPERM, "No links")))
    assert len(np.load(prepare("a.jsonl", "out.npy").path)) == 100


@pytest.mark.parametrize(
    ("content", "cause"),
    [
        (bz2.compress(LINES), "bzip2"),
        (lzma.compress(LINES), "xz"),
        (gzip.compress(LINES), "gzip"),
        (zlib.compress(LINES), "no JSON object"),
        (LINES.decode().encode("utf-16"), "no JSON object"),
        (b"<html>\n404\n</html>", "no JSON object"),
        (POINTER, "Git LFS"),
        (LINES + bytes(4096), "hole"),
    ],
    ids=range(8),
)
def test_a_file_that_cannot_be_read_is_not_a_few_bad_lines(content, cause):
    Path("b.jsonl").write_bytes(content)
    with pytest.raises(Refused, match=rf"b\.jsonl.*{cause}"):
        prepare("*.jsonl", "out.npy", skip_bad=True)


def test_a_pointer_is_no_text_but_words_that_begin_as_a_format_are():
    Path("a.txt").write_text("SQLite format 3 is a header.")
    Path("b.txt").write_bytes(POINTER)
    with pytest.raises(Refused, match=r"b\.txt is a Git LFS"):
        prepare("*.txt", "out.npy")


def test_one_text_before_the_chats_is_the_bad_line(tmp_path, monkeypatch):
    save(tmp_path, PLAIN)
    records = [{"messages": "N/A"}, *[{"messages": chat("a", "1")}] * 3]
    assert prepared(tmp_path, *records, skip_bad=True)[1] == ["1<done>\n"] * 3
    monkeypatch.setattr(encoding, "_GROUP", 1)
    Path("array.json").write_text(json.dumps(records))
    with pytest.raises(Refused, match="both texts and chats"):
        prepare("array.json", "out.npy", field="messages", skip_bad=True)


def write(table, name):
    if name.endswith("parquet"):
        needs.module("pyarrow.parquet").write_table(table, name)
    else:
        with needs.module("pyarrow").ipc.new_stream(name, table.schema) as writer:
            writer.write_table(table)
    return name


def json_field(name):
    """As a file has it. pyarrow knows the type from release 19 on."""
    keys = {"ARROW:extension:name": "arrow.json", "ARROW:extension:metadata": ""}
    return needs.module("pyarrow").field(name, "string", metadata=keys)


@pytest.mark.slow
@pytest.mark.parametrize("name", ["t.parquet", "t.arrow"])
def test_values_of_the_json_type_are_decoded(tmp_path, name):
    arrow = needs.module("pyarrow")
    save(tmp_path, PLAIN)
    messages = chat([{"type": "text", "text": "a"}], 'Say\n"b"')
    stored = [each | {"content": json.dumps(each["content"])} for each in messages]
    kind = arrow.list_(arrow.struct([("role", "string"), json_field("content")]))
    schema = arrow.schema([("messages", kind), json_field("text")])
    write(arrow.table({"messages": [stored], "text": ['"a\\nb"']}, schema), name)
    assert prepared(tmp_path, path=name) == prepared(tmp_path, {"messages": messages})
    assert np.load(prepare(name, "out.npy").path).tobytes() == b"a\nb\n"
    table = {"kind": "text", "files": name, "seq": 6}
    assert data.from_record(table, 256)[0].tokens.tobytes() == b'"a\\nb"\n'
    with pytest.raises(Refused, match="Run samebits prepare"):
        data.from_table(table, Path(), 256)


@pytest.mark.parametrize(("row", "bit"), [(64, 5), (10, 8), (10, 30), (64, 30)])
def test_damaged_offsets_are_refused(row, bit):
    columns = {"text": [f"Page {n:03d}" for n in range(64)], "author": ["a name"] * 64}
    path = Path(write(needs.module("pyarrow").table(columns), "t.arrow"))
    content = bytearray(path.read_bytes())
    offsets = content.index(np.arange(0, 520, 8, dtype="<i4").tobytes())
    content[offsets + 4 * row + bit // 8] ^= 1 << bit % 8
    path.write_bytes(content)
    with pytest.raises(Refused, match=r"t\.arrow is damaged"):
        prepare(path, "out.npy", skip_bad=True)
