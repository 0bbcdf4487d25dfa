"""Generation against transformers: alternate runs on the same cores, in fresh processes.

    python -m benchmarks.generate --cores 8 --precision bf16

The rate counts from the first new token to the last. The times to that first token and to the
last count from the start of loading the model, and "launch" from that of the process.
Against our int8, transformers runs in bf16.
"""

import json
import os
import statistics
import subprocess
import sys
import tempfile
import time
from pathlib import Path

import click

from benchmarks.options import precision as precision_option
from benchmarks.peer.setup import Setup
from samebits.system import machine

SMOL = "HuggingFaceTB/SmolLM2-135M-Instruct"
SAMPLING = {"temperature": 0.8, "top_p": 0.9, "top_k": 0}
Timed = tuple[list[float], list[list[int]]]  # when loading began and each token came; the tokens


def prompts(count: int, length: int, skewed: bool = False) -> list[list[int]]:
    """Tokens with skewed numbers, as a text's are. With `skewed`, prompt i has 1/i of `length`."""
    lengths = [-(-length // (i + 1)) if skewed else length for i in range(count)]
    return [
        [100 + 20_000 // (1 + (7 * i + 13 * j) % 97) for j in range(lengths[i])]
        for i in range(count)
    ]


def ours(order: dict) -> Timed:
    from samebits import generate

    times = [time.time()]
    done = generate(
        order["model"],
        order["prompts"],
        max_tokens=order["tokens"],
        stop=[],
        precision=order["precision"],
        on_token=lambda number, token, text: times.append(time.time()),
        **order["sampling"],
        **order["layout"],
    )
    return times, [list(completion.tokens) for completion in done]


def peer(order: dict) -> Timed:
    import torch
    from transformers import AutoModelForCausalLM, CompileConfig, LlamaForCausalLM  # noqa: F401

    class Clock(list):
        def put(self, tokens: object) -> None:
            self.append(time.time())

        def end(self) -> None:
            pass

    dtype = torch.float32 if order["precision"] == "fp32" else torch.bfloat16
    began = time.time()
    model = AutoModelForCausalLM.from_pretrained(order["model"], dtype=dtype)
    longest = max(map(len, order["prompts"]))
    inputs = torch.tensor([[0] * (longest - len(row)) + row for row in order["prompts"]])
    options = {"attention_mask": inputs.clamp(max=1), "do_sample": bool(order["sampling"])}
    options |= order["sampling"]
    options |= {"min_new_tokens": order["tokens"], "max_new_tokens": order["tokens"]}
    with torch.inference_mode():
        if order["compile"]:
            options["cache_implementation"] = "static"
            config = CompileConfig(mode="default", dynamic=False)
            config._compile_all_devices = True  # otherwise it compiles only for accelerators
            options["compile_config"] = config
            model.generate(inputs, **options)
        tokens = model.generate(inputs, streamer=(clock := Clock()), **options)
    return [began, *clock[1:]], tokens[:, longest:].tolist()  # the streamer gets the prompt first


def run(order: dict, cores: list[int], environment: dict[str, str]) -> dict:
    launched = time.time()
    done = subprocess.run(
        [sys.executable, "-m", "benchmarks.generate", "--child"],
        input=json.dumps(order),
        env=environment,
        preexec_fn=lambda: os.sched_setaffinity(0, cores),
        capture_output=True,
        text=True,
    )
    if done.returncode:
        raise click.ClickException(done.stderr)
    (began, first, *_, last), tokens = json.loads(done.stdout.splitlines()[-1])
    rate = len(tokens) * (order["tokens"] - 1) / (last - first)
    times = {"first token": first - began, "last": last - began, "launch": first - launched}
    return {"rate": rate, "times": times, "tokens": tokens}


@click.command(help=__doc__)
@click.option("--model", default=SMOL, show_default=True)
@precision_option
@click.option("--cores", default=8, show_default=True)
@click.option("--batch", default=1, show_default=True)
@click.option("--prompt", default=32, show_default=True, help="Tokens in each prompt.")
@click.option("--tokens", default=64, show_default=True, help="New tokens for each prompt.")
@click.option("--skewed", is_flag=True, help="Prompt i has 1/i of the tokens of the first.")
@click.option("--sample", is_flag=True, help=f"Sample with {SAMPLING}, and not greedily.")
@click.option("--repeats", default=3, show_default=True)
@click.option("--compile", is_flag=True, help="Add transformers compiled, with a static cache.")
@click.option("--child", is_flag=True, hidden=True)
def main(model, precision, cores, batch, prompt, tokens, skewed, sample, repeats, compile, child):
    if child:
        order = json.load(sys.stdin)
        print(json.dumps(peer(order) if "compile" in order else ours(order)))
        return
    cpus = machine.cores()[:cores]
    order = {"model": model, "precision": precision, "tokens": tokens}
    order["prompts"] = prompts(batch, prompt, skewed)
    order["sampling"] = SAMPLING if sample else {}
    with tempfile.TemporaryDirectory() as scratch:
        tuned = Setup(threads=len(cpus)).environment(Path(scratch))
        sides = {"samebits": ({"layout": {}}, dict(os.environ))}
        sides["transformers"] = {"compile": False}, tuned
        if compile:
            sides["transformers, compiled"] = {"compile": True}, tuned
        runs: dict[str, list[dict]] = {name: [] for name in sides}
        for _ in range(repeats):
            for name, (extra, environment) in sides.items():
                runs[name].append(run(order | extra, cpus, environment))
    plain = run(order | {"layout": {"ranks": 1, "threads": 1}}, cpus, dict(os.environ))["tokens"]
    if any(one["tokens"] != plain for one in runs["samebits"]):
        raise click.ClickException("Our tokens differ from those of one rank with one thread.")
    print(f"{precision}, {len(cpus)} cores, {batch} x ({prompt} + {tokens}) tokens")
    our_rate = statistics.median(one["rate"] for one in runs["samebits"])
    for name, results in runs.items():
        rates = sorted(one["rate"] for one in results)
        times = ", ".join(
            f"{label} {statistics.median(one['times'][label] for one in results):.2f} s"
            for label in results[0]["times"]
        )
        print(
            f"{name:23} {statistics.median(rates):7.1f} tokens/s ({rates[0]:.1f}-{rates[-1]:.1f}), "
            f"we are {our_rate / statistics.median(rates):.2f}x; {times}; "
            f"{'same' if results[0]['tokens'] == plain else 'other'} tokens"
        )


if __name__ == "__main__":
    main()
