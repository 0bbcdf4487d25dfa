"""Times prepare, fingerprints, import, export, eval and the audit, from files in the page cache.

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
from samebits.data import Tokens, sample_order
from samebits.graph.blocks import blocks_of
from samebits.system import machine

TEXT = "".join(topics.values())
TINY = Path(__file__).parents[1] / "examples" / "tiny.toml"
TUNING = f"""
model.pretrained = "{SMOL}"
data = {{ kind = "pydoc", seq = 128 }}
train = {{ steps = 2, batch = 8 }}
checkpoint.every = 2
"""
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
# Each prints the seconds that its work took, without the imports. The run's checkpoint is a
# sharded one with AdamW's moments, so that is what the peer exports too.
PEER = """
import sys, time, json, pathlib, numpy, tokenizers, torch, torch.distributed.checkpoint as dcp
from transformers import LlamaConfig, LlamaForCausalLM
task, name, folder = sys.argv[1], sys.argv[2], pathlib.Path(sys.argv[3])
began = time.perf_counter()
if task == "import":
    LlamaForCausalLM.from_pretrained(name, dtype=torch.float32)
elif task == "checkpoint":
    weights = dict(LlamaForCausalLM.from_pretrained(name, dtype=torch.float32).named_parameters())
    state = {part: {key: x.detach().clone() for key, x in weights.items()} for part in "wmv"}
    dcp.save(state, checkpoint_id=folder / "dcp")
elif task == "export":
    with torch.device("meta"):
        model = LlamaForCausalLM(LlamaConfig.from_pretrained(name))
    model.to_empty(device="cpu").tie_weights()
    dcp.load({"w": dict(model.named_parameters())}, checkpoint_id=folder / "dcp")
    model.save_pretrained(folder / "theirs")
elif task == "prepare":
    texts = [json.loads(line)["text"] for line in (folder / "large.jsonl").open()]
    coded = tokenizers.Tokenizer.from_pretrained(name).encode_batch_fast(texts)
    numpy.save(folder / "theirs.npy", numpy.concatenate([[*x.ids, 2] for x in coded]).astype("u2"))
print(f"{time.perf_counter() - began:.2f} s without imports")
"""


class Memo(dict):
    put = dict.setdefault


def timed(label: str, work: Callable[[], object], size: float = 0) -> None:
    started = time.perf_counter()
    result = work()
    seconds = time.perf_counter() - started
    rate = f"{size / seconds / 1e6:7.0f} MB/s" if size else ""
    print(
        f"{label:40} {seconds:7.3f} s {rate} {result if isinstance(result, str) else ''}"[:99],
        flush=True,
    )


def python(*arguments: object, environment: dict[str, str] | None = None) -> str:
    command = [sys.executable, *map(str, arguments)]
    return subprocess.run(command, env=environment, check=True, capture_output=True).stdout.decode()


def time_peer(task: str, folder: Path) -> None:
    tuned = Setup(threads=machine.core_count()).environment(folder)
    command = "-c", PEER, task, SMOL, folder
    timed(f"  the peer's {task}", lambda: python(*command, environment=tuned).strip())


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
    time_peer("prepare", folder)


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
        lambda: again.read(sample_order(len(again), 0, Span(0, 10_000))),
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
    time_peer("import", folder)


def time_run(folder: Path, name: str, config: str) -> None:
    """Each command from launch, and then its function."""
    run, out, page = folder / name, folder / "out", folder / "report.html"
    (folder / "job.toml").write_text(config)
    timed(
        f"train {name}",
        lambda: [python("-m", "samebits", "train", folder / "job.toml", "--run", run)],
    )
    for words, function in {
        ("export", run, out, "--overwrite"): lambda: samebits.export(run, out, overwrite=True),
        ("verify", run): lambda: samebits.verify(run),
        ("report", run, "--out", page): lambda: samebits.report(run, page),
        ("replay", run): lambda: samebits.replay(run),
        ("eval", run, "--rows=4"): lambda: samebits.evaluate(run, rows=4),
    }.items():
        timed(f"{words[0]} {name}", lambda words=words: [python("-m", "samebits", *words)])
        timed("  from Python", function)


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
        time_run(Path(scratch), "tiny", TINY.read_text())
        time_run(Path(scratch), "SmolLM2", TUNING)
        time_peer("checkpoint", Path(scratch))
        time_peer("export", Path(scratch))
        time_eval(Path(scratch), len(cpus))


if __name__ == "__main__":
    main()
