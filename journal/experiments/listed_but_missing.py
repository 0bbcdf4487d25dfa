"""Whether samebits takes the remains of a PUT on MinIO's drive for a file.

python -m journal.experiments.listed_but_missing log TRIES
unshare --mount python -m journal.experiments.listed_but_missing power TRIES

`log` kills a writer of 200 kB log entries, and opens its log. `power` cuts the power of MinIO's
drive while four threads write shards, and tries to commit each acknowledged shard that it lost.
That needs root, for a loop device.
"""

import multiprocessing
import random
import subprocess
import sys
import tempfile
import time
from collections import Counter
from pathlib import Path

import pytest

from samebits.errors import Damaged, Unavailable
from samebits.store import open_store
from samebits.store.backends.files import in_threads
from samebits.store.checkpoints.commit import write_manifest
from samebits.store.checkpoints.snapshot import write_shards
from samebits.store.log.entries import Rewound
from samebits.store.log.run_log import RunLog
from tests.store.servers import Minio


def append(url, tell):
    log = RunLog(open_store(url))
    log.start(b"{}")
    while True:
        log.append(Rewound(0, "x" * 200_000))
        tell.send(None)


def save(url, tell):
    store = open_store(url)

    def saves(first):  # Each has one shard, so that each can be committed alone.
        for step in range(first, 10**6, 4):
            tell.send(write_shards(store, step, 1, 0, [(0, [bytes(256 << 10)])])[0])

    in_threads(saves, range(4))


def started(context, work, url):
    heard, tell = context.Pipe(duplex=False)
    writer = context.Process(target=work, args=[url, tell])
    writer.start()
    heard.poll(60)
    time.sleep(random.uniform(0, 0.03))
    return writer, heard


def log(context, folder, patch, tries):
    minio = Minio(folder).start()
    try:
        for _ in range(tries):
            writer, _heard = started(context, append, url := minio.use(patch))
            writer.kill()
            writer.join()
            time.sleep(0.05)
            try:
                RunLog(open_store(url))
                yield "opens"
            except Damaged:
                yield "is called damaged"
    finally:
        minio.stop()


def power(context, folder, patch, tries):
    image, copy, drive = folder / "image", folder / "copy", folder / "drive"
    mount = ["mount", "-o", "loop,commit=600", image, drive]
    drive.mkdir()
    image.touch()
    subprocess.run(["mkfs.ext4", "-q", image, "4G"], check=True)
    subprocess.run(mount, check=True)
    minio = Minio(drive).start()
    try:
        for _ in range(tries):
            writer, heard = started(context, save, url := minio.use(patch))
            minio.stop()
            writer.kill()
            writer.join()
            subprocess.run(["cp", "--sparse=always", image, copy], check=True)
            subprocess.run(["umount", drive], check=True)
            copy.replace(image)  # The copy lacks all that was only in the page cache.
            subprocess.run(mount, check=True)
            minio.start()
            store = open_store(url)
            with pytest.raises(EOFError):
                while shard := heard.recv():
                    if store.size(shard.name) is not None:
                        yield "kept"
                        continue
                    try:
                        write_manifest(store, "0" * 64, shard.step, 1, "0" * 64, [shard], 1)
                        yield "lost, but given a manifest"
                    except Unavailable:
                        yield "lost and refused"
            store.delete("checkpoints")
    finally:
        minio.stop()
        subprocess.run(["umount", drive], check=True)


if __name__ == "__main__":
    context = multiprocessing.get_context("forkserver")
    context.set_forkserver_preload(["obstore", "pytest", "samebits.store.bucket"])
    with tempfile.TemporaryDirectory() as folder, pytest.MonkeyPatch.context() as patch:
        scene = {"log": log, "power": power}[sys.argv[1]]
        print(dict(Counter(scene(context, Path(folder), patch, int(sys.argv[2])))))
