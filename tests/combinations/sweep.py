"""Takes seeded jobs through a run's whole life on real processes, against the plain interpreter.

Run as `python -m tests.combinations.sweep FOLDER SEED... [--pytorch] [--crash]`. It keeps what
failed. With `--crash`, a rank dies in the last step after the rewind: don't add `--pytorch`, whose
threads keep ranks from being forks. With `--integer` every job has integer sums and many spot
checks, and with `--delay` a delay too. Either may have `--stages`, for pipeline stages.
"""

import os
import random
import shutil
import sys
import traceback
import warnings
from contextlib import suppress
from pathlib import Path

# With no other thread here, the ranks are forks, and inherit `_search`.
os.environ["OPENBLAS_NUM_THREADS"] = os.environ["OMP_NUM_THREADS"] = "1"
os.environ["HF_DEACTIVATE_ASYNC_LOAD"] = os.environ["HF_HUB_DISABLE_PROGRESS_BARS"] = "1"

import numpy as np
from msgspec.structs import replace

import samebits
from samebits import cli
from samebits.cluster.events import Started
from samebits.job import Job, resolve
from samebits.layout import balancing
from samebits.layout.balancing import LoadBalancer, fastest
from samebits.layout.timing import Speeds
from samebits.zero import buckets
from tests.combinations.cases import DELAY, INTEGER, STEPS, Case
from tests.models import folders
from tests.training.test_balancing import random_assignment

PROMPTS = [[5, 6, 7, 8, 9, 10, 11], [3], [9, 1, 4]]
CANNOT_EXPORT = ("No model of transformers has", "an adapter can't hold it")


def _search(balancer):
    """After every step, a random assignment, or one for hosts of which some have slowed down."""
    layout, rng = balancer._layout, random.Random(balancer._steps)
    paces = tuple(rng.choice([1.0, 1.3, 2.0, 5.0]) for _ in layout.ranks)
    if layout.replicas == 1 or layout.stack_levels < 2 or rng.random() < 0.3:
        balancer.assignment = fastest(balancer.assignment, balancer._traffic, Speeds(paces, 0.0))
    else:
        leaves = balancer.assignment.root.size
        balancer.assignment = random_assignment(layout, leaves, balancer._steps)


def _crash_once(trap):
    def batch(job, step, leaves, read=Job.batch):
        if step == STEPS:
            with suppress(FileNotFoundError):
                trap.unlink()
                os._exit(9)
        return read(job, step, leaves)

    Job.batch = batch


def bits(run):
    return [
        replace(each, seconds=0.0, compute=(), rows=(), times=None)
        for each in samebits.committed_steps(run)
    ]


def same(found, expected):
    for a, b in zip(found, expected, strict=True):
        assert a == b, f"\n{a}\n{b}"


def command(*words):
    try:
        cli.main([*map(str, words)])
    except SystemExit as error:
        assert not error.code, words


class Life:
    def __init__(self, case, trap):
        self.case, self.at, self.trap = case, case.folder, trap
        self.job, self.settings = case.job()
        self.degrees = resolve(self.job)[0].graph.degrees
        self.run, self.plain = self.at / "run", self.at / "plain"
        self.source = {"job": self.job} if case.scripted else {}

    def train(self, job, run, until=None, crashes=0):
        layout, events = self.case.layout(self.degrees, self.settings), []
        print("train", until, layout, flush=True)
        samebits.train(job, run, until=until, on_event=events.append, **layout)
        starts = [each for each in events if isinstance(each, Started)]
        starts = [each for each in starts[1:] if each.cause != "the run was amended"]
        assert len(starts) == crashes, starts  # A recovery would hide any other.

    def ranks(self):
        print("ranks", ranks := self.case.ranks(self.degrees, 4))
        return ranks

    def resume(self):
        samebits.train_reference(self.job, self.plain, plain=True, overrides=self.settings)
        self.train(self.job, self.run, until=self.case.rng.randint(2, STEPS - 1))
        self.train(self.job, self.run)
        same(bits(self.run), bits(self.plain))

    def rewind(self):
        samebits.rewind(self.run, self.case.rng.randint(0, STEPS - 1))
        if self.trap:
            self.trap.touch()
        self.train(self.job, self.run, crashes=bool(self.trap))
        same(bits(self.run), bits(self.plain))

    def fork(self):
        job, step = self.case.job(self.case.forked())[0], self.case.pick(2, 4, 6)
        fork, plain = self.at / "fork", self.at / "plain-fork"
        samebits.fork(self.run, job, fork, step=step)
        samebits.fork(self.plain, job, plain, step=step)
        self.train(job, fork)
        samebits.train_reference(job, plain, plain=True, overrides=self.settings)
        same(bits(fork), bits(plain))
        data = {"data": job.data} if self.source else {}
        assert (found := samebits.replay(fork, step - 1, **data, **self.ranks())).ok, found
        command("diff", fork, plain)

    def audit(self):
        assert (found := samebits.replay(self.run, 3, **self.source, **self.ranks())).ok, found
        assert (found := samebits.verify(self.run)).ok, found
        command("report", self.run, "--out", self.at / "report.html")
        command("status", self.run)
        command("log", self.run)
        if not self.source:
            command("plan", self.job, "--hosts", 3, "--ranks", 12)
            command("replay", self.run, "--plain", "--from", STEPS)

    def evaluate(self):
        data = self.job.held_out if self.source else None
        found = samebits.evaluate(self.run, data, **self.ranks())
        assert found.loss == (last := bits(self.plain)[-1]).eval_loss, (found, last)
        if not self.source and "held_out.code.files" in self.case.keys:
            mask = next(self.at.glob("code-mask.npy"), None)
            found = samebits.evaluate(self.run, self.at / "code.npy", mask=mask, **self.ranks())
            assert found.loss == last.metrics["eval/code/loss"], (found, last)

    def generate(self, source=None, **options):
        options = {"max_tokens": 6, "temperature": 1.0, "logits": True, "stop": []} | options
        return samebits.generate(source or self.run, PROMPTS, **options)

    def generation(self):
        if not self.source:
            pairs = zip(self.generate(**self.ranks()), self.generate(ranks=1), strict=True)
            assert all(a.logits.tobytes() == b.logits.tobytes() for a, b in pairs)

    def score(self):
        if not self.source:
            scores = (samebits.score(self.run, PROMPTS[::2], **self.ranks()) for _ in range(2))
            same(*scores)

    def export(self):
        lora = "lora.rank" in self.case.keys
        choices = [{}, {"average": [4, 8]}, {"dtype": "bfloat16"}] + [{"adapter": True}] * lora
        self.compare_exports([self.at / "out", self.at / "plain-out"], self.case.pick(*choices))

    def compare_exports(self, outs, options):
        print("export", options)
        for run, out in zip((self.run, self.plain), outs, strict=True):
            samebits.export(run, out, **options)
        same(*([path.read_bytes() for path in sorted(out.glob("*.safetensors"))] for out in outs))
        assert (found := samebits.verify_export(outs[0])).ok, found

    def transformers(self):
        """An export computes there what the run computes here."""
        fp32 = self.case.keys["train.precision"] == "fp32"
        if self.source or (self.case.kind == "imported" and not fp32):
            return
        import torch

        notes = samebits.export(self.run, self.at / "whole").notes
        if not (self.at / "whole" / "config.json").exists():
            assert notes
            return
        ours, model = self.generate(precision="fp32", ranks=1)[0], folders.loaded(self.at / "whole")
        theirs = model(torch.tensor([ours.prompt + ours.tokens[:-1]])).logits[
            0, len(ours.prompt) - 1 :
        ]
        np.testing.assert_allclose(ours.logits, theirs.detach().numpy(), atol=2e-3)

    def restart(self):
        """A new run from this one's weights scores as this one does, until it changes them."""
        if self.source or "lora.rank" in self.case.keys:
            return
        changed = {"model.weights": "run", "train.skip": [1, 2], "lora.rank": 2}
        self.train(self.case.job(changed)[0], self.at / "next", until=4)
        assert bits(self.at / "next")[1].eval_loss == bits(self.plain)[-1].eval_loss
        assert (found := samebits.replay(self.at / "next", plain=True)).ok, found


def check(seed, folder, pytorch, trap, fixed, in_stages):
    life, failed = Life(Case(seed, folder, pytorch, fixed, in_stages), trap), []
    life.resume()
    checks = [life.rewind, life.fork, life.audit, life.evaluate, life.generation, life.export]
    for each in checks + [life.score, life.restart] + [life.transformers] * pytorch:
        try:
            each()
        except Exception as error:
            if not any(words in str(error) for words in CANNOT_EXPORT):
                failed.append(error)
    if failed:
        raise ExceptionGroup(f"seed {seed}", failed)


def check_seeds(folder, words, check, *arguments):
    """Calls `check` for each seed among the `words`, and returns how many failed."""
    LoadBalancer._search, balancing.REST_SECONDS_A_REPLICA = _search, 0
    warnings.simplefilter("ignore")
    folder, failed = Path(folder).absolute(), 0
    for seed in (int(word) for word in words if word.isdigit()):
        buckets.OWNER_ELEMENTS = 4096 if seed % 3 else 64  # many buckets, as in a large model
        try:
            (folder / str(seed)).mkdir(parents=True)
            check(seed, folder / str(seed), *arguments)
        except Exception:
            failed += 1
            print(f"Seed {seed} failed:\n{traceback.format_exc()}", file=sys.stderr, flush=True)
        else:
            shutil.rmtree(folder / str(seed))
            print(f"Seed {seed} passed.", file=sys.stderr, flush=True)
    return failed


def main(folder, *words):
    trap = None
    if "--crash" in words:
        _crash_once(trap := Path(folder).absolute() / f"trap-{os.getpid()}")
    fixed = DELAY if "--delay" in words else INTEGER if "--integer" in words else {}
    return check_seeds(folder, words, check, "--pytorch" in words, trap, fixed, "--stages" in words)


if __name__ == "__main__":
    sys.exit(main(*sys.argv[1:]))
