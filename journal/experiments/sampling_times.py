"""Times a loaded SmolLM2-135M in several source trees, in alternating fresh processes.

python journal/experiments/sampling_times.py bf16 3 decode,long TREE...
"""

import json
import os
import statistics
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor

import numpy as np

NAME = "HuggingFaceTB/SmolLM2-135M-Instruct"
RANDOM = np.random.default_rng(0)


def tokens(count):
    return RANDOM.integers(100, 20_000, count).tolist()


def timed(function, *arguments, **options):
    began = time.perf_counter()
    function(*arguments, **options)
    return 1000 * (time.perf_counter() - began)


def sample(model, prompts, count, **options):
    return model.generate(prompts, max_tokens=count, stop=[], temperature=1.0, **options)


def step(model, prompts):
    """The time from one pass to the next that a tenth of them beat, as others share the machine."""
    times = []
    sample(model, prompts, 48, on_token=lambda n, *_: n or times.append(time.perf_counter()))
    return 1000 * np.quantile(np.diff(times), 0.1)


def next_turn(model):
    (first,) = sample(model, [tokens(1000)], 16)
    return timed(sample, model, [[*first.prompt, *first.tokens, *tokens(16)]], 1)


def threads(model):
    with ThreadPoolExecutor(8) as pool:
        prompts = [[tokens(8)] for _ in range(8)]
        return timed(lambda: list(pool.map(lambda each: sample(model, each, 32), prompts)))


def choices(model):
    questions = [tokens(200) for _ in range(4)]
    return timed(model.score, [(each, tokens(4)) for each in questions for _ in range(4)])


def memory(model):
    """The time for each core to read its share of the 269 MB of bf16 weights, and do no more."""
    cores = len(os.sched_getaffinity(0))
    parts = np.array_split(np.ones(4 * 269_000_000 // 8, np.uint64), cores)
    with ThreadPoolExecutor(cores) as pool:
        times = [timed(lambda: list(pool.map(np.max, parts))) for _ in range(20)]
    return np.quantile(times, 0.1) / 4


CASES = {
    "memory": memory,
    "decode": lambda model: step(model, [tokens(8)]),
    "long": lambda model: step(model, [tokens(4096)]),
    "batch8": lambda model: step(model, [tokens(64) for _ in range(8)]),
    "batch32": lambda model: step(model, [tokens(16) for _ in range(32)]),
    "one_token": lambda model: timed(sample, model, [tokens(8)], 1),
    "eight_samples": lambda model: timed(sample, model, [tokens(256)] * 8, 1),
    "next_turn": next_turn,
    "threads": threads,
    "choices": choices,
    "score_one": lambda model: timed(model.score, [tokens(12)]),
    "score_texts": lambda model: timed(model.score, [tokens(n) for n in range(20, 280, 20)]),
}
ONCE = ("memory", "decode", "long", "batch8", "batch32")  # The others first make their programs.


def measure(precision, cases):
    import samebits

    model = samebits.load(NAME, precision=precision, tokenizer="bytes")
    for name in cases:
        if name not in ONCE:
            CASES[name](model)
        yield name, CASES[name](model)


if __name__ == "__main__":
    precision, repeats, cases, *trees = sys.argv[1:]
    if not trees:
        sys.exit(print(json.dumps(dict(measure(precision, cases.split(","))))))
    runs = {tree: [] for tree in trees}
    for tree in trees * int(repeats):
        env = os.environ | {"PYTHONPATH": tree}
        runs[tree].append(
            json.loads(subprocess.check_output([sys.executable, *sys.argv[:4]], env=env))
        )
    for name in cases.split(","):
        times = ([run[name] for run in runs[tree]] for tree in trees)
        print(
            name,
            *(f"{statistics.median(x):.1f} ({min(x):.1f}-{max(x):.1f})" for x in times),
            sep=" | ",
        )
