"""Times whole commands in several source trees, in alternation, and compares what they give.

python journal/experiments/command_times.py 3 generate,chats TREE...
"""

import hashlib
import json
import os
import random
import statistics
import subprocess
import sys
import tempfile
import time
from pathlib import Path

NAME = "HuggingFaceTB/SmolLM2-135M-Instruct"
RANDOM = random.Random(0)
WORDS = Path(random.__file__).read_text().split()
PREPARE = f"--tokenizer {NAME} -o out.npy"
CALL = f"import samebits; print(samebits.load('{NAME}').generate('Hello', max_tokens=1))"
CASES = {
    "help": "--help",
    "first_token": f"generate {NAME} Hello --max-tokens 1",
    "python": None,
    "prompts": f"generate {NAME} --precision bf16 --max-tokens 64 --temperature 1",
    "score_one": f"score {NAME} one.jsonl",
    "score_many": f"score {NAME} some.jsonl --precision bf16",
    "prepare_one": f"prepare one.jsonl {PREPARE}",
    "texts": f"prepare many.jsonl {PREPARE}",
    "chats": f"prepare short.jsonl --field messages {PREPARE}",
    "long_chats": f"prepare long.jsonl --field messages {PREPARE}",
}


def text(most):
    """Lengths have a long tail."""
    return " ".join(RANDOM.choices(WORDS, k=min(int(6 * RANDOM.paretovariate(1)), most)))


def chat(exchanges):
    roles = ["user", "assistant"] * exchanges
    return {"messages": [{"role": role, "content": text(200)} for role in roles]}


def write_inputs():
    files = {
        "one": [{"text": text(10)}],
        "some": [{"text": text(500)} for _ in range(100)],
        "many": [{"text": text(100_000)} for _ in range(40_000)],
        "short": [chat(2) for _ in range(4000)],
        "long": [chat(1000) for _ in range(8)],
    }
    for name, records in files.items():
        Path(f"{name}.jsonl").write_text("".join(json.dumps(each) + "\n" for each in records))


def run(case, tree):
    """The seconds, and a hash of the files or else of the output."""
    line = ["-c", CALL] if case == "python" else ["-m", "samebits", *CASES[case].split()]
    line += PROMPTS if case == "prompts" else []
    began = time.perf_counter()
    output = subprocess.check_output([sys.executable, *line], env=os.environ | {"PYTHONPATH": tree})
    seconds = time.perf_counter() - began
    output = b"".join(path.read_bytes() for path in sorted(Path().glob("out*.npy"))) or output
    for path in Path().glob("out*"):
        path.unlink()
    return seconds, hashlib.sha256(output).digest()


if __name__ == "__main__":
    repeats, cases, *trees = sys.argv[1:]
    trees = [os.path.abspath(tree) for tree in trees]
    PROMPTS = [f"Say {text(300)}" for _ in range(16)]
    with tempfile.TemporaryDirectory() as folder:
        os.chdir(folder)
        write_inputs()
        for case in CASES if cases == "all" else cases.split(","):
            times, hashes = zip(*(run(case, tree) for tree in trees * int(repeats)), strict=True)
            by_tree = (times[index :: len(trees)] for index in range(len(trees)))
            shown = (f"{statistics.median(x):.2f} ({min(x):.2f}-{max(x):.2f})" for x in by_tree)
            print(case, *shown, "same" if len(set(hashes)) == 1 else "DIFFERENT", sep=" | ")
