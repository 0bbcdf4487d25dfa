"""Every parser, fed seeded mutations of good input, with a cap on memory and on CPU time.

A parser may accept an input or raise one of samebits' errors, and nothing else. Mutated documents
get good hashes again, or no mutation would get past the seal. For a longer search:

    python -m tests.test_fuzz TARGET FOLDER ROUNDS SEED
"""

import json
import os
import random
import resource
import shutil
import signal
import socket
import subprocess
import sys
from collections import Counter
from contextlib import closing, suppress
from pathlib import Path

import msgspec
import numpy as np
import pytest
from blake3 import blake3

import samebits
from samebits import SamebitsError
from samebits.audit.page import render
from samebits.history.rewind import skip_damaged
from samebits.spec import Spec, differences
from samebits.store.checkpoints.contents import CheckpointReader
from samebits.store.log.entries import Entry, RunState
from samebits.store.log.parts import Checkpoint, Illegal
from samebits.store.log.rules import fold
from samebits.store.log.run_log import RunLog
from samebits.system.loop import Loop
from samebits.transport import frames
from samebits.transport.link import Link
from tests import fuzzed_frames
from tests.audit.runs import contents, make_run
from tests.data import writers
from tests.mutations import NUMBERS, mutate_bytes, mutate_json
from tests.transport.test_mesh import encrypted

MEMORY = 2 << 30
SECONDS_A_ROUND = 10


def unsealed(path):
    return b"{" + path.read_bytes()[75:]


def write_sealed(path, data):
    hash = blake3(data[1:]).hexdigest()
    path.write_bytes(b'{"hash":"%s",%s' % (hash.encode(), data[1:]))
    return hash


def log_entries(folder, choose):
    run = make_run(folder)
    samebits.rewind(run, 10)
    samebits.train_reference(folder / "job.toml", run, until=11)
    sound, states = contents(run / "log"), [RunState()]
    for record in RunLog.open(run).history():
        states.append(fold(states[-1], record.entry))

    def attempt():
        shutil.rmtree(run / "log/000000")
        (run / "log/000000").mkdir()
        index = choose.randrange(len(sound))
        for path in sorted(sound)[: index + choose.choice([1, 1, 1, 3])]:
            path.write_bytes(sound[path])
        path = sorted(sound)[index]
        data = mutate_json(choose, unsealed(path))
        with suppress(msgspec.DecodeError, ValueError, LookupError, RecursionError, Illegal):
            record = msgspec.json.decode(data)
            if choose.random() < 0.6:  # Make the carried state agree with the changed entry.
                record["state"] = fold(states[index], msgspec.convert(record["entry"], Entry))
                data = msgspec.json.encode(record)
        write_sealed(path, data)
        with suppress(SamebitsError):
            render(samebits.report(run))
        with suppress(SamebitsError):
            samebits.status(run)
        try:
            samebits.committed_steps(run)
        except SamebitsError:
            skip_damaged(run)
            samebits.verify(run)
            raise

    return attempt


def checkpoint_of(folder):
    log = RunLog.open(make_run(folder))
    return log.store, Spec.decode(log.spec()), log.state.latest


def manifests(folder, choose):
    store, spec, saved = checkpoint_of(folder)
    path = Path(store.path(saved.folder)) / "manifest.json"
    sound = unsealed(path)

    def attempt():
        hash = write_sealed(path, mutate_json(choose, sound))
        CheckpointReader(
            store, spec, Checkpoint(saved.step, saved.generation, saved.digest, hash)
        ).check()

    return attempt


def shards(folder, choose):
    store, spec, saved = checkpoint_of(folder)
    (path,) = Path(store.path(saved.folder)).glob("*.shard")
    sound = path.read_bytes()

    def attempt():
        path.write_bytes(mutate_bytes(choose, sound, choose.choice([64, None])))
        CheckpointReader(store, spec, saved).check()
        assert path.read_bytes() == sound

    return attempt


def specs(folder, choose):
    store, sound, saved = checkpoint_of(folder)

    def attempt():
        spec = Spec.decode(mutate_json(choose, sound.encode()))
        differences(spec, sound)
        CheckpointReader(store, spec, saved)

    return attempt


def token_files(folder, choose):
    tokens, formats = writers.some_tokens(60), (writers.npy, writers.llmc, writers.megatron)

    def attempt():
        for path in folder.iterdir():
            path.unlink()
        given = choose.choice(formats)(folder, tokens)
        path = max(folder.iterdir())  # Megatron's index
        path.write_bytes(mutate_bytes(choose, path.read_bytes(), choose.choice([12, 130])))
        data = samebits.Tokens(given, seq=4, vocab=1000)
        data.seal()
        assert writers.everything(data)["inputs"].max() < 1000

    return attempt


def wire_frames(_, choose):
    payloads = [b"first", b"", bytes(range(200))]
    cipher = frames.Cipher(frames.Keys().sending)
    sound = [encrypted(cipher, frames.Tag(1, step, 0), each) for step, each in enumerate(payloads)]

    class Receiver:
        limit = 1 << 20

        def __init__(self):
            self.arrived, self.reason = [], None

        def frame(self, link, header):
            buffer = bytearray(header.size)
            return [memoryview(buffer)], lambda: self.arrived.append((header.tag.step, buffer))

        def closed(self, link, reason):
            self.reason = reason

    def attempt():
        stream, receiver = mutate_bytes(choose, b"".join(sound)), Receiver()
        if choose.random() < 0.3:  # A size that passes the header's own checksum. 0 would be sound.
            fields = np.array([1, 0, 0, choose.choice(NUMBERS) % 2**64 or 1], "<u8")
            cipher = frames.Cipher(frames.Keys().sending)
            stream = bytes(cipher.encrypt_record([fields.tobytes()])) + stream
        ours, theirs = socket.socketpair()
        with ours, theirs, closing(Loop()) as loop:
            theirs.sendall(stream[:60_000])
            theirs.shutdown(socket.SHUT_WR)
            ours.setblocking(False)
            Link(loop, receiver).adopt(ours)
            loop.run(lambda: receiver.reason)
        assert receiver.arrived == list(enumerate(payloads))[: len(receiver.arrived)]
        if len(receiver.arrived) < len(payloads):
            raise SamebitsError(receiver.reason)

    return attempt


TARGETS = {
    log_entries: 400,
    manifests: 1000,
    shards: 500,
    specs: 1500,
    token_files: 2000,
    wire_frames: 2000,
    fuzzed_frames.weights: 3000,
    fuzzed_frames.packed_gradients: 3000,
    fuzzed_frames.integer_sums: 3000,
    fuzzed_frames.spot_check_pieces: 4000,
    fuzzed_frames.totals: 4000,
}


@pytest.mark.slow
@pytest.mark.parametrize("target", TARGETS)
def test_a_parser_accepts_or_refuses(target, tmp_path):
    line = [
        sys.executable,
        "-m",
        "tests.test_fuzz",
        target.__name__,
        tmp_path,
        str(TARGETS[target]),
        "0",
    ]
    # One arena, so that the cap on address space doesn't depend on the number of cores.
    environment = os.environ | {"MALLOC_ARENA_MAX": "1", "OPENBLAS_NUM_THREADS": "1"}
    root = Path(__file__).parents[1]
    done = subprocess.run(line, cwd=root, env=environment, capture_output=True, text=True)
    assert done.returncode == 0, done.stderr
    outcomes = json.loads(done.stdout)
    assert outcomes["refused"] > TARGETS[target] / 4 and outcomes["accepted"] > 0


def main(name, folder, rounds, seed):
    def overtime(*_):
        sys.exit(f"Round {outcomes.total()} took over {SECONDS_A_ROUND} s of CPU time.")

    target, outcomes = next(t for t in TARGETS if t.__name__ == name), Counter()
    attempt = target(Path(folder), random.Random(int(seed)))
    if "ASAN_OPTIONS" not in os.environ:  # It maps terabytes, and has a cap of its own.
        resource.setrlimit(resource.RLIMIT_AS, (MEMORY, MEMORY))
    signal.signal(signal.SIGPROF, overtime)
    for _ in range(int(rounds)):
        signal.setitimer(signal.ITIMER_PROF, SECONDS_A_ROUND)
        try:
            attempt()
            outcomes["accepted"] += 1
        except SamebitsError:
            outcomes["refused"] += 1
    print(json.dumps(outcomes))


if __name__ == "__main__":
    main(*sys.argv[1:])
