"""Trains one of transformers' own classes on random tokens, and prints each step's seconds.

`benchmarks.step_times` starts it, with the environment that the set-up needs. Weights, gradients
and AdamW's moments are all bfloat16. That favours PyTorch, as samebits keeps them in 32 bits.
"""

import inspect
import sys
import time
from collections.abc import Iterator
from contextlib import contextmanager
from typing import Any

import msgspec
import torch
import transformers

from benchmarks.step_times import StepTime, StockJob
from samebits.interop.pytorch.recurrences_hook import delta_rule_in_pieces

DELTA_RULE = "torch_chunk_gated_delta_rule"


def build(job: StockJob) -> Any:
    torch.manual_seed(0)
    module = transformers.AutoModelForCausalLM.from_config(
        transformers.AutoConfig.for_model(**job.config, use_cache=False),
        dtype=torch.bfloat16,
        attn_implementation=job.setup.attention,
        experts_implementation=job.setup.experts,
    )
    with torch.no_grad():
        module.get_input_embeddings().weight.normal_()  # so that tokens choose different experts
    for piece in {"none": [], "blocks": module.model.layers, "model": [module]}[job.setup.compile]:
        piece.compile(dynamic=False)
    return module


@contextmanager
def tuned_delta_rule(module: Any, compiled: bool) -> Iterator[None]:
    """Run the delta rule on pieces of a row, since its backward grows as the square of a call.

    One piece is compiled, and the loop over them is not, as the compiler would unroll it.
    """
    file = sys.modules[type(module).__module__]
    compiled = compiled and hasattr(file, DELTA_RULE)
    if compiled:
        rule = getattr(file, DELTA_RULE)
        rule = getattr(rule, "forward", rule)  # `kernels` makes it a module.
        piece = torch.compile(rule, dynamic=False)
        piece.__signature__ = inspect.signature(rule)  # Compiling a method puts `self` back.
        setattr(file, DELTA_RULE, piece)
    with delta_rule_in_pieces(module):
        if compiled:
            setattr(file, DELTA_RULE, torch.compiler.disable(getattr(file, DELTA_RULE)))
        yield


def timed_step(module: Any, optimizer: torch.optim.Optimizer, job: StockJob) -> StepTime:
    rows = torch.randint(module.config.vocab_size, (job.rows, job.seq))
    start = time.perf_counter()
    for micro in rows.split(job.setup.micro or job.rows):
        module(input_ids=micro, labels=micro).loss.backward()
    passes = time.perf_counter() - start
    torch.nn.utils.clip_grad_norm_(module.parameters(), 1.0, error_if_nonfinite=True)
    optimizer.step()
    optimizer.zero_grad()
    return StepTime(passes, time.perf_counter() - start)


def main(order: str) -> None:
    job = msgspec.json.decode(order, type=StockJob)
    module = build(job)
    optimizer = torch.optim.AdamW(module.parameters(), job.lr, fused=True)
    with tuned_delta_rule(module, job.setup.compile != "none"):
        times = [timed_step(module, optimizer, job) for _ in range(job.steps)]
    print(msgspec.json.encode(times).decode())


if __name__ == "__main__":
    main(sys.argv[1])
