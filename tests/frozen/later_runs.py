"""How later_runs/ was made, once, by the release after 0.1.0. Don't make it again.

Real hosts trained each run, and stopped before its end. NAME.txt has all of its steps, from a
single process with the plain interpreter. The hostnames and paths are made up.

mixture   int8, bfloat16 gradients, Muon, a ramp, skipped steps, packed sources and held-out sets.
          Two hosts were found wrong: node-d was readmitted, and node-e is still left out.
fork      of that, with another batch, row length, source and weight
adapters  LoRA on a published model with more tokens, on text that is tokenized at each start
imported  a PyTorch module with metrics, whose starting weights are in the run
"""

import json
import os
import shutil
import socket
import subprocess
import sys
from pathlib import Path

import msgspec
import numpy as np
from blake3 import blake3

import samebits
from samebits import job as jobs
from samebits.arithmetic import random
from samebits.store.log.parts import Parent
from tests.frozen.test_arithmetic1 import line, scalars
from tests.jobs import with_moved_paths
from tests.training.spot_checks.bad_core import plant_in_last_rank

STORED = Path(__file__).with_suffix("")
INPUTS = STORED / "inputs"
FORKED = {"train.batch": 9, "data.seq": 16, "data.sources.stream.weight": 2, "train.steps": 110}
FORKED |= {"data.sources.packed.files": "short.npy", "data.sources.packed.mask": "short.mask.npy"}
CONFIGS = {
    "mixture": (INPUTS / "mixture.toml", {}),
    "fork": (INPUTS / "mixture.toml", FORKED),
    "adapters": (INPUTS / "adapters.toml", {}),
}
AVERAGED = (3, 6, 8)


def images():
    x = random.normal(13, "x", 0, 0, 60 * 36).reshape(60, 1, 6, 6)
    return {"x": x, "label": x[:, 0, 0, :3].argmax(-1)}


def steps_of(run):
    return "".join(f"{line(step)} {scalars(step)}\n" for step in samebits.committed_steps(run))


def exports_of(run, scratch):
    """A hash of the tensors in each kind of export of the adapters' run."""
    kinds = {"merged": {"step": 8}, "adapter": {"step": 8, "adapter": True}}
    kinds["average"] = {"average": AVERAGED}
    lines = []
    for kind, options in kinds.items():
        samebits.export(run, scratch / kind, **options)
        (file,) = (scratch / kind).glob("*.safetensors")
        raw, digest = file.read_bytes(), blake3()
        start = 8 + int.from_bytes(raw[:8], "little")
        for name, tensor in sorted(json.loads(raw[8:start]).items()):
            if name != "__metadata__":
                digest.update(f"{name} {tensor['shape']}".encode())
                digest.update(raw[start:][slice(*tensor["data_offsets"])])
        lines.append(f"{kind} {digest.hexdigest()}\n")
    return "".join(lines)


def imported():
    import torch

    class Module(torch.nn.Module):
        def __init__(self):
            super().__init__()
            self.patches = torch.nn.Conv2d(1, 8, 3, stride=2, padding=1)
            self.layer = torch.nn.TransformerEncoderLayer(8, 2, 16, 0.1, batch_first=True)
            self.head = torch.nn.Linear(8, 3)

        def forward(self, x, label):
            logits = self.head(self.layer(self.patches(x).flatten(2).mT).mean(1))
            right = (logits.argmax(-1) == label).float().mean()
            loss = torch.nn.functional.cross_entropy(logits, label, label_smoothing=0.1)
            return {"loss": loss, "metrics": {"accuracy": right}}

    torch.manual_seed(0)
    model, weights = samebits.from_torch(Module())
    return samebits.Job(model, images(), samebits.Train(12, 6, seed=13), weights=weights)


def job_of(name):
    if name == "imported":
        return samebits.stored_job(STORED / name, images()), {}
    job, settings = jobs.load(*CONFIGS[name])
    sources = with_moved_paths(job.sources, f"{INPUTS}/", "/data/")
    job.sources = with_moved_paths(sources, STORED.parent, "/models")
    return job, {f"eval.{key}": value for key, value in msgspec.to_builtins(settings.eval).items()}


def write_data():
    words = random.uniform(11, "words", 0, 0, 3000)
    digits = "".join(" 0123456789"[int(each**2 * 11)] for each in words)
    texts = [digits[at : at + 5 + at % 23] for at in range(0, 3000, 30)]
    (INPUTS / "text.jsonl").write_text("".join(json.dumps({"text": t}) + "\n" for t in texts))
    for name, seq in (("packed", 32), ("short", 16)):
        samebits.prepare([INPUTS / "text.jsonl"], INPUTS / f"{name}.npy", seq=seq, pack=True)
    np.save(INPUTS / "stream.npy", (words[:1500] ** 2 * 64).astype(np.uint8))
    np.save(INPUTS / "other.npy", (words[1500:1700] * 64).astype(np.uint8))


def host(name, hostname, ranks, wrong_from, options):
    socket.gethostname = lambda: hostname
    if wrong_from:
        plant_in_last_rank("backward", wrong_from)
    job, measured = job_of(name)
    options["overrides"] |= measured | {"cluster.spot_checks": 1, "cluster.timeout": 60}
    samebits.join(job, STORED / name, ranks=ranks, address="127.0.0.1", **options)


def train(name, hosts, until, wrong=None, **checkpoint):
    """`hosts` has each one's ranks. `wrong` is one more host, and the step from which it errs."""
    overrides = {f"checkpoint.{key}": value for key, value in checkpoint.items()}
    options = {"until": until, "min_hosts": len(hosts), "overrides": overrides}

    def start(letter, ranks, wrong_from=0):
        asked = json.dumps([name, f"node-{letter}", ranks, wrong_from, options])
        command = [sys.executable, "-m", "tests.frozen.later_runs", "host", asked]
        return subprocess.Popen(command, env=os.environ | {"OPENBLAS_NUM_THREADS": "1"})

    bad = wrong and start(wrong[0], 1, wrong[1])
    sound = [start(*host) for host in hosts.items()]
    assert {each.wait() for each in sound} == {0}
    if bad:
        bad.terminate()
        bad.wait()


def freeze(scratch):
    from samebits.audit import branch  # as that release called it

    write_data()
    socket.gethostname = lambda: "node-a"
    branch.Parent = lambda _, *rest: Parent("/runs/mixture", *rest)

    run, three = STORED / "mixture", {"a": 1, "b": 1, "c": 1}
    train("mixture", {"a": 2, "b": 2}, 12, keep=4, keep_every=6)
    train("mixture", three, 60, ("d", 20), keep=2, keep_every=0, every=12)
    samebits.readmit(run, ["node-d"])
    train("mixture", {"a": 1, "b": 1, "d": 1}, 98, ("e", 66), every=12)
    job = job_of("mixture")[0]
    receipt = samebits.replay(run, 61, 90, data=job.data, ranks=2)
    receipt = msgspec.structs.replace(receipt, run="/runs/mixture")
    (STORED / "receipt.json").write_bytes(msgspec.json.encode(receipt))
    samebits.prune(run, set(samebits.status(run).checkpoints) - {60, 98})

    samebits.fork(run, job_of("fork")[0], STORED / "fork")
    shutil.copytree(STORED / "fork", scratch / "fork")
    train("fork", {"a": 2, "b": 4}, 102)
    train("adapters", {"a": 2, "b": 2}, 8, keep_every=3)
    (STORED / "exports.txt").write_text(exports_of(STORED / "adapters", scratch))

    for name in CONFIGS:
        job, measured = job_of(name)
        samebits.train_reference(job, scratch / name, plain=True, overrides=measured)
    samebits.train_reference(imported(), scratch / "imported", plain=True)
    samebits.train_reference(imported(), STORED / "imported", until=3)
    train("imported", {"a": 2, "b": 2}, 7)
    for name in (*CONFIGS, "imported"):
        (STORED / f"{name}.txt").write_text(steps_of(scratch / name))
        shutil.rmtree(STORED / name / "cluster", ignore_errors=True)


if __name__ == "__main__":
    if sys.argv[1] == "host":
        host(*json.loads(sys.argv[2]))
    else:
        freeze(Path(sys.argv[1]))
