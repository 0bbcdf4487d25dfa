"""Jobs with the keys that came with the fixes to tracing. Don't make mended_graphs/ again.

NAME.json is a job's spec, and NAME.txt has its steps, from the plain interpreter.
"""

import sys
from functools import partial
from pathlib import Path

import samebits
from samebits import Job, Train, nn
from samebits.arithmetic import random
from samebits.data import Zipf
from samebits.models.llama import Llama, LlamaConfig
from samebits.nn import tape
from samebits.nn.loss import WeightedLoss
from samebits.nn.metrics import metric_of_terms
from tests.frozen.later_runs import steps_of

STORED = Path(__file__).with_suffix("")


class Unrounded(nn.Module):
    """As an import records products outside autocast, and metrics with weights and terms.

    The gate shares its input with an unrounded layer, and the head its weight with a lookup.
    """

    def __init__(self):
        self.embed, self.head = nn.Embedding(37, 64), nn.ColumnLinear(64, 37, padded=True)
        self.up, self.gate = nn.ColumnLinear(64, 128), nn.ColumnLinear(64, 128)
        self.down, self.middle = nn.RowLinear(128, 64), nn.Linear(64, 64)
        self.mix, self.head.weight = nn.Parameter((64, 64), nn.normal(0.1)), self.embed.weight

    def forward(self, batch):
        x = self.middle(self.embed(batch["ids"]))
        gate = self.gate(x)
        tape.current().unrounded = True
        x = self.down(nn.swiglu(gate, self.up(x))) @ self.mix
        loss = nn.cross_entropy(self.head(x), batch["ids"], batch["weights"] > 0.2)
        weighted = WeightedLoss(loss.values * batch["weights"], None, batch["weights"], 1.0, True)
        metric_of_terms("total", [weighted, x.square().mean(), weighted * 2, 0.5])
        return loss


def unrounded(precision):
    ids, weights = random.uniform(22, "x", 0, 0, 2 * 20 * 33).reshape(2, 20, 33)
    data = {"ids": (ids * 37).astype("int32"), "weights": weights}
    return Job(Unrounded(), data, Train(6, 4, precision=precision, max_tp=2), held_out=data)


def padded():
    model = Llama(LlamaConfig(8, 1, 2, 8, 11, pad_token=1))
    return Job(model, Zipf(seq=5, vocab=11), Train(6, 4))


JOBS = {name: partial(unrounded, name) for name in ("bf16", "int8")} | {"padded": padded}

if __name__ == "__main__":
    STORED.mkdir()
    for name, make in JOBS.items():
        samebits.train_reference(make(), run := Path(sys.argv[1]) / name, plain=True)
        (STORED / f"{name}.json").write_bytes(make().spec.encode())
        (STORED / f"{name}.txt").write_text(steps_of(run))
