"""A small loaded model of each kind that decodes in its own way."""

import numpy as np

import samebits
from samebits.inference.loaded import LoadedModel
from samebits.models.llama import ExpertsConfig, Llama, LlamaConfig
from samebits.models.trained.model import Trained
from tests import needs
from tests.nn import harness, hybrid

LENGTH, VOCAB = 150, hybrid.VOCAB
CASES = [(kind, x) for kind in ("window", "experts", "hybrid") for x in ("fp32", "bf16", "int8")]
CASES += [("import", "bf16"), ("import", "int8-full"), ("hybrid", "int8-full")]
CASES += [("window", "int8-max"), ("import", "int8-max")]


def _model(kind):
    sizes = {"vocab": VOCAB, "dim": 64, "layers": 2, "heads": 4, "kv_heads": 2, "ffn": 128}
    if kind == "hybrid":
        return hybrid.Hybrid(), None
    if kind == "window":
        return Llama(LlamaConfig(**sizes, window=37)), None
    if kind == "experts":
        return Llama(LlamaConfig(**sizes, experts=ExpertsConfig(count=4, choices=2, ffn=64))), None
    families = needs.module("tests.interop.pytorch.hybrids")
    return samebits.from_torch(families.made(*families.FAMILIES["qwen3_next"]))


def loader(kind, precision):
    """Each call of the result gives the same model, which has computed nothing yet."""
    ids = np.array([tokens(LENGTH + 1, seed) for seed in range(2)])
    rows = {"inputs": ids[:, :-1], "targets": ids[:, 1:], "mask": ids[:, 1:] > 3}
    train = samebits.Train(steps=1, batch=2, precision=precision, max_tp=2)
    model, start = _model(kind)
    job = samebits.Job(model, rows, train, weights=start)
    trained = Trained.at_start(kind, job.draft, job.sources, None)
    weights = harness.working_copies(trained.graph, harness.random_weights(trained.graph))
    return lambda: LoadedModel.over(trained, weights, 1)


def tokens(count, seed):
    return np.random.default_rng(seed).integers(1, VOCAB, count).tolist()
