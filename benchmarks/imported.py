"""Seconds a step of our Llama, of transformers' through `from_torch`, and of ours with LoRA.

python -m benchmarks.imported [--rounds N]
"""

import argparse
import statistics
import tempfile

import torch
import transformers

import samebits
from samebits.data import Zipf
from samebits.models.llama import Llama, LlamaConfig

CASES = (("bf16", 2), ("fp32", 1))  # a precision and a TP degree, on 4 ranks of one thread
OURS = LlamaConfig(dim=512, layers=6, heads=8, ffn=1408, vocab=8192, kv_heads=4)


def jobs(precision: str) -> dict[str, samebits.Job]:
    torch.manual_seed(0)
    config = transformers.LlamaConfig(
        hidden_size=OURS.dim,
        num_hidden_layers=OURS.layers,
        num_attention_heads=OURS.heads,
        num_key_value_heads=OURS.kv_heads,
        intermediate_size=OURS.ffn,
        vocab_size=OURS.vocab,
        rms_norm_eps=OURS.norm_eps,
    )
    module = transformers.LlamaForCausalLM(config)
    model, weights = samebits.from_torch(module)
    rest = Zipf(seq=512, vocab=OURS.vocab), samebits.Train(7, 8, precision=precision)
    arrays = module.state_dict()
    return {
        "ours": samebits.Job(Llama(OURS), *rest, weights=arrays),
        "imported": samebits.Job(model, *rest, weights=weights),
        "lora": samebits.Job(Llama(OURS), *rest, weights=arrays, lora=samebits.LoRA()),
    }


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--rounds", type=int, default=3)
    rounds = parser.parse_args().rounds
    for precision, tp in CASES:
        cases = jobs(precision)
        for _ in range(rounds):
            for name, job in cases.items():
                with tempfile.TemporaryDirectory() as run:
                    samebits.train(job, run, ranks=4, tp=tp, threads=1)
                    steps = samebits.committed_steps(run)
                seconds = statistics.median(step.seconds for step in steps[1:])
                last = f"loss {steps[-1].loss:.6f} digest {steps[-1].digest[:12]}"
                print(f"{precision} tp {tp} {name:8} {seconds:.3f} s  {last}", flush=True)


if __name__ == "__main__":
    main()
