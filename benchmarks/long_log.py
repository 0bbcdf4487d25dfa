"""Times `status`, `log` and `rows` on a long log, in a bucket that answers after a delay.

    python -m benchmarks.long_log FOLDER [--steps 100000] [--generations 400] [--hosts 64]

The log is made up: one real step's record, repeated with an entry a step. A read-only S3 server on
the loopback address serves it. FOLDER is reused if it has the log already.
"""

import argparse
import asyncio
import multiprocessing
import os
import socket
import subprocess
import sys
import time
from contextlib import suppress
from pathlib import Path
from urllib.parse import parse_qs, unquote, urlsplit

import numpy as np
from msgspec.structs import replace

import samebits
from samebits.store.checkpoints.deletion import collect_garbage
from samebits.store.hashed import encode_hashed
from samebits.store.log.entries import Entry, Generation, Retired, Saved, Steps
from samebits.store.log.parts import Host
from samebits.store.log.records import Record, entry_name
from samebits.store.log.rules import fold
from samebits.store.log.run_log import STATE_EVERY, RunLog

JOB = """
model = {kind = "llama", dim = 32, layers = 1, heads = 2, ffn = 64, vocab = 256}
data = {kind = "tokens", files = "tokens.npy", seq = 2048}
train = {steps = 1000000, batch = 180}
"""
TOKENS = 1 << 30
SERVERS = 4
MISSING = b"<Error><Code>NoSuchKey</Code></Error>"
COMMANDS = "status", "log --last 20", "rows", "log"
MODIFIED = "Wed, 01 Jan 2025 00:00:00 GMT"
DATE = "<LastModified>2025-01-01T00:00:00.000Z</LastModified>"


def write_log(folder: Path, steps: int, generations: int, hosts: int) -> None:
    folder.mkdir(parents=True, exist_ok=True)
    (folder / "job.toml").write_text(JOB)
    np.save(folder / "tokens.npy", np.random.default_rng(0).integers(0, 256, TOKENS, np.uint8))
    samebits.train(folder / "job.toml", folder / "run", until=1, ranks=4)
    log = RunLog.open(folder / "run")
    state, head = log.state, log.head
    step = replace(log.steps()[0], compute=(11.1234,) * hosts)
    fleet = tuple(Host(f"node{n}-1234-abcd", 16, f"10.0.0.{n}:7000", "Xeon") for n in range(hosts))

    def append(entry: Entry) -> None:
        """As `RunLog.append` does, without waiting for the disk."""
        nonlocal state, head
        index, state = state.entries, fold(state, entry)
        carried = None if isinstance(entry, Steps) and index % STATE_EVERY else state
        data, head = encode_hashed(Record(index, head, time.time(), "w", entry, carried))
        path = folder / "run" / entry_name(index)
        path.parent.mkdir(exist_ok=True)
        path.write_bytes(data)

    for number in range(2, steps + 1):
        if (number - 2) % (steps // generations) == 0:
            saved = replace(state.checkpoints[-1], step=number - 1, generation=state.generation)
            if number > 2:
                append(Saved(saved))
                append(Retired(state.checkpoints[:-1]))
            append(Generation(state.generation + 1, fleet[0].name, fleet, saved, {}, "a host left"))
        append(Steps(state.generation, (replace(step, step=number),)))
    collect_garbage(log.store, state)  # which packs the log, as it does after every save


def answer(root: Path, target: str) -> tuple[int, bytes]:
    url = urlsplit(target)
    if "list-type" not in url.query:
        path = root / unquote(url.path).removeprefix("/bucket/")
        return (200, path.read_bytes()) if path.is_file() else (404, MISSING)
    prefix = parse_qs(url.query)["prefix"][0]
    items = [
        f"<CommonPrefixes><Prefix>{prefix}{item.name}/</Prefix></CommonPrefixes>"
        if item.is_dir()
        else f"<Contents><Key>{prefix}{item.name}</Key><Size>1</Size>{DATE}</Contents>"
        for item in (os.scandir(root / prefix) if (root / prefix).is_dir() else ())
    ]
    return 200, f"<ListBucketResult>{''.join(items)}</ListBucketResult>".encode()


def serve(listener: socket.socket, root: Path, delay: float) -> None:
    async def talk(reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        with suppress(asyncio.IncompleteReadError, ConnectionError):
            while True:
                request = await reader.readuntil(b"\r\n\r\n")
                await asyncio.sleep(delay)
                code, body = answer(root, request.split()[1].decode())
                headers = f'Content-Length: {len(body)}\r\nETag: "1"\r\nLast-Modified: {MODIFIED}'
                writer.write(f"HTTP/1.1 {code} X\r\n{headers}\r\n\r\n".encode() + body)

    async def main() -> None:
        await (await asyncio.start_server(talk, sock=listener, backlog=1024)).serve_forever()

    asyncio.run(main())


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("folder", type=Path)
    parser.add_argument("--steps", type=int, default=100_000)
    parser.add_argument("--generations", type=int, default=400)
    parser.add_argument("--hosts", type=int, default=64)
    parser.add_argument("--delay", type=float, default=0.02, help="seconds for each request")
    parser.add_argument("--commands", nargs="+", default=COMMANDS)
    options = parser.parse_args()
    if not (options.folder / "run").exists():
        write_log(options.folder, options.steps, options.generations, options.hosts)
    listener = socket.create_server(("127.0.0.1", 0), backlog=1024)
    for _ in range(SERVERS):
        arguments = listener, options.folder, options.delay
        multiprocessing.Process(target=serve, args=arguments, daemon=True).start()
    environment = os.environ | {
        "AWS_ENDPOINT_URL": f"http://127.0.0.1:{listener.getsockname()[1]}",
        "AWS_ACCESS_KEY_ID": "none",
        "AWS_SECRET_ACCESS_KEY": "none",
    }
    for command in options.commands:
        line = [sys.executable, "-m", "samebits", *command.split(), "s3://bucket/run"]
        began, before = time.perf_counter(), os.times()
        text = subprocess.run(line, env=environment, stdout=subprocess.PIPE, check=True).stdout
        cpu = sum(os.times()[2:4]) - sum(before[2:4])
        lines = len(text.splitlines())
        print(
            f"{command:16} {time.perf_counter() - began:6.2f} s, {cpu:5.2f} of CPU, {lines} lines"
        )


if __name__ == "__main__":
    main()
