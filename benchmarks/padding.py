"""A step's time on rows with padding and prompts, and the tokens a second that are not padding.

    python -m benchmarks.padding --ranks 3

It uses only what release 0.4.0 has too, and prints the last digest, so that two can be compared.
"""

import argparse
import tempfile
from statistics import median

import numpy as np

import samebits
from samebits.arithmetic.floats import Array
from samebits.models.llama import Llama, LlamaConfig

KINDS = ("packed", "tenth", "prompts", "chats")


def spans(kind: str, rows: int, seq: int) -> tuple[Array, Array]:
    """Where each row's targets begin and end."""
    random, whole = np.random.default_rng(0), np.full(rows, seq)
    if kind == "chats":  # log-normal lengths with a median of a sixth of a row
        ends = np.clip(random.lognormal(np.log(seq / 6), 0.8, rows), 8, seq).astype(int)
        return (ends * random.uniform(0.05, 0.7, rows)).astype(int), ends
    if kind == "prompts":
        return whole * 4 // 5, whole
    return whole * 0, whole // 10 if kind == "tenth" else whole


def measure(kind: str, args: argparse.Namespace) -> None:
    starts, ends = spans(kind, args.batch * args.steps, args.seq)
    text = np.random.default_rng(1).integers(0, args.vocab, (len(ends), args.seq + 1), np.int32)
    at = np.arange(args.seq)
    mask = (at >= starts[:, None]) & (at < ends[:, None])
    data = {"inputs": text[:, :-1], "targets": text[:, 1:], "mask": mask}
    model = Llama(LlamaConfig(args.dim, args.layers, args.dim // 64, args.dim * 3, args.vocab))
    train = samebits.Train(
        args.steps, args.batch, precision=args.precision, gradients=args.gradients
    )
    records: list[samebits.StepRecord] = []
    with tempfile.TemporaryDirectory() as folder:
        job = samebits.Job(model, data, train)
        samebits.train(
            job,
            f"{folder}/run",
            ranks=args.ranks,
            tp=args.tp,
            hosts=args.hosts,
            on_step=records.append,
        )
    seconds = [each.seconds for each in records[1:]]
    rate = ends.mean() * args.batch * len(seconds) / sum(seconds)
    print(
        f"{kind:8} {median(seconds):6.3f} s a step {rate:7.0f} tokens/s  {records[-1].digest[:12]}"
    )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--kinds", nargs="+", choices=KINDS, default=KINDS)
    parser.add_argument("--precision", default="bf16")
    parser.add_argument("--gradients", default="fp32")
    sizes = {"dim": 384, "layers": 4, "vocab": 8192, "seq": 2048, "batch": 12, "steps": 6}
    for name, default in (sizes | {"ranks": 1, "tp": 1, "hosts": 1}).items():
        parser.add_argument(f"--{name}", type=int, default=default)
    args = parser.parse_args()
    for kind in args.kinds:
        measure(kind, args)


if __name__ == "__main__":
    main()
