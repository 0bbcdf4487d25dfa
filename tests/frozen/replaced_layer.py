"""A published model with a layer replaced. Release 0.1.0 ran this file, for replaced_layer/.

That release gave the new layer the published values. run/ started from base/, and stopped at step
2 of 5. steps.txt has all five.
"""

import sys
from pathlib import Path

import samebits
from samebits import Job, Train, models, nn
from samebits.data import Zipf
from samebits.models.llama import Llama, LlamaConfig

DATA = Zipf(seq=5, vocab=11)


def job_of(base):
    model, weights = models.pretrained(base)
    model.blocks[0].mlp.down = nn.RowLinear(8, 8, bias=False)
    return Job(model, DATA, Train(5, 2), weights=weights)


def steps_of(run):
    return "".join(f"{step.step} {step.digest}\n" for step in samebits.committed_steps(run))


def freeze(folder, scratch):
    first = Job(Llama(LlamaConfig(8, 1, 2, 8, 11)), DATA, Train(1, 2, seed=1))
    samebits.train(first, scratch / "first", ranks=1)
    samebits.export(scratch / "first", folder / "base")
    job = job_of(folder / "base")
    job.sources = {"model": {"pretrained": "/models/base"}}  # not this machine's path
    samebits.train(job, folder / "run", ranks=1, until=2)
    samebits.train(job_of(folder / "base"), scratch / "run", ranks=1)
    (folder / "steps.txt").write_text(steps_of(scratch / "run"))


if __name__ == "__main__":
    freeze(*map(Path, sys.argv[1:]))
