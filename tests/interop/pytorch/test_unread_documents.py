"""Packed documents need a module that keeps attention within each."""

import numpy as np
import pytest

import samebits
from samebits.errors import Refused
from tests.interop.pytorch import modules
from tests.interop.pytorch.test_check import VOCAB, job_of


def test_documents_must_be_read(tmp_path):
    np.save(tmp_path / "ids.npy", np.arange(200) % VOCAB)
    data = samebits.Tokens(tmp_path / "ids.npy", seq=12, vocab=VOCAB, documents=1)
    with pytest.raises(Refused, match="field named documents"):
        samebits.train_reference(job_of(modules.NanoGPT(), data), tmp_path / "run")
