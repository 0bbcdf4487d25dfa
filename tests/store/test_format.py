"""Store format 1 is frozen. `format1/` was written once, and is never to be written again."""

import json
import shutil
import struct
from pathlib import Path

import numpy as np
from blake3 import blake3
from xxhash import xxh3_128

from samebits.store import Amended, Entry, RunLog, open_store
from tests.store.writer import Writer, arrays_of, load, record_of

FROZEN = Path(__file__).parent / "format1"
HEAD = "e6737d4366a930e930cf4a978fe73a74f3745431d241bca36f9a673cb2996664"


def test_the_frozen_store_opens_and_goes_on(tmp_path):
    log = RunLog.open(shutil.copytree(FROZEN, tmp_path / "run"))
    assert log.head == HEAD and log.sources() == {"data": {"kind": "zipf"}}
    assert {type(record.entry) for record in log.history()} == set(Entry.__args__) - {Amended}
    assert log.steps() == [record_of(step) for step in (3, 4, 6, 7)]  # 5 was in the lost entry
    assert [c.step for c in log.state.checkpoints + log.state.voided] == [2, 6, 8]
    for checkpoint in log.state.checkpoints + log.state.voided:
        load(log.store, checkpoint)
    assert Writer(log.store).save(9).log.steps()[-1] == record_of(9)


def test_todays_writer_makes_the_frozen_checkpoint_byte_for_byte(tmp_path):
    folder = Writer(open_store(tmp_path), ranks=1).save(6).log.state.latest.folder
    for name in "manifest.json", "rank-00000-000.shard":
        assert (tmp_path / folder / name).read_bytes() == (FROZEN / folder / name).read_bytes()


def hashed(path):
    data = path.read_bytes()
    document = json.loads(data)
    assert data.startswith(b'{"hash":"%s",' % blake3(data[75:]).hexdigest().encode())
    assert document["format"] == 1
    return document


def test_a_reader_written_from_the_document_alone_gets_the_same_bytes():
    checkpoint = hashed(max(FROZEN.glob("log/*/*.json")))["state"]["checkpoints"][-1]
    step, generation = checkpoint["step"], checkpoint["generation"]
    folder = FROZEN / f"checkpoints/step-{step:09}-gen-{generation:06}"
    manifest = hashed(folder / "manifest.json")
    assert manifest["hash"] == checkpoint["manifest"]
    (shard,) = manifest["shards"]
    data = (folder / f"rank-{shard['rank']:05}-{shard['part']:03}.shard").read_bytes()
    table = "".join(f"{id} {size} {checksum}\n" for id, size, checksum in shard["blocks"])
    assert shard["checksum"] == xxh3_128(table.encode()).hexdigest()
    numbers = struct.pack("<4Q", 1, step, generation, len(data))
    assert data[:64] == b"samebits shard\0\0" + numbers + bytes.fromhex(shard["checksum"])
    data = data[64:]
    for id, size, checksum in shard["blocks"]:
        block, data = data[:size], data[size:]
        assert xxh3_128(block).hexdigest() == checksum
        assert block == np.array(arrays_of(step, id), "<f4").tobytes()
    assert not data
