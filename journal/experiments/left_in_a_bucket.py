"""Interrupts saves to a MinIO of its own, sweeps, and counts what is left on the drive.

python -m journal.experiments.left_in_a_bucket FAULT TRIES [KIB_A_SHARD]

FAULT is `none`, `kill` (the writer), `pause` (MinIO, kill the writer, resume), `crash` (kill both),
or `race` (sweep while the writer goes on). A try is one writer of four threads, which each save
shards to the try's folder, and one fault at a random moment.
"""

import multiprocessing
import os
import random
import sys
import tempfile
import threading
import time
from collections import Counter
from itertools import count
from pathlib import Path
from signal import SIGCONT, SIGSTOP

import obstore
import pytest

from samebits.store import open_store
from samebits.store.checkpoints import deletion as sweep
from samebits.store.log.entries import RunState
from samebits.store.log.parts import checkpoint_folder
from tests.store.servers import BUCKET, Minio

LATER = RunState(generation=2)  # Every save here is of generation 1, so all are garbage.


def write(url, folder, size, began, stop):
    store = open_store(url)

    def rank(number):
        for part in count():
            store.create(f"{folder}/rank-{number:05d}-{part:03d}.shard", [bytes(size)])
            began.send(None)
            if stop.poll():
                return

    for number in range(4):
        threading.Thread(target=rank, args=[number]).start()


def attempt(context, minio, url, fault, step, size):
    (began, tell), (stop, order) = context.Pipe(), context.Pipe()
    writer = context.Process(target=write, args=[url, checkpoint_folder(step, 1), size, tell, stop])
    writer.start()
    began.recv()
    time.sleep(random.uniform(0, 0.02))
    if fault == "pause":
        minio.process.send_signal(SIGSTOP)
        time.sleep(random.uniform(0, 0.01))
    if fault == "crash":
        minio.stop()
    if fault == "race":
        open_store(url).delete(checkpoint_folder(step, 1))
    if fault in ("none", "race"):
        order.send(None)
    else:
        writer.kill()
    writer.join()
    if fault == "pause":
        time.sleep(random.uniform(0, 0.01))
        minio.process.send_signal(SIGCONT)
    if fault == "crash":
        minio.start()


def on_drive(shard):
    if (shard / "xl.meta").exists():
        return "an object"
    return "a part file with no xl.meta" if any(shard.glob("*/part.*")) else "an empty directory"


def report(store, drive):
    sweep(store, LATER)
    began = time.perf_counter()
    sweep(store, LATER)
    print(f"  another sweep takes {1000 * (time.perf_counter() - began):.0f} ms")
    folders = store.list("checkpoints")
    names = [name for folder in folders for name in store.list(f"checkpoints/{folder}")]
    objects = obstore.list(store.backend._client, "checkpoints").collect()
    print(f"  listed: {len(folders)} folders, {len(names)} names in them, {len(objects)} objects")
    print(f"  on the drive: {dict(Counter(map(on_drive, drive.glob('*/*'))))}")


def main(fault, tries, kib=256):
    context = multiprocessing.get_context("forkserver")
    context.set_forkserver_preload(["obstore", "pytest", "samebits.store.bucket"])
    with tempfile.TemporaryDirectory() as folder, pytest.MonkeyPatch.context() as patch:
        minio = Minio(Path(folder)).start()
        try:
            url = minio.use(patch)
            for step in range(int(tries)):
                attempt(context, minio, url, fault, step, int(kib) << 10)
            time.sleep(1)
            data = minio.folder / "data"
            print(f"{fault}, {tries} tries, shards of {kib} KiB:")
            report(open_store(url), data / BUCKET / url.split("/", 3)[3] / "checkpoints")
            uploads = data / ".minio.sys" / "multipart"
            print(f"  unfinished multipart uploads: {len(os.listdir(uploads))}")
        finally:
            minio.stop()


if __name__ == "__main__":
    main(*sys.argv[1:])
