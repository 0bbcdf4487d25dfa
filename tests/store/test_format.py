"""Store formats are frozen. `format1/` and `format4/` are never to be written again."""

import json
import shutil
import struct
import zlib
from base64 import b64decode
from pathlib import Path

import numpy as np
from blake3 import blake3
from xxhash import xxh3_128

import samebits
from samebits.sources import Sources
from samebits.store import open_store
from samebits.store.log.entries import Rewound
from samebits.store.log.run_log import RunLog
from tests.store.writer import Writer, arrays_of, load, record_of

FROZEN = Path(__file__).parent / "format1"
FOURTH = Path(__file__).parent / "format4"  # Its log lost steps 2 to 6, and was recovered.
HEAD = "e6737d4366a930e930cf4a978fe73a74f3745431d241bca36f9a673cb2996664"


def test_the_frozen_store_opens_and_goes_on(tmp_path):
    log = RunLog.open(shutil.copytree(FROZEN, tmp_path / "run"))
    assert log.head == HEAD and log.sources() == Sources(data={"kind": "zipf"})
    kinds = {type(record.entry).__name__ for record in log.history()}
    assert kinds == {"Start", "Generation", "Steps", "Saved", "Retired", "Ended", "Rewound"}
    assert log.steps() == [record_of(step) for step in (3, 4, 6, 7)]  # 5 was in the lost entry
    assert [c.step for c in log.state.checkpoints + log.state.voided] == [2, 6, 8]
    for checkpoint in log.state.checkpoints + log.state.voided:
        load(log.store, checkpoint)
    assert Writer(log.store).save(9).log.steps()[-1] == record_of(9)


def test_todays_writer_makes_the_frozen_shard_byte_for_byte(tmp_path):
    folder = Writer(open_store(tmp_path), ranks=1).save(6).log.state.latest.folder
    ours, frozen = (
        json.loads((x / folder / "manifest.json").read_bytes()) for x in (tmp_path, FOURTH)
    )
    assert (
        ours.keys() == frozen.keys() | {"known_amendments"} and ours["shards"] == frozen["shards"]
    )
    name = f"{folder}/rank-00000-000.shard"
    assert (tmp_path / name).read_bytes() == (FOURTH / name).read_bytes()


def test_a_frozen_checkpoint_of_format_4_takes_the_place_of_its_log(tmp_path):
    shutil.copytree(FOURTH / "checkpoints", tmp_path / "checkpoints")
    assert samebits.recover(tmp_path).step == 6
    assert RunLog.open(tmp_path).spec() == b"{}"
    load(open_store(tmp_path), Writer(open_store(tmp_path)).log.state.latest)


def test_a_frozen_recovery_keeps_its_meaning(tmp_path):
    log = RunLog.open(shutil.copytree(FOURTH, tmp_path / "run"))
    (recovery,) = (x.entry for x in log.history() if isinstance(x.entry, Rewound))
    assert (recovery.step, recovery.adopted.saved, log.state.outdated) == (1, 6, 1)
    load(log.store, log.state.latest)
    assert [record.step for record in Writer(log.store).save(7).log.steps()] == [1, 7]


def hashed(path, format=1):
    data = path.read_bytes()
    document = json.loads(data)
    assert data.startswith(b'{"hash":"%s",' % blake3(data[75:]).hexdigest().encode())
    assert document["format"] == format
    return document


def test_earlier_releases_refuse_a_new_checkpoint_even_beside_their_own_log(tmp_path):
    folder = Writer(open_store(tmp_path), ranks=1).save(6).log.state.latest.folder
    assert hashed(tmp_path / folder / "manifest.json", 6)["known_amendments"]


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


def test_and_so_does_one_of_format_4():
    folder = FOURTH / "checkpoints/step-000000006-gen-000001"
    manifest, run = (hashed(folder / name, 4) for name in ("manifest.json", "run.json"))
    assert manifest["run"] == run["hash"] and run["state"]["step"] == 6
    assert zlib.decompress(b64decode(run["files"][f"specs/{manifest['spec']}.json"])) == b"{}"
    (shard,) = manifest["shards"]
    data = (folder / "rank-00000-000.shard").read_bytes()
    numbers = struct.pack("<4Q", 4, 6, 1, len(data))
    assert data[:64] == b"samebits shard\0\0" + numbers + bytes.fromhex(shard["checksum"])
    data, table = data[64:], ""
    for first, count, size in shard["ranges"]:
        for id in range(first, first + count):
            block, tag, data = data[:size], data[size : size + 16], data[size + 16 :]
            checksum = xxh3_128(block).hexdigest()
            assert tag == xxh3_128(f"{shard['checksum']} {id} {checksum}".encode()).digest()
            assert block == np.array(arrays_of(6, id), "<f4").tobytes()
            table += f"{id} {size} {checksum}\n"
    assert not data and shard["checksum"] == xxh3_128(table.encode()).hexdigest()
