"""Trains small models of transformers, and exports them."""

import json

import numpy as np
import pytest

import samebits
from tests import needs
from tests.interop.pytorch.modules import VOCAB, small, torch
from tests.interop.pytorch.test_check import job_of

transformers = needs.module("transformers")
IDS = np.random.default_rng(0).integers(3, VOCAB, (8, 6))
DATA = {"input_ids": IDS, "labels": IDS}


def llama(**keys):
    return small("llama", **keys)


def subclass(plain, forward):
    """`forward` reaches that of `plain` as `self.base`."""
    kind = type("Own", (type(plain),), {"forward": forward, "base": type(plain).forward})
    module = kind(plain.config)
    module.load_state_dict(plain.state_dict())
    return module


def entropy(logits, labels):
    return torch.nn.functional.cross_entropy(logits.mT, labels)


def train(module, folder, data=DATA, **keys):
    samebits.train_reference(job_of(module, data, **keys), folder / "run")
    return folder / "run"


def config_of(out):
    return json.loads((out / "config.json").read_text())


def assert_stock(module, folder, name, data=DATA, **keys):
    done = samebits.export(train(module, folder, data, **keys), folder / "out")
    assert config_of(folder / "out")["architectures"] == [name]
    assert any(f"{name} gives the run's outputs" in note for note in done.notes)


def assert_refused(module, folder, data=DATA, match="doesn't compute the trained model", **keys):
    run = train(module, folder, data, **keys)
    with pytest.raises(samebits.Refused, match=f"{match}.*--as-class"):
        samebits.export(run, folder / "out")
    assert not (folder / "out").exists()


def logits_of(model, ids=IDS):
    return model(input_ids=torch.tensor(ids)).logits.detach().numpy()
