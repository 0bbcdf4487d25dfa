"""Times prepare, fingerprints, import, export and eval, from files in the page cache.

python -m benchmarks.files --cores 8
"""

import json
import os
import subprocess
import sys
import tempfile
import time
from collections.abc import Callable
from pathlib import Path
from pydoc_data.topics import topics

import click
import numpy as np

import samebits
from benchmarks.generate import SMOL
from benchmarks.peer.setup import Setup
from samebits.arithmetic.tree import Span
from samebits.data import Tokens, batch_rows
from samebits.state.blocks import blocks_of
from samebits.transport import machine

TEXT = "".join(topics.values())
PEER_EVAL = """
import sys, numpy, torch, transformers
name, path, rows, precision = sys.argv[1:]
dtype = torch.bfloat16 if precision == "bf16" else torch.float32
model = transformers.AutoModelForCausalLM.from_pretrained(name, dtype=dtype)
tokens = torch.from_numpy(numpy.load(path)).long().unfold(0, 513, 512)[: int(rows)]
with torch.inference_mode():
    losses = [
        torch.nn.functional.cross_entropy(
            model(part[:, :-1], use_cache=False).logits.float().flatten(0, 1), part[:, 1:].flatten()
        )
        for part in tokens.split(2)
    ]
print(f"loss {sum(losses) / len(losses):.6f}")
"""


class Memo(dict):
    put = dict.setdefault


def timed(label: str, work: Callable[[], object], size: float = 0) -> None:
    started = time.perf_counter()
    result = work()
    seconds = time.perf_counter() - started
    rate = f"{size / seconds / 1e6:7.0f} MB/s" if size else ""
    print(f"{label:40} {seconds:7.3f} s {rate} {result if isinstance(result, str) else ''}"[:79])


def python(*arguments: object, environment: dict[str, str] | None = None) -> str:
    command = [sys.executable, *map(str, arguments)]
    return subprocess.run(command, env=environment, check=True, capture_output=True).stdout.decode()


def time_prepare(folder: Path) -> None:
    lines = "".join(json.dumps({"text": part}) + "\n" for part in TEXT.split("\n\n\n"))
    short = "".join(json.dumps({"text": line}) + "\n" for line in TEXT.splitlines())
    inputs = {"small.txt": TEXT, "large.txt": TEXT * 100, "large.jsonl": lines * 100}
    for name, content in (inputs | {"short.jsonl": short * 20}).items():
        size = (folder / name).write_bytes(content.encode())
        for label, tokenizer in {"bytes": "bytes", "SmolLM2": SMOL}.items():
            options = "--tokenizer", tokenizer, "--overwrite", "--out", folder / f"{name}.npy"
            command = "-m", "samebits", "prepare", folder / name, *options
            timed(
                f"prepare {name}, {size / 1e6:.0f} MB, {label}",
                lambda c=command: [python(*c)],
                size,
            )


def time_tokens(folder: Path) -> None:
    part = (np.random.default_rng(0).zipf(1.3, 1 << 24) % 50_000).astype(np.uint16)
    for index in range(128):
        np.save(folder / f"part-{index}.npy", np.roll(part, index))
    memo, size = Memo(), 128 * part.nbytes
    first, again = (Tokens(folder / "part-*", seq=2048, vocab=50_000) for _ in range(2))
    timed("fingerprint 4 GiB in 128 files", lambda: first.seal(memo)[:8], size)
    timed("the same at a restart", lambda: again.seal(memo)[:8])
    timed(
        "read 10,000 shuffled rows of 2,048",
        lambda: batch_rows(again, 0, 1, 10_000, Span(0, 10_000)),
    )


def time_weights(folder: Path) -> None:
    model, weights = samebits.pretrained(SMOL)
    data = Tokens(folder / "small.txt.npy", seq=16, vocab=model.config.vocab)
    job = samebits.Job(model, data, samebits.Train(1, 1), weights=weights)
    timed("fingerprint SmolLM2", lambda: weights.seal()[:8])
    infos = {info.name: info for info in job.spec.graph.parameters}
    blocks = [block for blocks in blocks_of(job.spec.graph).values() for block in blocks]
    for ranks in (1, 16):
        mine = [(infos[b.parameter], b.start, b.stop) for b in blocks[::ranks]]
        timed(
            f"import, as one rank of {ranks}",
            lambda m=mine: sum(job.initial_rows(*b).size for b in m),
        )
    samebits.train_reference(job, folder / "run")
    timed(
        "export SmolLM2, 538 MB",
        lambda: [python("-m", "samebits", "export", folder / "run", folder / "out")],
    )


def time_eval(folder: Path, cores: int) -> None:
    tokens, tuned = folder / "small.txt.npy", Setup(threads=cores).environment(folder)
    for precision in ("fp32", "bf16"):
        for rows in (2, 8 * cores):
            label = f"eval {rows} x 512, {precision}"
            options = "--seq=512", f"--rows={rows}", f"--precision={precision}"
            ours = "-m", "samebits", "eval", SMOL, tokens, *options
            timed(label, lambda c=ours: python(*c)[:13])
            peer = "-c", PEER_EVAL, SMOL, tokens, rows, precision
            timed("  in transformers", lambda c=peer: python(*c, environment=tuned).strip())


@click.command(help=__doc__)
@click.option("--cores", default=8, show_default=True)
def main(cores: int) -> None:
    os.sched_setaffinity(0, cpus := machine.cores()[:cores])
    with tempfile.TemporaryDirectory() as scratch:
        time_prepare(Path(scratch))
        time_tokens(Path(scratch))
        time_weights(Path(scratch))
        time_eval(Path(scratch), len(cpus))


if __name__ == "__main__":
    main()
