"""How int8_max/ was made, once, by the release after 0.6.0. Don't make it again.

It has specs in the precision `int8-max`, and a line for each step.
"""

from pathlib import Path

from samebits import Job, Optimizer, Train
from samebits.models.gpt2 import GPT2, GPT2Config
from samebits.models.llama import Llama, LlamaConfig
from samebits.reference.trainer import Reference
from tests.frozen.int8_full import STEPS, VOCAB, rows, steps_of

STORED = Path(__file__).with_suffix("")
NAMES = ("llama", "gpt2")


def job(name):
    """The Llama's keys and values are too narrow for Muon to quantize all of their products."""
    data = rows()
    if name == "gpt2":
        model = GPT2(GPT2Config(32, 1, 2, VOCAB, 170, dropout=0.1))
        return Job(model, data, Train(STEPS, 2, precision="int8-max", max_tp=2), Optimizer(lr=0.01))
    data["documents"] = (data["inputs"] > 297).cumsum(1, dtype="int32")
    model = Llama(LlamaConfig(48, 1, 2, 136, VOCAB, kv_heads=1, window=150, init_std=0.1))
    train = Train(STEPS, 2, precision="int8-max", max_tp=2, gradients="integer", delay=1)
    return Job(model, data, train, Optimizer("muon", lr=0.01))


if __name__ == "__main__":
    STORED.mkdir()
    for name in NAMES:
        (STORED / f"{name}.json").write_bytes(job(name).spec.encode())
        (STORED / f"{name}.txt").write_text(steps_of(Reference(job(name))))
