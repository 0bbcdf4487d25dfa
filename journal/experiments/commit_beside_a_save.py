"""Times the leader's part of a commit, alone and beside other hosts' uploads.

python -m journal.experiments.commit_beside_a_save FOLDER [SERVERS]

The store is a real MinIO of several servers with no parity, on all of this process's cores but
one. The chain has as many files as the 2B model's, but they are tiny. Run it in a network namespace
of its own, whose loopback device also has the address IP.
"""

import multiprocessing
import os
import subprocess
import sys
import time
from collections import defaultdict
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, suppress
from statistics import median

import botocore.session

from samebits.store import open_store
from samebits.store.backends.files import in_threads
from samebits.store.checkpoints.chains import committed_chain
from samebits.store.checkpoints.commit import write_manifest
from samebits.store.checkpoints.manifests import Manifest
from samebits.store.checkpoints.scrub import Scrubber
from samebits.store.checkpoints.shards import SHARD_BYTES, Draft
from samebits.store.log.entries import Saved
from tests.store.servers import BUCKET, PASSWORD, USER, environment_for
from tests.store.writer import Writer, record_of

IP = "10.9.0.1"  # Servers refuse a loopback address for each other.
PORT, BASE_FILES, INCREMENT_FILES, URL = 19000, 2200, 330, f"s3://{BUCKET}/run"


def start_minio(stack, folder, servers, cpus):
    drives = [f"http://{IP}:{PORT + n}{folder}/{n}" for n in range(servers)]
    names = {"HOME": folder, "MINIO_ROOT_USER": USER, "MINIO_ROOT_PASSWORD": PASSWORD}
    names |= {"MINIO_CI_CD": "1", "MINIO_STORAGE_CLASS_STANDARD": "EC:0", "MINIO_UPDATE": "off"}
    names |= {"MINIO_BROWSER": "off", "PATH": os.environ["PATH"]}
    for n in range(servers):
        line = ["taskset", "-c", ",".join(map(str, cpus)), "minio", "server", "--quiet"]
        line += ["--address", f":{PORT + n}", *drives]
        server = subprocess.Popen(
            line, env=names, stdout=subprocess.DEVNULL, stderr=subprocess.STDOUT
        )
        stack.callback(server.wait)
        stack.callback(server.kill)
    session = botocore.session.Session({"profile": (None, None, None, None)})
    client = session.create_client("s3", endpoint_url=os.environ["AWS_ENDPOINT_URL"])
    for _ in range(100):
        with suppress(Exception):
            return client.create_bucket(Bucket=BUCKET)
        time.sleep(1)
    raise SystemExit("MinIO did not start.")


def upload(server, hosts, uploads, done):
    """The `hosts` of one server. Those whose numbers are under `uploads` keep one open."""
    os.environ.update(environment_for(PORT + server))
    store, data = open_store(URL), os.urandom(SHARD_BYTES)

    def host(number):
        while True:
            if number < uploads.value:
                store.replace(f"load/{number}", data)
                done.value += 1
            else:
                time.sleep(0.02)

    list(ThreadPoolExecutor(len(hosts)).map(host, hosts))


def main(folder, servers=8):
    servers, (*cpus, own) = int(servers), sorted(os.sched_getaffinity(0))
    os.environ.update(environment_for(PORT))
    uploads, done = (multiprocessing.Value("i", 0) for _ in range(2))
    with ExitStack() as stack:
        start_minio(stack, folder, servers, cpus)
        os.sched_setaffinity(0, cpus)
        for n in range(servers):
            given = n, range(n, 64, servers), uploads, done
            multiprocessing.Process(target=upload, args=given, daemon=True).start()
        os.sched_setaffinity(0, [own])
        measure(uploads, done)


def measure(uploads, done):
    writer = Writer(store := open_store(URL), keep=99)
    log, scrubber = writer.log, Scrubber(store)

    def manifest_of(step, count, chain):
        def write(n):
            return Draft([(n, [bytes(4000)])]).write_by_checksum(store, step, 1, n, 0, bool(chain))

        files = tuple(in_threads(write, range(count), 16))
        return Manifest(log.state.start.spec, step, 1, record_of(step).digest, files, chain=chain)

    def commit(manifest):
        times = [time.monotonic()]
        writer.train(manifest.step)
        times.append(time.monotonic())
        saved = write_manifest(store, manifest, None, log.self_description(), scrubber)
        times.append(time.monotonic())
        writer.append(Saved(saved))
        return [b - a for a, b in zip(times, [*times[1:], time.monotonic()], strict=True)]

    commit(manifest_of(1, BASE_FILES, ()))
    # Uploads before the commit, and during it, and the seconds between.
    cases = [(0, 0, 0), (64, 64, 0), (16, 16, 0), (64, 0, 0), (64, 0, 2.5)]
    found, rates = defaultdict(list), defaultdict(list)
    for step, case in enumerate([(0, 0, 0)] * 2 + cases * 3, 2):
        manifest = manifest_of(step, INCREMENT_FILES, committed_chain(log.state))
        began, done.value, uploads.value = time.monotonic(), 0, case[0]
        time.sleep(6 * bool(case[0]))
        uploads.value = case[1]
        time.sleep(case[2])
        found[case].append(commit(manifest))
        rates[case].append(done.value * SHARD_BYTES / 1e6 / (time.monotonic() - began))
        uploads.value = 0
        time.sleep(3 * bool(case[1]))
    for case, times in found.items():
        parts = " + ".join(f"{median(each):.2f}" for each in zip(*times, strict=True))
        totals = ", ".join(f"{sum(each):.2f}" for each in times[-3:])
        print(f"{case}: {parts}; in all {totals}; {median(rates[case]):.0f} MB/s")


if __name__ == "__main__":
    main(*sys.argv[1:])
